package node

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// kindGapHint is the content of a KindBackfill that answers a fetch of unreadable links: sender u16 | height u64.
const kindGapHint = 140

// peerGapHint is a peer's last hint, about the epoch of part.
type peerGapHint struct {
	store.GapHint
	part *history.Part
}

func (f storeFetch) buildGapHint() ([]byte, error) {
	hint, err := f.store.FindGapHint(f.Heights)
	return codec.AppendUint64(evidence.AppendMember(append(encodeBackfillPrefix(f.part), kindGapHint), hint.Sender), hint.Height), err
}

func (b *backfiller) handleGapHint(peer int, part *history.Part, content []byte) error {
	reader := codec.NewReader(content[1:])
	hint := store.GapHint{Sender: part.File.Roster.ReadMember(reader), Height: reader.ReadUint64()}
	if err := reader.Finish(); err != nil {
		return err
	}
	b.gapHints[peer].Store(&peerGapHint{GapHint: hint, part: part})
	return nil
}

// newUnsuppliedError takes the hints of askedPeers about part.
func (b *backfiller) newUnsuppliedError(part *history.Part, askedPeers []int) error {
	unsupplied := new(store.UnsuppliedError)
	for _, peer := range askedPeers {
		if hint := b.gapHints[peer].Swap(nil); hint != nil && hint.part == part {
			unsupplied.Hints = append(unsupplied.Hints, hint.GapHint)
		}
	}
	return unsupplied
}
