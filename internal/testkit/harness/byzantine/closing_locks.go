package byzantine

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// stampFunc returns linkCount fresh links, each with the same echo certificate of itemCount items that no voter has, or nil.
type stampFunc func(linkCount, itemCount int) []evidence.Delivery

// gatherHiddenChains calls gather until a closing starts, in which the node takes no part. All chains start
// at the delivered head, with an opening entry and five batches of bodySize bytes, and have ascending rounds.
func gatherHiddenChains(m *member, bodySize int, gather func(stampFunc)) {
	const largeBatchCount = 5
	var (
		isClosing atomic.Bool
		entries   []evidence.Entry
		signedAt  time.Time
	)
	takeOverChain(m, time.Millisecond, func(c *ownChain, head evidence.Head) {
		if isClosing.Load() {
			return
		} else if time.Since(signedAt) > m.roster.Limits.MaxStampWidth/2 {
			opening := c.signOwnOpening(head)
			entries, signedAt = []evidence.Entry{opening}, time.Now()
			tip := evidence.Head{Position: head.Position, Incarnation: opening.Incarnation, Opening: opening.Digest}
			for offset := range uint64(chain.MaxBatchCount - 1) {
				body := hiddenBody
				if offset < largeBatchCount {
					body = make([]byte, bodySize)
				}
				entries = append(entries, c.getBatch(tip, 1+offset, body))
			}
		}
		gather(func(linkCount, itemCount int) []evidence.Delivery {
			round := m.pickRound()
			items := wire.Items{Proposed: m.buildChain(head, round, entries[:linkCount]...)}
			for items.CountItems() < itemCount {
				items.Repetitions = append(items.Repetitions, wire.Repetition{Sender: m.self, Ready: drawDigest()})
			}
			echo := m.sendBlock(m.honest, m.buildBlock(round, items))()
			if echo == nil || len(items.Proposed) < linkCount {
				return nil
			}
			m.adjustLead(items.Proposed[0], echo)
			var locks []evidence.Delivery
			for _, link := range items.Proposed {
				if locks = append(locks, evidence.Delivery{Link: link, Certificate: echo}); !m.isEchoed(link, echo) {
					return nil
				}
			}
			return locks
		})
	})
	observeClosing(m, func(int, epoch.Message) { isClosing.Store(true) })
}

func (m *member) sendLocks(locks []evidence.Delivery, peers ...int) {
	m.sendBytes((&epoch.LockReply{Locks: locks}).Append(nil), peers...)
	m.actionCount.Add(1)
}

// revealLocksSlowly shows the sealed members one further lock every 0.5 ms, so that a write is always pending.
func revealLocksSlowly(m *member) {
	const maxChainCount, interval = 2000, 500 * time.Microsecond
	hidden := make(chan []evidence.Delivery, maxChainCount)
	gatherHiddenChains(m, 1, func(stamp stampFunc) {
		if len(hidden) < maxChainCount {
			if locks := stamp(chain.MaxBatchCount, 0); locks != nil {
				hidden <- locks
			}
		}
	})
	var start sync.Once
	revealLocks := func() {
		for len(hidden) > 0 && m.ctx.Err() == nil {
			locks := <-hidden
			m.sendLocks(locks[:1], m.honest...)
			for index := range locks[1:] {
				_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(interval))), nil) // A timer is too coarse.
				m.pushChain(locks[index+1:index+2], m.honest...)
			}
		}
	}
	observeClosing(m, func(int, epoch.Message) { start.Do(func() { go revealLocks() }) })
	ignoreClosing(m)
}

// ballotChains are the hidden chains for one ballot: one of a single link for each honest member, and then a large one.
type ballotChains [][]evidence.Delivery

// ballotAttacker makes the honest members ask each ballot's proposer twice for a large chain.
type ballotAttacker struct {
	*member
	mutex sync.Mutex
	// hidden starts with the chains of the current ballot.
	hidden       []ballotChains
	ballot       evidence.Time
	proposer     int
	lowestTicket evidence.Digest

	hasSeenClosing, hasSeenProposal bool
}

// revealLargeLocks uses up the rate at which each ballot's proposer supplies locks.
func revealLargeLocks(m *member) {
	const maxBallotCount, bodySize = 30, 250_000
	var (
		next        ballotChains
		ballotCount int
	)
	a := &ballotAttacker{member: m}
	gatherHiddenChains(m, bodySize, func(stamp stampFunc) {
		if ballotCount == maxBallotCount {
			return
		} else if len(next) < len(m.honest) {
			if locks := stamp(1, 0); locks != nil {
				next = append(next, locks)
			}
		} else if locks := stamp(chain.MaxBatchCount, wire.MaxBlockItemCount); locks != nil {
			a.mutex.Lock()
			defer a.mutex.Unlock()
			a.hidden, next, ballotCount = append(a.hidden, append(next, locks)), nil, ballotCount+1
		}
	})
	observeClosing(m, a.handleMessage)
	ignoreClosing(m)
}

// revealShortChains gives each honest member a tip of its own, which all others request from it in the next ballot.
func (a *ballotAttacker) revealShortChains() {
	for index := 0; index < len(a.honest) && len(a.hidden) > 0; index++ {
		a.sendLocks(a.hidden[0][index], a.honest[index])
	}
}

func (a *ballotAttacker) handleMessage(peer int, message epoch.Message) {
	const ticketDelay, requestDelay = 6 * time.Millisecond, 3 * time.Millisecond
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.hidden) == 0 || !slices.Contains(a.honest, peer) {
		return
	}
	if !a.hasSeenClosing {
		a.hasSeenClosing = true
		a.revealShortChains()
		// The request for this invented tip shows when the members request tips.
		tips := []epoch.Tip{{Sender: a.self, Digest: drawDigest()}}
		status := epoch.Status{Heights: make([]uint64, a.roster.GetMemberCount()), Tips: tips}
		a.sendBytes(status.Append(nil), a.honest...)
	}
	sendToProposer := func(delay time.Duration, locks []evidence.Delivery) {
		time.AfterFunc(delay, func() {
			a.mutex.Lock()
			defer a.mutex.Unlock()
			if a.proposer == peer {
				a.sendLocks(locks, peer)
			}
		})
	}
	large := a.hidden[0][len(a.honest)]
	switch message := message.(type) {
	case *epoch.Status:
		if a.updateProposer(peer, message) {
			sendToProposer(ticketDelay, large[:len(large)-1])
		}
	case *epoch.LockRequest:
		if !a.hasSeenProposal {
			sendToProposer(requestDelay, large)
		}
	case *epoch.Proposal:
		if message.Ballot == a.ballot && !a.hasSeenProposal {
			a.hasSeenProposal, a.hidden = true, a.hidden[1:]
			a.revealShortChains()
		}
	}
}

// revealLocksToProposers shows each honest member at the seal, and then each ballot's proposer, a new large chain.
func revealLocksToProposers(m *member) {
	const maxChainCount, bodySize, ticketDelay = 100, 250_000, 10 * time.Millisecond
	hidden, a := make(chan []evidence.Delivery, maxChainCount), &ballotAttacker{member: m}
	gatherHiddenChains(m, bodySize, func(stamp stampFunc) {
		if len(hidden) < maxChainCount {
			if locks := stamp(chain.MaxBatchCount, 0); locks != nil {
				hidden <- locks
			}
		}
	})
	revealLocks := func(peer int) {
		if len(hidden) > 0 {
			m.sendLocks(<-hidden, peer)
		}
	}
	revealToProposer := func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		revealLocks(a.proposer)
	}
	observeClosing(m, func(peer int, message epoch.Message) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if !a.hasSeenClosing {
			a.hasSeenClosing = true
			for _, member := range m.honest {
				revealLocks(member)
			}
		}
		if status, isStatus := message.(*epoch.Status); isStatus && slices.Contains(m.honest, peer) {
			if ballot := a.ballot; a.updateProposer(peer, status) && a.ballot > ballot {
				time.AfterFunc(ticketDelay, revealToProposer)
			}
		}
	})
	ignoreClosing(m)
}

// updateProposer reports whether the status of peer has the lowest ticket of the last ballot so far.
func (a *ballotAttacker) updateProposer(peer int, status *epoch.Status) bool {
	if status.Ticket == nil || status.Ballot < a.ballot ||
		status.Ballot == a.ballot && bytes.Compare(status.Ticket.Output[:], a.lowestTicket[:]) >= 0 {
		return false
	}
	a.hasSeenProposal = a.hasSeenProposal && status.Ballot == a.ballot
	a.ballot, a.proposer, a.lowestTicket = status.Ballot, peer, status.Ticket.Output
	return true
}
