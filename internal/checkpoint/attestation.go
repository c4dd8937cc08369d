package checkpoint

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// An attestation is collected like a checkpoint, with a collection and a witness of its own, so that neither delays the other.

// StartAttestation replaces the collection of an attestation by one for nonce. earliest is the Latest of trusted time.
// The result receives the signed statement, or nil if the member is not live or no quorum signs in time.
func (m *Member) StartAttestation(now time.Duration, earliest evidence.Time, nonce attestation.Nonce) <-chan *evidence.Checkpoint {
	m.finishAttestation(nil)
	m.attestation, m.attested = newCollection(m.roster, now, earliest), make(chan *evidence.Checkpoint, 1)
	m.attestation.nonce = &nonce
	return m.attested
}

func (m *Member) finishAttestation(result *evidence.Checkpoint) {
	if m.attestation != nil {
		m.attested <- result
		m.attestation = nil
	}
}

// tickAttestations is the part of Tick for attestations.
func (m *Member) tickAttestations(now time.Duration, view *View) (isBusy bool) {
	if view == nil || m.attestation != nil && now >= m.attestation.endAt {
		m.finishAttestation(nil)
		return false
	}
	if m.attestation != nil {
		if statement := m.attestation.startAttempt(now, view); statement != nil {
			nonce := *m.attestation.nonce
			m.attestationWitness[m.self].setAttestationRequest(statement, nonce)
			m.broadcastMessage(evidence.AppendCheckpointStatement(evidence.AppendDigest([]byte{kindAttestationRequest}, nonce), statement))
		}
	}
	// A reader has no clock, and takes Earliest as the time through which it is complete. So a collector must not backdate it.
	minEarliest := view.Time.Earliest.Add(-m.roster.ComputeMaxLag())
	for collector, slot := range m.attestationWitness {
		if slot.request != nil && slot.request.Earliest < minEarliest {
			m.attestationWitness[collector].request = nil
		}
	}
	return m.attestationWitness.decideRequests(view, m.signAttestation) || m.attestation != nil
}

func (s *witnessSlot) setAttestationRequest(statement *evidence.CheckpointStatement, nonce attestation.Nonce) {
	if s.request = statement; s.nonce == nil || *s.nonce != nonce {
		s.nonce, s.minHeights, s.nonceSeenBy = &nonce, nil, 0
	}
}

func (m *Member) signAttestation(collector int, statement *evidence.CheckpointStatement) {
	nonce := *m.attestationWitness[collector].nonce
	signature := m.signer.Sign(attestation.BuildMessage(m.roster, statement, nonce))
	if collector == m.self {
		signed := evidence.MemberSignature{Member: m.self, Signature: signature}
		_ = m.addAttestationSignature(nonce, statement.Latest, signed) // It is valid.
		return
	}
	message := codec.AppendUint64(evidence.AppendDigest([]byte{kindAttestationSignature}, nonce), uint64(statement.Latest))
	m.sendMessage(collector, append(message, signature[:]...))
}

func (m *Member) addAttestationSignature(nonce attestation.Nonce, latest evidence.Time, signed evidence.MemberSignature) error {
	if m.attestation == nil || *m.attestation.nonce != nonce {
		return nil
	}
	result, err := m.attestation.addSignature(latest, signed)
	if result != nil {
		m.finishAttestation(result)
	}
	return err
}

func (m *Member) handleAttestationRequest(peer int, reader *codec.Reader) error {
	if nonce, statement := evidence.ReadDigest(reader), m.roster.ReadCheckpointStatement(reader, true); reader.Finish() == nil {
		m.attestationWitness[peer].setAttestationRequest(&statement, nonce)
	}
	return reader.Finish()
}

func (m *Member) handleAttestationSignature(peer int, reader *codec.Reader) error {
	nonce, latest, signed := evidence.ReadDigest(reader), evidence.Time(reader.ReadUint64()), evidence.MemberSignature{Member: peer}
	if reader.ReadInto(signed.Signature[:]); reader.Finish() != nil {
		return reader.Finish()
	}
	return m.addAttestationSignature(nonce, latest, signed)
}
