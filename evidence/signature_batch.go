package evidence

import (
	"crypto/rand"
	"crypto/sha512"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

var expandedBasePoint = curve.NewExpandedEdwardsPoint(curve.ED25519_BASEPOINT_POINT)

// verifyBatchEquation reports whether all checks satisfy the acceptance rule, on any processor,
// in half the time of separate checks or less. It sums their equations with random
// weights z, and merges the terms of each key A, which the library's batch verifier does not:
//
//	[8]( sum of [z]R  +  sum over A of [sum of z*k]A  -  [sum of z*S]B ) = identity
func (r *Roster) verifyBatchEquation(checks []SignatureCheck) bool {
	var baseFactor scalar.Scalar
	keys, keyFactors := []*curve.ExpandedEdwardsPoint{expandedBasePoint}, []*scalar.Scalar{&baseFactor}
	points, weights := make([]*curve.EdwardsPoint, len(checks)), make([]*scalar.Scalar, len(checks))
	factorsByMember, terms := make([]*scalar.Scalar, len(r.Members)), make([]signatureTerms, len(checks))
	for index := range checks {
		term, member := &terms[index], checks[index].Member
		if !term.decodeSignature(&checks[index], r.Members[member].NodeKey) {
			return false
		}
		points[index], weights[index] = &term.r, &term.z
		baseFactor.Add(&baseFactor, term.s.Mul(&term.s, &term.z))
		if term.k.Mul(&term.k, &term.z); factorsByMember[member] != nil {
			factorsByMember[member].Add(factorsByMember[member], &term.k)
		} else {
			factorsByMember[member] = &term.k
			keys, keyFactors = append(keys, r.nodeKeys.libraryKeys[member]().point), append(keyFactors, &term.k)
		}
	}
	baseFactor.Neg(&baseFactor)
	return curve.NewEdwardsPoint().ExpandedMultiscalarMulVartime(keyFactors, keys, weights, points).IsSmallOrder()
}

// signatureTerms holds R, S and k of one signature, and its weight z.
type signatureTerms struct {
	r       curve.EdwardsPoint
	s, k, z scalar.Scalar
}

// decodeSignature sets all fields of t. It reports whether R and S are canonical.
func (t *signatureTerms) decodeSignature(check *SignatureCheck, key PublicKey) bool {
	encodedR := curve.CompressedEdwardsY(check.Signature[:32])
	var storage [320]byte
	challenge := sha512.Sum512(append(append(append(storage[:0], encodedR[:]...), key[:]...), check.Message...))
	// With 128 random bits, an invalid signature passes with probability 2^-128.
	var weight [scalar.ScalarSize]byte
	rand.Read(weight[:16])
	_, rErr := t.r.SetCompressedY(&encodedR)
	_, sErr := t.s.SetCanonicalBytes(check.Signature[32:])
	_, kErr := t.k.SetBytesModOrderWide(challenge[:])
	_, zErr := t.z.SetBits(weight[:])
	return rErr == nil && sErr == nil && kErr == nil && zErr == nil && encodedR.IsCanonicalVartime()
}
