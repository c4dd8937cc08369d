package evidence

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// MaxBlockEntryCount bounds the entries of a relay's block.
const MaxBlockEntryCount = 1024

// GetMaxEntryCount bounds the entries of any block. That of a closing has one, and one more for each member.
func (r *Roster) GetMaxEntryCount() int { return max(MaxBlockEntryCount, 1+len(r.Members)) }

// BlockHeader lists the entries that one vote covers.
type BlockHeader struct {
	Relay int
	// Expiry is the time from which no honest member votes on the block.
	Expiry Time
	// Entries are distinct entry digests. 1 <= len(Entries) <= Roster.GetMaxEntryCount().
	Entries []Digest
}

// relay u16 | expiry i64 | entry count u32 | entry digests [32]
func (h *BlockHeader) appendFields(buffer []byte) []byte {
	return codec.AppendList(codec.AppendUint64(AppendMember(buffer, h.Relay), uint64(h.Expiry)), h.Entries, AppendDigest)
}

// IsWellFormed reports whether h satisfies the invariant of Entries, and has at most MaxBlockEntryCount.
func (h *BlockHeader) IsWellFormed() bool {
	return len(h.Entries) > 0 && len(h.Entries) <= MaxBlockEntryCount && h.hasDistinctEntries()
}

func (h *BlockHeader) hasDistinctEntries() bool {
	// Sorting the first 8 bytes is several times faster, and decides unless two of them are equal.
	prefixes := make([]uint64, 0, MaxBlockEntryCount/4)
	for index := range h.Entries {
		prefixes = append(prefixes, binary.LittleEndian.Uint64(h.Entries[index][:]))
	}
	if slices.Sort(prefixes); len(slices.Compact(prefixes)) == len(h.Entries) {
		return true
	}
	sorted := slices.Clone(h.Entries)
	slices.SortFunc(sorted, func(a, b Digest) int { return bytes.Compare(a[:], b[:]) })
	return len(slices.Compact(sorted)) == len(h.Entries)
}

// findEntry returns the index of digest in Entries, or -1. A node calls it for each link of a block,
// so it compares the first 8 bytes first, which is several times faster than slices.Index.
func (h *BlockHeader) findEntry(digest Digest) int {
	for index := range h.Entries {
		if entry := &h.Entries[index]; [8]byte(entry[:]) == [8]byte(digest[:]) && *entry == digest {
			return index
		}
	}
	return -1
}

// ComputeBlockDigest returns SHA-256(prefix | header fields), the value that voters sign.
func (r *Roster) ComputeBlockDigest(header *BlockHeader) Digest {
	return sha256.Sum256(header.appendFields(r.AppendPrefix(make([]byte, 0, 64+32*len(header.Entries)), TagBlock)))
}

// Vote is one member's verdict on all entries of a block.
type Vote struct {
	Voter int
	// Interval is the voter's trusted time, read after the block arrived.
	Interval Interval
	// Rejected has bit i%8 of byte i/8 set if the voter rejects entry i. Its last byte is not zero.
	Rejected  []byte
	Signature Signature
}

// Accepts reports whether v accepts the block's entry at entryIndex.
func (v *Vote) Accepts(entryIndex int) bool { return !hasBit(v.Rejected, entryIndex) }

func hasBit(bitmap []byte, index int) bool {
	return index/8 < len(bitmap) && bitmap[index/8]&(1<<(index%8)) != 0
}

// Reject marks the block's entry at entryIndex as rejected.
func (v *Vote) Reject(entryIndex int) {
	for len(v.Rejected) <= entryIndex/8 {
		v.Rejected = append(v.Rejected, 0)
	}
	v.Rejected[entryIndex/8] |= 1 << (entryIndex % 8)
}

// voter u16 | interval | rejected bytes8
func (v *Vote) appendFields(buffer []byte) []byte {
	return codec.AppendBytes8(AppendInterval(AppendMember(buffer, v.Voter), v.Interval), v.Rejected)
}

// BuildVoteCheck returns the check of vote's signature on: prefix | block digest [32] | vote fields.
func (r *Roster) BuildVoteCheck(blockDigest Digest, vote *Vote) SignatureCheck {
	message := vote.appendFields(AppendDigest(r.AppendPrefix(make([]byte, 0, 96), TagVote), blockDigest))
	return SignatureCheck{Member: vote.Voter, Message: message, Signature: vote.Signature}
}

// SignVote sets the Signature of vote.
func (r *Roster) SignVote(blockDigest Digest, vote *Vote, signer Signer) {
	vote.Signature = signer.Sign(r.BuildVoteCheck(blockDigest, vote).Message)
}

// AppendVote appends: vote fields | signature [64].
func AppendVote(buffer []byte, vote Vote) []byte {
	return append(vote.appendFields(buffer), vote.Signature[:]...)
}

// ReadVote reads the encoding of AppendVote. It does not verify the signature.
func (r *Roster) ReadVote(reader *Reader) Vote {
	vote := Vote{Voter: r.ReadMember(reader), Interval: ReadInterval(reader)}
	if rejected := reader.ReadBytes8(); len(rejected) > 0 {
		if len(rejected) > MaxBlockEntryCount/8 || rejected[len(rejected)-1] == 0 {
			reader.Failf("rejection bitmap %x is longer than %d bytes or ends with a zero byte", rejected, MaxBlockEntryCount/8)
		}
		vote.Rejected = bytes.Clone(rejected)
	}
	reader.ReadInto(vote.Signature[:])
	return vote
}

// Certificate is a block header with at least a quorum of votes on it. It certifies
// each entry that a quorum of those votes accept. It is immutable once built.
type Certificate struct {
	BlockHeader
	// Votes are in strictly ascending order of Voter.
	Votes []Vote
	// BlockDigest is derived and not encoded.
	BlockDigest Digest
	// Digest is SHA-256(prefix | encoding). It is derived and not encoded.
	Digest Digest

	// rejected is the union of the votes' bitmaps. All entries outside it have commonStamp, and quorumLatest as their q-th smallest Latest.
	rejected       []byte
	commonStamp    Stamp
	quorumLatest   Time
	hasCommonStamp bool
	// bounds gives the stamps of the other entries. It is nil if rejected is empty.
	bounds *sortedBounds
}

// NewCertificate computes the derived fields of a certificate. votes must be in ascending order of Voter.
func (r *Roster) NewCertificate(header BlockHeader, votes []Vote) *Certificate {
	certificate := &Certificate{BlockHeader: header, Votes: votes, BlockDigest: r.ComputeBlockDigest(&header)}
	buffer := make([]byte, 0, 64+certificate.EstimateSize())
	certificate.Digest = sha256.Sum256(AppendCertificate(r.AppendPrefix(buffer, TagCertificate), certificate))
	for index := range votes {
		for offset, bits := range votes[index].Rejected {
			if offset == len(certificate.rejected) {
				certificate.rejected = append(certificate.rejected, 0)
			}
			certificate.rejected[offset] |= bits
		}
	}
	if len(votes) >= r.GetQuorumSize() {
		bounds := sortBounds(votes)
		if len(certificate.rejected) > 0 {
			certificate.bounds = bounds
		}
		certificate.commonStamp = r.selectStamp(bounds, func(*Vote) bool { return true })
		certificate.quorumLatest, certificate.hasCommonStamp = bounds.byLatest[r.GetQuorumSize()-1].Interval.Latest, true
	}
	return certificate
}

// isUnanimous reports whether c has a quorum of votes, and all of them accept the entry at entryIndex.
func (c *Certificate) isUnanimous(entryIndex int) bool {
	return c.hasCommonStamp && !hasBit(c.rejected, entryIndex)
}

// EstimateSize returns the size of c's encoding if no vote rejects an entry.
func (c *Certificate) EstimateSize() int { return computeCertificateSize(len(c.Entries), len(c.Votes)) }

// ComputeMaxCertificateSize returns the encoded size with the most entries and votes, and the longest rejection bitmaps.
func (r *Roster) ComputeMaxCertificateSize() int {
	const maxBitmapSize = MaxBlockEntryCount / 8
	return computeCertificateSize(r.GetMaxEntryCount(), r.GetMemberCount()) + maxBitmapSize*r.GetMemberCount()
}

func computeCertificateSize(entryCount, voteCount int) int { return 18 + 32*entryCount + 83*voteCount }

// EstimateMemory returns the approximate number of heap bytes that c retains.
func (c *Certificate) EstimateMemory() int {
	// voteSize includes a vote's two pointers in c.bounds.
	const fixedSize, voteSize = 512, 128
	size := fixedSize + len(Digest{})*cap(c.Entries) + voteSize*cap(c.Votes)
	for index := range c.Votes {
		size += cap(c.Votes[index].Rejected)
	}
	return size
}

// AppendCertificate appends: block header fields | vote count u32 | votes.
func AppendCertificate(buffer []byte, certificate *Certificate) []byte {
	return codec.AppendList(certificate.appendFields(buffer), certificate.Votes, AppendVote)
}

// ReadCertificate reads the encoding of AppendCertificate and checks its structure.
// It does not verify the signatures. The result is not nil and does not alias the input.
func (r *Roster) ReadCertificate(reader *Reader) *Certificate {
	header := BlockHeader{Relay: r.ReadMember(reader), Expiry: Time(reader.ReadUint64())}
	header.Entries = codec.ReadList(reader, "entry", r.GetMaxEntryCount(), func() Digest { return ReadDigest(reader) })
	if len(header.Entries) == 0 || !header.hasDistinctEntries() {
		reader.Failf("block has no entry, or has one entry twice")
	}
	votes := codec.ReadList(reader, "vote", len(r.Members), func() Vote { return r.ReadVote(reader) })
	if len(votes) < r.GetQuorumSize() {
		reader.Failf("certificate has %d votes, quorum is %d", len(votes), r.GetQuorumSize())
	}
	for index := 1; index < len(votes); index++ {
		if votes[index].Voter <= votes[index-1].Voter {
			reader.Failf("voter %d follows voter %d, expected ascending order", votes[index].Voter, votes[index-1].Voter)
		}
	}
	return r.NewCertificate(header, votes)
}

// AppendCertificateChecks appends the checks of all vote signatures of certificate.
func (r *Roster) AppendCertificateChecks(checks []SignatureCheck, certificate *Certificate) []SignatureCheck {
	checks = slices.Grow(checks, len(certificate.Votes))
	for index := range certificate.Votes {
		checks = append(checks, r.BuildVoteCheck(certificate.BlockDigest, &certificate.Votes[index]))
	}
	return checks
}

// CertifiesIndex reports whether a quorum of certificate's votes accept the entry at entryIndex.
func (r *Roster) CertifiesIndex(certificate *Certificate, entryIndex int) bool {
	if certificate.isUnanimous(entryIndex) {
		return true
	}
	acceptCount := 0
	for index := range certificate.Votes {
		if certificate.Votes[index].Accepts(entryIndex) {
			acceptCount++
		}
	}
	return acceptCount >= r.GetQuorumSize()
}

// Certifies reports whether a quorum of certificate's votes accept the entry with entryDigest.
func (r *Roster) Certifies(certificate *Certificate, entryDigest Digest) bool {
	entryIndex := certificate.findEntry(entryDigest)
	return entryIndex >= 0 && r.CertifiesIndex(certificate, entryIndex)
}
