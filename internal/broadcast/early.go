package broadcast

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxEarlyBytes bounds the size of one sender's earlySubmissions.
const maxEarlyBytes = 2 * maxTargetSize

// earlySubmissions are what a sender submitted while this node relayed for no other member.
// An honest sender does so when it sees a change of relay a moment before this node does.
type earlySubmissions struct {
	messages []*wire.Submit
	bytes    int64
	// isIncomplete is true if a submission did not fit, or expired before messages began.
	isIncomplete bool
	// expiresAt is when the sender would have sent the first of messages again.
	expiresAt time.Duration
}

// hasLostSubmission reports whether a submission did not fit, or has expired by now.
func (s *earlySubmissions) hasLostSubmission(now time.Duration) bool {
	return s.isIncomplete || s.expiresAt > 0 && s.expiresAt <= now
}

// isRelayFor reports whether an honest sender has a reason to submit to this node. If every node
// relayed on request, a faulty sender could make each one send its batch to all, over and over.
func (e *Engine) isRelayFor(sender int) bool {
	return e.self == e.terms.relay || e.IsServingOthers() && !e.IsExposed(sender)
}

// IsServingOthers reports whether the node is the group's relay, or a side relay that other senders may use.
func (e *Engine) IsServingOthers() bool {
	mayHaveFollowers := e.side.isActive || e.hasRecentSidePeriod()
	if e.roster.IsLargeGroup() {
		// A change of relay sends many nodes to the standby, and only those that left it can have been joined.
		mayHaveFollowers = mayHaveFollowers && (e.side.relay == e.self || len(e.side.failed) > 0)
	}
	return e.self == e.terms.relay || e.self == e.terms.getStandby() || mayHaveFollowers
}

func (e *Engine) holdSubmission(sender int, submit *wire.Submit) {
	early, size := &e.relay.early[sender], int64(proposalOverhead/2)
	if now := e.now.Counter; now >= early.expiresAt {
		*early = earlySubmissions{isIncomplete: early.hasLostSubmission(now), expiresAt: now + 2*e.getTimeout()}
	}
	for _, entry := range submit.Entries {
		size += getPayloadSize(entry) + proposalOverhead/2
	}
	for _, attached := range submit.Links {
		size += getPayloadSize(attached.Subject) + int64(attached.Echo.EstimateSize())
	}
	if early.bytes+size <= maxEarlyBytes {
		early.messages = append(early.messages, submit)
		early.bytes += size
	} else {
		early.isIncomplete = true
	}
}

// submitEarlyEntries queues the held submissions, once this node is the group's relay.
func (e *Engine) submitEarlyEntries() {
	for sender, early := range e.relay.early {
		if early.hasLostSubmission(e.now.Counter) {
			// The sender repeats only its ready entries, so a lost batch would wait for several timeouts.
			e.send(sender, &wire.SubmitRequest{})
			continue
		}
		for _, submit := range early.messages {
			e.handleSubmit(sender, submit)
		}
	}
	clear(e.relay.early)
}

// handleSubmitRequest answers once for each change of relay, since the answer can be a window of payloads.
func (e *Engine) handleSubmitRequest(relay int) {
	if relay == e.terms.relay && !e.terms.hasAnsweredRelay {
		e.terms.hasAnsweredRelay = true
		e.sender.requireLinks()
		e.resubmitProposals(relay)
	}
}
