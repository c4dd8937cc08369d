package sim

import (
	"math"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
)

// checkProposal requires that a node which publishes knows all earlier bulletins of
// its member. Otherwise it could not detect the retry of an id.
func (c *checker) checkProposal(p *process, batch *evidence.Batch, notAfter evidence.Time) {
	if record := c.recordBatch(batch); notAfter != broadcast.NoDeadline {
		record.notAfter = &notAfter
	}
	knownCount := p.disk.heads[p.member].LastSequence
	for _, pending := range p.publisher.pending {
		knownCount += uint64(pending.Count)
	}
	if c.adversary.isHonestSender(p.member) && batch.FirstSequence != knownCount+1 {
		c.failf("order", "%s proposes %s with %d bulletins stored or pending", p.host, describeEntry(batch), knownCount)
	}
}

// checkWrite checks a write of an honest host before it reaches the disk.
func (c *checker) checkWrite(writer *host, write *broadcast.Write) {
	heads := map[int]evidence.Head{}
	var uncertified indexSet
	for _, delivery := range write.Deliveries {
		sender := delivery.Ready.Sender
		head, isAdvanced := heads[sender]
		if !isAdvanced {
			head = writer.disk.heads[sender]
		}
		if !delivery.Extends(head) {
			c.failf("order", "%s delivers %s after %+v", writer, describeEntry(delivery.Ready), head)
		}
		heads[sender] = delivery.GetHead()
		uncertified.setMembership(sender, delivery.Certificate == nil)
		c.checkDelivery(writer, delivery)
	}
	if !uncertified.isEmpty() {
		c.failf("evidence", "%s stores a last link without a certificate for the senders %s", writer, &uncertified)
	}
	c.checkOrder(writer, write.Deliveries)
	c.checkPayloads(writer, write.Certified)
	for _, lock := range write.Certified {
		switch {
		case lock.Certificate == nil:
		case !c.hasValidSignatures(lock.Certificate) || !c.roster.IsEchoed(lock) && !c.roster.IsConfirmed(lock):
			c.failf("evidence", "%s locks %s with an invalid certificate", writer, describeEntry(lock.Ready))
		case c.roster.IsEchoed(lock):
			c.checkEchoed(c.recordLink(lock.Link), c.roster.ComputeRound(&lock.Certificate.BlockHeader))
		}
	}
	for _, batch := range write.Dropped {
		c.recordOutcome(batch, false)
	}
}

// checkPayloads requires that no link leaves the engine of owner without its payload.
func (c *checker) checkPayloads(owner *host, links []evidence.Delivery) {
	for _, link := range links {
		if batch := link.GetBatch(); batch != nil && batch.Payload == nil {
			c.failf("evidence", "%s outputs %s without its payload", owner, describeEntry(link.Ready))
		}
	}
}

func (c *checker) checkDelivery(writer *host, delivery evidence.Delivery) {
	ready, batch := delivery.Ready, delivery.GetBatch()
	if c.trace != nil {
		c.logf("%s delivers %s", writer, describeEntry(ready))
	}
	record := c.recordLink(delivery.Link)
	// The link is not final yet only if its relay has counted a vote of its own that is in no message so far.
	c.checkAgreement(record, math.MaxInt64)
	c.checkFirstDelivery(writer, record)
	if certificate := delivery.Certificate; certificate != nil && certificate != record.checkedCertificate {
		if !c.roster.IsConfirmed(delivery) || !c.hasValidSignatures(certificate) {
			c.failf("evidence", "%s delivers %s with an invalid certificate", writer, describeEntry(ready))
		}
		record.checkedCertificate = certificate
		c.checkRelease(delivery)
	}
	if batch == nil {
		return
	}
	if len(batch.Payload) != int(batch.Size) {
		c.failf("evidence", "%s delivers %s without its payload", writer, describeEntry(batch))
	}
	// A faulty sender may claim any time of acceptance, but its stamp still overlaps the batch's true lifetime.
	proposed, interval := c.recordOutcome(batch, true), delivery.Stamp.ComputeInterval(batch.MinAccepted)
	signedAt := proposed.signedAt
	if proposed.notAfter != nil && c.adversary.isHonestSender(batch.Sender) && interval.Latest > *proposed.notAfter {
		c.failf("deadline", "%s has the interval %v and not_after %s", describeEntry(batch), interval, proposed.notAfter)
	}
	maxEarliest := c.getTrueTime()
	if c.adversary.isHonestSender(batch.Sender) {
		maxEarliest = signedAt
	}
	if interval.Earliest > maxEarliest || interval.Latest < signedAt || interval.GetWidth() > c.roster.Limits.MaxStampWidth {
		c.failf("true time", "%s was signed at %s and has the interval %v", describeEntry(batch), signedAt, interval)
	}
}

func (c *checker) recordOutcome(batch *evidence.Batch, isDelivered bool) *batchRecord {
	record := c.recordBatch(batch)
	record.isDelivered, record.isDropped = record.isDelivered || isDelivered, record.isDropped || !isDelivered
	if record.isDelivered && record.isDropped {
		c.failf("outcome", "%s is both delivered and reported as dropped", describeEntry(batch))
	}
	return record
}
