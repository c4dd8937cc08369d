package epoch

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// A faulty sender can have any number of hidden chains, and each can take longer than a ballot to reach the voters. A member that
// has seen such chains therefore divides the closing into cycles of growing length, which trusted time aligns. In each, the members
// stop fetching new chains, and repeat one proposal until its chains have arrived. The prepare rule is the same in all stages.

// minReplacedCount is the number of times that rivals must have replaced one sender's merged chain. One restart can cause one.
const minReplacedCount = 2

// stage is a part of a cycle.
type stage uint8

const (
	// stageMerge is the first quarter, and all of a closing without hidden chains. A member requests each tip that it lacks.
	stageMerge stage = iota
	// stageDrain is the second quarter. A member requests no locks, so that no status waits behind them when the next stage begins.
	stageDrain
	// stageRetain is the second half. A member fetches the chains of its first proposal, and proposes those heads again.
	stageRetain
)

type cycle struct {
	// start and end are ballots divided by the block lifetime. end is exclusive.
	start, end int64
	stage      stage
	// heads are nil, or those of the first proposal in stageRetain, which supplier has made.
	heads    []evidence.Position
	supplier int
}

// advanceCycle runs at the start of each ballot. The length of a cycle divides its start, and is at most twice the time from the
// seal to that start. A member that had no trusted time then joins the cycle late.
func (c *Closer) advanceCycle() {
	const minLength, maxLength = 4, 64
	lifetime := c.Roster.Limits.BlockLifetime
	index := int64(c.ballot.expiry) / int64(lifetime)
	if index >= c.cycle.end {
		length, elapsed := int64(maxLength), int64((c.now.Counter-c.sealedAt)/lifetime)
		for length > 1 && elapsed-index%length < length/2 {
			length /= 2
		}
		c.cycle = cycle{start: index - index%length, end: index - index%length + length}
		for sender := range c.senders {
			c.senders[sender].retained = Chain{}
		}
	}
	hasHiddenChains := slices.ContainsFunc(c.senders, func(own senderLocks) bool { return own.replacedCount >= minReplacedCount })
	if length := c.cycle.end - c.cycle.start; hasHiddenChains && length >= minLength {
		c.cycle.stage = min(stage(4*(index-c.cycle.start)/length), stageRetain)
	}
}

// retainFirstProposal keeps the heads of the ballot's proposal if it is the first in stageRetain.
func (c *Closer) retainFirstProposal() {
	if c.cycle.stage != stageRetain || c.cycle.heads != nil {
		return
	}
	proposer := c.findProposer()
	if proposer == nil || proposer.proposal == nil || proposer.proposal.Ballot != c.ballot.expiry {
		return
	}
	c.cycle.heads, c.cycle.supplier = proposer.proposal.Terms.Heads, proposer.status.Ticket.Member
	for sender, head := range c.cycle.heads {
		if held, isHeld := c.senders[sender].findChain(head); isHeld {
			c.senders[sender].retained = held
		}
	}
}

// requestRetainedChains repeats the requests for those that this member lacks, since a full send queue drops replies.
func (c *Closer) requestRetainedChains() {
	supplier := &c.peers[c.cycle.supplier]
	if c.cycle.supplier == c.Self || supplier.hasLockRequest {
		return
	}
	for sender, head := range c.cycle.heads {
		own := &c.senders[sender]
		if _, isHeld := own.findChain(head); !isHeld && head.Height > own.Head.Height && c.canAttach(supplier, sender) {
			supplier.hasLockRequest = true
			c.sendMessage(c.cycle.supplier, &LockRequest{Tip: Tip{Sender: sender, Digest: head.Digest}})
		}
	}
}

// canRepeatProposal reports whether this member holds all retained heads, and they cover the remaining locks of its seal.
func (c *Closer) canRepeatProposal() bool {
	for sender, head := range c.cycle.heads {
		own := &c.senders[sender]
		if held, isHeld := own.findChain(head); !isHeld || !c.coversLocks(c.Self, sender, own.sealed, own.sealedHeight, held, head) {
			return false
		}
	}
	return c.cycle.heads != nil
}
