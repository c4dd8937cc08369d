package evidence_test

import (
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ed25519x8"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func encodePoint(point *curve.EdwardsPoint) [32]byte {
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(point)
}

func parseEncoding(text string) (encoding evidence.PublicKey) {
	requireSuccess(encoding.UnmarshalText([]byte(text)))
	return encoding
}

// The non-canonical encodings of points of small order, and an encoding that is not on the curve.
var invalidPointEncodings = []struct {
	name     string
	encoding [32]byte
}{
	{"y = 1 with the sign bit", parseEncoding("01" + strings.Repeat("00", 30) + "80")},
	{"y = -1 with the sign bit", parseEncoding("ec" + strings.Repeat("ff", 31))},
	{"y = p", parseEncoding("ed" + strings.Repeat("ff", 30) + "7f")},
	{"y = p with the sign bit", parseEncoding("ed" + strings.Repeat("ff", 31))},
	{"y = p + 1", parseEncoding("ee" + strings.Repeat("ff", 30) + "7f")},
	{"y = p + 1 with the sign bit", parseEncoding("ee" + strings.Repeat("ff", 31))},
	{"y = 2, which is not on the curve", parseEncoding("02" + strings.Repeat("00", 31))},
}

// craftedSigner signs as a faulty member can: S = nonce + SHA-512(R | A | message) * a + offset, with any R.
type craftedSigner struct {
	description string
	isValid     bool
	key         evidence.PrivateKey
	encodedR    [32]byte
	nonce       uint64
	// offset is added to S without reduction.
	offset *big.Int
}

func (c craftedSigner) Sign(message []byte) (signature evidence.Signature) {
	expandedSeed, challengeHash := sha512.Sum512(c.key[:32]), sha512.Sum512(slices.Concat(c.encodedR[:], c.key[32:], message))
	expandedSeed[0], expandedSeed[31] = expandedSeed[0]&248, expandedSeed[31]&127|64
	s := scalar.New().Mul(requireValue(scalar.NewFromBytesModOrderWide(challengeHash[:])),
		requireValue(scalar.NewFromBytesModOrder(expandedSeed[:32])))
	copy(signature[:], c.encodedR[:])
	requireSuccess(s.Add(s, scalar.NewFromUint64(c.nonce)).ToBytes(signature[32:]))
	if c.offset != nil {
		slices.Reverse(signature[32:])
		new(big.Int).Add(new(big.Int).SetBytes(signature[32:]), c.offset).FillBytes(signature[32:])
		slices.Reverse(signature[32:])
	}
	return signature
}

func listCraftedSigners(key evidence.PrivateKey) []craftedSigner {
	const nonce = 7
	groupOrder, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	noncePoint := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, scalar.NewFromUint64(nonce))
	signers := []craftedSigner{
		{description: "S is too large by 1", key: key, encodedR: encodePoint(noncePoint), nonce: nonce, offset: big.NewInt(1)},
		{description: "S is too small by 1", key: key, encodedR: encodePoint(noncePoint), nonce: nonce, offset: big.NewInt(-1)},
		{description: "S is not reduced", key: key, encodedR: encodePoint(noncePoint), nonce: nonce, offset: groupOrder},
	}
	for _, invalid := range invalidPointEncodings {
		signers = append(signers, craftedSigner{description: "R has " + invalid.name, key: key, encodedR: invalid.encoding})
	}
	for index, torsion := range curve.EIGHT_TORSION {
		signers = append(signers,
			craftedSigner{
				description: fmt.Sprintf("R is small-order point %d", index), isValid: true, key: key,
				encodedR: encodePoint(torsion),
			},
			craftedSigner{
				description: fmt.Sprintf("R is a prime-order point plus small-order point %d", index), isValid: true,
				key: key, encodedR: encodePoint(curve.NewEdwardsPoint().Add(noncePoint, torsion)), nonce: nonce,
			})
	}
	return signers
}

func signCheck(signer evidence.Signer, member int, message string) evidence.SignatureCheck {
	return evidence.SignatureCheck{Member: member, Message: []byte(message), Signature: signer.Sign([]byte(message))}
}

// runWithEachBackend runs test on a group of 4 for each backend that the processor supports.
func runWithEachBackend(t *testing.T, test func(*testing.T, *testroster.Group)) {
	t.Helper()
	for _, backend := range ed25519x8.ListBackends() {
		group := testroster.NewGroup(4)
		group.Roster = group.WithBackend(backend)
		t.Run(backend.String(), func(t *testing.T) { test(t, group) })
	}
}

func TestCraftedSignaturesHaveOneVerdict(t *testing.T) {
	runWithEachBackend(t, testCraftedSignatures)
}

func testCraftedSignatures(t *testing.T, group *testroster.Group) {
	t.Helper()
	var honestChecks []evidence.SignatureCheck
	for index := range 200 {
		honestChecks = append(honestChecks, signCheck(group.NodeKeys[index%4], index%4, fmt.Sprint(index)))
	}
	disagreementCount := 0
	for _, signer := range listCraftedSigners(group.NodeKeys[0]) {
		check := signCheck(signer, 0, "crafted")
		if group.VerifyWithLibrary(check) != signer.isValid {
			t.Errorf("%s: the library returns %t", signer.description, !signer.isValid)
		}
		if group.VerifySignature(check) != signer.isValid {
			t.Errorf("%s: single check returns %t", signer.description, !signer.isValid)
		}
		for _, honestCount := range []int{0, 1, 2, 3, 7, 40, 200} {
			checks := append(slices.Clone(honestChecks[:honestCount]), check)
			if batch := group.VerifySignatures(checks); batch != signer.isValid {
				t.Errorf("%s: with %d other signatures, batch check returns %t", signer.description, honestCount, batch)
			}
			if group.VerifyWithTables(checks)[honestCount] != signer.isValid {
				t.Errorf("%s: with %d other signatures, the fast path returns %t", signer.description, honestCount, !signer.isValid)
			}
		}
		if ed25519.Verify(ed25519.PublicKey(group.NodeKeys[0][32:]), check.Message, check.Signature[:]) != signer.isValid {
			disagreementCount++
		}
	}
	allChecks, expectedVerdicts := slices.Clone(honestChecks[:1]), []bool{true}
	for _, signer := range listCraftedSigners(group.NodeKeys[0]) {
		allChecks, expectedVerdicts = append(allChecks, signCheck(signer, 0, "crafted")), append(expectedVerdicts, signer.isValid)
		// The other sign of x must not match any of the candidates for R.
		signer.encodedR[31] ^= 0x80
		check := signCheck(signer, 0, "crafted")
		allChecks, expectedVerdicts = append(allChecks, check), append(expectedVerdicts, group.VerifyWithLibrary(check))
	}
	if verdicts := group.VerifyWithTables(allChecks); !slices.Equal(verdicts, expectedVerdicts) {
		t.Errorf("all crafted signatures in one call have the verdicts %v, expected %v", verdicts, expectedVerdicts)
	}
	// The cofactorless equation rejects each of the 7 small-order points other than the identity, in both forms.
	if disagreementCount != 14 {
		t.Errorf("crypto/ed25519 disagrees on %d signatures, expected 14", disagreementCount)
	}
}

func TestBatchRejectsErrorsThatCancel(t *testing.T) {
	group := testroster.NewGroup(4)
	signers := listCraftedSigners(group.NodeKeys[0])
	checks := []evidence.SignatureCheck{signCheck(signers[0], 0, "first"), signCheck(signers[1], 0, "second")}
	runWithEachBackend(t, func(t *testing.T, group *testroster.Group) {
		t.Helper()
		if group.VerifySignatures(checks) {
			t.Error("batch accepts two signatures whose S are wrong by +1 and -1")
		}
	})
}

func TestFindInvalidSignaturesYieldsEachInvalidIndex(t *testing.T) {
	runWithEachBackend(t, func(t *testing.T, group *testroster.Group) {
		t.Helper()
		for _, expected := range [][]int{nil, {0}, {40}, {7, 8, 23, 39}} {
			checks := make([]evidence.SignatureCheck, 41)
			for index := range checks {
				checks[index] = signCheck(group.NodeKeys[index%4], index%4, fmt.Sprint(index))
			}
			for _, index := range expected {
				checks[index].Member = (index + 1) % 4
			}
			if actual := slices.Collect(group.FindInvalidSignatures(checks)); !slices.Equal(actual, expected) {
				t.Errorf("invalid indexes are %v, expected %v", actual, expected)
			}
		}
	})
}

func TestSignaturesAreThoseOfTheStandardLibrary(t *testing.T) {
	key, message := evidence.NewPrivateKey([32]byte{1}), []byte("message")
	if expected := evidence.Signature(ed25519.Sign(ed25519.NewKeyFromSeed(key[:32]), message)); key.Sign(message) != expected {
		t.Errorf("signature is %x, expected %x", key.Sign(message), expected)
	}
}

// listInvalidKeys returns keys that are not the canonical encoding of a point of prime order.
func listInvalidKeys() (keys []evidence.PublicKey) {
	for _, invalid := range invalidPointEncodings {
		keys = append(keys, invalid.encoding)
	}
	for _, torsion := range curve.EIGHT_TORSION {
		keys = append(keys, encodePoint(torsion))
		if !torsion.IsIdentity() {
			keys = append(keys, encodePoint(curve.NewEdwardsPoint().Add(curve.ED25519_BASEPOINT_POINT, torsion)))
		}
	}
	return keys
}

func FuzzVerifySignatures(f *testing.F) {
	group := testroster.NewGroup(4)
	honest, rosters := signCheck(group.NodeKeys[1], 1, "honest"), map[string]*evidence.Roster{}
	for _, backend := range ed25519x8.ListBackends() {
		rosters[backend.String()] = group.WithBackend(backend)
	}
	for _, signer := range listCraftedSigners(group.NodeKeys[0]) {
		f.Add(signer.encodedR[:], signer.nonce)
	}
	f.Fuzz(func(t *testing.T, encodedR []byte, nonce uint64) {
		signer := craftedSigner{key: group.NodeKeys[0], nonce: nonce}
		copy(signer.encodedR[:], encodedR)
		checks := []evidence.SignatureCheck{signCheck(signer, 0, "crafted"), honest}
		expected := group.VerifyWithLibrary(checks[0])
		for name, roster := range rosters {
			if verdicts := roster.VerifyWithTables(checks); verdicts[0] != expected || !verdicts[1] {
				t.Errorf("the library returns %t for %x, but %s returns %v", expected, checks[0].Signature, name, verdicts)
			}
		}
	})
}
