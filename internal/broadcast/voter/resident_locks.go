package voter

import (
	"cmp"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/commit"
	"github.com/hillcrest-clearing/quorate/internal/offload"
)

// residencyCheckCount is the number of checks of the limit while locks of its size are added.
const residencyCheckCount = 8

// residency keeps the locks of all senders within local.Member.MaxResidentBytes.
// It refuses none, since a rejoin and a closing need every certified lock.
type residency struct {
	// addedBytes bounds the growth of the locks since the last check, and counts consecutive uses of lastCertificate once.
	addedBytes      int64
	lastCertificate evidence.Digest
}

// recordLocks counts links, and the certificate of the last, which may be nil.
func (r *residency) recordLocks(links []*evidence.Link, certificate *evidence.Certificate) {
	countCertificate := func(certificate *evidence.Certificate) {
		if certificate != nil && certificate.Digest != r.lastCertificate {
			r.addedBytes, r.lastCertificate = r.addedBytes+int64(certificate.EstimateMemory()), certificate.Digest
		}
	}
	for _, link := range links {
		r.addedBytes += getResidentPayloadSize(link)
		countCertificate(link.Echo)
	}
	countCertificate(certificate)
}

func getResidentPayloadSize(link *evidence.Link) int64 {
	if batch := link.GetBatch(); batch != nil {
		return int64(len(batch.Payload))
	}
	return 0
}

// OffloadLocks follows every input. It keeps the most recently started chains in memory, which are those that get delivered.
func (l *Ledger) OffloadLocks() {
	member := l.state.member
	if member.OffloadPool == nil || l.residency.addedBytes <= member.MaxResidentBytes/residencyCheckCount {
		return
	}
	l.residency.addedBytes, l.residency.lastCertificate = 0, evidence.Digest{}
	streams := slices.DeleteFunc(slices.Clone(l.state.streams), func(s *stream) bool { return len(s.locks)+len(s.deferred) == 0 })
	slices.SortStableFunc(streams, func(left, right *stream) int { return cmp.Compare(right.getFirstLockTime(), left.getFirstLockTime()) })
	residentBytes, certificates := int64(0), commit.CertificateSet{}
	for _, stream := range streams {
		residentBytes += measureResidentBytes(stream.locks, certificates) + measureResidentBytes(stream.deferred, certificates)
		if residentBytes > member.MaxResidentBytes {
			l.offloadStream(stream)
		}
	}
}

// measureResidentBytes omits the certificates that are in counted, and adds the others to it.
func measureResidentBytes(links []evidence.Delivery, counted commit.CertificateSet) (size int64) {
	for _, link := range links {
		size += getResidentPayloadSize(link.Link)
		for _, certificate := range [...]*evidence.Certificate{link.Echo, link.Certificate} {
			if !offload.IsStubCertificate(certificate) {
				size += counted.AddCertificate(certificate)
			}
		}
	}
	return size
}

func (l *Ledger) offloadStream(stream *stream) {
	pool := l.state.member.OffloadPool
	stream.deferred = pool.OffloadLinks(stream.deferred)
	for index, lock := range stream.locks {
		if stub := pool.OffloadLink(lock); stub != lock {
			stream.locks[index] = stub
			l.locked[lock.Ready.Digest], l.locked[stream.lockStates[index].confirmationDigest] = stub.Link, stub.Link
		}
	}
}
