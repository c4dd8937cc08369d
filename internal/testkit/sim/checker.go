package sim

import (
	"fmt"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The bounds on a node's state for one sender.
const maxPendingCount, maxLockCount, maxTipCount = 160, 128, 2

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
	entries map[evidence.Digest]*entryRecord
	blocks  map[evidence.Digest]*blockRecord
	// certified holds the ready entries that the adversary could certify, and their ancestors.
	certified map[chainIndex]evidence.Digest
	// certifiedEntries is indexed by sender. It holds the records that have certifiers.
	certifiedEntries [][]*entryRecord
	rounds           map[evidence.Digest]evidence.Interval
	// validCertificates holds the digests of the certificates that have no invalid signature.
	validCertificates map[evidence.Digest]bool
	// deliveredHeights is indexed by sender. It is the highest that any honest host has ever stored.
	deliveredHeights []uint64
	// histories is indexed by sender.
	histories []streamHistory
}

type chainIndex struct {
	sender int
	height uint64
}

type entryRecord struct {
	entry evidence.Entry
	// signedAt is the true time of the proposal, or of the first message with the entry.
	signedAt               evidence.Time
	isDelivered, isDropped bool
	// notAfter is nil unless the entry is a batch with a deadline.
	notAfter *evidence.Time
	// certifiers are the honest voters of the blocks that can certify the entry.
	certifiers indexSet
	// checkedCertificate is nil, or the last certificate that was found to certify a ready entry.
	checkedCertificate *evidence.Certificate
}

type blockRecord struct {
	*wire.Block
	// acceptors is parallel to Entries.
	acceptors []indexSet
}

func newChecker(s *simulation) checker {
	return checker{
		simulation: s, entries: map[evidence.Digest]*entryRecord{}, blocks: map[evidence.Digest]*blockRecord{},
		rounds: map[evidence.Digest]evidence.Interval{}, validCertificates: map[evidence.Digest]bool{},
		histories:        make([]streamHistory, s.roster.GetMemberCount()),
		certifiedEntries: make([][]*entryRecord, s.roster.GetMemberCount()),
		certified:        map[chainIndex]evidence.Digest{}, deliveredHeights: make([]uint64, s.roster.GetMemberCount()),
	}
}

func (c *checker) recordEntry(entry evidence.Entry) *entryRecord {
	digest := entry.GetHeader().Digest
	record := c.entries[digest]
	if record == nil {
		record = &entryRecord{entry: entry, signedAt: c.getTrueTime()}
		c.entries[digest] = record
	}
	return record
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
		c.checkLinksAreComplete(from, message.Chain)
	case *wire.Block:
		c.checkLinksAreComplete(from, message.Links)
		for _, entry := range message.Entries {
			c.recordEntry(entry)
		}
		if message.Previous != nil {
			c.observeMessage(from, &wire.Certificate{Certificate: message.Previous})
		}
		if c.blocks[message.Digest] == nil {
			c.blocks[message.Digest] = &blockRecord{Block: message, acceptors: make([]indexSet, len(message.Entries))}
		}
	case *wire.Supply:
		c.checkLinksAreComplete(from, message.Deliveries)
		for _, delivery := range message.Deliveries {
			c.recordEntry(delivery.Ready)
		}
	case *wire.Answer:
		for _, summary := range message.Locked {
			if len(summary.Tips) > maxTipCount && from.isHonest() {
				c.failf("bounded state", "%s holds %d conflicting chains of sender %d",
					from, len(summary.Tips), summary.Sender)
			}
		}
	case *wire.Vote:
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
		c.histories[sender].certifiedAt = extendTimes(c.histories[sender].certifiedAt, status.Head.Height, c.getTrueTime())
		if proof := status.Equivocation; proof != nil && c.adversary.isHonestSender(sender) {
			c.failf("no false equivocation", "%s accuses an honest member with %s and %s",
				p.host, describeEntry(proof.First), describeEntry(proof.Second))
		}
		if status.PendingCount > maxPendingCount || status.LockCount > maxLockCount ||
			status.PendingBytes > c.roster.Limits.WindowBytes+evidence.MaxPayloadSize {
			c.failf("bounded state", "%s holds %d entries, %d bytes and %d locks of sender %d",
				p.host, status.PendingCount, status.PendingBytes, status.LockCount, sender)
		}
	}
}
