package node

import (
	"crypto/sha256"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// kindDenial is the content of a KindBackfill that answers a fetch of which the peer can supply no link:
// hashHeights of the fetch | optionally a store.GapHint: sender u16 | height u64.
const kindDenial = 140

// denial is a peer's kindDenial about the epoch of part.
type denial struct {
	part          *history.Part
	heightsDigest evidence.Digest
	// hints has at most one element.
	hints []store.GapHint
}

// deniesFetch is false if d is nil.
func (d *denial) deniesFetch(part *history.Part, heightsDigest evidence.Digest) bool {
	return d != nil && d.part == part && d.heightsDigest == heightsDigest
}

func hashHeights(heights []uint64) evidence.Digest {
	return sha256.Sum256(codec.AppendList(nil, heights, codec.AppendUint64))
}

func (f storeFetch) buildDenial(isDamaged bool) []byte {
	message := append(append(encodeBackfillPrefix(f.part), kindDenial), f.heightsDigest[:]...)
	if isDamaged {
		if hint, err := f.store.FindGapHint(f.Heights); err == nil {
			return codec.AppendUint64(evidence.AppendMember(message, hint.Sender), hint.Height)
		}
	}
	return message
}

func (b *backfiller) handleDenial(peer int, part *history.Part, content []byte) error {
	reader := codec.NewReader(content[1:])
	received := &denial{part: part, heightsDigest: evidence.ReadDigest(reader)}
	if len(reader.GetRemaining()) > 0 {
		received.hints = []store.GapHint{{Sender: part.File.Roster.ReadMember(reader), Height: reader.ReadUint64()}}
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	b.lastDenials[peer].Store(received)
	wait.SendSignal(b.denialSignal)
	return nil
}

// newUnsuppliedError takes the denials with which askedPeers have answered the fetch of part above heights.
func (b *backfiller) newUnsuppliedError(part *history.Part, heights []uint64, askedPeers []int) error {
	unsupplied, heightsDigest := &store.UnsuppliedError{AskedPeers: askedPeers}, hashHeights(heights)
	for _, peer := range askedPeers {
		if last := b.lastDenials[peer].Swap(nil); last.deniesFetch(part, heightsDigest) {
			unsupplied.Hints, unsupplied.DenyingPeers = append(unsupplied.Hints, last.hints...), append(unsupplied.DenyingPeers, peer)
		}
	}
	return unsupplied
}
