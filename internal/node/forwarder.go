package node

import (
	"bytes"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/fanout"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// copiedByteCost estimates the processor time to encrypt and write one byte to a leaf.
	copiedByteCost = time.Nanosecond
	// singleCheckCost is that of a signature that is verified alone.
	singleCheckCost = 3 * signatureCost
)

// mayUseTree reports whether this node copies envelopes for relay. It does so only for the group's
// relay and, within its budget, a side root. No other member can spend this node's bandwidth.
func (s *spreader) mayUseTree(relay int) bool {
	return s.node.inboxes.isRelay(relay) || s.isSideRoot(relay) && !s.node.inboxes.isThrottled(relay)
}

// handleForward follows a request that its relay or a distributor has sent.
func (s *spreader) handleForward(from int, data []byte) error {
	node := s.node
	forward, err := fanout.DecodeForward(node.roster, from, data)
	switch {
	case err != nil:
		return s.rejectMessage(from, data, err)
	case forward.Relay != from:
		s.handleIndirectly(from, forward.Envelope, len(data), func() bool {
			return s.mayUseTree(forward.Relay) && s.serveLeaves(forward)
		})
	case s.mayUseTree(from):
		s.sendCopies(from, data, forward.GetForwarders(node.self))
		s.serveLeaves(forward)
	case node.inboxes.usesSharedBuffer(data) && !node.inboxes.usesSharedBuffer(forward.Message) &&
		node.inboxes.isThrottled(from):
		// deferMessage does not see the routes, and could wait while data holds a shared buffer.
		node.inboxes.chargeControl(from, computeReceiveCost(len(data)))
	default:
		return node.handle(from, forward.Message)
	}
	return nil
}

// rejectMessage charges peer for data, which failed to decode with err, and returns err.
func (s *spreader) rejectMessage(peer int, data []byte, err error) error {
	s.node.inboxes.chargeControl(peer, computeReceiveCost(len(data)))
	s.node.inboxes.chargeUnsolicited(peer, data, err)
	return err
}

// sendCopies charges relay for the receipt of data and for its copies.
func (s *spreader) sendCopies(relay int, data []byte, members []int) {
	copyCost := messageCost + time.Duration(len(data))*copiedByteCost
	if len(members) > 0 {
		data = bytes.Clone(data)
	}
	for _, member := range members {
		if member != s.node.self {
			s.sendCopy(member, data)
		}
	}
	s.node.inboxes.chargeBulk(relay, wire.KindForward, time.Duration(1+len(members))*copyCost)
}

// serveLeaves passes the envelope on before its message is verified, and then handles that, if this
// node is a forwarder in the request. It reports whether the request had any effect.
func (s *spreader) serveLeaves(forward *fanout.Forward) bool {
	leaves, isForwarder := forward.GetLeaves(s.node.self)
	if !isForwarder {
		return false
	}
	var isNew bool
	s.updateState(func(now time.Duration) { leaves, isNew = s.branch.RecordForward(now, forward) })
	if uplink := s.getUplink(); !uplink.IsFast() {
		now, hasTime := s.node.timekeeper.GetInterval()
		if hasTime && uplink.IsTooLate(s.node.roster, now.Earliest, forward.Envelope, len(leaves)) {
			leaves = nil
		}
	}
	s.sendCopies(forward.Relay, forward.Encoded, leaves)
	for _, leaf := range leaves {
		s.node.inboxes.refundReplies(leaf, 1)
	}
	if isNew {
		s.openEnvelope(forward.Envelope)
	}
	return isNew || len(leaves) > 0
}

// openEnvelope handles a new envelope's message as if its relay had sent it, who alone answers
// for its validity. It confirms a certificate at once; a vote confirms a block.
func (s *spreader) openEnvelope(envelope *fanout.Envelope) {
	if !envelope.IsBlock() {
		s.sendReply(envelope.Relay, envelope.Digest, nil)
	}
	s.node.inboxes.logInvalidMessage(envelope.Relay, s.node.handle(envelope.Relay, envelope.Message))
}

// sendReply reports whether relay's message with digest came in an envelope, and if so replies the same way.
func (s *spreader) sendReply(relay int, digest evidence.Digest, vote *evidence.Vote) (isSent bool) {
	reply := s.authenticator.BuildReply(relay, digest, vote)
	s.updateState(func(now time.Duration) { isSent = s.branch.SendReply(now, relay, reply) })
	return isSent
}

// admitEnvelope reports whether envelope's relay signed it recently and is within its budget.
func (s *spreader) admitEnvelope(forwarder int, envelope *fanout.Envelope) bool {
	node := s.node
	if !node.roster.VerifySignature(envelope.BuildCheck(node.roster)) {
		// A forwarder verifies nothing, so either of the two members may be the faulty one.
		node.logger.Debug("envelope has an invalid signature",
			"forwarder", node.roster.Members[forwarder].Name, "relay", node.roster.Members[envelope.Relay].Name)
		return false
	}
	now, hasTime := node.timekeeper.GetInterval()
	isRecent := now.Earliest.Add(-node.roster.Limits.BlockLifetime) <= envelope.SentAt && envelope.SentAt <= now.Latest
	// This goroutine reads the forwarder's connection, which must not wait for another member's budget.
	return hasTime && isRecent && envelope.Relay != node.self && !node.inboxes.isThrottled(envelope.Relay)
}

func (s *spreader) handleEnvelope(forwarder int, data []byte) error {
	envelope, err := fanout.DecodeEnvelope(s.node.roster, data)
	if err != nil {
		return s.rejectMessage(forwarder, data, err)
	}
	s.handleIndirectly(forwarder, envelope, len(data), func() (isNew bool) {
		s.updateState(func(now time.Duration) { isNew = s.branch.RecordEnvelope(now, forwarder, envelope, nil) })
		if isNew {
			s.openEnvelope(envelope)
		}
		return isNew
	})
	return nil
}

// handleIndirectly calls useEnvelope if envelope, which came from a member other than its relay in a message of
// size bytes, is admitted. A member that sends too many useless ones has its next ones dropped,
// and never delayed: it may be honest, and its other messages must pass.
func (s *spreader) handleIndirectly(from int, envelope *fanout.Envelope, size int, useEnvelope func() (isUseful bool)) {
	wasteBudget, now := &s.wasteBudgets[from], s.node.counter.Read()
	if s.isSideRoot(envelope.Relay) {
		wasteBudget = &s.sideWasteBudgets[from]
	}
	switch {
	case wasteBudget.getDelay(now, controlBurst) > 0:
	case s.admitEnvelope(from, envelope) && useEnvelope():
		s.node.inboxes.chargeBulk(envelope.Relay, wire.KindEnvelope, singleCheckCost)
	default:
		wasteBudget.addDebt(now, controlShareDivisor*(singleCheckCost+time.Duration(size)*receivedByteCost))
	}
}

// handleBundle takes replies as their relay, or passes them on as a forwarder. It returns the cost to charge.
func (s *spreader) handleBundle(peer int, data []byte) (cost time.Duration, err error) {
	bundle, err := fanout.DecodeBundle(s.node.roster, data)
	if bundle.Relay == s.node.self && err == nil {
		s.handleReplies(bundle.Replies)
	} else {
		s.updateState(func(now time.Duration) {
			for _, reply := range bundle.Replies {
				s.branch.PassReply(now, peer, bundle.Relay, reply)
			}
		})
	}
	return time.Duration(1+len(bundle.Replies))*messageCost + time.Duration(len(data))*receivedByteCost, err
}
