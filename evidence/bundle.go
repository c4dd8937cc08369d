package evidence

import (
	"crypto/sha256"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// Bundle is the set of readings that an opener collected for one round. It is immutable.
type Bundle struct {
	Opener int
	// NonceRoot is the Merkle root of the participants' nonces. The round's instant is when it first existed.
	NonceRoot Digest
	// Readings is in strictly ascending order of Member.
	Readings  []Reading
	Signature Signature
	// ID identifies the round, and Digest these readings of it. Both are derived from the fields above.
	ID, Digest Digest
}

// ComputeRoundID returns SHA-256 of: prefix with TagRound | opener u16 | nonce root [32].
func (r *Roster) ComputeRoundID(opener int, nonceRoot Digest) Digest {
	return sha256.Sum256(AppendDigest(AppendMember(r.AppendPrefix(nil, TagRound), opener), nonceRoot))
}

// SignBundle returns opener's bundle of readings, which are in ascending order of Member.
func (r *Roster) SignBundle(opener int, nonceRoot Digest, readings []Reading, signer Signer) *Bundle {
	bundle := &Bundle{Opener: opener, NonceRoot: nonceRoot, Readings: readings}
	r.deriveBundleDigests(bundle)
	bundle.Signature = signer.Sign(r.GetBundleMessage(TagBundle, bundle))
	return bundle
}

// deriveBundleDigests sets ID, and Digest to SHA-256 of: prefix with TagBundle | the fields of appendFields.
func (r *Roster) deriveBundleDigests(bundle *Bundle) {
	bundle.ID = r.ComputeRoundID(bundle.Opener, bundle.NonceRoot)
	bundle.Digest = sha256.Sum256(bundle.appendFields(r.AppendPrefix(nil, TagBundle)))
}

// appendFields appends: opener u16 | nonce root [32] | reading count u32 | readings.
func (b *Bundle) appendFields(buffer []byte) []byte {
	return codec.AppendList(AppendDigest(AppendMember(buffer, b.Opener), b.NonceRoot), b.Readings, AppendReading)
}

// AppendBundle appends: the fields of appendFields | opener's signature [64].
func AppendBundle(buffer []byte, bundle *Bundle) []byte {
	return append(bundle.appendFields(buffer), bundle.Signature[:]...)
}

// ReadBundle reads the encoding of AppendBundle. It does not verify signatures.
func (r *Roster) ReadBundle(reader *Reader) *Bundle {
	bundle := &Bundle{Opener: r.ReadMember(reader), NonceRoot: ReadDigest(reader)}
	bundle.Readings = readMemberList(r, reader, "reading", r.GetAgreementSize(), func() (Reading, int) {
		reading := r.ReadReading(reader)
		return reading, reading.Member
	})
	reader.ReadInto(bundle.Signature[:])
	r.deriveBundleDigests(bundle)
	return bundle
}

// readMemberList reads a list of minCount to n elements whose member indexes ascend strictly.
func readMemberList[T any](r *Roster, reader *codec.Reader, name string, minCount int, readElement func() (T, int)) []T {
	previous := -1
	elements := codec.ReadList(reader, name, r.GetMemberCount(), func() T {
		element, member := readElement()
		if member <= previous {
			reader.Failf("%s of member %d follows that of member %d, expected ascending order", name, member, previous)
		}
		previous = member
		return element
	})
	if len(elements) < minCount {
		reader.Failf("%s count is %d, expected at least %d", name, len(elements), minCount)
	}
	return elements
}

// GetBundleMessage returns the bytes that the opener signs (TagBundle) or a voter signs (TagBundleEcho, TagBundleReady):
//
//	prefix with tag | round id [32] | bundle digest [32]
func (r *Roster) GetBundleMessage(tag Tag, bundle *Bundle) []byte {
	return AppendDigest(AppendDigest(r.AppendPrefix(nil, tag), bundle.ID), bundle.Digest)
}

// GetBundleChecks returns the signature checks of the opener and of every reading.
func (r *Roster) GetBundleChecks(bundle *Bundle) []SignatureCheck {
	checks := make([]SignatureCheck, 0, len(bundle.Readings)+1)
	for index := range bundle.Readings {
		checks = append(checks, r.GetReadingCheck(bundle.ID, &bundle.Readings[index]))
	}
	return append(checks, SignatureCheck{
		Member: bundle.Opener, Message: r.GetBundleMessage(TagBundle, bundle), Signature: bundle.Signature,
	})
}

// BundleVote is one member's echo or ready vote for a bundle.
type BundleVote struct {
	Member    int
	Signature Signature
}

// AppendBundleVotes appends: vote count u32 | votes: member u16 | signature [64].
func AppendBundleVotes(buffer []byte, votes []BundleVote) []byte {
	return codec.AppendList(buffer, votes, func(buffer []byte, vote BundleVote) []byte {
		return append(AppendMember(buffer, vote.Member), vote.Signature[:]...)
	})
}

// ReadBundleVotes reads the encoding of AppendBundleVotes, and requires a quorum in ascending order of Member.
func (r *Roster) ReadBundleVotes(reader *Reader) []BundleVote {
	return readMemberList(r, reader, "vote", r.GetQuorumSize(), func() (BundleVote, int) {
		vote := BundleVote{Member: r.ReadMember(reader)}
		reader.ReadInto(vote.Signature[:])
		return vote, vote.Member
	})
}

// GetBundleVoteChecks returns the signature checks of votes with tag for bundle.
func (r *Roster) GetBundleVoteChecks(tag Tag, bundle *Bundle, votes []BundleVote) []SignatureCheck {
	message, checks := r.GetBundleMessage(tag, bundle), make([]SignatureCheck, len(votes))
	for index, vote := range votes {
		checks[index] = SignatureCheck{Member: vote.Member, Message: message, Signature: vote.Signature}
	}
	return checks
}
