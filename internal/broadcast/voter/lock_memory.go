package voter

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/durable"
)

// lockMemory is the running total of the memory of a set of links. A stripped link takes none.
type lockMemory struct {
	// size is the sum of the payloads, and of each certificate in referenceCounts once.
	size int64
	// referenceCounts has the number of links with each echo certificate, which is positive.
	referenceCounts map[*evidence.Certificate]int
}

func newLockMemory() *lockMemory {
	return &lockMemory{referenceCounts: map[*evidence.Certificate]int{}}
}

func (m *lockMemory) addLink(link *evidence.Link) {
	if durable.IsStripped(link) {
		return
	}
	m.size += chain.GetPayloadSize(link.Subject)
	if m.referenceCounts[link.Echo]++; m.referenceCounts[link.Echo] == 1 {
		m.size += int64(link.Echo.EstimateMemory())
	}
}

// removeLink requires an earlier addLink of link.
func (m *lockMemory) removeLink(link *evidence.Link) {
	if durable.IsStripped(link) {
		return
	}
	m.size -= chain.GetPayloadSize(link.Subject)
	if m.referenceCounts[link.Echo]--; m.referenceCounts[link.Echo] == 0 {
		delete(m.referenceCounts, link.Echo)
		m.size -= int64(link.Echo.EstimateMemory())
	}
}
