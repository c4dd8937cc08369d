// Package admission decides which peers' messages a node processes, defers or drops, and which peers it pauses, so
// that faulty members cannot take the processor, the memory or the bandwidth that honest ones need.
// docs/dissemination.md lists the budgets.
//
// Controller is a deterministic state machine with no I/O, clock reads or goroutines. A driver serializes the calls.
// It reads a peer's next message unless IsPaused, passes it to AdmitMessage, and reports the work to ChargeMessage.
package admission

import (
	"math"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// PollInterval is how often a paused peer or a backlog can become ready.
const PollInterval = ratelimit.DefaultRepayInterval

// invalidMessagePenalty is how long a peer's submissions are verified alone after an invalid message.
const invalidMessagePenalty = 10 * time.Minute

// As peer.relaysUntil, afterNextBlock stands for one block lifetime after the peer's next block, and whileCandidate
// for as long as Work.IsCandidate holds, and then afterNextBlock.
const afterNextBlock, whileCandidate = -1, math.MaxInt64

// NoRelays is the state of a new Controller.
var NoRelays = broadcast.Relays{Current: broadcast.NoRelay, Successor: broadcast.NoRelay, Previous: broadcast.NoRelay}

// Controller holds one node's budgets for its peers.
type Controller struct {
	roster *evidence.Roster
	self   int
	relays broadcast.Relays
	// peers is indexed by member.
	peers []peer
	controlBudgets
	bulkBudgets
	unsolicitedBudgets
	copyBudgets
	// forwarding pays for what this node passes on for roots other than the current relay, and relayForwarding for that one.
	forwarding      *ratelimit.FairShare
	relayForwarding ratelimit.Bucket
}

type peer struct {
	isExposed  bool
	aloneUntil time.Duration
	backlog    backlog
	// Until relaysUntil, the peer's blocks may be for all senders, in a term that this node does not follow.
	relaysUntil time.Duration
	// Until replyAwaitedUntil, the peer may answer a request of this node.
	replyAwaitedUntil time.Duration
	// votedBlockCount is the blockCount at the peer's last vote.
	votedBlockCount int
}

// NewController returns the Controller of member self, with no relay and no debts.
func NewController(roster *evidence.Roster, self int) *Controller {
	memberCount := roster.GetMemberCount()
	return &Controller{
		roster: roster, self: self, peers: make([]peer, memberCount),
		relays:         NoRelays,
		controlBudgets: newControlBudgets(memberCount), bulkBudgets: newBulkBudgets(memberCount), copyBudgets: newCopyBudgets(roster),
		forwarding:         ratelimit.NewFairShare(memberCount, 2, 1),
		unsolicitedBudgets: unsolicitedBudgets{unsolicited: ratelimit.NewFairShare(memberCount, 1, 1)},
	}
}

// SetRelays records the engine's GetRelays, and reports whether this member has just been replaced as the relay.
func (c *Controller) SetRelays(relays broadcast.Relays) (isReplaced bool) {
	isReplaced = c.relays.Current == c.self && relays.Current != c.self
	if relays.Current != c.relays.Current {
		if c.relayForwarding = (ratelimit.Bucket{}); c.relays.Current != broadcast.NoRelay {
			c.peers[c.relays.Current].relaysUntil = afterNextBlock
		}
		if relays.Current == c.self {
			// A sender that has submitted early must not wait.
			c.unsolicited = ratelimit.NewFairShare(len(c.peers), 1, 1)
		}
	}
	c.relays = relays
	return isReplaced
}

func (c *Controller) isRelay(member int) bool {
	return member == c.relays.Current || member == c.relays.Successor || member == c.relays.Previous
}

// sendsSideBlocks reports whether the blocks of peer are for itself alone. After quick changes, those of several terms are under way.
func (c *Controller) sendsSideBlocks(now time.Duration, peer int) bool {
	relaysUntil := &c.peers[peer].relaysUntil
	if *relaysUntil == afterNextBlock && peer != c.relays.Current {
		*relaysUntil = now + c.roster.Limits.BlockLifetime
	}
	return peer != c.relays.Current && peer != c.relays.Successor && now >= *relaysUntil
}

// IsPaused reports whether the driver must not read peer's next message yet, so that TCP slows peer down.
func (c *Controller) IsPaused(now time.Duration, peer int) bool {
	if peer == c.relays.Current {
		return c.peers[peer].backlog.isFull()
	}
	return c.peers[peer].backlog.pausesPeer() || c.exceedsControlBudgets(now, peer) || c.exceedsUnsolicitedBudget(now, peer)
}

// MayVerifyInGroup reports whether peer's submission may share a batch of signature checks, which an invalid one spoils.
func (c *Controller) MayVerifyInGroup(now time.Duration, peer int) bool {
	return now >= c.peers[peer].aloneUntil
}

// Work describes the processing of one message.
type Work struct {
	// Message is nil if it did not decode.
	Message   wire.Message
	IsInvalid bool
	// IsTimeMessage is true for a message of package clock, which bounds its own signature checks.
	IsTimeMessage bool
	// IsExposed is the engine's IsExposed for the peer, after the message, or nil if it is unknown.
	IsExposed *bool
	// IsCandidate is the engine's IsCandidate for the peer, after the message.
	IsCandidate    bool
	SignatureCount int
	// EngineTime is the time in the engine, and DeliveredCount the number of batches that it delivered meanwhile.
	EngineTime     time.Duration
	DeliveredCount int
	// CycleTime is the engine's GetCycleTime, or 0 if it is unknown.
	CycleTime time.Duration
}

// ChargeMessage charges peer for a message of kind and size that the driver has processed.
func (c *Controller) ChargeMessage(now time.Duration, peer int, kind wire.Kind, size int, work Work) {
	if work.IsInvalid {
		c.peers[peer].aloneUntil = now + invalidMessagePenalty
	} else if work.IsExposed != nil {
		c.peers[peer].isExposed = *work.IsExposed
	}
	if work.IsCandidate && c.peers[peer].relaysUntil != whileCandidate {
		c.unsolicited.Charge(now, peer, -c.unsolicited.GetDebt(now, peer))
	}
	if work.IsCandidate && kind == wire.KindBlock {
		c.peers[peer].relaysUntil = whileCandidate
	} else if work.IsCandidate || kind == wire.KindBlock && c.peers[peer].relaysUntil == whileCandidate {
		c.peers[peer].relaysUntil = afterNextBlock
	}
	switch {
	case IsBulk(kind):
		c.chargeBulk(now, peer, kind, c.computeBulkCost(now, peer, kind, size, work))
	case work.SignatureCount == 0 && (work.Message != nil || work.IsTimeMessage):
		c.chargeControl(now, peer, EstimateCost(size, 0)+stepCost)
	default:
		c.chargeControl(now, peer, EstimateCost(size, work.SignatureCount))
	}
	if submit, isSubmit := work.Message.(*wire.Submit); isSubmit && c.isRelay(c.self) {
		c.chargeControl(now, peer, time.Duration(len(submit.Entries))*chainCost)
	}
	switch {
	case work.IsInvalid:
		c.chargeUnsolicited(now, peer, max(size, minUselessBytes))
	case kind == wire.KindSubmit && c.self != c.relays.Current && c.self != c.relays.Successor,
		kind == wire.KindBlock && c.peers[peer].isExposed:
		c.chargeUnsolicited(now, peer, size)
	case kind == wire.KindSubmit && c.relays.Current == c.self:
		c.submissionsAwaitedUntil = now + c.getRequestLifetime()
	case kind == wire.KindVote:
		c.recordVote(now, peer, size)
	}
}
