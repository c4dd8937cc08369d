package node

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The large blocks and pushes of all peers but the relay and the standby share 4 MB/s.
// Their links can become locks, which cost far more in disk and memory than their receipt does.
const largeByteTime, largeBurst = 250 * time.Nanosecond, 500 * time.Millisecond

// admitLargeMessage reports whether data is within that rate, and charges it if so. A peer's debt ends when the
// common debt at the time of its message does, so the peers take turns, and none can take another's.
func (i *inboxes) admitLargeMessage(peer int, data []byte) bool {
	isLimited := len(data) > maxBacklogBytes && (wire.Kind(data[0]) == wire.KindBlock || wire.IsPush(data))
	if !isLimited || i.isRelay(peer) || peer == i.node.driver.state.Load().standby {
		return true
	}
	own, now := &i.peers[peer].large, i.node.counter.Read()
	if own.getDelay(now, largeBurst) > 0 {
		return false
	}
	i.large.addDebt(now, time.Duration(len(data))*largeByteTime)
	own.repaidAt.Store(i.large.repaidAt.Load())
	return true
}
