package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// maxFinishInterval bounds the backoff between two attempts for one sender.
	maxFinishInterval = time.Minute
	// From this attempt on, a member sends the links to all peers.
	pushAttemptCount = 2
)

// Finisher completes the broadcasts that stopped halfway. It has locks confirmed whatever their sender and the relay do, since some
// member may have delivered one and lost its disk. The holders of a link wait for
// random times, and the first one usually settles it for all.
type Finisher struct {
	member *local.Member
	chains Chains
	relay  Relay
	// isGroupSteady reports whether the group's relay has lasted for the given time, and keeps up.
	isGroupSteady func(minTermLength time.Duration) bool
	// timers is indexed by sender.
	timers []finishTimer
	// pausedUntil spaces the attempts. In a stall every member holds links of every sender, and relaying them all would prolong it.
	// steadyPausedUntil replaces it in a steady group.
	pausedUntil, steadyPausedUntil time.Duration
	// hasSlowLinks is the state of the links at the last tick.
	hasSlowLinks bool
	// overtakenBefore is the latest start of a timer that has ended. The relay has passed over the links of earlier ones.
	overtakenBefore time.Duration
}

// Relay is this member as a relay.
type Relay interface {
	QueueLinkConfirmation(sender int, height uint64)
}

type finishTimer struct {
	// nextAt is 0 while the timer is off. It runs until each link that was locked by lockedBy, its start, is delivered or
	// outranked. height is that of the last of those. Any delivery would not do, since a faulty sender can have old links
	// delivered and keep a window of newer ones waiting. A backoff that outlasted them would delay their rivals for as long.
	nextAt       time.Duration
	height       uint64
	lockedBy     evidence.Time
	attemptCount int
	// steadyAt replaces nextAt in a steady group. steadyAt <= nextAt.
	steadyAt time.Duration
	// startedAt is when the member began to wait for the link at height.
	startedAt time.Duration
}

// NewFinisher returns a Finisher whose timers are off.
func NewFinisher(member *local.Member, chains Chains, relay Relay, isGroupSteady func(time.Duration) bool) *Finisher {
	return &Finisher{
		member: member, chains: chains, relay: relay, isGroupSteady: isGroupSteady,
		timers: make([]finishTimer, member.Roster.GetMemberCount()),
	}
}

// Tick requires that the member can vote. It serves the sender that has been due for longest, so that faulty ones cannot starve it.
func (f *Finisher) Tick() {
	now := f.member.Now.Counter
	// When the links become slow, and after a lapse of time, the timers start again. Those of all members would otherwise expire together.
	hadSlowLinks := f.hasSlowLinks
	f.hasSlowLinks = f.member.SpreadTime > 0
	// A new term may have a backlog, unless the faulty senders alone can account for the overdue links.
	isSteady := f.isGroupSteady(f.getBaseDelay()) || f.isGroupSteady(0) && f.countOverdueSenders() <= f.member.Roster.GetFaultBound()
	isDue := func(dueAt, steadyDueAt time.Duration) bool { return now >= dueAt || isSteady && now >= steadyDueAt }
	var dueSenders []int
	for sender := range f.timers {
		timer := &f.timers[sender]
		isFinished := len(f.chains.GetCertified(sender)) == 0
		timer.height = min(timer.height, f.chains.GetLockedHead(sender, timer.lockedBy).Height)
		if deliveredHeight := f.chains.GetDeliveredHeight(sender); isFinished || timer.nextAt == 0 || deliveredHeight >= timer.height {
			if timer.nextAt != 0 {
				f.overtakenBefore = max(f.overtakenBefore, timer.startedAt)
			}
			*timer = finishTimer{height: f.chains.GetHead(sender).Height, lockedBy: f.member.Now.Time.Latest, startedAt: now}
		}
		switch {
		case isFinished:
		case timer.nextAt == 0 || f.hasSlowLinks && !hadSlowLinks || f.member.IsRecovering():
			f.startTimer(timer)
		case isDue(f.getDueTimes(timer)):
			dueSenders = append(dueSenders, sender)
		}
	}
	if len(dueSenders) > 0 && isDue(f.pausedUntil, f.steadyPausedUntil) && !f.member.GetLinks().IsSuspect && f.drawAttempt() {
		f.startAttempt(dueSenders)
	}
}

// getDueTimes returns nextAt and steadyAt of timer. If drawsAttempts, drawAttempt replaces their random part and their backoff.
func (f *Finisher) getDueTimes(timer *finishTimer) (dueAt, steadyDueAt time.Duration) {
	dueAt, steadyDueAt = timer.nextAt, timer.steadyAt
	if f.drawsAttempts() {
		dueAt, steadyDueAt = timer.startedAt+f.getBaseDelay(), timer.startedAt+f.getSteadyDelay()
	}
	// On slow links no wait shows that the relay ignores a link, unless it is idle or has served a later one. Later attempts send links.
	isIgnored := f.member.PeakCycleTime == 0 || timer.startedAt < f.overtakenBefore
	if f.hasSlowLinks && (!isIgnored || timer.attemptCount > 0) {
		return dueAt, dueAt
	}
	return dueAt, steadyDueAt
}

// drawsAttempts holds where the attempts of many members would prolong a stall. In a large group, one takes 55 MB at 1,000 members.
func (f *Finisher) drawsAttempts() bool { return f.member.IsBusy() || f.member.Roster.IsLargeGroup() }

// drawAttempt limits all members together to about one attempt in each RelayTimeout, for any number of due senders. An attempt
// sends a certificate directly to each peer, and with links of n senders the first of n timers expires at all members together.
func (f *Finisher) drawAttempt() bool {
	member := f.member
	if !f.drawsAttempts() {
		return true
	}
	meanInterval := time.Duration(len(f.timers)) * member.RelayTimeout
	return !member.IsYieldingToRound() && member.Random.Int64N(int64(meanInterval)) < int64(member.Timing.TickInterval)
}

func (f *Finisher) startAttempt(dueSenders []int) {
	now := f.member.Now.Counter
	oldest := slices.MinFunc(dueSenders, func(left, right int) int { return cmp.Compare(f.timers[left].nextAt, f.timers[right].nextAt) })
	f.pausedUntil, f.steadyPausedUntil = now+f.getBaseDelay(), now+f.getSteadyDelay()
	f.timers[oldest].attemptCount++
	f.startTimer(&f.timers[oldest])
	f.relayLinks(oldest)
	for _, sender := range dueSenders {
		// Drawn attempts are too few to serve the faulty senders one at a time.
		if f.drawsAttempts() && sender != oldest {
			f.relay.QueueLinkConfirmation(sender, f.timers[sender].height)
		}
	}
}

func (f *Finisher) countOverdueSenders() (count int) {
	dueStart := f.member.Now.Counter - f.getSteadyDelay()
	for _, timer := range f.timers {
		if timer.nextAt != 0 && timer.startedAt <= dueStart {
			count++
		}
	}
	return count
}

func (f *Finisher) getBaseDelay() time.Duration { return 8 * f.member.RelayTimeout }

// getSteadyDelay is the base delay where a block cannot prolong a stall. A link can wait for two timers and
// a fetch, and the members stop being live unless that fits the maximal lag less the age of a poll.
func (f *Finisher) getSteadyDelay() time.Duration {
	delay := ComputeMaxLag(f.member.Roster) / 8
	if !f.hasSlowLinks {
		// The relay needs two cycles, each of which can have several waits of a busy host.
		delay = max(delay, f.member.RelayTimeout/2, 2*f.member.CycleTime+6*f.member.Load.GetHostDelay())
	}
	return min(f.getBaseDelay(), delay)
}

// computeFinisherSpread returns the random part of a timer, in delays. The first of all members' timers then expires soon after one delay.
func computeFinisherSpread(memberCount int) int { return max(1, min(4, memberCount/4), memberCount/16) }

func (f *Finisher) startTimer(timer *finishTimer) {
	delay := local.ComputeBackoff(f.getBaseDelay(), timer.attemptCount, maxFinishInterval)
	length := delay + time.Duration(f.member.Random.Int64N(int64(delay)*int64(computeFinisherSpread(len(f.timers)))))
	steadyShare := float64(local.ComputeBackoff(f.getSteadyDelay(), timer.attemptCount, maxFinishInterval)) / float64(delay)
	timer.nextAt, timer.steadyAt = f.member.Now.Counter+length, f.member.Now.Counter+time.Duration(float64(length)*steadyShare)
}

func (f *Finisher) relayLinks(sender int) {
	// On a slow network the timers of all members expire together, and the relay attaches the links if voters lack them.
	if f.timers[sender].attemptCount >= pushAttemptCount {
		f.member.Send(local.AllPeers, &wire.Supply{Purpose: wire.PurposePush, Locks: slices.Clone(f.chains.GetCertified(sender))})
	}
	// The sender can keep the newest link from the other voters. They have had the time to fetch this one.
	f.relay.QueueLinkConfirmation(sender, f.timers[sender].height)
}
