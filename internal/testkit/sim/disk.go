package sim

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/durable"
)

// disk is the synced state of a host. A write is atomic: a crash keeps all of it or none.
type disk struct {
	roster *evidence.Roster
	// heads and locks are indexed by sender. A sender's locks continue from its head.
	heads         []evidence.Head
	locks         [][]evidence.Delivery
	equivocations []evidence.Equivocation
	deliveries    []evidence.Delivery
	// storedDigests and storedAt have, by sender, each delivery's digest and the true time of its write. Index 0 is height 1.
	storedDigests [][]evidence.Digest
	storedAt      [][]evidence.Time
	// timeFloor is the highest Stamp.Earliest in deliveries.
	timeFloor evidence.Time
}

func newDisk(roster *evidence.Roster) *disk {
	memberCount := roster.GetMemberCount()
	return &disk{
		roster: roster, heads: make([]evidence.Head, memberCount), locks: make([][]evidence.Delivery, memberCount),
		storedDigests: make([][]evidence.Digest, memberCount), storedAt: make([][]evidence.Time, memberCount),
	}
}

func (d *disk) clone() *disk {
	cloned := newDisk(d.roster)
	cloned.deliveries, cloned.equivocations, cloned.timeFloor = slices.Clip(d.deliveries), slices.Clip(d.equivocations), d.timeFloor
	for sender, head := range d.heads {
		cloned.heads[sender], cloned.locks[sender] = head, slices.Clone(d.locks[sender])
		cloned.storedDigests[sender], cloned.storedAt[sender] = slices.Clip(d.storedDigests[sender]), slices.Clip(d.storedAt[sender])
	}
	return cloned
}

// collectLocks returns a copy of the locks of all senders.
func (d *disk) collectLocks() durable.Locks {
	return durable.Locks{Certified: slices.Concat(d.locks...), Equivocations: slices.Clone(d.equivocations)}
}

// applyWrite takes the deliveries first: the locks of write may continue from them.
func (d *disk) applyWrite(write *broadcast.Write, now evidence.Time) {
	if write.IsSnapshot {
		clear(d.locks)
		d.equivocations = nil
	}
	d.deliveries, d.equivocations = append(d.deliveries, write.Deliveries...), append(d.equivocations, write.Equivocations...)
	for _, delivery := range write.Deliveries {
		sender := delivery.Ready.Sender
		d.heads[sender], d.timeFloor = delivery.GetHead(), max(d.timeFloor, delivery.Stamp.Earliest)
		d.storedDigests[sender] = append(d.storedDigests[sender], delivery.Ready.Digest)
		d.storedAt[sender] = append(d.storedAt[sender], now)
		if locks := d.locks[sender]; len(locks) > 0 && locks[0].Ready.Digest == delivery.Ready.Digest {
			d.locks[sender] = slices.Delete(locks, 0, 1)
		} else {
			d.locks[sender] = nil
		}
	}
	for _, lock := range write.Certified {
		sender := lock.Ready.Sender
		d.locks[sender] = durable.MergeLock(d.heads[sender], d.locks[sender], lock)
	}
}

// readDeliveries returns the links above heights. It stops from maxLength on, once each sender's last link has a certificate.
func (d *disk) readDeliveries(heights []uint64, maxLength int) (deliveries []evidence.Delivery, hasMore bool) {
	var uncertified indexSet
	for _, delivery := range d.deliveries {
		sender := delivery.Ready.Sender
		if delivery.Ready.Height <= heights[sender] {
			continue
		}
		if len(deliveries) >= maxLength && uncertified.isEmpty() {
			return deliveries, true
		}
		deliveries = append(deliveries, delivery)
		uncertified.setMembership(sender, delivery.Certificate == nil)
	}
	return deliveries, false
}

// hasLock reports whether the link of ready is delivered, or whether it or a locked
// descendant has a confirmation certificate, or an echo certificate of round or a later one.
func (d *disk) hasLock(ready *evidence.Ready, round evidence.Time) bool {
	digests, locks := d.storedDigests[ready.Sender], d.locks[ready.Sender]
	if ready.Height <= uint64(len(digests)) {
		return digests[ready.Height-1] == ready.Digest
	}
	index := slices.IndexFunc(locks, func(lock evidence.Delivery) bool { return lock.Ready.Digest == ready.Digest })
	return index >= 0 && slices.ContainsFunc(locks[index:], func(lock evidence.Delivery) bool {
		return lock.Certificate != nil && (d.roster.ComputeRound(&lock.Certificate.BlockHeader) >= round || d.roster.IsConfirmed(lock))
	})
}

// getLockedHead returns the head of sender at a node that starts on d.
func (d *disk) getLockedHead(sender int) evidence.Head {
	if locks := d.locks[sender]; len(locks) > 0 {
		return locks[len(locks)-1].GetHead()
	}
	return d.heads[sender]
}

// listChain returns the delivered links of sender, and then the locked ones.
func (d *disk) listChain(sender int) []evidence.Delivery {
	isOther := func(link evidence.Delivery) bool { return link.Ready.Sender != sender }
	return append(slices.DeleteFunc(slices.Clone(d.deliveries), isOther), d.locks[sender]...)
}
