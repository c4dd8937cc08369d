package broadcast

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	maxRetryInterval = 2 * time.Second
	// omittingBlockCount blocks leave room for an entry, its repetition and their certificates.
	omittingBlockCount = 8
)

// retry is the state of a sender's attempts since its last delivery.
type retry struct {
	attemptCount   int
	lastAt, nextAt time.Duration
	// linkedAt is when a repetition last came with all links, which happens once in a term.
	linkedAt time.Duration
	// nextSupplyAt is when the last copies of the chain have had time to arrive.
	nextSupplyAt time.Duration
}

// maintainSender reacts to a late certificate in two steps. It first asks for another
// relay, which serves all senders at once. If the group does not follow, or several
// relays fail in a row, it turns to a side relay. In a large group each relay that fails
// costs seconds, so there the standby comes first.
func (e *Engine) maintainSender() {
	sender := &e.sender
	timeout := e.getTimeout()
	if e.now.Counter-sender.relayProgressAt > timeout {
		e.observeRelayProgress(e.getOwnRelay(), false)
	}
	if !e.rejoin.isComplete || !e.now.HasTime || !e.HasQuorum() {
		return
	}
	if e.maintainIncarnation() {
		return
	}
	oldest, oldestBlockCount := never, e.terms.blockCount
	for _, proposal := range sender.proposals {
		if proposal.getOutstandingEntry() != nil {
			oldest = min(oldest, proposal.submittedAt)
			oldestBlockCount = min(oldestBlockCount, proposal.submittedBlockCount)
		}
	}
	if own := e.streams[e.self]; len(own.certified) > 0 {
		oldest = min(oldest, own.certifiedAt)
	}
	delay := e.now.Counter - oldest
	delayInTerm := e.now.Counter - max(oldest, e.terms.startedAt)
	sender.congestion.isStalled = delay > timeout
	if e.bandwidth.isMeasuring() {
		return
	}
	e.maintainRepetitions(delayInTerm, timeout)
	overdueTime := delayInTerm - e.getTimeoutFactor(timeout)*timeout
	isRelayLate, isNeglected := overdueTime > 0, overdueTime > timeout && e.isOmittedSince(oldestBlockCount, timeout)
	if e.roster.IsLargeGroup() {
		isRelayLate, isNeglected = overdueTime > busyFactor*timeout, overdueTime > 0 || delay > 0 && e.isRelaySlow()
	}
	if isRelayLate {
		e.requestNextTerm()
	}
	isDue := e.now.Counter >= sender.retry.nextAt && !e.isRetryPostponed(oldest, timeout)
	if (isNeglected || delay > 2*warmUpFactor*timeout || e.areRelaysSilentSince(oldest)) && isDue {
		backoff := computeBackoff(2*timeout, sender.retry.attemptCount, max(maxRetryInterval, 4*timeout))
		sender.retry.nextAt = e.now.Counter + max(backoff, e.estimateTransferTime(sender.getFlightBytes()))
		sender.retry.attemptCount++
		sender.retry.lastAt = e.now.Counter
		e.retryProposals()
	}
}

// isOmittedSince reports whether the group's relay has gone on without this node since terms.blockCount was
// blockCount. If its few blocks are merely slow, the cause may be load, to which a side relay would add.
func (e *Engine) isOmittedSince(blockCount int, timeout time.Duration) bool {
	terms := &e.terms
	return e.side.isActive || terms.blockCount-max(blockCount, terms.startBlockCount) >= omittingBlockCount ||
		e.now.Counter-terms.activeAt > busyFactor*timeout
}

// areRelaysSilentSince reports whether an entry from submittedAt has outlasted a relay, and the successor has sent
// nothing either. That wait does not grow with the short terms, which silent relays can cause without any load.
func (e *Engine) areRelaysSilentSince(submittedAt time.Duration) bool {
	terms, timeout := &e.terms, e.getBaseTimeout()
	silentSince := max(submittedAt, terms.activeAt)
	return silentSince < terms.startedAt && e.now.Counter-terms.startedAt > busyFactor*timeout &&
		e.now.Counter-silentSince > 2*warmUpFactor*timeout
}

// maintainRepetitions repeats the ready entries when they are due. Each change of relay makes some
// repetitions necessary, so the first delay does not grow with the changes. Later ones double.
func (e *Engine) maintainRepetitions(delayInTerm, timeout time.Duration) {
	sender := &e.sender
	repeatDelay := min(timeout/2, max(e.timing.minTimeout/2, 2*e.getExpectedLatency()))
	if delayInTerm <= repeatDelay || e.now.Counter-sender.repeatedAt < max(repeatDelay, delayInTerm/2) {
		return
	}
	sender.repeatedAt = e.now.Counter
	// Some voters may have missed the block with a subject, or its certificate.
	if delayInTerm > 3*repeatDelay && sender.retry.linkedAt <= e.terms.startedAt {
		sender.retry.linkedAt = e.now.Counter
		sender.requireLinks()
	}
	e.repeatReadyEntries()
}

// retryProposals lets the side relay compete with the group's relay for the outstanding entries.
// From the second attempt on it first sends the voters the links that they may lack, and also
// asks them, itself included, why they refuse.
func (e *Engine) retryProposals() {
	sender := &e.sender
	e.counters.Retries++
	e.handleLateRelay()
	if sender.retry.attemptCount > 1 {
		e.supplyOwnChain()
	}
	e.spreadCertified(e.streams[e.self])
	e.resubmitProposals(e.getOwnRelay())
	if e.terms.relay != e.getOwnRelay() {
		e.resubmitProposals(e.terms.relay)
	}
	if sender.retry.attemptCount > 1 {
		request := &wire.LockRequest{Sender: e.self}
		e.send(AllPeers, request)
		e.handleRefusal(e.buildLockReply(request))
	}
}

// repeatReadyEntries submits the outstanding ready entries again. After a change of relay,
// one can reach a voter before its predecessor does, and be rejected for that alone.
func (e *Engine) repeatReadyEntries() {
	e.submitEntries(e.getOwnRelay(), listReadyEntries(e.sender.proposals))
}

func listReadyEntries(proposals []*proposal) (entries []evidence.Entry) {
	for _, proposal := range proposals {
		if proposal.link != nil {
			entries = append(entries, proposal.link.Ready)
		}
	}
	return entries
}

// supplyOwnChain sends the start of the chain to all, unless its last copies may be in transit.
// The delivery of those links resets the retry, so the rest follows at the network's pace.
func (e *Engine) supplyOwnChain() {
	sender := &e.sender
	if e.now.Counter >= sender.retry.nextSupplyAt {
		prefix := selectChainPrefix(sender.chain)
		sender.retry.nextSupplyAt = e.now.Counter + e.estimateTransferTime(getChainSize(prefix))
		e.supplyChain(prefix)
	}
}

func (e *Engine) supplyChain(chain []*evidence.Link) {
	for _, link := range chain {
		e.addLink(link)
	}
	if len(chain) > 0 {
		e.send(AllPeers, &wire.Supply{Purpose: wire.PurposePush, Deliveries: wrapLinks(chain)})
	}
}

func (e *Engine) resubmitProposals(relay int) {
	var entries []evidence.Entry
	for _, proposal := range e.sender.proposals {
		if entry := proposal.getOutstandingEntry(); entry != nil {
			entries = append(entries, entry)
			proposal.isResubmitted = true
		}
	}
	e.submitEntries(relay, entries)
}

// isRetryPostponed reports whether a sender with an entry outstanding since submittedAt must wait for its next
// retry. The first retry only turns to the standby, whose blocks the senders share, and waits only in a large
// group whose standby is unreachable: there every sender would relay for itself at once.
func (e *Engine) isRetryPostponed(submittedAt, timeout time.Duration) bool {
	retry := &e.sender.retry
	isFirst := !e.side.isActive && retry.attemptCount == 0
	// A batch can expire during that wait, so a sender that has just relayed for itself does not wait again.
	hasWaited := e.side.relay == e.self && e.hasRecentSidePeriod()
	isImmediate := isFirst && (!e.roster.IsLargeGroup() || e.reachable[e.terms.getStandby()] || hasWaited)
	return !isImmediate && e.now.Counter-max(submittedAt, retry.lastAt) < e.getSelfRelayDelay(timeout)
}

// getSelfRelayDelay returns how long a sender bears with the standby. In a large group it
// differs between processes, so that a stall of the whole group does not start all their relays at once.
func (e *Engine) getSelfRelayDelay(timeout time.Duration) time.Duration {
	const minTimeoutCount = 16
	if !e.roster.IsLargeGroup() {
		if e.isGroupFailing() {
			return 2 * e.roster.Limits.BlockLifetime
		}
		return 0
	}
	return timeout * time.Duration(minTimeoutCount+e.processID%uint64(len(e.streams)/16))
}
