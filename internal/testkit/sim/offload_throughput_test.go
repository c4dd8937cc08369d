//go:build !race

package sim

import (
	"math"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
)

// countBulkBytes has senderCount senders keep their windows full, with bodies of MaxBodySize down to a sixteenth of it.
// It returns the payload bytes that one member delivers in a second, and the bytes that all members have offloaded.
func countBulkBytes(t *testing.T, memberCount, senderCount int, maxResidentBytes int64) (deliveredBytes, offloadedBytes int64) {
	t.Helper()
	g, body := newHealthyGroup(t, memberCount), make([]byte, evidence.MaxBodySize)
	g.maxResidentBytes = maxResidentBytes
	g.startGroup()
	g.scheduleRepeatedly(2*time.Millisecond, func() bool {
		for index, sender := range g.hosts[:senderCount] {
			if size := len(body) >> (index % 5); sender.process.engine.GetWindow().MaxSize > size+1<<10 {
				sender.publish(body[:size])
			}
		}
		return true
	})
	g.runFor(time.Second)
	for _, h := range g.hosts {
		offloadedBytes += h.process.pool.GetStats().OffloadedBytes
	}
	return chain.SumPayloadSizes(chain.UnwrapLinks(g.hosts[0].disk.deliveries)), offloadedBytes
}

func TestMemoryLimitLowersNoHonestThroughput(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ memberCount, senderCount int }{{4, 1}, {25, 25}} {
		expected, _ := countBulkBytes(t, test.memberCount, test.senderCount, math.MaxInt32)
		for _, maxResidentBytes := range []int64{0, 1} {
			actual, offloadedBytes := countBulkBytes(t, test.memberCount, test.senderCount, maxResidentBytes)
			t.Logf("%+v, limit %d: %d bytes are delivered, and %d offloaded", test, maxResidentBytes, actual, offloadedBytes)
			if actual != expected || expected == 0 || (offloadedBytes > 0) != (maxResidentBytes == 1) {
				t.Errorf("expected the %d bytes of a run without a limit, and no offload with the default one", expected)
			}
		}
	}
}
