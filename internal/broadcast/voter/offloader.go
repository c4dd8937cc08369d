package voter

import (
	"cmp"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/durable"
)

// defaultMaxLockBytes is the default limit of an Offloader.
const defaultMaxLockBytes = 16 << 20

// Load asks for the offloaded links of Sender whose ready entries have Digests.
type Load struct {
	Sender  int
	Digests []evidence.Digest
}

// Offloader bounds the memory of ready locks, which a faulty sender can keep from ever ending. Beyond a common
// limit a lock is offloaded: its link is written to disk, and only then replaced by a stripped link. The voting
// rules and the summaries read only the signed entries. A certificate and a peer's request wait for a load.
type Offloader struct {
	state        *State
	maxLockBytes int64
	// senders is the queue of the streams that wait for a load. It has no duplicates.
	senders []int
}

// NewOffloader returns an Offloader with the limit maxLockBytes. 0 selects 16 MiB.
func NewOffloader(state *State, maxLockBytes int64) *Offloader {
	return &Offloader{state: state, maxLockBytes: cmp.Or(maxLockBytes, defaultMaxLockBytes)}
}

// GetLockBytes returns the memory of the payloads and certificates of other senders' ready locks.
// It is within the limit once a write has stored all of them.
func (o *Offloader) GetLockBytes() int64 { return o.state.peerLockMemory.size }

// OffloadLocks adds to the next write the locks of the streams that have made no progress for longest, if the
// locks exceed their limit. It frees an eighth more than required, so that few writes pay for an offload.
// This member's own chain stays in memory, where its sender needs it.
func (o *Offloader) OffloadLocks() {
	if o.GetLockBytes() <= o.maxLockBytes {
		return
	}
	self := o.state.member.Self
	streams := slices.Delete(slices.Clone(o.state.streams), self, self+1)
	slices.SortStableFunc(streams, func(a, b *stream) int { return cmp.Compare(b.progressAt, a.progressAt) })
	var links []*evidence.Link
	counted := newLockMemory()
	for _, stream := range streams {
		for _, lock := range stream.links {
			counted.addLink(lock)
		}
		if counted.size > o.maxLockBytes-o.maxLockBytes/8 {
			links = append(links, stream.links...)
		}
	}
	links = slices.DeleteFunc(links, durable.IsStripped)
	o.state.writes.EditWrite(0).Offloaded = links
	o.state.writes.RunAfterSync(func() { o.stripLocks(links) })
}

// stripLocks strips the elements of links that are still locks. The disk holds them as offloaded links.
func (o *Offloader) stripLocks(links []*evidence.Link) {
	for _, link := range links {
		stream := o.state.streams[link.Ready.Sender]
		if index := slices.Index(stream.links, link); index >= 0 {
			stream.replaceLock(index, durable.StripLink(link))
		}
	}
}

func hasStrippedLink(links []*evidence.Link) bool {
	return slices.ContainsFunc(links, durable.IsStripped)
}

// ReadChain returns sender's ready locks from the head to tip, or to the highest one if tip is
// no lock. If some are offloaded, it returns false and queues a load.
func (o *Offloader) ReadChain(sender int, tip evidence.Digest) ([]*evidence.Link, bool) {
	links := o.state.streams[sender].getChain(tip)
	if links == nil {
		links = o.state.GetLockedChain(sender)
	}
	if !hasStrippedLink(links) {
		return links, true
	}
	if !slices.Contains(o.senders, sender) {
		o.senders = append(o.senders, sender)
	}
	return nil, false
}

// RequestUrgentLoad puts sender first in the queue, so that the requests of faulty peers cannot delay its delivery.
func (o *Offloader) RequestUrgentLoad(sender int) {
	o.dequeueSender(sender)
	o.senders = slices.Insert(o.senders, 0, sender)
}

func (o *Offloader) dequeueSender(sender int) {
	o.senders = slices.DeleteFunc(o.senders, func(queued int) bool { return queued == sender })
}

// HasLoad reports whether an action waits for offloaded links.
func (o *Offloader) HasLoad() bool { return len(o.senders) > 0 }

// GetLoad returns the next load. It requires HasLoad.
func (o *Offloader) GetLoad() Load {
	load := Load{Sender: o.senders[0]}
	for _, lock := range o.state.streams[load.Sender].links {
		if durable.IsStripped(lock) {
			load.Digests = append(load.Digests, lock.Ready.Digest)
		}
	}
	return load
}

// HandleLoad runs action while the locks among links, the result of a Load of sender, are complete.
func (o *Offloader) HandleLoad(sender int, links []*evidence.Link, action func()) {
	o.dequeueSender(sender)
	var completed []*evidence.Link
	stream := o.state.streams[sender]
	for index, lock := range stream.links {
		if link := chain.FindLink(links, lock.Ready.Digest); link != nil && durable.IsStripped(lock) {
			stream.replaceLock(index, link)
			completed = append(completed, link)
		}
	}
	action()
	o.stripLocks(completed)
}
