package evidence

import "testing"

// RunWithEachVerifier runs test with the batch equation and, if the processor supports it, with the vector verifier.
func RunWithEachVerifier(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if useVectorVerifier {
		t.Run("vector", test)
		useVectorVerifier = false
		defer func() { useVectorVerifier = true }()
	}
	t.Run("batch", test)
}

func (r *Roster) VerifyWithLibrary(check SignatureCheck) bool {
	return r.verifyWithLibrary(&check)
}

func (r *Roster) PrevalidateSignatures(checks []SignatureCheck) []bool {
	return r.prevalidateSignatures(checks)
}

func (r *Roster) VerifyBatchEquation(checks []SignatureCheck) bool {
	return r.verifyBatchEquation(checks)
}
