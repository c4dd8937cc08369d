package ed25519x8

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func skipIfUnsupported(tb testing.TB) {
	tb.Helper()
	if !IsSupported() {
		tb.Skip("the processor or the build lacks AVX-512 IFMA")
	}
}

// signChecks returns checkCount valid checks by keyCount keys, with messages of minSize + index bytes.
func signChecks(keyCount, checkCount, minSize int) []Check {
	random, checks := rand.NewChaCha8([32]byte{}), make([]Check, checkCount)
	for keyIndex := range keyCount {
		publicKey, privateKey, _ := ed25519.GenerateKey(random)
		key := NewKey([32]byte(publicKey))
		for index := keyIndex; index < checkCount; index += keyCount {
			message := make([]byte, minSize+index%300)
			_, _ = random.Read(message)
			checks[index] = Check{Key: key, Message: message, Signature: (*[64]byte)(ed25519.Sign(privateKey, message))}
		}
	}
	return checks
}

func TestValidSignaturesAreAccepted(t *testing.T) {
	skipIfUnsupported(t)
	checks := signChecks(61, 3000, 0)
	for _, checkCount := range []int{0, 1, 2, 7, 8, 9, 16, 17, len(checks)} {
		verdicts := Verify(checks[:checkCount])
		if index := slices.Index(verdicts, false); index >= 0 || len(verdicts) != checkCount {
			t.Errorf("%d checks: %d verdicts, first rejection at index %d", checkCount, len(verdicts), index)
		}
	}
}

func TestEachFlippedBitRejectsOnlyItsCheck(t *testing.T) {
	skipIfUnsupported(t)
	checks := signChecks(5, 19, 1)
	for bit := range 8*64 + 8 {
		corruptIndex := bit % len(checks)
		target := &checks[corruptIndex].Message[0]
		if bit < 8*64 {
			target = &checks[corruptIndex].Signature[bit/8]
		}
		*target ^= 1 << (bit % 8)
		for index, isValid := range Verify(checks) {
			if isValid == (index == corruptIndex) {
				t.Fatalf("bit %d of check %d is flipped: verdict of check %d is %t", bit, corruptIndex, index, isValid)
			}
		}
		*target ^= 1 << (bit % 8)
	}
}

func BenchmarkVerify(b *testing.B) {
	skipIfUnsupported(b)
	for _, checkCount := range []int{1, 8, 101} {
		checks := signChecks(61, checkCount, 60)
		b.Run(fmt.Sprint(checkCount), func(b *testing.B) {
			for b.Loop() {
				if slices.Contains(Verify(checks), false) {
					b.Fatal("a valid signature is rejected")
				}
			}
		})
	}
}
