package ed25519x8

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"
)

func runWithEachBackend(t *testing.T, test func(*testing.T, Backend)) {
	t.Helper()
	for _, backend := range ListBackends() {
		t.Run(backend.String(), func(t *testing.T) { test(t, backend) })
	}
}

// signChecks returns checkCount valid checks by keyCount keys, with messages of minSize + index bytes.
func signChecks(backend Backend, keyCount, checkCount, minSize int) (*Verifier, []Check) {
	random, checks := rand.NewChaCha8([32]byte{}), make([]Check, checkCount)
	keys := make([][32]byte, keyCount)
	for keyIndex := range keys {
		publicKey, privateKey, _ := ed25519.GenerateKey(random)
		keys[keyIndex] = [32]byte(publicKey)
		for index := keyIndex; index < checkCount; index += keyCount {
			message := make([]byte, minSize+index%300)
			_, _ = random.Read(message)
			checks[index] = Check{KeyIndex: keyIndex, Message: message, Signature: (*[64]byte)(ed25519.Sign(privateKey, message))}
		}
	}
	return NewVerifier(backend, keys), checks
}

func TestValidSignaturesAreAccepted(t *testing.T) {
	runWithEachBackend(t, func(t *testing.T, backend Backend) {
		t.Helper()
		for keyCount, expectedRowCount := range map[int]int{1: 8, 61: 8, 200: 7, 301: 6, 1000: 5, 4096: 4} {
			verifier, checks := signChecks(backend, keyCount, 600, 0)
			if rowCount := selectKeyShape(keyCount).rowCount; rowCount != expectedRowCount {
				t.Errorf("%d keys: tables have %d rows, expected %d", keyCount, rowCount, expectedRowCount)
			}
			for _, checkCount := range []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 12, 16, 17, len(checks)} {
				verdicts := verifier.Verify(checks[:checkCount])
				if index := slices.Index(verdicts, false); index >= 0 || len(verdicts) != checkCount {
					t.Errorf("%d keys, %d checks: %d verdicts, first rejection at index %d", keyCount, checkCount, len(verdicts), index)
				}
			}
		}
	})
}

func TestEachFlippedBitRejectsOnlyItsCheck(t *testing.T) {
	runWithEachBackend(t, func(t *testing.T, backend Backend) {
		t.Helper()
		verifier, checks := signChecks(backend, 5, 19, 1)
		for bit := range 8*64 + 8 {
			corruptIndex := bit % len(checks)
			target := &checks[corruptIndex].Message[0]
			if bit < 8*64 {
				target = &checks[corruptIndex].Signature[bit/8]
			}
			*target ^= 1 << (bit % 8)
			for index, isValid := range verifier.Verify(checks) {
				if isValid == (index == corruptIndex) {
					t.Fatalf("bit %d of check %d is flipped: verdict of check %d is %t", bit, corruptIndex, index, isValid)
				}
			}
			*target ^= 1 << (bit % 8)
		}
	})
}
