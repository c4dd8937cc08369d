package evidence

import "github.com/hillcrest-clearing/quorate/internal/ed25519x8"

// WithBackend returns a copy of r that verifies signatures with backend.
func (r *Roster) WithBackend(backend ed25519x8.Backend) *Roster {
	roster := *r
	roster.nodeKeys = ed25519x8.NewVerifier(backend, listNodeKeys(r.Members))
	return &roster
}

func (r *Roster) VerifyWithLibrary(check SignatureCheck) bool {
	return r.verifyWithLibrary(&check)
}

func (r *Roster) VerifyWithTables(checks []SignatureCheck) []bool {
	return r.verifyWithTables(checks)
}
