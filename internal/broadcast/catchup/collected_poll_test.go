package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func newCollectedPoll(t *testing.T, memberCount int) *testedPoll {
	t.Helper()
	p := newTestedPoll(t, memberCount)
	p.UseCollectors(func() bool { return false })
	return p
}

func (p *testedPoll) signProposal(signer int, proposal *wire.PollProposal) *wire.PollSignature {
	digest := proposal.ComputeDigest()
	return &wire.PollSignature{Digest: digest, Signature: p.NodeKeys[signer].Sign(wire.BuildPollMessage(p.Roster, digest))}
}

func (p *testedPoll) buildCertificate(nonce, height uint64) *wire.PollCertificate {
	certificate := &wire.PollCertificate{Nonces: []uint64{nonce}, Heights: buildHeights(p.Fixture, height)}
	for signer := range p.GetQuorumSize() {
		signed := p.signProposal(signer, wire.NewPollProposal(certificate.Nonces, certificate.Heights))
		certificate.Signatures = append(certificate.Signatures, evidence.MemberSignature{Member: signer, Signature: signed.Signature})
	}
	return certificate
}

func (p *testedPoll) runVerifications() (checkCount int) {
	for pending := p.Member.TakeVerifications(); len(pending) > 0; pending = append(pending[1:], p.Member.TakeVerifications()...) {
		var invalidMembers []int
		for index := range p.FindInvalidSignatures(pending[0].Checks) {
			invalidMembers = append(invalidMembers, pending[0].Checks[index].Member)
		}
		pending[0].HandleResult(invalidMembers)
		checkCount += len(pending[0].Checks)
	}
	return checkCount
}

// waitForRequest returns the next request to another collector.
func (p *testedPoll) waitForRequest() roletest.Sent[*wire.PollRequest] {
	for ; ; p.AdvanceTime(p.Member.Timing.TickInterval) {
		p.Tick()
		if requests := roletest.TakeSent[*wire.PollRequest](p.Fixture); len(requests) > 0 {
			return requests[0]
		}
	}
}

// advanceToSlot moves to the next slot in which this member is the collector, or else is none for several slots.
func (p *testedPoll) advanceToSlot(isOwn bool) {
	for isFound := false; !isFound; {
		p.AdvanceTime(getSlotLength(p.Member))
		isFound = isOwn == (drawCollector(p.Member, getSlot(p.Member)) == roletest.Self)
		for offset := int64(-lateSlotCount); !isOwn && offset <= 1; offset++ {
			isFound = isFound && drawCollector(p.Member, getSlot(p.Member)+offset) != roletest.Self
		}
	}
}

func TestCertificateCountsFromItsRequestOnceItsHeightsAreOnDisk(t *testing.T) {
	p := newCollectedPoll(t, 4)
	request := p.waitForRequest()
	askedAt := p.Member.Now
	p.AdvanceTime(100 * time.Millisecond)
	p.HandleCollection(request.To, p.buildCertificate(request.Message.Nonce, 1))
	roletest.RequireEqual(t, "check count without the link", p.runVerifications(), 0)
	roletest.RequireElements(t, "claimed heights", p.claims[0].Heights, buildHeights(p.Fixture, 1)...)
	p.HandleSync(p.CertifyChain(p.BuildOpeningLink(roletest.Sender, 1, nil)))
	p.Tick()
	p.requireComplete(false)
	p.runVerifications()
	roletest.RequireEqual(t, "GetCompleteThrough", p.GetCompleteThrough(), askedAt.Time.Earliest)
	roletest.RequireEqual(t, "GetCurrentUntil", p.GetCurrentUntil(), askedAt.Counter+ComputeMaxLag(p.Roster))
}

func TestFalseCertificateConfirmsNothing(t *testing.T) {
	for name, alter := range map[string]func(p *testedPoll, certificate *wire.PollCertificate){
		"other nonce": func(p *testedPoll, c *wire.PollCertificate) { *c = *p.buildCertificate(c.Nonces[0]+1, 0) },
		"added nonce": func(p *testedPoll, c *wire.PollCertificate) {
			c.Signatures = p.buildCertificate(c.Nonces[0]+1, 0).Signatures
		},
		"lower heights": func(p *testedPoll, c *wire.PollCertificate) {
			c.Signatures = p.buildCertificate(c.Nonces[0], 1).Signatures
		},
		"one forgery": func(_ *testedPoll, c *wire.PollCertificate) { c.Signatures[1].Signature[0]++ },
		"outage":      func(p *testedPoll, _ *wire.PollCertificate) { p.Reset() },
	} {
		t.Run(name, func(t *testing.T) {
			p := newCollectedPoll(t, 4)
			request := p.waitForRequest()
			certificate := p.buildCertificate(request.Message.Nonce, 0)
			alter(p, certificate)
			p.HandleCollection(request.To, certificate)
			p.runVerifications()
			p.Tick()
			p.requireComplete(false)
		})
	}
}

func TestOutageDuringAVerificationDiscardsTheCertificate(t *testing.T) {
	p := newCollectedPoll(t, 4)
	request := p.waitForRequest()
	p.HandleCollection(request.To, p.buildCertificate(request.Message.Nonce, 0))
	p.Reset()
	roletest.RequireEqual(t, "check count", p.runVerifications(), p.GetQuorumSize())
	p.requireComplete(false)
}

func TestFalseHeightsOfOneCollectorDoNotDelayTheNext(t *testing.T) {
	p := newCollectedPoll(t, 61)
	first := p.waitForRequest()
	p.HandleCollection(first.To, p.buildCertificate(first.Message.Nonce, 1000))
	second := p.waitForRequest()
	p.HandleCollection(second.To, p.buildCertificate(second.Message.Nonce, 0))
	p.runVerifications()
	p.requireComplete(true)
}

func TestMemberAsksEveryPeerOnlyWhileTheCollectorsFail(t *testing.T) {
	const memberCount = 301
	p := newCollectedPoll(t, memberCount)
	p.tickInterval = p.Member.Timing.TickInterval
	requestCount, checkCount := 0, 0
	p.RunTicks(time.Minute, func() {
		p.Tick()
		for _, request := range roletest.TakeSent[*wire.PollRequest](p.Fixture) {
			requestCount++
			p.HandleCollection(request.To, p.buildCertificate(request.Message.Nonce, 0))
		}
		checkCount += p.runVerifications()
	})
	roletest.RequireSent[*wire.ProgressRequest](p.Fixture, 0)
	roletest.RequireBetween(t, "request count", requestCount, 20, 21)
	roletest.RequireEqual(t, "check count", checkCount, requestCount*p.GetQuorumSize())
	startedAt := p.Member.Now.Counter
	_, currentTime := p.answerPolls(time.Minute, p.GetQuorumSize()-1, 0)
	roletest.RequireEqual(t, "current time without collectors", currentTime, p.Member.Now.Counter-startedAt)
}

func TestWitnessSignsOnlyHeightsThatCoverItsLeastReading(t *testing.T) {
	p := newCollectedPoll(t, 4)
	requireSignatures := func(nonce, height uint64, expectedCount int) {
		t.Helper()
		p.AdvanceTime(time.Millisecond)
		p.HandleCollection(roletest.Other, wire.NewPollProposal([]uint64{nonce}, buildHeights(p.Fixture, height)))
		roletest.RequireSent[*wire.PollSignature](p.Fixture, expectedCount)
	}
	p.delivered[roletest.Sender], p.certified[roletest.Sender] = 1, make([]evidence.Delivery, 1)
	requireSignatures(1, 1, 0)
	// A later lock replaces the one of the reading.
	p.lockedAt = p.GetTime() + 1
	requireSignatures(1, 0, 0)
	requireSignatures(1, 1, 1)
	p.delivered[roletest.Sender], p.certified[roletest.Sender] = 5, nil
	requireSignatures(1, 1, 1)
	requireSignatures(2, 4, 0)
	requireSignatures(2, 5, 1)
}

func TestCollectorPublishesOnlyValidSignaturesOfOneProposal(t *testing.T) {
	p := newCollectedPoll(t, 4)
	p.advanceToSlot(true)
	p.HandleCollection(roletest.Other, &wire.PollRequest{Nonce: 7})
	p.HandleCollection(roletest.Relay, &wire.PollRequest{Nonce: 8})
	p.RunTicks(getSlotLength(p.Member), p.collector.tick)
	first := roletest.TakeSent[*wire.PollProposal](p.Fixture)[0].Message
	p.delivered[roletest.Sender] = 1
	p.RunTicks(2*p.Member.Timing.TickInterval, p.collector.tick)
	second := roletest.TakeSent[*wire.PollProposal](p.Fixture)[0].Message
	p.HandleCollection(roletest.Relay, p.signProposal(roletest.Relay, first))
	p.HandleCollection(roletest.Sender, p.signProposal(roletest.Other, second))
	for range 2 {
		p.HandleCollection(roletest.Other, p.signProposal(roletest.Other, second))
	}
	p.runVerifications()
	roletest.RequireSent[*wire.PollCertificate](p.Fixture, 0)
	p.HandleCollection(roletest.Relay, p.signProposal(roletest.Relay, second))
	roletest.RequireEqual(t, "further check count", p.runVerifications(), 1)
	certificate := roletest.RequireSent[*wire.PollCertificate](p.Fixture, 1)[0].Message
	roletest.RequireElements(t, "nonces", certificate.Nonces, 7, 8)
	roletest.RequireElements(t, "heights", certificate.Heights, second.Heights...)
	isForged := func(signed evidence.MemberSignature) bool { return signed.Member == roletest.Sender }
	roletest.RequireEqual(t, "presence of the forgery", slices.ContainsFunc(certificate.Signatures, isForged), false)
}

func TestNonceOutsideTheSlotCausesNoCollection(t *testing.T) {
	p := newCollectedPoll(t, 61)
	p.advanceToSlot(false)
	p.HandleCollection(roletest.Other, &wire.PollRequest{Nonce: 7})
	p.RunTicks(time.Minute, p.collector.tick)
	roletest.RequireSent[*wire.PollProposal](p.Fixture, 0)
}

func TestOverdueLockIsClaimedToASample(t *testing.T) {
	const memberCount = 301
	p := newCollectedPoll(t, memberCount)
	p.certified[roletest.Sender], p.lockedAt = make([]evidence.Delivery, 1), p.GetTime()
	p.RunTicks(getRepeatInterval(p.Roster)/2, p.Tick)
	roletest.RequireSent[*wire.Progress](p.Fixture, 0)
	p.RunTicks(getRepeatInterval(p.Roster), p.Tick)
	claim := roletest.RequireSent[*wire.Progress](p.Fixture, computeFinisherSpread(memberCount))[0].Message
	p.HandleReply(roletest.Other, claim)
	roletest.RequireElements(t, "claimed heights", p.claims[0].Heights, buildHeights(p.Fixture, 1)...)
}

// A stall or a backlog has the same effect at many members, and their requests to all peers would prolong it.
func TestMemberThatNoPollCanConfirmAsksFewPeers(t *testing.T) {
	const memberCount, duration = 1000, 20 * time.Second
	stalled, fetching := newCollectedPoll(t, memberCount), newTestedPoll(t, memberCount)
	stalled.certified[roletest.Sender], stalled.lockedAt = make([]evidence.Delivery, 1), stalled.GetTime()
	stalled.RunTicks(duration, stalled.Tick)
	roletest.RequireSent[*wire.ProgressRequest](stalled.Fixture, 0)
	fetching.UseCollectors(func() bool { return true })
	fetching.RunTicks(duration, fetching.Tick)
	roletest.RequireBetween(t, "request count of a catch-up", len(roletest.TakeSent[*wire.ProgressRequest](fetching.Fixture)), 100, 300)
}
