package chainproof

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// Each link needs a read from a bucket. A reply that outlasts the reader's longest timeout would never arrive.
func TestReplyWithEntriesFromASlowArchiveEndsEarly(t *testing.T) {
	links := buildChain(nil, 1000, 1)
	for readDuration, expected := range map[time.Duration]int{0: 1000, 110 * time.Millisecond: 6, 3 * time.Second: 3} {
		synctest.Test(t, func(t *testing.T) {
			reply := AppendEntries(nil, []uint64{1}, []uint64{1000}, func(_ int, height uint64) *evidence.Link {
				time.Sleep(readDuration)
				return links[height-1].Link
			})
			if actual := len(ReadEntries(testRoster, codec.NewReader(reply))); actual != expected {
				t.Errorf("with reads of %s, the reply has %d entries, expected %d", readDuration, actual, expected)
			}
		})
	}
}
