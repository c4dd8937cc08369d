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

// handleForward passes an envelope on before its message is verified, and then handles that. Only the group's
// relay and, within its budget, a side root use forwarders. No other member can spend this node's bandwidth.
func (s *spreader) handleForward(relay int, data []byte) error {
	node := s.node
	forward, err := fanout.DecodeForward(node.roster, relay, data)
	if err != nil {
		return err
	}
	if !node.inboxes.isRelay(relay) && (!s.isSideRoot(relay) || node.inboxes.isThrottled(relay)) {
		if node.inboxes.usesSharedBuffer(data) && !node.inboxes.usesSharedBuffer(forward.Message) &&
			node.inboxes.isThrottled(relay) {
			// deferMessage does not see the routes, and could wait while data holds a shared buffer.
			node.inboxes.chargeControl(relay, computeReceiveCost(len(data)))
			return nil
		}
		return node.handle(relay, forward.Message)
	}
	leaves := forward.GetLeaves(node.self)
	isNew := s.recordEnvelope(relay, forward.Envelope, leaves)
	encoded := bytes.Clone(forward.Encoded)
	for _, leaf := range leaves {
		node.send(leaf, encoded)
		node.inboxes.refundReplies(leaf, 1)
	}
	if isNew {
		err = node.handle(relay, forward.Message)
	}
	copyCost := messageCost + time.Duration(len(data))*copiedByteCost
	node.inboxes.chargeBulk(relay, wire.KindForward, time.Duration(1+len(leaves))*copyCost)
	return err
}

// recordEnvelope reports whether envelope is new. It confirms a new certificate at once; a vote confirms a block.
func (s *spreader) recordEnvelope(from int, envelope *fanout.Envelope, leaves []int) (isNew bool) {
	s.updateState(func(now time.Duration) { isNew = s.branch.RecordEnvelope(now, from, envelope, leaves) })
	if isNew && !envelope.IsBlock() {
		s.sendReply(envelope.Relay, envelope.Digest, nil)
	}
	return isNew
}

// sendReply reports whether relay's message with digest came in an envelope, and if so replies the same way.
func (s *spreader) sendReply(relay int, digest evidence.Digest, vote *evidence.Vote) (isSent bool) {
	reply := s.authenticator.BuildReply(relay, digest, vote)
	s.updateState(func(now time.Duration) { isSent = s.branch.SendReply(now, relay, reply) })
	return isSent
}

// admitEnvelope reports whether envelope's relay signed it recently and it is new.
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
	return hasTime && isRecent && envelope.Relay != node.self && !node.inboxes.isThrottled(envelope.Relay) &&
		s.recordEnvelope(forwarder, envelope, nil)
}

// handleEnvelope handles a forwarded message as if its relay had sent it. A forwarder of too many useless
// envelopes has its next ones dropped, and never delayed: it may be honest, and its other messages must pass.
func (s *spreader) handleEnvelope(forwarder int, data []byte) error {
	envelope, err := fanout.DecodeEnvelope(s.node.roster, data)
	wasteBudget, now := &s.wasteBudgets[forwarder], s.node.counter.Read()
	if err == nil && s.isSideRoot(envelope.Relay) {
		wasteBudget = &s.sideWasteBudgets[forwarder]
	}
	if wasteBudget.getDelay(now, controlBurst) > 0 {
		return nil
	}
	if err != nil || !s.admitEnvelope(forwarder, envelope) {
		wasteBudget.charge(now, controlShareDivisor*(singleCheckCost+time.Duration(len(data))*receivedByteCost))
		return err
	}
	// The forwarder has not verified the message, so only its relay answers for it.
	s.node.inboxes.logInvalidMessage(envelope.Relay, s.node.handle(envelope.Relay, envelope.Message))
	s.node.inboxes.chargeBulk(envelope.Relay, wire.KindEnvelope, singleCheckCost)
	return nil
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
