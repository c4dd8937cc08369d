package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// behavior makes a host Byzantine. The faulty hosts are the first f. They collude, so each can sign for the others.
type behavior struct {
	name  string
	apply func(h *host)
}

var behaviors = []behavior{
	{"dead", func(h *host) { h.stopHosts([]*host{h}) }},
	{"paused", func(h *host) { h.pausedUntil = h.elapsed + time.Hour }},
	{"precise lie", func(h *host) { h.tamper = h.lieInReadings(false, 300*time.Microsecond, 0) }},
	{"readings that cover everything", func(h *host) { h.tamper = h.lieInReadings(false, 0, 100*time.Millisecond) }},
	{"two-faced readings and pongs", func(h *host) { h.tamper = h.lieInReadings(true, 400*time.Microsecond, 0) }},
	{"nonce and nothing else", func(h *host) {
		h.tamper = dropIf(func(_ int, message Message) bool { return !isKind[*NonceMessage](message) })
	}},
	{"withheld votes", func(h *host) {
		h.tamper = dropIf(func(_ int, message Message) bool { return isKind[*VoteMessage](message) })
	}},
	{"responses just before the timeout", func(h *host) { h.extraDelay = 60 * time.Millisecond }},
	{"opener that picks wide lies", leadWith(func(h *host) { h.pickReadings(0, 100*time.Millisecond) })},
	{"opener that picks precise lies", leadWith(func(h *host) { h.pickReadings(150*time.Microsecond, 0) })},
	{"opener that delays paths", leadWith(func(h *host) {
		h.tamper = func(_ int, message Message) (Message, time.Duration) {
			return message, map[bool]time.Duration{true: 200 * time.Millisecond}[isKind[*PathMessage](message)]
		}
	})},
	{"opener that serves half the group", leadWith(func(h *host) {
		h.tamper = dropIf(func(peer int, message Message) bool { return peer%2 == 0 && isReadyCertificate(message) })
	})},
	{"opener that withholds certificates", leadWith(func(h *host) {
		h.tamper = dropIf(func(_ int, message Message) bool {
			return isReadyCertificate(message) || isKind[*InventoryMessage](message)
		})
	})},
	{"opener that excludes one member", leadWith(func(h *host) {
		h.tamper = dropIf(func(peer int, _ Message) bool { return peer == len(h.hosts)-1 })
	})},
	{"opener that equivocates", leadWith(func(h *host) { h.tamper = h.sendConflictingBundle })},
	{"opener that floods", func(h *host) {
		h.tamper = dropIf(func(peer int, _ Message) bool { return peer == len(h.hosts)-1 })
		h.scheduleRepeatedly(50*time.Millisecond, h.forceRound)
	}},
	{"replay", func(h *host) { h.tamper = h.replayMessages }},
}

func makeFaulty(hosts []*host, apply func(h *host)) {
	for _, host := range hosts {
		host.isFaulty = true
	}
	for _, host := range hosts {
		apply(host)
	}
}

func isKind[T Message](message Message) bool {
	_, isMatch := message.(T)
	return isMatch
}

func isReadyCertificate(message Message) bool {
	certificate, isCertificate := message.(*CertificateMessage)
	return isCertificate && certificate.Tag == evidence.TagBundleReady
}

func dropIf(shouldDrop func(peer int, message Message) bool) func(int, Message) (Message, time.Duration) {
	return func(peer int, message Message) (Message, time.Duration) {
		if shouldDrop(peer, message) {
			return nil, 0
		}
		return message, 0
	}
}

// leadWith makes the faulty hosts open rounds in turn, more often than any honest member would.
func leadWith(apply func(h *host)) func(h *host) {
	const period = 400 * time.Millisecond
	return func(h *host) {
		h.disableForwarders()
		apply(h)
		h.scheduleEvent(time.Duration(h.index)*period, func() {
			h.forceRound()
			h.scheduleRepeatedly(time.Duration(h.roster.GetFaultBound())*period, h.forceRound)
		})
	}
}

// disableForwarders lets a faulty opener decide what each member gets.
func (h *host) disableForwarders() { h.sendsDirectly = true }

// forceRound opens a round regardless of the schedule and the budget.
func (h *host) forceRound() {
	h.scheduleCall(0, func(now time.Duration) {
		h.node.openBudget = newBudget(h.node.config)
		h.node.openRound(now)
		h.node.advanceState(now)
	})
}

// lieInReadings signs readings of the given radius around true time plus offset. A two-faced
// host reverses the offset for every second peer, and shifts the counter in its pongs too.
func (h *host) lieInReadings(isTwoFaced bool, offset, radius time.Duration) func(int, Message) (Message, time.Duration) {
	return func(peer int, message Message) (Message, time.Duration) {
		offset := offset
		if isTwoFaced && peer%2 == 0 {
			offset = -offset
		}
		switch message := message.(type) {
		case *ReadingMessage:
			reading, claimed := &message.Reading, h.getTrueTime().Add(offset)
			reading.State = evidence.SourceValid
			reading.Interval = evidence.Interval{Earliest: claimed.Add(-radius), Latest: claimed.Add(radius)}
			reading.Anchor = evidence.Anchor{CounterID: h.node.counterID, Counter: h.readCounter(), Interval: reading.Interval}
			reading.Signature = fakeSigner(h.index).Sign(h.roster.GetReadingCheck(message.RoundID, reading).Message)
		case *PongMessage:
			if isTwoFaced {
				message.Counter, message.Drift = message.Counter+offset, 0
			}
		}
		return message, 0
	}
}

// pickReadings lies, and omits the readings of the last f members, who are honest, from the host's bundles.
func (h *host) pickReadings(offset, radius time.Duration) {
	h.tamper = h.lieInReadings(false, offset, radius)
	h.isIgnored = func(peer int, message Message) bool {
		return isKind[*ReadingMessage](message) && peer >= h.roster.GetAgreementSize()
	}
	// With the shorter timeout it soon stops waiting for the readings that it ignores.
	h.node.timing.stragglerTimeout = 5 * time.Millisecond
}

// sendConflictingBundle sends every second peer another bundle for the round first, with a forged ready certificate.
func (h *host) sendConflictingBundle(peer int, message Message) (Message, time.Duration) {
	original, isBundle := message.(*BundleMessage)
	if !isBundle || peer%2 == 0 || len(original.Bundle.Readings) == h.roster.GetAgreementSize() {
		return message, 0
	}
	other := h.roster.SignBundle(h.index, original.Bundle.NonceRoot, original.Bundle.Readings[1:], fakeSigner(h.index))
	forged := &CertificateMessage{Subject: Subject{Tag: evidence.TagBundleReady, BundleDigest: other.Digest}}
	for member := range h.roster.GetQuorumSize() {
		signer := fakeSigner(min(member, h.roster.GetFaultBound()-1))
		forged.Votes = append(forged.Votes, evidence.BundleVote{
			Member: member, Signature: signer.Sign(h.roster.GetBundleMessage(forged.Tag, other)),
		})
	}
	h.sendMessage(peer, &BundleMessage{Bundle: other}, 0)
	h.sendMessage(peer, forged, 0)
	return message, 0
}

// replayMessages repeats each message at once, and again after a second.
func (h *host) replayMessages(peer int, message Message) (Message, time.Duration) {
	h.sendMessage(peer, message, 0)
	h.scheduleEvent(time.Second, func() { h.sendMessage(peer, message, 0) })
	return message, 0
}
