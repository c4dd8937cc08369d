// Package commit collects the changes of all roles into one write, and holds back the actions that depend on its sync.
package commit

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/durable"
)

// itemSize approximates the memory of an entry without its payload, and of a waiting action.
const itemSize = 512

// Write is stored with one sync.
type Write struct {
	durable.Write
	// Dropped are this member's batches that will never be delivered, once Deliveries is stored.
	Dropped []*evidence.Batch
	// EndsRejoin is true if the earlier writes have restored all votes that the disk lacked. The caller records that before the sync.
	EndsRejoin bool
}

// CertificateSet measures the memory of certificates that many links share.
type CertificateSet map[*evidence.Certificate]struct{}

// AddCertificate returns the memory of certificate, or 0 if it is nil or in s already.
func (s CertificateSet) AddCertificate(certificate *evidence.Certificate) int64 {
	if _, exists := s[certificate]; exists || certificate == nil {
		return 0
	}
	s[certificate] = struct{}{}
	return int64(certificate.EstimateMemory())
}

// stage is a write with the actions that run after its sync.
type stage struct {
	write   Write
	actions []func()
	// size is 0 if and only if the stage has no change.
	size int64
}

// Queue holds the write in progress and the next one.
type Queue struct {
	next, current stage
	// certificates are those that next.size includes.
	certificates CertificateSet
}

// NewQueue returns an empty Queue.
func NewQueue() *Queue { return &Queue{certificates: CertificateSet{}} }

// EditWrite returns the next write, to which the caller adds an item with payloadSize bytes and certificates.
func (q *Queue) EditWrite(payloadSize int64, certificates ...*evidence.Certificate) *Write {
	q.next.size += payloadSize + itemSize
	for _, certificate := range certificates {
		q.next.size += q.certificates.AddCertificate(certificate)
	}
	return &q.next.write
}

// RunAfterSync runs action once all changes so far are on disk.
func (q *Queue) RunAfterSync(action func()) {
	for _, pending := range [...]*stage{&q.next, &q.current} {
		if pending.size > 0 {
			pending.actions = append(pending.actions, action)
			pending.size += itemSize
			return
		}
	}
	action()
}

// HasWrite reports whether there are changes that TakeWrite has not returned.
func (q *Queue) HasWrite() bool { return q.next.size > 0 }

// GetUnsyncedBytes returns the approximate size of the changes that are not on disk, and of the actions that wait for them.
func (q *Queue) GetUnsyncedBytes() int64 { return q.next.size + q.current.size }

// TakeWrite starts the next write. The previous one must have been confirmed.
func (q *Queue) TakeWrite() Write {
	if q.current.size > 0 {
		panic("commit: TakeWrite before ConfirmSync of the previous write")
	}
	q.current, q.next = q.next, stage{}
	clear(q.certificates)
	return q.current.write
}

// ConfirmSync runs the actions that waited for the write of the last TakeWrite, and returns that write.
func (q *Queue) ConfirmSync() Write {
	synced := q.current
	q.current = stage{}
	for _, action := range synced.actions {
		action()
	}
	return synced.write
}
