package catchup

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxFinishInterval bounds the backoff between two attempts for one sender.
const maxFinishInterval = time.Minute

// Finisher completes the broadcasts that stopped halfway. It has certified links confirmed whatever their sender and the
// relay do, since some member may have delivered one and lost its disk. It also relays the ready locks of an unreachable
// sender. The holders of a link wait for random times, and the first one usually settles it for all.
type Finisher struct {
	member *local.Member
	chains LockedChains
	relay  Relay
	// timers is indexed by sender.
	timers []finishTimer
	// pausedUntil spaces the attempts. In a stall every member holds links of every sender, and relaying them all would prolong it.
	pausedUntil time.Duration
}

// LockedChains adds the ready locks to Chains.
type LockedChains interface {
	Chains
	GetLockedChain(sender int) []*evidence.Link
	GetPromise(sender int) uint64
}

// Relay is this member as a relay.
type Relay interface {
	HandleSubmit(sender int, submit *wire.Submit)
	QueueConfirmation(sender int)
}

type finishTimer struct {
	// nextAt is 0 while the timer is off. It runs while the delivered height stays at height.
	nextAt       time.Duration
	height       uint64
	attemptCount int
}

// NewFinisher returns a Finisher whose timers are off.
func NewFinisher(member *local.Member, chains LockedChains, relay Relay) *Finisher {
	return &Finisher{member: member, chains: chains, relay: relay, timers: make([]finishTimer, member.Roster.GetMemberCount())}
}

// listAbandonedLocks returns the ready locks that an unreachable sender has left, if voters can accept them and they are in memory.
func (f *Finisher) listAbandonedLocks(sender int) []*evidence.Link {
	if sender == f.member.Self || f.member.IsReachablePeer(sender) {
		return nil
	}
	locks := f.chains.GetLockedChain(sender)
	if len(locks) == 0 || chain.GetTip(locks).Incarnation < f.chains.GetPromise(sender) || slices.ContainsFunc(locks, durable.IsStripped) {
		return nil
	}
	return locks
}

// Tick requires that the member can vote.
func (f *Finisher) Tick() {
	member, now, baseDelay := f.member, f.member.Now.Counter, 8*f.member.RelayTimeout
	for sender := range f.timers {
		timer, certified, locks := &f.timers[sender], f.chains.GetCertified(sender), f.listAbandonedLocks(sender)
		isFinished := len(certified)+len(locks) == 0
		if height := f.chains.GetDeliveredHeight(sender); isFinished || height != timer.height {
			*timer = finishTimer{height: height}
		}
		if isFinished || timer.nextAt != 0 && now < max(timer.nextAt, f.pausedUntil) {
			continue
		}
		if timer.nextAt != 0 {
			timer.attemptCount++
			f.pausedUntil = now + baseDelay
			f.relayLinks(sender, certified, locks)
		}
		delay := local.ComputeBackoff(baseDelay, timer.attemptCount, maxFinishInterval)
		timer.nextAt = now + delay + time.Duration(member.Random.Int64N(int64(delay)*int64(max(4, len(f.timers)/16))))
	}
}

func (f *Finisher) relayLinks(sender int, certified []evidence.Delivery, locks []*evidence.Link) {
	submit := &wire.Submit{}
	for _, links := range [][]evidence.Delivery{slices.Clone(certified), chain.WrapLinks(locks)} {
		if len(links) > 0 {
			f.member.Send(local.AllPeers, &wire.Supply{Purpose: wire.PurposePush, Deliveries: links})
		}
	}
	for _, lock := range locks {
		submit.Entries = append(submit.Entries, lock.Ready)
	}
	f.relay.HandleSubmit(f.member.Self, submit)
	f.relay.QueueConfirmation(sender)
}
