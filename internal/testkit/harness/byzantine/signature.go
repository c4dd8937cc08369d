package byzantine

import (
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// craftVoteSignatures signs votes in ways on which Ed25519 verifiers disagree. If a relay's
// verdict differed from a receiver's, the relay's certificates would be useless.
func craftVoteSignatures(m *member) {
	const validVotesPerInvalid = 2000
	rewriteVotes(m, func(blockDigest evidence.Digest, vote *evidence.Vote) {
		if rand.IntN(validVotesPerInvalid) == 0 {
			vote.Signature = addGroupOrder(vote.Signature)
		} else {
			vote.Signature = signWithTorsion(m.key, m.roster.BuildVoteCheck(blockDigest, vote).Message)
		}
	})
}

// signWithTorsion returns a signature whose R has a small-order component. Only the cofactored equation accepts it.
func signWithTorsion(key evidence.PrivateKey, message []byte) (signature evidence.Signature) {
	expanded := sha512.Sum512(key[:32])
	expanded[0], expanded[31] = expanded[0]&248, expanded[31]&127|64
	secret, nonce := reduceScalar(expanded[:32]), hashToScalar(expanded[32:], message, []byte("torsion"))
	point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, nonce)
	point.Add(point, curve.EIGHT_TORSION[1+rand.IntN(7)])
	copy(signature[:], curve.NewCompressedEdwardsY().SetEdwardsPoint(point)[:])
	response := hashToScalar(signature[:32], key[32:], message)
	_ = response.Add(response.Mul(response, secret), nonce).ToBytes(signature[32:]) // It fails only on a wrong length.
	return signature
}

func hashToScalar(parts ...[]byte) *scalar.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	return reduceScalar(digest[:])
}

// reduceScalar reduces a little-endian integer of at most 64 bytes.
func reduceScalar(data []byte) *scalar.Scalar {
	var wide [64]byte
	copy(wide[:], data)
	reduced, _ := scalar.NewFromBytesModOrderWide(wide[:]) // It fails only on a wrong length.
	return reduced
}

// addGroupOrder returns signature with a non-canonical S, which satisfies the equation and must be rejected.
func addGroupOrder(signature evidence.Signature) evidence.Signature {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	response := signature[32:]
	slices.Reverse(response)
	order.Add(order, new(big.Int).SetBytes(response)).FillBytes(response)
	slices.Reverse(response)
	return signature
}

// relabelCertificates precedes some of the node's certificates by a copy in which two
// voters' labels are exchanged, so that the times belong to other signers.
func relabelCertificates(m *member) {
	const certificatesPerForgery = 64
	filterSent(m, func(peer int, message *wire.Certificate) bool {
		if rand.IntN(certificatesPerForgery) == 0 {
			votes := slices.Clone(message.Certificate.Votes)
			votes[0], votes[1] = votes[1], votes[0]
			votes[0].Voter, votes[1].Voter = votes[1].Voter, votes[0].Voter
			m.sendMessage(&wire.Certificate{Certificate: m.roster.NewCertificate(message.Certificate.BlockHeader, votes)}, peer)
		}
		return true
	})
}
