package byzantine

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/merkle"
)

// rewriteReadings replaces the intervals in the node's readings.
func rewriteReadings(m *member, rewrite func(roundID evidence.Digest, interval evidence.Interval) evidence.Interval) {
	m.outgoing = append(m.outgoing, filterTime(m, func(peer int, message *clock.ReadingMessage) bool {
		reading := &message.Reading
		if !reading.HasInterval() {
			return true
		}
		reading.Interval = rewrite(message.RoundID, reading.Interval)
		reading.Anchor.Interval = rewrite(message.RoundID, reading.Anchor.Interval)
		reading.Signature = m.key.Sign(m.roster.GetReadingCheck(message.RoundID, reading).Message)
		m.sendTimeMessage(message, peer)
		return false
	}))
}

// reportExtremeReadings derives its choice from the round, so that all faulty members make the same one.
func reportExtremeReadings(m *member) {
	intervals := []evidence.Interval{
		{}, {Earliest: evidence.MaxReadingTime, Latest: evidence.MaxReadingTime}, {Latest: evidence.MaxReadingTime},
	}
	rewriteReadings(m, func(roundID evidence.Digest, _ evidence.Interval) evidence.Interval {
		return intervals[int(roundID[0])%len(intervals)]
	})
}

// reportEdgeReadings reports the upper end of the true reading, and what follows it. That
// misses the true time and overlaps honest readings, so the maximum overlap misses it too.
func reportEdgeReadings(m *member) {
	rewriteReadings(m, func(_ evidence.Digest, interval evidence.Interval) evidence.Interval {
		return evidence.Interval{Earliest: interval.Latest.Add(-interval.GetWidth() / 8), Latest: interval.Latest.Add(interval.GetWidth())}
	})
}

// backdatePongs claims a round trip of 73 years. It counts once a quorum needs the member, as while an honest one is down.
func backdatePongs(m *member) {
	m.outgoing = append(m.outgoing, filterTime(m, func(peer int, pong *clock.PongMessage) bool {
		pong.Ping.Counter, pong.HoldTime = -evidence.MaxCounter, -evidence.MaxCounter
		m.sendTimeMessage(pong, peer)
		return false
	}))
}

// opener opens time rounds instead of the node.
type opener struct {
	*member
	responses chan response
}

type response struct {
	peer    int
	message clock.Message
}

// openPickedRounds makes two bundles of each round: the n-f readings that end latest for
// a bare quorum, and the n-f that end earliest for the victims.
func openPickedRounds(m *member) {
	o := &opener{member: m, responses: make(chan response, 4*len(m.peers))}
	m.outgoing = append(m.outgoing, filterTime(m, func(int, *clock.OpenMessage) bool { return false }))
	m.incoming = append(m.incoming, filterTime(m, func(peer int, message clock.Message) bool {
		switch message.(type) {
		case *clock.NonceMessage, *clock.ReadingMessage, *clock.VoteMessage:
			select {
			case o.responses <- response{peer, message}:
			default:
			}
			return false
		}
		return true
	}))
	// All faulty members together open about five rounds a second.
	m.runPeriodically(time.Duration(m.roster.GetFaultBound())*200*time.Millisecond, func(int) { o.openRound() })
}

// collectResponses calls accept with responses of type T, until it has accepted count of them or a timeout passes.
func collectResponses[T clock.Message](o *opener, count int, accept func(peer int, message T) bool) {
	const phaseTimeout = 100 * time.Millisecond
	for timeout := time.After(phaseTimeout); count > 0; {
		select {
		case received := <-o.responses:
			if message, matches := received.message.(T); matches && accept(received.peer, message) {
				count--
			}
		case <-timeout:
			return
		}
	}
}

func (o *opener) openRound() {
	nonceRoot, readings := o.collectReadings()
	agreementSize := o.roster.GetAgreementSize()
	if len(readings) < agreementSize {
		return
	}
	slices.SortFunc(readings, func(a, b evidence.Reading) int { return cmp.Compare(a.Interval.Latest, b.Interval.Latest) })
	sendBundle := func(picked []evidence.Reading, peers []int) *evidence.Bundle {
		picked = slices.SortedFunc(slices.Values(picked), func(a, b evidence.Reading) int { return a.Member - b.Member })
		bundle := o.roster.SignBundle(o.self, nonceRoot, picked, o.key)
		o.sendTimeMessage(&clock.BundleMessage{Bundle: bundle}, peers...)
		return bundle
	}
	others := o.peers[:len(o.peers)-len(o.victims)]
	sendBundle(readings[:agreementSize], o.victims)
	bundle := sendBundle(readings[len(readings)-agreementSize:], others)
	if o.certifyBundle(evidence.TagBundleEcho, bundle) {
		o.certifyBundle(evidence.TagBundleReady, bundle)
	}
}

// collectReadings returns the peers' readings, and one of this member that is the first shifted by half its width.
func (o *opener) collectReadings() (nonceRoot evidence.Digest, readings []evidence.Reading) {
	var (
		participants []int
		leaves       []evidence.Digest
	)
	attemptID := rand.Uint64()
	o.sendTimeMessage(&clock.OpenMessage{AttemptID: attemptID}, o.peers...)
	collectResponses(o, len(o.peers), func(peer int, nonce *clock.NonceMessage) bool {
		if nonce.AttemptID == attemptID {
			participants, leaves = append(participants, peer), append(leaves, merkle.HashLeaf(nonce.Nonce[:]))
		}
		return nonce.AttemptID == attemptID
	})
	if len(leaves) == 0 {
		return nonceRoot, nil
	}
	nonceRoot = merkle.ComputeRoot(leaves)
	roundID := o.roster.ComputeRoundID(o.self, nonceRoot)
	for index, path := range merkle.ComputePaths(leaves) {
		o.sendTimeMessage(&clock.PathMessage{LeafIndex: uint16(index), LeafCount: uint16(len(leaves)), Path: path}, participants[index])
	}
	collectResponses(o, len(participants), func(_ int, message *clock.ReadingMessage) bool {
		if message.RoundID == roundID {
			readings = append(readings, message.Reading)
		}
		return message.RoundID == roundID
	})
	if len(readings) == 0 {
		return nonceRoot, nil
	}
	own, shift := readings[0], readings[0].Interval.GetWidth()/2
	own.Member, own.Interval = o.self, evidence.Interval{Earliest: own.Interval.Earliest.Add(shift), Latest: own.Interval.Latest.Add(shift)}
	own.Signature = o.key.Sign(o.roster.GetReadingCheck(roundID, &own).Message)
	return nonceRoot, append(readings, own)
}

// certifyBundle sends the certificate of the votes with tag, and reports whether there was a quorum.
func (o *opener) certifyBundle(tag evidence.Tag, bundle *evidence.Bundle) bool {
	subject := clock.Subject{Tag: tag, BundleDigest: bundle.Digest}
	votes := []evidence.BundleVote{{Member: o.self, Signature: o.key.Sign(o.roster.GetBundleMessage(tag, bundle))}}
	collectResponses(o, o.roster.GetQuorumSize()-1, func(peer int, vote *clock.VoteMessage) bool {
		if vote.Subject == subject {
			votes = append(votes, evidence.BundleVote{Member: peer, Signature: vote.Signature})
		}
		return vote.Subject == subject
	})
	if len(votes) < o.roster.GetQuorumSize() {
		return false
	}
	slices.SortFunc(votes, func(a, b evidence.BundleVote) int { return a.Member - b.Member })
	o.sendTimeMessage(&clock.CertificateMessage{Subject: subject, Votes: votes}, o.peers...)
	return true
}
