package sim

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxFloodingMemberCount bounds the faulty members that equivocate, have a twin, replay messages or vary
// certificates. The simulator has no per-peer budgets, so more of them would dominate a large group's run time.
const maxFloodingMemberCount = 6

// adversary coordinates the faulty members.
type adversary struct {
	*simulation
	// faultyMembers count against the fault bound for the whole run.
	faultyMembers indexSet
	isStopped     bool
	// hasFairLottery is false if the faulty members win the first terms.
	hasFairLottery bool
}

func (a *adversary) isHonestSender(member int) bool {
	return !a.faultyMembers.containsIndex(member) && a.hosts[member].equivocator == nil
}

// corruptMembers makes faultyCount members faulty: the first relays, or random ones.
func (a *adversary) corruptMembers(faultyCount int) {
	members := listMembers(a.roster)
	if a.hasFairLottery = a.drawChance(3); a.hasFairLottery {
		members = a.random.Perm(len(members))
	}
	for index, member := range members[:faultyCount] {
		a.faultyMembers.addIndex(member)
		corrupted, mayFlood := a.hosts[member], index < maxFloodingMemberCount
		corrupted.liar = newLiar(corrupted, mayFlood)
		if mayFlood && a.drawChance(2) {
			a.addEquivocator(corrupted)
		} else if mayFlood && a.drawChance(2) {
			a.scheduleRepeatedly(a.roster.Limits.BlockLifetime, addConcealer(corrupted).startRandomAttack)
		}
		if mayFlood && a.drawChance(4) {
			a.alternateTwins(corrupted, a.addHost(member))
		}
		if a.drawChance(3) {
			corrupted.corruptClock()
		}
	}
	// An equivocator that votes honestly does not count among the f. So a group
	// with f = 1 can have both an equivocating sender and a wiped disk.
	if faultyCount < a.roster.GetFaultBound() && a.drawChance(2) {
		a.addEquivocator(a.hosts[members[len(members)-1]])
	}
}

// alternateTwins repeatedly divides the peers between two hosts with one key, or connects all to both.
func (a *adversary) alternateTwins(first, second *host) {
	a.scheduleRepeatedly(400*time.Millisecond, func() bool {
		if a.isStopped {
			return false
		}
		first.hiddenFrom = a.drawHostSet()
		second.hiddenFrom = computeComplement(first.hiddenFrom)
		if a.drawChance(3) {
			first.hiddenFrom, second.hiddenFrom = indexSet{}, indexSet{}
		}
		a.announceTopology()
		return true
	})
}

// sendCrafted sends a message that no Engine built, if it is well formed.
func (a *adversary) sendCrafted(from *host, message wire.Message, receivers ...int) {
	decoded, err := wire.Decode(a.roster, from.member, wire.Append(nil, message))
	if err != nil {
		return
	}
	a.checker.observeMessage(from, decoded)
	for _, to := range receivers {
		if to != from.member {
			a.sendMessage(from, to, decoded)
		}
	}
}

// drawFalseInterval returns an interval that is far from the true time, slightly off, or extremely wide.
func (a *adversary) drawFalseInterval() evidence.Interval {
	offset := drawElement(a.random, -24*time.Hour, -a.roster.Limits.MaxStampWidth, -time.Millisecond, 50*time.Millisecond, 24*time.Hour)
	if a.drawChance(4) {
		return evidence.Interval{Earliest: math.MinInt64, Latest: math.MaxInt64}
	}
	return evidence.Interval{Earliest: a.getTrueTime().Add(offset), Latest: a.getTrueTime().Add(offset)}
}

// buildFalseVote returns a faulty member's vote that accepts every entry, at a false time.
func (a *adversary) buildFalseVote(member int) evidence.Vote {
	return evidence.Vote{Voter: member, Interval: a.drawFalseInterval(), Signature: validSignature}
}

// recentList keeps a random sample of a stream that favors recent elements.
type recentList[T any] struct {
	elements []T
}

func (l *recentList[T]) addElement(random *rand.Rand, element T) {
	const capacity = 64
	if len(l.elements) < capacity {
		l.elements = append(l.elements, element)
	} else {
		l.elements[random.IntN(capacity)] = element
	}
}
