package history

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// The restored group has repeated the closing of epoch 2 a day after the lost history, and has then recovered from epoch 3.
func TestGapOfAnEpochWithoutLinksCoversTheTimeBeforeItsClosing(t *testing.T) {
	t.Parallel()
	first, restoredAt := testroster.NewFirstEpoch(4), now.Add(24*time.Hour)
	second := first.Adopt(first.NewSuccessor(nil, nil), first.GetStartHeads(), now)
	heads := second.GetStartHeads()
	second.Deliver(heads, now, second.SignOpening(0, 1, heads[0]))
	third := second.Adopt(second.NewSuccessor(nil, nil), heads, restoredAt)
	recovery := evidence.Recovery{SequenceFloor: evidence.ComputeSequenceLimit(restoredAt)}
	recovered := third.Recover(recovery, third.GetStartHeads(), restoredAt)
	h := requireValue(Open(store.Options{Directory: t.TempDir()}, "node-0", recovered.File))
	defer h.Close()
	for offset, expected := range map[time.Duration]int{-time.Hour: 0, time.Hour: 4} {
		period := evidence.Interval{Earliest: now.Add(offset), Latest: now.Add(offset)}
		if gaps := h.SelectGaps(store.Filter{Range: &period}); len(gaps) != expected {
			t.Errorf("a search %s after the start of epoch 2 meets %d gaps, expected %d", offset, len(gaps), expected)
		}
	}
}
