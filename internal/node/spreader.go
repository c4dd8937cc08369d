package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/fanout"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// spreader runs this node's part in forwarding trees. This file has the root's part, and forwarder.go the others.
type spreader struct {
	node          *Node
	signer        evidence.Signer
	authenticator *fanout.Authenticator
	// wasteBudgets is indexed by forwarder, and pays for its useless envelopes. Those of the
	// standby go to sideWasteBudgets, so that it cannot cut a leaf off from the group's relay.
	wasteBudgets, sideWasteBudgets []budget
	resentCount                    atomic.Uint64
	// lastSentAt is the SentAt of this node's newest envelope. It belongs to the goroutine that empties the outbox.
	lastSentAt evidence.Time

	mutex  sync.Mutex
	tree   *fanout.Tree
	branch *fanout.Branch
	pacer  *fanout.Pacer
	// timer fires at deadline.
	timer    *time.Timer
	deadline time.Duration
}

func newSpreader(node *Node, key evidence.PrivateKey) *spreader {
	return &spreader{
		node:             node,
		signer:           key,
		authenticator:    fanout.NewAuthenticator(node.roster, node.self, key),
		wasteBudgets:     make([]budget, node.roster.GetMemberCount()),
		sideWasteBudgets: make([]budget, node.roster.GetMemberCount()),
		tree:             fanout.NewTree(node.roster, node.self, rand.NewPCG(rand.Uint64(), rand.Uint64())),
		branch:           fanout.NewBranch(node.roster, node.self),
		pacer:            fanout.NewPacer(node.roster),
		timer:            time.NewTimer(fanout.Never),
		deadline:         fanout.Never,
	}
}

// updateState calls update under the mutex, keeps the timer at or before the next deadline, and sends the due bundles.
func (s *spreader) updateState(update func(now time.Duration)) {
	s.mutex.Lock()
	now := s.node.counter.Read()
	update(now)
	transfers := s.branch.TakeTransfers(now)
	// The mutex keeps the paced copies in order.
	for _, due := range s.pacer.TakeCopies(now) {
		s.node.send(due.To, due.Data)
	}
	if deadline := min(s.tree.GetDeadline(), s.branch.GetDeadline(), s.pacer.GetDeadline()); deadline < s.deadline {
		s.deadline = deadline
		s.timer.Reset(deadline - now)
	}
	s.mutex.Unlock()
	for _, transfer := range transfers {
		s.node.send(transfer.To, fanout.AppendBundle(nil, transfer.Bundle))
	}
}

func (s *spreader) setReachable(peer int, isReachable bool) {
	s.updateState(func(time.Duration) { s.tree.SetReachable(peer, isReachable) })
}

func (s *spreader) recordVote(voter int, blockDigest evidence.Digest) {
	s.updateState(func(now time.Duration) { s.tree.RecordReply(now, voter, blockDigest) })
}

// trySend sends outgoing, whose encoding is data, through a tree. It returns false if data must go directly.
func (s *spreader) trySend(outgoing broadcast.Envelope, data []byte) bool {
	node := s.node
	isRoot := fanout.IsUsed(node.roster) && outgoing.To == broadcast.AllPeers &&
		(node.driver.state.Load().relay == node.self || s.isSideRoot(node.self))
	switch message := outgoing.Message.(type) {
	case *wire.Block:
		if isRoot {
			s.spreadMessage(message.Digest, data)
		}
		return isRoot
	case *wire.Certificate:
		if isRoot = isRoot && (node.roster.IsLargeGroup() || !s.getUplink().IsFast()); isRoot {
			s.spreadMessage(message.Certificate.Digest, data)
		}
		return isRoot
	case *wire.BandwidthProbe:
		// A probe that shared the link with copies would measure only its share.
		if transferTime := time.Duration(len(data)) * s.getUplink().ByteTime; transferTime > 0 {
			s.updateState(func(now time.Duration) { s.pacer.ReserveLink(now, transferTime) })
		}
	case *wire.Vote:
		return node.roster.IsLargeGroup() && s.sendReply(outgoing.To, message.BlockDigest, &message.Vote)
	}
	return false
}

// isSideRoot reports whether member has a tree although it may not be the group's relay.
func (s *spreader) isSideRoot(member int) bool {
	return member == s.node.driver.state.Load().standby && s.node.roster.IsLargeGroup()
}

// spreadMessage sends this node's encoded block or certificate to all reachable peers.
func (s *spreader) spreadMessage(digest evidence.Digest, message []byte) {
	node := s.node
	trusted, _ := node.timekeeper.GetInterval()
	s.lastSentAt = max(trusted.Earliest, s.lastSentAt+1)
	envelope := &fanout.Envelope{Relay: node.self, SentAt: s.lastSentAt, Digest: digest, Message: message}
	var routes []fanout.Route
	s.updateState(func(now time.Duration) {
		routes = s.tree.PlanRoutes(now, envelope)
		envelope.RoutesDigest = fanout.ComputeRoutesDigest(routes)
		envelope.Signature = s.signer.Sign(envelope.BuildCheck(node.roster).Message)
	})
	s.sendForward(routes, envelope)
}

func (s *spreader) sendForward(routes []fanout.Route, envelope *fanout.Envelope) {
	request := fanout.AppendForward(nil, routes, envelope)
	for _, recipient := range fanout.ListRecipients(routes) {
		s.sendCopy(recipient, request)
	}
	for _, route := range routes {
		if !route.IsDistribution {
			s.node.inboxes.refundReplies(route.Member, 1+len(route.Leaves))
		}
	}
}

func (s *spreader) getUplink() fanout.Uplink { return s.node.driver.state.Load().uplink }

// sendCopy sends one of several copies of data, and paces them on a slow link.
func (s *spreader) sendCopy(peer int, data []byte) {
	if byteTime := s.getUplink().ByteTime; byteTime > 0 {
		s.updateState(func(now time.Duration) { s.pacer.AddCopy(now, byteTime, peer, data) })
	} else {
		s.node.send(peer, data)
	}
}

// runTimer sends repairs and collected replies when they are due, until ctx ends.
func (s *spreader) runTimer(ctx context.Context) {
	for {
		if _, ok := wait.ForValue(ctx, s.timer.C); !ok {
			return
		}
		var repairs []fanout.Repair
		s.updateState(func(now time.Duration) {
			s.tree.SetUplink(s.getUplink())
			repairs = s.tree.TakeRepairs(now)
			s.deadline = fanout.Never
		})
		for _, repair := range repairs {
			s.resentCount.Add(uint64(len(repair.Routes)))
			s.sendForward(repair.Routes, repair.Envelope)
		}
	}
}

// handleReplies gives the engine the votes of a bundle for this node, as if their voters had sent them.
// An invalid tag is no error, since an honest forwarder cannot check it.
func (s *spreader) handleReplies(replies []fanout.Reply) {
	authentic := replies[:0]
	for _, reply := range replies {
		if s.authenticator.VerifyReply(&reply) {
			authentic = append(authentic, reply)
		}
	}
	s.updateState(func(now time.Duration) {
		for _, reply := range authentic {
			s.tree.RecordReply(now, reply.Member, reply.Digest)
		}
	})
	s.node.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) {
		for _, reply := range authentic {
			if reply.Vote != nil {
				engine.Step(now, reply.Member, &wire.Vote{BlockDigest: reply.Digest, Vote: *reply.Vote})
			}
		}
	})
}
