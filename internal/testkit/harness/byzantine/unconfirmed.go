package byzantine

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// certifyWithoutConfirmation keeps extending a chain of locked links, and asks for no confirmation.
// The relay is one link ahead of the other voters, so its confirmation of the tip fails.
func certifyWithoutConfirmation(m *member) {
	const interval = 150 * time.Millisecond
	var (
		locks          []evidence.Delivery
		hasEquivocated bool
	)
	getRelay := followRelay(m)
	m.outgoing = append(m.outgoing, dropKinds(m.peers, wire.KindVote))
	takeOverChain(m, interval, func(c *ownChain, head evidence.Head) {
		// The first links of a window follow each other without a pause.
		for isFirst := locks == nil; ; {
			locks = slices.DeleteFunc(locks, func(lock evidence.Delivery) bool { return lock.Ready.Height <= head.Height })
			tip := head
			if len(locks) > 0 {
				tip = locks[len(locks)-1].GetHead()
			}
			links := m.buildChain(tip, m.pickRound(), c.getBatch(tip, 1, []byte("halt without a confirmation")))
			added := m.proposeChain(m.honest, links, locks[max(0, len(locks)-1):]...)()
			if locks = append(locks, added...); added == nil {
				return
			} else if !isFirst || len(locks) >= chain.MaxBatchCount-1 {
				break
			}
		}
		if !hasEquivocated { // A member that is proven to equivocate may get less service from a relay.
			sequence := head.LastSequence + uint64(m.roster.Limits.WindowBytes/2)
			first, second := m.signBatch(head, sequence, hiddenBody, m.getTime()), m.signBatch(head, sequence, conflictingBody, m.getTime())
			m.sendMessage(&wire.Comparison{Entries: []evidence.Entry{first.StripPayload(), second.StripPayload()}}, m.honest...)
			hasEquivocated = true
		}
		m.pushChain(locks[len(locks)-1:], getRelay())
		m.actionCount.Add(1)
	})
}

// followRelay returns a function that returns the member which has got the node's last vote.
func followRelay(m *member) (getRelay func() int) {
	var relay atomic.Int64
	relay.Store(int64(m.honest[0]))
	m.outgoing = append(m.outgoing, func(peer int, data []byte) bool {
		if wire.Kind(data[0]) == wire.KindVote {
			relay.Store(int64(peer))
		}
		return true
	})
	return func() int { return int(relay.Load()) }
}
