package fanout

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testroster"
)

func TestPacerReleasesCopiesInOrderWithBoundedDelay(t *testing.T) {
	for reserved, expected := range map[time.Duration][]int64{
		0:                      {0, 200, 400, 500, 500},
		150 * time.Millisecond: {150, 350, 500, 500, 500},
	} {
		pacer := NewPacer(testroster.NewGroup(4).Roster)
		for member := range expected {
			pacer.AddCopy(0, time.Millisecond, member, make([]byte, 200))
		}
		pacer.ReserveLink(0, reserved)
		var milliseconds []int64
		for now := pacer.GetDeadline(); now != Never; now = pacer.GetDeadline() {
			for _, due := range pacer.TakeCopies(now) {
				if due.To != len(milliseconds) {
					t.Fatalf("the next copy is for member %d, expected %d", due.To, len(milliseconds))
				}
				milliseconds = append(milliseconds, now.Milliseconds())
			}
		}
		if !slices.Equal(milliseconds, expected) {
			t.Errorf("with %s reserved, copies leave at %v ms, expected %v", reserved, milliseconds, expected)
		}
	}
}
