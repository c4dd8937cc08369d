package sim

import (
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// disk is the synced state of a host. A write is atomic: a crash keeps all of it or none.
type disk struct {
	// heads and locks are indexed by sender.
	heads      []evidence.Head
	locks      []durable.Locks
	deliveries []evidence.Delivery
	// storedAt has, by sender, the true time of each delivery's write. Index 0 is height 1.
	storedAt [][]evidence.Time
	// offloaded is keyed by the digest of the ready entry.
	offloaded map[evidence.Digest]*evidence.Link
	// timeFloor is the highest Stamp.Earliest in deliveries.
	timeFloor evidence.Time
}

func newDisk(roster *evidence.Roster) *disk {
	memberCount := roster.GetMemberCount()
	return &disk{
		heads:     make([]evidence.Head, memberCount),
		locks:     make([]durable.Locks, memberCount),
		storedAt:  make([][]evidence.Time, memberCount),
		offloaded: map[evidence.Digest]*evidence.Link{},
	}
}

func (d *disk) clone() *disk {
	cloned := &disk{heads: slices.Clone(d.heads), deliveries: slices.Clip(d.deliveries), timeFloor: d.timeFloor}
	cloned.locks, cloned.offloaded = make([]durable.Locks, len(d.locks)), maps.Clone(d.offloaded)
	cloned.storeLocks(d.collectLocks())
	for _, times := range d.storedAt {
		cloned.storedAt = append(cloned.storedAt, slices.Clip(times))
	}
	return cloned
}

// collectLocks returns a copy of the locks of all senders.
func (d *disk) collectLocks() (collected durable.Locks) {
	for _, locks := range d.locks {
		collected.ApplyWrite(&durable.Write{Locks: locks})
	}
	return collected
}

func (d *disk) storeLocks(locks durable.Locks) {
	for _, opening := range locks.Openings {
		d.locks[opening.Sender].Openings = append(d.locks[opening.Sender].Openings, opening)
	}
	for _, batch := range locks.Batches {
		d.locks[batch.Sender].Batches = append(d.locks[batch.Sender].Batches, batch)
	}
	for _, link := range locks.Links {
		d.locks[link.Ready.Sender].Links = append(d.locks[link.Ready.Sender].Links, link)
	}
	for _, link := range locks.Certified {
		d.locks[link.Ready.Sender].Certified = append(d.locks[link.Ready.Sender].Certified, link)
	}
	for _, proof := range locks.Equivocations {
		stored := &d.locks[proof.First.GetHeader().Sender]
		stored.Equivocations = append(stored.Equivocations, proof)
	}
}

func (d *disk) applyWrite(write *broadcast.Write) {
	if write.IsSnapshot {
		clear(d.locks)
	}
	d.storeLocks(write.Locks)
	for _, link := range write.Offloaded {
		d.offloaded[link.Ready.Digest] = link
	}
	if write.IsSnapshot {
		maps.DeleteFunc(d.offloaded, func(_ evidence.Digest, l *evidence.Link) bool { return !d.hasLock(l.Ready) })
	}
	d.deliveries = append(d.deliveries, write.Deliveries...)
	for _, delivery := range write.Deliveries {
		d.heads[delivery.Ready.Sender], d.timeFloor = delivery.GetHead(), max(d.timeFloor, delivery.Stamp.Earliest)
	}
}

// readOffloadedLinks omits the links that a snapshot has released.
func (d *disk) readOffloadedLinks(digests []evidence.Digest) (links []*evidence.Link) {
	for _, digest := range digests {
		if link := d.offloaded[digest]; link != nil {
			links = append(links, link)
		}
	}
	return links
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

// hasLock reports whether entry is stored as a promise, an echo lock or a ready lock.
func (d *disk) hasLock(entry evidence.Entry) bool {
	digest, locks := entry.GetHeader().Digest, &d.locks[entry.GetHeader().Sender]
	return slices.ContainsFunc(locks.Links, func(link *evidence.Link) bool { return link.Ready.Digest == digest }) ||
		slices.ContainsFunc(locks.Batches, func(batch *evidence.Batch) bool { return batch.Digest == digest }) ||
		slices.ContainsFunc(locks.Openings, func(opening *evidence.Opening) bool { return opening.Digest == digest })
}

// getCertifiedHead returns the head of sender at a node that starts on d.
func (d *disk) getCertifiedHead(sender int) evidence.Head {
	if links := d.locks[sender].Certified; len(links) > 0 && links[len(links)-1].Ready.Height > d.heads[sender].Height {
		return links[len(links)-1].GetHead()
	}
	return d.heads[sender]
}

// getPromise returns the lowest incarnation of sender in which a node that starts on d votes.
func (d *disk) getPromise(sender int) uint64 {
	promise := d.getCertifiedHead(sender).Incarnation
	for _, opening := range d.locks[sender].Openings {
		promise = max(promise, opening.Incarnation)
	}
	return promise
}

// hasFullEchoLocks reports whether d stores so many echo locks of batch's incarnation that a node which
// starts on d echoes nothing, and whether they all last as long as the lock of batch would.
func (d *disk) hasFullEchoLocks(batch *evidence.Batch) bool {
	digests := map[evidence.Digest]bool{}
	for _, lock := range d.locks[batch.Sender].Batches {
		if lock.Incarnation == batch.Incarnation && lock.FirstSequence >= batch.FirstSequence {
			digests[lock.Digest] = true
		}
	}
	return len(digests) >= wire.MaxSummaryEchoLockCount
}

// hasFork reports whether d stores two conflicting ready entries of sender, of incarnation or a later one.
// A node that starts on d then abstains, and needs no ready lock up to that incarnation.
func (d *disk) hasFork(sender int, incarnation uint64) bool {
	return slices.ContainsFunc(d.locks[sender].Equivocations, func(proof evidence.Equivocation) bool {
		ready, isReady := proof.First.(*evidence.Ready)
		return isReady && ready.Incarnation >= incarnation
	})
}
