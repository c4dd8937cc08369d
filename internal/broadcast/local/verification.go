package local

import "github.com/hillcrest-clearing/quorate/evidence"

// Verification is a batch of signature checks that would delay other inputs. The Engine's caller runs it.
type Verification struct {
	Checks []evidence.SignatureCheck
	// HandleResult is for the Engine. invalidMembers have the signatures that fail.
	HandleResult func(invalidMembers []int)
}

// VerifyLater queues the checks of signatures, which are all of message.
func (m *Member) VerifyLater(message []byte, signatures []evidence.MemberSignature, handleResult func(invalidMembers []int)) {
	checks := make([]evidence.SignatureCheck, len(signatures))
	for index, signed := range signatures {
		checks[index] = evidence.SignatureCheck{Member: signed.Member, Message: message, Signature: signed.Signature}
	}
	m.verifications = append(m.verifications, Verification{Checks: checks, HandleResult: handleResult})
}

// TakeVerifications returns and clears the queued checks.
func (m *Member) TakeVerifications() []Verification {
	verifications := m.verifications
	m.verifications = nil
	return verifications
}
