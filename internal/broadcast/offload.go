package broadcast

import (
	"cmp"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A faulty sender can keep its ready locks from ever ending. Beyond a common limit a lock is therefore
// offloaded: its link is written to disk, and only then replaced by a stripped link. The voting rules and
// the summaries read only the signed entries. A delivery, a lock reply and a resubmission wait for a load.

// defaultMaxLockBytes is the default of Config.MaxLockBytes.
const defaultMaxLockBytes = 16 << 20

// Load asks the caller for the offloaded links of Sender whose ready entries have Digests.
type Load struct {
	Sender  int
	Digests []evidence.Digest
}

// offload is the state of the memory limit of ready locks.
type offload struct {
	maxLockBytes int64
	// senders is the queue of the streams that wait for a load. It has no duplicates.
	senders []int
	// requests is indexed by peer. It holds at most maxLockRequestsPerPeer that wait for a load.
	requests [][]wire.LockRequest
}

func newOffload(config Config) offload {
	return offload{
		maxLockBytes: cmp.Or(config.MaxLockBytes, defaultMaxLockBytes),
		requests:     make([][]wire.LockRequest, config.Roster.GetMemberCount()),
	}
}

// certificateSet measures the memory of certificates that many links share.
type certificateSet map[*evidence.Certificate]struct{}

// addCertificate returns the memory of certificate, or 0 if it is nil or in s already.
func (s certificateSet) addCertificate(certificate *evidence.Certificate) int64 {
	if _, exists := s[certificate]; exists || certificate == nil {
		return 0
	}
	s[certificate] = struct{}{}
	return int64(certificate.EstimateMemory())
}

// measureLocks returns the memory of the payloads of s.readyLocks, and of their certificates outside counted.
func (s *stream) measureLocks(counted certificateSet) (size int64) {
	for _, lock := range s.readyLocks {
		if !durable.IsStripped(lock) {
			size += getPayloadSize(lock.Subject) + counted.addCertificate(lock.Echo)
		}
	}
	return size
}

// GetLockBytes returns the memory of the payloads and certificates of other senders' ready locks.
// It is at most Config.MaxLockBytes once a write has stored all of them.
func (e *Engine) GetLockBytes() (size int64) {
	counted := certificateSet{}
	for _, stream := range e.streams {
		if stream.sender != e.self {
			size += stream.measureLocks(counted)
		}
	}
	return size
}

// selectOffloadedLocks returns the complete locks of the streams that have made no progress for longest, if the
// locks exceed their limit. It frees an eighth more than required, so that few commits pay for an offload.
// This node's own chain stays in memory, where the sender role needs it.
func (e *Engine) selectOffloadedLocks() (links []*evidence.Link) {
	limit := e.offload.maxLockBytes
	if e.GetLockBytes() <= limit {
		return nil
	}
	streams := slices.Delete(slices.Clone(e.streams), e.self, e.self+1)
	slices.SortStableFunc(streams, func(a, b *stream) int { return cmp.Compare(b.progressAt, a.progressAt) })
	counted, size := certificateSet{}, int64(0)
	for _, stream := range streams {
		if size += stream.measureLocks(counted); size > limit-limit/8 {
			links = append(links, stream.readyLocks...)
		}
	}
	return slices.DeleteFunc(links, durable.IsStripped)
}

// stripLocks strips the elements of links that are still locks. The disk holds them as offloaded links.
func (e *Engine) stripLocks(links []*evidence.Link) {
	for _, link := range links {
		locks := e.streams[link.Ready.Sender].readyLocks
		if index := slices.Index(locks, link); index >= 0 {
			locks[index] = durable.StripLink(link)
		}
	}
}

func hasStrippedLink(chain []*evidence.Link) bool {
	return slices.ContainsFunc(chain, durable.IsStripped)
}

func (o *offload) enqueueSender(sender int) {
	if !slices.Contains(o.senders, sender) {
		o.senders = append(o.senders, sender)
	}
}

func (o *offload) dequeueSender(sender int) {
	o.senders = slices.DeleteFunc(o.senders, func(queued int) bool { return queued == sender })
}

// deferDelivery puts sender first in the queue, so that the requests of faulty peers cannot delay its delivery.
func (o *offload) deferDelivery(sender int) {
	o.dequeueSender(sender)
	o.senders = slices.Insert(o.senders, 0, sender)
}

// deferLockRequest drops request if peer has too many waiting. An honest peer repeats it.
func (o *offload) deferLockRequest(peer int, request wire.LockRequest) {
	if waiting := o.requests[peer]; len(waiting) < maxLockRequestsPerPeer && !slices.Contains(waiting, request) {
		o.requests[peer] = append(waiting, request)
		o.enqueueSender(request.Sender)
	}
}

// HasLoad reports whether an action waits for offloaded links.
func (e *Engine) HasLoad() bool { return len(e.offload.senders) > 0 }

// GetLoad returns the next load. It requires HasLoad.
func (e *Engine) GetLoad() Load {
	load := Load{Sender: e.offload.senders[0]}
	for _, lock := range e.streams[load.Sender].readyLocks {
		if durable.IsStripped(lock) {
			load.Digests = append(load.Digests, lock.Ready.Digest)
		}
	}
	return load
}

// HandleLoad runs the actions that wait for links, the result of a Load of sender. The
// locks are complete only during the call. An action that needs others waits for another load.
func (e *Engine) HandleLoad(now Now, sender int, links []*evidence.Link) {
	e.now = now
	stream := e.streams[sender]
	e.offload.dequeueSender(sender)
	var completed []*evidence.Link
	for index, lock := range stream.readyLocks {
		if link := findLink(links, lock.Ready.Digest); link != nil && durable.IsStripped(lock) {
			stream.readyLocks[index], completed = link, append(completed, link)
		}
	}
	e.pushDeliveries(e.deliverCertified(stream, nil))
	e.replayLockRequests(sender)
	if stream.resubmission.isLoadAwaited {
		e.resubmitChain(stream)
	}
	e.stripLocks(completed)
	e.runRelay()
}

func (e *Engine) replayLockRequests(sender int) {
	for peer, waiting := range e.offload.requests {
		e.offload.requests[peer] = nil
		for _, request := range waiting {
			if request.Sender == sender {
				e.handleLockRequest(peer, &request)
			} else {
				e.offload.requests[peer] = append(e.offload.requests[peer], request)
			}
		}
	}
}
