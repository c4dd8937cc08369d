package store

import (
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// A run is an immutable file of sorted index entries: a B-tree whose pages are frames of
//
//	level u8 | entries: term - previous term, uvarint | key - previous key, delta | value - previous value, delta
//
// Pages of level 0 hold the entries. An entry of a higher level has the last term
// and key of a child page, and that page's offset as its value.
type run struct {
	runInfo
	seed  checksumSeed
	cache *pageCache
	// ownIDs is nil unless this process wrote the run.
	ownIDs idFilter
	// file is nil if it could not be opened.
	file disk.File
	// readers counts the scans in progress. None starts once the run has left the index.
	readers sync.WaitGroup
}

// runInfo is the manifest's description of a run.
type runInfo struct {
	number           uint64
	size, rootOffset int64
	// endOrdinal is above the ordinal of every link that the run describes.
	endOrdinal uint64
}

func (a *archive) newRun(info runInfo) *run {
	return &run{runInfo: info, seed: a.seed.deriveSeed(runDomain + info.number), cache: &a.pages}
}

func (r *run) close() error {
	r.readers.Wait()
	if r.file == nil {
		return nil
	}
	return r.file.Close()
}

// page is a leaf, which is decoded as it is read, or an inner page, which is decoded whole and cached.
type page struct {
	runNumber uint64
	offset    int64
	level     uint8
	// data is a leaf's encoded entries, and children an inner page's entries.
	data     []byte
	children []indexEntry
}

// pageCache holds inner pages of about 3 KB each, by a hash of their location, so that most lookups read only a leaf.
type pageCache [1024]atomic.Pointer[page]

func (r *run) readPage(offset int64) (*page, error) {
	slot := &r.cache[uint32(r.seed.deriveSeed(uint64(offset)))%uint32(len(r.cache))]
	if cached := slot.Load(); cached != nil && cached.runNumber == r.number && cached.offset == offset {
		return cached, nil
	}
	if r.file == nil {
		return nil, errors.New("file could not be opened")
	}
	body, err := r.seed.readFrame(r.file, offset, frameReadSize)
	if err != nil {
		return nil, err
	}
	loaded := &page{runNumber: r.number, offset: offset, level: body[0]}
	if loaded.level == 0 {
		loaded.data = body[1:]
		return loaded, nil
	}
	for decoder := (entryDecoder{data: body[1:]}); len(decoder.data) > 0; {
		if !decoder.decodeEntry() {
			return nil, errMalformedEntry
		}
		loaded.children = append(loaded.children, decoder.entry)
	}
	slot.Store(loaded)
	return loaded, nil
}

var errMalformedEntry = errors.New("page has a malformed entry")

// entryDecoder decodes the entries of one page.
type entryDecoder struct {
	data  []byte
	entry indexEntry
}

// decodeEntry replaces entry with the next one. It returns false if that is malformed.
func (d *entryDecoder) decodeEntry() bool {
	var fields [3]uint64
	data := d.data
	for index := range fields {
		value, size := binary.Uvarint(data)
		if size <= 0 {
			return false
		}
		fields[index], data = value, data[size:]
	}
	d.data = data
	d.entry = indexEntry{
		term: d.entry.term + term(fields[0]), key: applyDelta(d.entry.key, fields[1]),
		value: applyDelta(d.entry.value, fields[2]),
	}
	return true
}
