// Package offload moves what a node cannot refuse from memory to a scratch file: the payloads and certificates
// of undelivered links, and the answers to a rejoin. The file is not durable, since the log has the locks too.
//
// A stub takes the place of each offloaded object. It has the digest, the sizes and the other header fields of the
// original, and needs a load before it is encoded. The garbage collection of a stub frees its part of the file.
package offload

import (
	"errors"
	"fmt"
	"hash/crc32"
	"runtime"
	"slices"
	"sync"
	"weak"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// minPayloadSize is the size below which a payload takes less memory than its record.
const minPayloadSize = 256

// stubVoter is the Voter of each vote of a stub certificate.
const stubVoter = -1

// Pool owns one scratch file. It is safe for concurrent use. A nil Pool offloads nothing.
type Pool struct {
	roster *evidence.Roster
	self   int
	// All stub certificates alias stubEntries and stubVotes, so that their size estimates are those of the originals.
	stubEntries []evidence.Digest
	stubVotes   []evidence.Vote

	mutex   sync.Mutex
	file    pageFile
	records map[evidence.Digest]*record
	stats   Stats
}

// Stats counts bytes since NewPool.
type Stats struct {
	OffloadedBytes, LoadedBytes int64
}

// record locates one offloaded object. One of the weak pointers refers to its stub.
type record struct {
	digest      evidence.Digest
	batch       weak.Pointer[evidence.Batch]
	certificate weak.Pointer[evidence.Certificate]
	blob        weak.Pointer[Blob]
	pages       []uint32
	size        int
	checksum    uint32
	// isDamaged is true from a failed read until the next write of the object.
	isDamaged bool
}

// NewPool returns a Pool that calls createFile when it first needs a file. The batches of
// the member self stay in memory: their publishers need them, and they fit one window.
func NewPool(roster *evidence.Roster, self int, createFile func() (disk.File, error)) *Pool {
	return &Pool{
		roster: roster, self: self, file: pageFile{createFile: createFile}, records: map[evidence.Digest]*record{},
		stubEntries: make([]evidence.Digest, roster.GetMaxEntryCount()),
		stubVotes:   slices.Repeat([]evidence.Vote{{Voter: stubVoter}}, roster.GetMemberCount()),
	}
}

// IsStubEntry reports whether entry is a batch whose payload is offloaded.
func IsStubEntry(entry evidence.Entry) bool {
	batch, isBatch := entry.(*evidence.Batch)
	return isBatch && batch.Payload != nil && len(batch.Payload) == 0
}

// IsStubCertificate reports whether certificate, which may be nil, is offloaded. A stub certifies nothing.
func IsStubCertificate(certificate *evidence.Certificate) bool {
	return certificate != nil && len(certificate.Votes) > 0 && certificate.Votes[0].Voter == stubVoter
}

// OffloadEntry returns the stub of entry. It returns entry if that has no payload to offload, or the write fails.
func (p *Pool) OffloadEntry(entry evidence.Entry) evidence.Entry {
	batch, isBatch := entry.(*evidence.Batch)
	if p == nil || !isBatch || batch.Sender == p.self || len(batch.Payload) < minPayloadSize {
		return entry
	}
	stub := batch.StripPayload()
	stub.Payload = []byte{}
	getStub := func(r *record) *weak.Pointer[evidence.Batch] { return &r.batch }
	return storeObject(p, batch.Digest, batch, stub, getStub, func() []byte { return batch.Payload })
}

// OffloadCertificate returns the stub of certificate. It returns certificate if that is nil or a stub, or the write fails.
func (p *Pool) OffloadCertificate(certificate *evidence.Certificate) *evidence.Certificate {
	if p == nil || certificate == nil || IsStubCertificate(certificate) {
		return certificate
	}
	stub := &evidence.Certificate{BlockHeader: certificate.BlockHeader, BlockDigest: certificate.BlockDigest, Digest: certificate.Digest}
	stub.Entries, stub.Votes = slices.Clip(p.stubEntries[:len(certificate.Entries)]), slices.Clip(p.stubVotes[:len(certificate.Votes)])
	getStub := func(r *record) *weak.Pointer[evidence.Certificate] { return &r.certificate }
	return storeObject(p, certificate.Digest, certificate, stub, getStub, func() []byte {
		return evidence.AppendCertificate(make([]byte, 0, certificate.EstimateSize()), certificate)
	})
}

// storeObject returns the live stub with digest, or else stub after a write of encode(), or original if that fails.
func storeObject[T any](
	p *Pool, digest evidence.Digest, original, stub *T, getStub func(*record) *weak.Pointer[T], encode func() []byte,
) *T {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var liveStub *T
	stored := p.records[digest]
	if stored != nil {
		liveStub = getStub(stored).Value()
	}
	if liveStub != nil && !stored.isDamaged {
		return liveStub
	}
	data := encode()
	pages, err := p.file.writePages(data)
	if err != nil {
		return original // The same disk fails the next commit that needs space, which reports the error.
	}
	if liveStub == nil {
		stored, liveStub = &record{digest: digest}, stub
		p.records[digest], *getStub(stored) = stored, weak.Make(stub)
		runtime.AddCleanup(stub, p.removeRecord, stored)
	}
	p.file.freePages(stored.pages)
	stored.pages, stored.size, stored.checksum, stored.isDamaged = pages, len(data), crc32.ChecksumIEEE(data), false
	p.stats.OffloadedBytes += int64(len(data))
	return liveStub
}

func (p *Pool) removeRecord(removed *record) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.file.freePages(removed.pages); p.records[removed.digest] == removed {
		delete(p.records, removed.digest)
	}
}

// readObject returns the data of the object with digest, whose stub the caller keeps alive.
func (p *Pool) readObject(digest evidence.Digest) ([]byte, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stored := p.records[digest]
	if stored == nil {
		return nil, fmt.Errorf("load %s from the scratch file: the stub is of another store", digest)
	}
	data := make([]byte, stored.size)
	err := p.file.readPages(data, stored.pages)
	if err == nil && crc32.ChecksumIEEE(data) != stored.checksum {
		err = errors.New("checksum mismatch")
	}
	if stored.isDamaged = err != nil; err != nil {
		return nil, fmt.Errorf("load %s from the scratch file: %w", digest, err)
	}
	p.stats.LoadedBytes += int64(len(data))
	return data, nil
}

// LoadEntry returns the original of a stub, and any other entry unchanged.
func (p *Pool) LoadEntry(entry evidence.Entry) (evidence.Entry, error) {
	if !IsStubEntry(entry) {
		return entry, nil
	}
	defer runtime.KeepAlive(entry)
	batch := entry.(*evidence.Batch).StripPayload()
	var err error
	batch.Payload, err = p.readObject(batch.Digest)
	return batch, err
}

// LoadCertificate returns the original of a stub, and any other certificate, or nil, unchanged.
func (p *Pool) LoadCertificate(certificate *evidence.Certificate) (*evidence.Certificate, error) {
	if !IsStubCertificate(certificate) {
		return certificate, nil
	}
	defer runtime.KeepAlive(certificate)
	data, err := p.readObject(certificate.Digest)
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(data)
	return p.roster.ReadCertificate(reader), reader.Finish()
}

// GetStats returns the counts so far.
func (p *Pool) GetStats() Stats {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.stats
}

// Close frees the file. Later loads fail, and nothing more is offloaded.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.file.closeFile()
	p.file.createFile = nil
}
