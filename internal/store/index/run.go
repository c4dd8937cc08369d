package index

import (
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// Run is an immutable file of sorted index entries: a B-tree whose pages are frames of
//
//	level u8 | entries: term - previous term, uvarint | key - previous key, delta | value - previous value, delta
//
// Pages of level 0 hold the entries. An entry of a higher level has the last term
// and key of a child page, and that page's offset as its value.
type Run struct {
	RunInfo
	path string
	seed framing.Seed
	// cacheKey is unique in the process.
	cacheKey uint64
	// ownIDs is nil unless this process wrote the run, and after ReleaseFilter.
	ownIDs atomic.Pointer[idFilter]
	// file is nil if it could not be opened.
	file disk.File
	// readers counts the scans in progress. None starts once the run has left the index.
	readers sync.WaitGroup
}

// RunInfo is the manifest's description of a run.
type RunInfo struct {
	Number           uint64
	Size, RootOffset int64
	// EndOrdinal is above the ordinal of every link that the run describes.
	EndOrdinal uint64
}

// Files creates and opens the runs of one store. It is safe for concurrent use.
type Files struct {
	FS disk.FS
	// GetPath and GetSeed return those of the run with a number.
	GetPath  func(number uint64) string
	GetSeed  func(number uint64) framing.Seed
	PageSize int

	lastNumber atomic.Uint64
}

func (f *Files) newRun(info RunInfo) *Run {
	return &Run{RunInfo: info, path: f.GetPath(info.Number), seed: f.GetSeed(info.Number), cacheKey: lastCacheKey.Add(1)}
}

// OpenRun opens a run of the manifest. After an error the run is still returned, and its scans fail.
func (f *Files) OpenRun(info RunInfo) (opened *Run, err error) {
	opened = f.newRun(info)
	f.lastNumber.Store(max(f.lastNumber.Load(), info.Number))
	opened.file, err = f.FS.Open(opened.path)
	return opened, err
}

// NewPlaceholder returns a run without a file for the links below endOrdinal. Its scans fail, and so does OpenRun of its RunInfo.
func (f *Files) NewPlaceholder(endOrdinal uint64) *Run {
	return f.newRun(RunInfo{EndOrdinal: endOrdinal})
}

// IsPlaceholder reports whether r describes a result of NewPlaceholder. The numbers of other runs start at 1.
func (r RunInfo) IsPlaceholder() bool { return r.Number == 0 }

// Acquire keeps r open until Release. It must precede r's removal from its index.
func (r *Run) Acquire() { r.readers.Add(1) }

// Release ends an Acquire.
func (r *Run) Release() { r.readers.Done() }

// ReleaseFilter frees the Bloom filter of r, and returns its size in bytes. Each lookup of an id then reads a page.
func (r *Run) ReleaseFilter() int {
	if filter := r.ownIDs.Swap(nil); filter != nil {
		return 8 * len(*filter)
	}
	return 0
}

// ScanEntries is that of a Memtable. An error means that r is damaged.
func (r *Run) ScanEntries(searched Term, firstKey, lastKey uint64, visit func(key, value uint64) bool) (bool, error) {
	if filter := r.ownIDs.Load(); filter != nil && filter.excludesTerm(searched) {
		return true, nil
	}
	cursor := r.newCursor(indexEntry{term: searched, key: firstKey})
	defer cursor.releaseCursor()
	for cursor.advanceEntry() && cursor.entry.term == searched && cursor.entry.key <= lastKey {
		if !visit(cursor.entry.key, cursor.entry.value) {
			return false, nil
		}
	}
	return true, cursor.err
}

// Close waits for every Release, and closes the file.
func (r *Run) Close() error {
	r.readers.Wait()
	if r.file == nil {
		return nil
	}
	return r.file.Close()
}

// page is a leaf, which is decoded as it is read, or an inner page, which is decoded whole and cached.
type page struct {
	cacheKey uint64
	offset   int64
	level    uint8
	// data is a leaf's encoded entries, and children an inner page's entries.
	data     []byte
	children []indexEntry
}

// pageCache holds inner pages of about 3 KB each, by a hash of their location, so that most lookups read only a leaf.
// It belongs to the process, so that its size does not depend on the number of epochs.
var (
	pageCache    [2048]atomic.Pointer[page]
	lastCacheKey atomic.Uint64
)

// readPage returns a leaf whose data aliases buffer, or an inner page.
func (r *Run) readPage(offset int64, buffer *[]byte) (page, error) {
	slot := &pageCache[uint32(r.seed.DeriveSeed(uint64(offset)))%uint32(len(pageCache))]
	if cached := slot.Load(); cached != nil && cached.cacheKey == r.cacheKey && cached.offset == offset {
		return *cached, nil
	}
	if r.file == nil {
		return page{}, errors.New("file could not be opened")
	}
	body, err := r.seed.ReadFrameInto(buffer, r.file, offset, framing.ReadSize)
	if err != nil {
		return page{}, err
	}
	if body[0] == 0 {
		return page{data: body[1:]}, nil
	}
	loaded := &page{cacheKey: r.cacheKey, offset: offset, level: body[0]}
	for decoder := (entryDecoder{data: body[1:]}); len(decoder.data) > 0; {
		if !decoder.decodeEntry() {
			return page{}, errMalformedEntry
		}
		loaded.children = append(loaded.children, decoder.entry)
	}
	slot.Store(loaded)
	return *loaded, nil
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
		term: d.entry.term + Term(fields[0]), key: framing.ApplyDelta(d.entry.key, fields[1]),
		value: framing.ApplyDelta(d.entry.value, fields[2]),
	}
	return true
}
