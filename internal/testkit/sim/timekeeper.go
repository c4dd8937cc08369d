package sim

import (
	"math/rand/v2"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/config"
)

// timekeeper drives a clock.Node as package timekeeper does.
type timekeeper struct {
	*process
	node  *clock.Node
	timer timer
	// pollInterval and maxRoundAge are the defaults of the group.
	pollInterval, maxRoundAge time.Duration
	// byteTime is the result of clock.Config.GetByteTime.
	byteTime time.Duration
}

func newTimekeeper(owner *process) *timekeeper {
	keeper := &timekeeper{process: owner}
	keeper.pollInterval, keeper.maxRoundAge = config.ComputeDefaultTiming(owner.roster.GetMemberCount())
	keeper.node = clock.NewNode(clock.Config{
		Roster: owner.roster, Self: owner.member, Signer: placeholderSigner{}, Random: rand.New(rand.NewChaCha8(owner.drawSeed())),
		GetTimeFloor: func() evidence.Time { return owner.disk.timeFloor },
		GetByteTime:  func() time.Duration { return keeper.byteTime },
		PollInterval: keeper.pollInterval, MaxRoundAge: keeper.maxRoundAge, Drift: clock.NewDrift(maxDriftPPM),
	}, owner.readCounter())
	keeper.timer = timer{process: owner, at: never, action: func() {
		keeper.node.HandleTimer(owner.readCounter())
		keeper.flushMessages()
	}}
	owner.schedule(0, keeper.pollSource)
	return keeper
}

// pollSource reads the source at once and receives the sample later, as over a network.
func (k *timekeeper) pollSource() {
	requestedAt := k.readCounter()
	interval, hasSample := k.readSource()
	k.schedule(k.drawDuration(k.maxDelay), func() {
		if now := k.readCounter(); hasSample {
			k.node.HandleSample(clock.Sample{Estimate: clock.NewEstimate(interval, requestedAt, now)}, now)
		}
		k.flushMessages()
		k.checkVerdicts()
		k.schedule(k.pollInterval, k.pollSource)
	})
}

func (k *timekeeper) readTime() (evidence.Interval, bool) {
	view := k.node.GetView()
	answer, err := view.ComputeAnswer(k.readCounter())
	if err == nil && k.isHonest() {
		k.checker.checkRound(k.host, answer.Round)
	}
	return answer.Interval, err == nil
}

func (k *timekeeper) setReachable(peer int, isReachable bool) {
	k.node.HandleReachability(peer, isReachable, k.readCounter())
	k.flushMessages()
}

func (k *timekeeper) receiveData(from int, data []byte) {
	message, err := clock.ParseMessage(k.roster, data)
	if err != nil {
		k.failf("encoding", "member %d sends a time message that its peers reject: %v", from, err)
	}
	if k.trace != nil {
		k.logf("%s receives from %d: %T", k.host, from, message)
	}
	if _, isAdmitted := k.node.AdmitMessage(from, message); isAdmitted {
		k.node.HandleMessage(from, message, k.readCounter())
	}
	k.flushMessages()
}

func (k *timekeeper) flushMessages() {
	for _, outgoing := range k.node.TakeMessages() {
		switch {
		case outgoing.Peer != clock.ThroughTree:
			k.sendTimeMessage(outgoing.Peer, outgoing.Data)
		case k.peers != nil && k.liar == nil:
			k.peers.tree.Broadcast(k.readCounter(), outgoing.Data)
			k.peers.flushTransfers()
		default:
			for peer := range k.roster.GetMemberCount() {
				k.sendTimeMessage(peer, outgoing.Data)
			}
		}
	}
	k.timer.setDeadline(k.node.GetDeadline())
}

func (k *timekeeper) sendTimeMessage(peer int, data []byte) {
	switch {
	case peer == k.member || k.liar != nil && k.liar.omitsVictims && k.liar.victims.containsIndex(peer):
	case k.peers != nil:
		k.sendData(k.host, peer, data)
	default:
		k.transmitMessage(k.host, peer, func(receiver *process) { receiver.timekeeper.receiveData(k.member, data) })
	}
}

// checkVerdicts requires that an honest node accuses no correct source or counter of being wrong.
func (k *timekeeper) checkVerdicts() {
	for member, source := range k.node.GetStatus(k.readCounter()).Sources {
		accused := k.hosts[member]
		isAccused := source.Verdict == clock.VerdictDisagrees || source.Verdict == clock.VerdictSuspect ||
			source.Verdict == clock.VerdictBadCounter
		if isAccused && k.isHonest() && accused.isHonest() && !accused.clock.hasFaultySource {
			k.failf("no false verdict", "%s has the verdict %q for %s", k.host, source.Verdict, accused)
		}
	}
}

// checkRound requires that honest nodes agree on the interval of each round.
func (c *checker) checkRound(server *host, round *evidence.Round) {
	if other, exists := c.rounds[round.ID]; !exists {
		c.rounds[round.ID] = round.Interval
	} else if other != round.Interval {
		c.failf("round agreement", "%s has %v for round %s, and another node has %v", server, round.Interval, round.ID, other)
	}
}
