package evidence

import (
	"crypto/sha256"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// IsTwoPhase reports whether the epoch runs the two-phase protocol. Only the epochs of earlier releases do not.
func (t *RosterTerms) IsTwoPhase() bool { return t.Limits.StampWindow > 0 }

// ComputeVotingTime returns the time from a block's round to its expiry.
func (t *RosterTerms) ComputeVotingTime() time.Duration { return t.Limits.BlockLifetime * 3 / 4 }

// ComputeRound returns the round of a block: the time before which no honest member votes on it.
func (t *RosterTerms) ComputeRound(header *BlockHeader) Time {
	return header.Expiry.Add(-t.ComputeVotingTime())
}

// ComputeRoundsDigest returns SHA-256(prefix | count u32 | rounds i64). It is the last entry of a block with confirmations,
// so that all its voters confirm each link for the same round.
func (r *Roster) ComputeRoundsDigest(rounds []Time) Digest {
	buffer := r.AppendPrefix(make([]byte, 0, 64+8*len(rounds)), TagReadyRounds)
	return sha256.Sum256(codec.AppendList(buffer, rounds, func(buffer []byte, round Time) []byte {
		return codec.AppendUint64(buffer, uint64(round))
	}))
}

// IsEchoed reports whether delivery, of a two-phase epoch, has an echo certificate. Conflicting links can have one too.
func (r *Roster) IsEchoed(delivery Delivery) bool {
	if delivery.Certificate == nil || !r.IsTwoPhase() {
		return false
	}
	entryIndex := delivery.Certificate.findEntry(delivery.Ready.Digest)
	return entryIndex >= 0 && r.EchoesIndex(delivery.Certificate, entryIndex, delivery.Link)
}

// EchoesIndex reports whether certificate is an echo certificate of link, whose digest is its entry at entryIndex: a quorum
// accepts it, and in the link's own round f+1 of those held it by the end of its stamp. A later round needs voters that had it locked.
func (r *Roster) EchoesIndex(certificate *Certificate, entryIndex int, link *Link) bool {
	if round := r.ComputeRound(&certificate.BlockHeader); round != link.Ready.Time {
		return round > link.Ready.Time && r.CertifiesIndex(certificate, entryIndex)
	}
	stamp, isCertified := r.computeIndexStamp(certificate, entryIndex)
	return isCertified && stamp.Latest <= link.Stamp.Latest
}
