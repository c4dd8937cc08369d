package clock

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// omission is the newest round that lacks this node's nonce. The node brackets its instant on the counters
// of the members that took part, so an opener gains nothing by omitting it, and it needs no round of its own.
type omission struct {
	// round is nil if there is none. Its instant precedes deliveredAt.
	round       *evidence.Round
	deliveredAt time.Duration
	// A node pings the members of a round once, and not before nextPingAt. pongCount is the number of pongs since then.
	hasPinged  bool
	nextPingAt time.Duration
	pongCount  int
}

func (n *Node) recordOmittingRound(round *evidence.Round, now time.Duration) {
	if previous := n.omission.round; previous == nil || round.Interval.Earliest > previous.Interval.Earliest {
		n.omission.round, n.omission.deliveredAt, n.omission.hasPinged = round, now, false
		n.advanceOmission(now)
	}
}

// advanceOmission adopts the round if the pongs bracket it better than the newest one, and otherwise asks for newer pongs.
func (n *Node) advanceOmission(now time.Duration) {
	omission := &n.omission
	if omission.round == nil {
		return
	}
	view := n.GetView()
	isSuperseded := view.hasRound(now) && view.Round != omission.round && view.Round.Interval.Earliest >= omission.round.Interval.Earliest
	if isSuperseded || now-omission.deliveredAt > n.timing.roundLifetime {
		omission.round = nil
		return
	}
	nonceAt, isFound := n.findEarliestInstant(omission.round)
	isNewer := n.trusted.round == nil || nonceAt > n.trusted.nonceAt+n.timing.tickInterval/2
	// Like a session, the bracket must not span a leap second that this node has finished.
	if nonceAt = min(nonceAt, omission.deliveredAt); isFound && isNewer && nonceAt >= max(n.source.resetAt, now-n.timing.roundLifetime) {
		floor := Estimate{Earliest: n.getTimeFloor(now), EarliestAt: now}.Project(nonceAt, n.config.Drift).Earliest
		n.adoptRound(omission.round, &session{nonceAt: nonceAt, pathAt: omission.deliveredAt, floor: floor}, now)
	}
	mayPing := !omission.hasPinged && now >= omission.nextPingAt
	if mayPing && n.isRoundOlder(n.timing.roundInterval, now) && !n.hasExpired(omission.round, now) {
		omission.hasPinged, omission.nextPingAt, omission.pongCount = true, now+n.timing.roundInterval/2, 0
		n.pingReaders(omission.round, now)
	}
}

// hasExpired reports whether both the envelope and the source put round before the age at which it could give time.
func (n *Node) hasExpired(round *evidence.Round, now time.Duration) bool {
	earliest := min(n.getLeapEnvelope().Project(now, n.config.Drift).Earliest, n.getSourceInterval(now).Earliest)
	return n.trusted.envelope.isSet() && round.Interval.Latest.Add(n.timing.roundLifetime) < earliest
}

// pingReaders pings n-f members with a valid reading in round, of which f+1 are honest.
func (n *Node) pingReaders(round *evidence.Round, now time.Duration) {
	count, start := n.config.Roster.GetAgreementSize(), n.config.Random.IntN(len(round.Readings))
	for offset := range round.Readings {
		reading := &round.Readings[(start+offset)%len(round.Readings)]
		if count > 0 && reading.State == evidence.SourceValid && reading.Member != n.config.Self && n.members[reading.Member].isReachable {
			count--
			n.sendMessage(reading.Member, &PingMessage{CounterID: n.counterID, Counter: now})
		}
	}
}

// countOmissionPong follows each pong. The work for all members is spread over f+1 of them.
func (n *Node) countOmissionPong(now time.Duration) {
	if n.omission.pongCount++; n.omission.pongCount%(n.config.Roster.GetFaultBound()+1) == 0 {
		n.advanceOmission(now)
	}
}

// findEarliestInstant returns a counter value that does not follow the instant of round: the (f+1)-th greatest that a reading
// and a pong of its member give. One of those members is honest. No source has a part in it, and no pong older than the result.
func (n *Node) findEarliestInstant(round *evidence.Round) (time.Duration, bool) {
	var bounds []time.Duration
	for index := range round.Readings {
		reading := &round.Readings[index]
		anchor, pong := &reading.Anchor, n.members[reading.Member].clock.pong
		if reading.State != evidence.SourceValid || pong == nil || pong.CounterID != anchor.CounterID&^flagMask {
			continue
		}
		// Both intervals project one estimate, so their distance gives the member's counter at its nonce.
		sinceNonce := max(0, time.Duration(anchor.Interval.Earliest-reading.Interval.Earliest))
		untilPing := pong.Counter - pong.HoldTime - anchor.Counter
		if sinceNonce > n.timing.roundLifetime || untilPing > n.timing.roundLifetime {
			continue
		}
		// One drift allowance is in the projection, one is of that counter, and one of this node's.
		age := max(0, untilPing+sinceNonce+2*pong.Drift.computeError(sinceNonce))
		age += pong.Drift.computeError(age)
		bounds = append(bounds, pong.Ping.Counter-age-n.config.Drift.computeError(age))
	}
	if len(bounds) <= n.config.Roster.GetFaultBound() {
		return 0, false
	}
	slices.Sort(bounds)
	return bounds[len(bounds)-1-n.config.Roster.GetFaultBound()], true
}
