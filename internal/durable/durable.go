// Package durable defines the state that package broadcast produces and package store keeps.
package durable

import (
	"cmp"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Locks is what a voter must remember across a restart.
type Locks struct {
	// Links are the complete ready locks that an earlier release left, ancestors first. Only a recovery returns them.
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
	// Deliveries has, for each of its senders, consecutive links above the sender's
	// head, with payloads, of which the last has a Certificate.
	Deliveries []evidence.Delivery
}

// ApplyWrite updates l with the locks of write. l shares no slice with write.
func (l *Locks) ApplyWrite(write *Write) {
	if write.IsSnapshot {
		*l = Locks{}
	}
	l.Links = append(l.Links, write.Links...)
	l.Certified = append(l.Certified, write.Certified...)
	l.Equivocations = append(l.Equivocations, write.Equivocations...)
}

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
