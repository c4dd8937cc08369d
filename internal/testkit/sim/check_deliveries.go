package sim

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/durable"
)

// checkProposal requires that a node which publishes knows all earlier bulletins of
// its member. Otherwise it could not detect the retry of an id.
func (c *checker) checkProposal(p *process, batch *evidence.Batch, notAfter evidence.Time) {
	if record := c.recordEntry(batch); notAfter != broadcast.NoDeadline {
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
	c.checkLinksAreComplete(writer, write.Deliveries)
	c.checkLinksAreComplete(writer, write.Certified)
	for _, link := range write.Links {
		if durable.IsStripped(link) && (!write.IsSnapshot || writer.disk.offloaded[link.Ready.Digest] == nil) {
			c.failf("durability", "%s locks %s without its link on disk", writer, describeEntry(link.Ready))
		}
	}
	for _, batch := range write.Dropped {
		c.recordOutcome(batch, false)
	}
}

// checkLinksAreComplete requires that the stripped links of offloaded locks never leave the engine of owner.
func (c *checker) checkLinksAreComplete(owner *host, deliveries []evidence.Delivery) {
	for _, delivery := range deliveries {
		if batch := delivery.GetBatch(); durable.IsStripped(delivery.Link) || batch != nil && batch.Payload == nil {
			c.failf("evidence", "%s outputs an incomplete link of %s", owner, describeEntry(delivery.Ready))
		}
	}
}

func (c *checker) checkDelivery(writer *host, delivery evidence.Delivery) {
	ready, batch := delivery.Ready, delivery.GetBatch()
	if c.trace != nil {
		c.logf("%s delivers %s", writer, describeEntry(ready))
	}
	c.recordEntry(ready)
	c.checkAgreement(ready)
	c.deliveredHeights[ready.Sender] = max(c.deliveredHeights[ready.Sender], ready.Height)
	c.checkFirstDelivery(writer, ready)
	record := c.recordEntry(ready)
	if certificate := delivery.Certificate; certificate != nil && certificate != record.checkedCertificate {
		if !c.roster.IsCertified(delivery) || !c.hasValidSignatures(certificate) {
			c.failf("evidence", "%s delivers %s with an invalid certificate", writer, describeEntry(ready))
		}
		record.checkedCertificate = certificate
		c.checkRelease(delivery)
	}
	if batch == nil {
		return
	}
	if len(batch.Payload) != int(batch.Size) || !c.hasValidSignatures(delivery.Echo) {
		c.failf("evidence", "%s delivers %s without its payload or a valid echo certificate", writer, describeEntry(batch))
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

func (c *checker) recordOutcome(batch *evidence.Batch, isDelivered bool) *entryRecord {
	record := c.recordEntry(batch)
	record.isDelivered, record.isDropped = record.isDelivered || isDelivered, record.isDropped || !isDelivered
	if record.isDelivered && record.isDropped {
		c.failf("outcome", "%s is both delivered and reported as dropped", describeEntry(batch))
	}
	return record
}
