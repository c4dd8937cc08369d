package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// relayAttack is a group of seven whose relay and next relay are faulty. The relay sends only the blocks that the test crafts.
type relayAttack struct {
	*simulation
	t      *testing.T
	relay  *host
	honest []*host
}

func startRelayAttack(t *testing.T) *relayAttack {
	t.Helper()
	s := startSimulationWithLifetime(7, referenceLifetime)
	faulty, honest := s.listNextRelays(s.roster.GetFaultBound())
	corruptHosts(faulty, indexSet{}, behaviors{})
	addConcealer(faulty[0])
	return &relayAttack{simulation: s, t: t, relay: faulty[0], honest: honest}
}

// gatherCertificate sends all members a block of one item. It returns nil unless a quorum accepts that.
func (a *relayAttack) gatherCertificate(round evidence.Time, item wire.Items) (certificate *evidence.Certificate) {
	block := a.relay.craftBlock(round, item, func(block *craftedBlock) { certificate = a.relay.drawCertificate(block) })
	for index := range block.votes {
		block.votes[index].Interval = evidence.Interval{Earliest: round, Latest: round}
	}
	a.adversary.sendCrafted(a.relay, block.Block, listMembers(a.roster)...)
	a.runFor(5 * a.maxDelay)
	return certificate
}

// gatherLock returns the link of subject after head in round, with its certificate if it gets one.
func (a *relayAttack) gatherLock(head evidence.Head, subject evidence.Entry, round evidence.Time) evidence.Delivery {
	a.t.Helper()
	link, err := a.roster.BuildLink(head, subject, round)
	if err != nil {
		a.t.Fatal(err)
	}
	return evidence.Delivery{Link: link, Certificate: a.gatherCertificate(round, buildProposal(link))}
}

func (a *relayAttack) requireLock(head evidence.Head, subject evidence.Entry) evidence.Delivery {
	a.t.Helper()
	lock := a.gatherLock(head, subject, a.getTrueTime())
	if !a.roster.IsEchoed(lock) {
		a.t.Fatalf("%s has no echo certificate, expected one", describeEntry(lock.Ready))
	}
	return lock
}

func (a *relayAttack) revealLock(lock evidence.Delivery, receivers ...int) {
	a.adversary.sendCrafted(a.relay, buildPush(a.roster, lock), receivers...)
	a.runFor(a.maxDelay)
}

// interceptBatch returns a batch of sender that only the faulty relay gets.
func (a *relayAttack) interceptBatch(sender *host, notAfter evidence.Time) *evidence.Batch {
	a.t.Helper()
	if !sender.publishBy(notAfter, []byte("halt")) {
		a.t.Fatalf("%s refuses a bulletin", sender)
	}
	return sender.process.publisher.pending[0]
}

// repeatWhileCurrent repeats step for three maximal lags, in which all honest members must stay current, and become complete.
func (a *relayAttack) repeatWhileCurrent(step func()) {
	a.t.Helper()
	demanded := a.getTrueTime().Add(broadcast.ComputeMaxLag(a.roster))
	for _, h := range a.honest {
		h.process.engine.DemandCompleteness(demanded)
	}
	a.requireNoViolation(a.t, func() {
		for startedAt := a.elapsed; a.elapsed < startedAt+3*broadcast.ComputeMaxLag(a.roster); a.runFor(a.maxDelay) {
			step()
			if index := slices.IndexFunc(a.honest, func(h *host) bool { return !h.isCurrent() }); index >= 0 {
				a.t.Fatalf("%s is not current %s after the start of the attack", a.honest[index], a.elapsed-startedAt)
			}
		}
	})
	for _, h := range a.honest {
		if through := h.process.engine.GetCompleteThrough(); through < demanded {
			a.t.Errorf("%s is complete through %s, expected at least %s", h, through, demanded)
		}
	}
}

func (a *relayAttack) requireHeight(sender *host, expected uint64) {
	a.t.Helper()
	for _, h := range a.honest {
		if height := h.disk.heads[sender.member].Height; height != expected {
			a.t.Errorf("%s has height %d of %s, expected %d", h, height, sender, expected)
		}
	}
}

// runForBothSenders attacks the relay's own batch, and one of an honest sender. Each must be delivered exactly once.
func runForBothSenders(t *testing.T, attack func(a *relayAttack, head evidence.Head, batch *evidence.Batch)) {
	t.Helper()
	for name, isHonest := range map[string]bool{"faulty sender": false, "honest sender": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := startRelayAttack(t)
			sender := map[bool]*host{false: a.relay, true: a.honest[0]}[isHonest]
			head := sender.disk.heads[sender.member]
			batch := sender.signBatch(head, a.getTrueTime(), []byte("halt"))
			if isHonest {
				batch = a.interceptBatch(sender, broadcast.NoDeadline)
			}
			attack(a, head, batch)
			a.requireHeight(sender, head.Height+1)
		})
	}
}

func TestLinkThatARelayCertifiesAgainAndAgainIsDelivered(t *testing.T) {
	runForBothSenders(t, func(a *relayAttack, head evidence.Head, batch *evidence.Batch) {
		lock := a.requireLock(head, batch)
		a.repeatWhileCurrent(func() {
			a.revealLock(lock, listMembers(a.roster)...)
			if certificate := a.gatherCertificate(a.getTrueTime(), buildRepetition(lock.Link)); certificate != nil {
				lock.Certificate = certificate
			}
		})
	})
}

// In each cycle the relay has the locked link echoed again, hides that certificate, and reveals the hidden one of its rival.
func TestLinkWhoseStampsARelayAlternatesIsDelivered(t *testing.T) {
	runForBothSenders(t, func(a *relayAttack, head evidence.Head, batch *evidence.Batch) {
		locked, hidden := a.requireLock(head, batch), a.requireLock(head, batch)
		a.revealLock(locked, listMembers(a.roster)...)
		a.repeatWhileCurrent(func() {
			if certificate := a.gatherCertificate(a.getTrueTime(), buildRepetition(locked.Link)); certificate != nil {
				locked.Certificate = certificate
				a.revealLock(hidden, listMembers(a.roster)...)
				locked, hidden = hidden, locked
			}
		})
		if batch.Sender == a.relay.member {
			// A faulty sender can keep its own link from every member for as long as it goes on.
			a.runFor(2 * broadcast.ComputeMaxLag(a.roster))
		}
	})
}

// The relay restamps for as long as the voters allow. It reveals the next certificate to all whenever an honest member sends a block.
func TestStockOfHiddenCertificatesDelaysNoLinkBeyondTheMaxLag(t *testing.T) {
	const maxStockCount = 100
	runForBothSenders(t, func(a *relayAttack, head evidence.Head, batch *evidence.Batch) {
		var stock []evidence.Delivery
		for range maxStockCount {
			if lock := a.gatherLock(head, batch, a.getTrueTime()); a.roster.IsEchoed(lock) {
				stock = append(stock, lock)
			}
		}
		a.t.Logf("the relay has %d hidden certificates", len(stock))
		revealNext := func() {
			if len(stock) > 0 {
				lock := stock[0]
				stock = stock[1:]
				a.adversary.sendCrafted(a.relay, buildPush(a.roster, lock), listMembers(a.roster)...)
			}
		}
		var last wire.Message
		a.observeTraffic = func(from *host, message wire.Message) {
			if message.GetKind() == wire.KindBlock && from.isHonest() && message != last {
				last = message
				revealNext()
			}
		}
		revealNext()
		a.repeatWhileCurrent(func() {})
	})
}

// The restart evicts every payload that is not locked.
func TestCertificateWhosePayloadIsLostBlocksNoAnswer(t *testing.T) {
	a := startRelayAttack(t)
	head := a.relay.disk.heads[a.relay.member]
	lock := a.requireLock(head, a.relay.signBatch(head, a.getTrueTime(), []byte("hidden")))
	a.requireNoViolation(t, func() {
		for _, h := range a.hosts {
			h.crash()
			h.start()
		}
		a.runFor(3 * referenceLifetime)
		a.adversary.sendCrafted(a.relay, &wire.Certificate{Certificate: lock.Certificate}, listMembers(a.roster)...)
		a.runFor(a.maxDelay)
		a.repairEnvironment()
		a.requireConvergence()
	})
	a.requireHeight(a.relay, head.Height)
}

// All faulty members state that they held the link in its round, which precedes the signature of the batch.
func TestFalseArrivalTimesBackdateNoLink(t *testing.T) {
	a := startRelayAttack(t)
	head := a.relay.disk.heads[a.relay.member]
	round := a.getTrueTime().Add(-a.roster.Limits.StampWindow - time.Nanosecond)
	lock := a.gatherLock(head, a.relay.signBatch(head, round, []byte("backdated")), round)
	if lock.Certificate == nil || a.roster.IsEchoed(lock) {
		t.Fatalf("the certificate is %v, expected one with a quorum that is no echo certificate", lock.Certificate)
	}
	a.requireNoViolation(t, func() {
		a.adversary.sendCrafted(a.relay, &wire.Certificate{Certificate: lock.Certificate}, listMembers(a.roster)...)
		for _, item := range []wire.Items{buildRepetition(lock.Link), buildConfirmation(lock.Link, round)} {
			if a.gatherCertificate(a.getTrueTime(), item) != nil {
				t.Errorf("a quorum accepts %+v, expected none", item)
			}
		}
		a.runFor(referenceLifetime)
	})
	a.requireHeight(a.relay, head.Height)
}

// The checker fails if the batch is both delivered and reported as dropped, or delivered after its deadline.
func TestHiddenLinkOfAnExpiredBatchIsDeliveredOrDropped(t *testing.T) {
	const step = 10 * time.Millisecond
	outcomes := map[bool]int{}
	for delay := time.Duration(0); delay < time.Second; delay += step {
		a := startRelayAttack(t)
		sender := a.honest[0]
		a.dropsMessage = func(from *host, _ int, message wire.Message) bool {
			submit, isSubmit := message.(*wire.Submit)
			return isSubmit && from == sender && slices.ContainsFunc(submit.Entries, func(entry evidence.Entry) bool {
				_, isBatch := entry.(*evidence.Batch)
				return isBatch
			})
		}
		// The deadline precedes or follows the change of relay.
		lifetime := 5*step + delay%(11*step)
		head, batch := sender.disk.heads[sender.member], a.interceptBatch(sender, a.getTrueTime().Add(lifetime))
		lock := a.requireLock(head, batch)
		a.requireNoViolation(t, func() {
			a.runFor(delay)
			a.revealLock(lock, a.honest[1].member, a.honest[2].member)
			if !a.runUntil(10*time.Second, func() bool { return !sender.hasPendingBatch() }) {
				t.Fatalf("the batch has no outcome 10s after a certificate that was hidden for %s", delay)
			}
			a.runFor(referenceLifetime)
		})
		outcomes[a.checker.batches[batch.Digest].isDelivered]++
	}
	if outcomes[true] == 0 || outcomes[false] == 0 {
		t.Errorf("%d batches were delivered and %d dropped, expected some of each", outcomes[true], outcomes[false])
	}
}

// The relay keeps the certificate of an opening entry that its sender has forgotten, and reveals it around the next one.
func TestHiddenOpeningAfterAWipeLosesNoBulletin(t *testing.T) {
	const step = 100 * time.Millisecond
	for delay := referenceLifetime; delay < 2*referenceLifetime; delay += step {
		a := startRelayAttack(t)
		sender := a.honest[0]
		head := sender.disk.heads[sender.member]
		lock := a.requireLock(head, sender.signOpening(head))
		a.requireNoViolation(t, func() {
			sender.replaceDisk(newDisk(a.roster))
			sender.start()
			a.publishRepeatedly(a.honest[:1], 4, delay)
			a.revealLock(lock, listMembers(a.roster)...)
			a.publishRepeatedly(a.honest[:1], 4, referenceLifetime)
			a.repairEnvironment()
			a.requireConvergence()
		})
	}
}
