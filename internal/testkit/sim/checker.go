package sim

import (
	"fmt"
	"iter"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// ViolationError reports a failed check.
type ViolationError struct {
	// Property names the check, such as "agreement".
	Property string
	Elapsed  time.Duration
	Detail   string
}

// Error returns all fields.
func (e *ViolationError) Error() string {
	return fmt.Sprintf("%s is violated at %.6f s: %s", e.Property, e.Elapsed.Seconds(), e.Detail)
}

// failf ends the simulation. catchViolation turns the panic into an error.
func (s *simulation) failf(property, format string, arguments ...any) {
	panic(&ViolationError{Property: property, Elapsed: s.elapsed, Detail: fmt.Sprintf(format, arguments...)})
}

// checker observes all messages and writes, and knows the true time.
type checker struct {
	*simulation
	// batches and links are keyed by digest. siblings has the links of each sender and height.
	batches  map[evidence.Digest]*batchRecord
	links    map[evidence.Digest]*linkRecord
	siblings map[chainIndex][]*linkRecord
	blocks   map[evidence.Digest]*blockRecord
	rounds   map[evidence.Digest]evidence.Interval
	// validCertificates holds the digests of the certificates that have no invalid signature.
	validCertificates map[evidence.Digest]bool
	// deliveredHeights is indexed by sender. It is the highest that any honest host has ever stored.
	deliveredHeights []uint64
	// deliveredAt has, by sender, when the first honest host stored each delivery. Index 0 is height 1.
	deliveredAt [][]evidence.Time
}

type chainIndex struct {
	sender int
	height uint64
}

type batchRecord struct {
	// signedAt is the true time of the proposal, or of the first message with the batch.
	signedAt evidence.Time
	// isDelivered is true from the moment at which a link of the batch is final.
	isDelivered, isDropped bool
	// notAfter is nil unless the batch has a deadline.
	notAfter *evidence.Time
}

type linkRecord struct {
	*evidence.Link
	// echoRound is 0, or the highest round in which the link or a descendant can have an echo certificate.
	echoRound evidence.Time
	// isFinal is true once the link or a descendant can have a confirmation certificate. The first one names finalRound.
	isFinal    bool
	finalRound evidence.Time
	// confirmingBlock is nil, or the block whose item for this link has made it final. confirmers are its honest voters.
	confirmingBlock *blockRecord
	confirmers      indexSet
	// storers are the members that have ever had the link on disk, and holders the honest ones that have had it in memory.
	storers, holders indexSet
	// heldAt is 0, or the true time from which holders and the faulty members are a quorum.
	heldAt evidence.Time
	// checkedCertificate is nil, or the last certificate that was found to confirm the link.
	checkedCertificate *evidence.Certificate
}

type blockRecord struct {
	*wire.Block
	// acceptors is parallel to the items.
	acceptors []indexSet
}

func newChecker(s *simulation) checker {
	memberCount := s.roster.GetMemberCount()
	return checker{
		simulation: s, batches: map[evidence.Digest]*batchRecord{}, links: map[evidence.Digest]*linkRecord{},
		siblings: map[chainIndex][]*linkRecord{}, blocks: map[evidence.Digest]*blockRecord{},
		rounds: map[evidence.Digest]evidence.Interval{}, validCertificates: map[evidence.Digest]bool{},
		deliveredAt: make([][]evidence.Time, memberCount), deliveredHeights: make([]uint64, memberCount),
	}
}

func (c *checker) recordBatch(batch *evidence.Batch) *batchRecord {
	record := c.batches[batch.Digest]
	if record == nil {
		record = &batchRecord{signedAt: c.getTrueTime()}
		c.batches[batch.Digest] = record
	}
	return record
}

func (c *checker) recordLink(link *evidence.Link) *linkRecord {
	record := c.links[link.Ready.Digest]
	if record == nil {
		index := chainIndex{link.Ready.Sender, link.Ready.Height}
		record = &linkRecord{Link: link}
		c.links[link.Ready.Digest], c.siblings[index] = record, append(c.siblings[index], record)
		if batch := link.GetBatch(); batch != nil {
			c.recordBatch(batch)
		}
	}
	return record
}

// iterateRivals yields the other links of the sender and height of link.
func (c *checker) iterateRivals(link *linkRecord) iter.Seq[*linkRecord] {
	return func(yield func(*linkRecord) bool) {
		for _, sibling := range c.siblings[chainIndex{link.Ready.Sender, link.Ready.Height}] {
			if sibling != link && !yield(sibling) {
				return
			}
		}
	}
}

func (c *checker) hasValidSignatures(certificate *evidence.Certificate) bool {
	if !c.validCertificates[certificate.Digest] && findInvalidVoters(certificate) == nil {
		c.validCertificates[certificate.Digest] = true
	}
	return c.validCertificates[certificate.Digest]
}

// observeMessage sees a message when it leaves the state machine of from.
func (c *checker) observeMessage(from *host, message wire.Message) {
	switch message := message.(type) {
	case *wire.LockReply:
		c.checkPayloads(from, message.Chain)
	case *wire.Block:
		c.checkPayloads(from, message.Locks)
		for _, link := range message.Proposed {
			c.recordLink(link)
		}
		if message.Previous != nil {
			c.observeMessage(from, &wire.Certificate{Certificate: message.Previous})
		}
		if c.blocks[message.Digest] == nil {
			c.blocks[message.Digest] = &blockRecord{Block: message, acceptors: make([]indexSet, message.CountItems())}
		}
	case *wire.Supply:
		c.checkPayloads(from, message.Deliveries)
		c.checkPayloads(from, message.Locks)
	case *wire.Vote:
		if from.isHonest() && c.getTrueTime() >= c.blocks[message.BlockDigest].Header.Expiry {
			c.failf("block lifetime", "%s votes on a block that expired at %s", from, c.blocks[message.BlockDigest].Header.Expiry)
		}
		c.checkVote(from, message.BlockDigest, &message.Vote)
	case *wire.Certificate:
		if from.isHonest() && !c.hasValidSignatures(message.Certificate) {
			c.failf("no false blame", "%s sends a certificate with invalid votes of %v", from, findInvalidVoters(message.Certificate))
		}
		for index := range message.Certificate.Votes {
			if vote := &message.Certificate.Votes[index]; vote.Voter == from.member {
				c.checkVote(from, message.Certificate.BlockDigest, vote)
			}
		}
	}
}

// checkStreams checks the state of an honest process for its next streamCount senders, in rotation.
func (c *checker) checkStreams(p *process, streamCount int) {
	memberCount := c.roster.GetMemberCount()
	for range min(streamCount, memberCount) {
		sender := p.nextCheckedSender
		if p.nextCheckedSender++; p.nextCheckedSender == memberCount {
			p.nextCheckedSender = 0
		}
		status := p.engine.GetStreamStatus(sender)
		c.recordHolder(p, sender, status.Head.Digest)
		if proof := status.Equivocation; proof != nil && c.adversary.isHonestSender(sender) {
			c.failf("no false equivocation", "%s accuses an honest member with %s and %s",
				p.host, describeEntry(proof.First), describeEntry(proof.Second))
		}
		if status.LockCount > chain.MaxLength || status.PendingBytes > c.roster.Limits.WindowBytes {
			c.failf("bounded state", "%s holds %d locks and %d bytes of sender %d", p.host, status.LockCount, status.PendingBytes, sender)
		}
	}
}
