// Package durable defines the state that package broadcast produces and package store keeps.
package durable

import (
	"cmp"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Locks is what a voter must remember across a restart.
type Locks struct {
	// Openings are promises.
	Openings []*evidence.Opening
	// Batches are echo locks. Those merged at rejoin or evicted from the pool have no payload.
	Batches []*evidence.Batch
	// Links are ready locks, ancestors first. A link may be stripped if an earlier
	// commit has offloaded it, and every snapshot since then has listed it.
	Links []*evidence.Link
	// Certified are the locked links, in the order of their locking: see MergeLock. Each has an echo certificate, a
	// confirmation certificate, or a descendant with one. In a three-phase epoch, a ready certificate stands for the first.
	Certified     []evidence.Delivery
	Equivocations []evidence.Equivocation
}

// Write is one atomic step of a node's durable state. Its entries and certificates are immutable.
type Write struct {
	Locks
	// IsSnapshot is true if Locks replaces the locks of all earlier writes.
	IsSnapshot bool
	// Offloaded are complete links of ready locks. They stay readable until a snapshot omits them.
	Offloaded []*evidence.Link
	// Deliveries has, for each of its senders, consecutive links above the sender's
	// head, with payloads, of which the last has a Certificate.
	Deliveries []evidence.Delivery
}

// ApplyWrite updates l with the locks of write. l shares no slice with write.
func (l *Locks) ApplyWrite(write *Write) {
	if write.IsSnapshot {
		*l = Locks{}
	}
	l.Openings = append(l.Openings, write.Openings...)
	l.Batches = append(l.Batches, write.Batches...)
	l.Links = append(l.Links, write.Links...)
	l.Certified = append(l.Certified, write.Certified...)
	l.Equivocations = append(l.Equivocations, write.Equivocations...)
}

// StripLink returns a copy of link that has only the signed entries: no payload, echo certificate or stamp.
func StripLink(link *evidence.Link) *evidence.Link {
	stripped := &evidence.Link{Ready: link.Ready, Subject: link.Subject}
	if batch := link.GetBatch(); batch != nil {
		stripped.Subject = batch.StripPayload()
	}
	return stripped
}

// IsStripped reports whether link is a result of StripLink.
func IsStripped(link *evidence.Link) bool { return link.Ready.IsSigned() && link.Echo == nil }

// MergeLock returns locks, one sender's chain above head, after the next element of Locks.Certified. The same link only replaces
// the certificate, unless it has none. Another link replaces the one at its height and those above. It ignores a link that does not attach.
func MergeLock(head evidence.Head, locks []evidence.Delivery, lock evidence.Delivery) []evidence.Delivery {
	if lock.Ready.Height <= head.Height || lock.Ready.Height > head.Height+uint64(len(locks))+1 {
		return locks
	}
	index := int(lock.Ready.Height - head.Height - 1)
	if index < len(locks) && locks[index].Ready.Digest == lock.Ready.Digest {
		locks[index].Certificate = cmp.Or(lock.Certificate, locks[index].Certificate)
		return locks
	}
	if index > 0 {
		head = locks[index-1].GetHead()
	}
	if !lock.Extends(head) {
		return locks
	}
	return append(locks[:index], lock)
}
