// Package wal has the write-ahead log, and the snapshot files that share its frames and its encoding of writes.
package wal

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/offload"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

// FileCount files hold the generations in turn: generation g is in file g % FileCount.
const FileCount = 2

// Sizes bounds the size to which a log file is preallocated, which grows from Min to Max.
type Sizes struct {
	Min, Max int64
}

// Log makes commits durable. Only IsSpareReady, NeedsSnapshot and PrepareSpare are for other goroutines.
//
// Invariant: the manifest names the current generation or, until its checkpoint
// ends, the previous one. isSpareReady is true only in the first case.
type Log struct {
	sizes Sizes
	files []logFile
	logAppender
	// limit is the size at which the current generation should end.
	limit int64
	// spareLimit is the limit for which the other file is prepared. It is valid while isSpareReady.
	spareLimit   int64
	isSpareReady atomic.Bool
	isFull       atomic.Bool
}

// Rotation asks for the checkpoint that a new generation starts from.
type Rotation struct {
	Generation, FirstFrameIndex uint64
	Locks                       durable.Locks
	// Pool loads the stubs of Locks and of later writes.
	Pool *offload.Pool
}

// Open starts the generation of start, whose checkpoint is durable. openFile opens or creates the file with a number, and
// the caller syncs their directory.
func Open(openFile func(number uint64) (disk.File, error), seed framing.Seed, sizes Sizes, start *Rotation) (*Log, error) {
	log := &Log{sizes: sizes, logAppender: logAppender{seed: seed, nextIndex: start.FirstFrameIndex, encoder: logEncoder{pool: start.Pool}}}
	for number := range uint64(FileCount) {
		file, err := openFile(number)
		if err != nil {
			return nil, errors.Join(err, log.Close())
		}
		disk.SetDirectIO(file, true)
		log.files = append(log.files, logFile{file})
	}
	if err := log.PrepareSpare(start.Generation); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	log.startGeneration(start)
	return log, nil
}

// GetPosition returns the number of the file, the offset and the index of the next frame.
func (l *Log) GetPosition() (fileNumber uint64, offset int64, frameIndex uint64) {
	return l.generation % FileCount, l.offset, l.nextIndex
}

// IsSpareReady reports whether the previous generation's checkpoint has ended, and the next one's file is prepared.
func (l *Log) IsSpareReady() bool { return l.isSpareReady.Load() }

// NeedsSnapshot reports whether a write with IsSnapshot is due, and would start a generation.
func (l *Log) NeedsSnapshot() bool { return l.isFull.Load() && l.IsSpareReady() }

// RequestSnapshot makes a snapshot due until the next frame, whatever the log's size.
func (l *Log) RequestSnapshot() { l.isFull.Store(true) }

// PrepareSpare sizes the file of the next generation. Files grow in steps, so that
// no burst of zeros delays commits. Limits are random, so that
// the nodes of one machine, which log the same data, do not all checkpoint at once.
func (l *Log) PrepareSpare(generation uint64) error {
	const maxGrowth = 2 << 20
	file := l.files[generation%FileCount]
	info, err := file.Stat()
	if err != nil {
		return err
	}
	capacity := min(max(info.Size()+min(3*info.Size(), maxGrowth), l.sizes.Min), l.sizes.Max)
	if err := file.extendFile(capacity); err != nil {
		return err
	}
	l.spareLimit = capacity*5/8 + rand.Int64N(capacity/4)
	l.isSpareReady.Store(true)
	return nil
}

func (l *Log) startGeneration(start *Rotation) {
	l.file, l.generation, l.offset = l.files[start.Generation%FileCount], start.Generation, 0
	// The second term bounds the share of the disk's bandwidth that large snapshots take.
	l.limit = max(l.spareLimit, l.encoder.resetGeneration(start.Locks)/2)
	l.isSpareReady.Store(false)
	l.isFull.Store(false)
}

// CommitFrame writes and syncs one frame. If it would load many stubs, frames with only those objects precede it.
func (l *Log) CommitFrame(writes []durable.Write) error {
	const maxStubCount = 32
	entries, certificates := l.encoder.takeNewStubs(writes)
	for len(entries)+len(certificates) > 0 {
		entryCount := min(len(entries), maxStubCount)
		certificateCount := min(len(certificates), maxStubCount-entryCount)
		l.encoder.entries = append(l.encoder.entries, entries[:entryCount]...)
		l.encoder.certificates = append(l.encoder.certificates, certificates[:certificateCount]...)
		if entries, certificates = entries[entryCount:], certificates[certificateCount:]; len(entries)+len(certificates) == 0 {
			break
		} else if err := l.syncFrame(nil); err != nil {
			return err
		}
	}
	return l.syncFrame(writes)
}

func (l *Log) syncFrame(writes []durable.Write) error {
	if err := l.appendFrame(writes); err != nil {
		return err
	}
	if err := l.files[l.generation%FileCount].SyncData(); err != nil {
		return err
	}
	l.isFull.Store(l.offset >= l.limit)
	return nil
}

// RotateFiles starts a generation if the committed writes have a snapshot and the other
// file is free. It does no I/O: the old generation stays the durable source of the
// locks until the returned checkpoint ends.
func (l *Log) RotateFiles(writes []durable.Write) *Rotation {
	if !l.isSpareReady.Load() || !slices.ContainsFunc(writes, func(write durable.Write) bool { return write.IsSnapshot }) {
		return nil
	}
	next := &Rotation{Generation: l.generation + 1, FirstFrameIndex: l.nextIndex, Pool: l.encoder.pool}
	for index := range writes {
		next.Locks.ApplyWrite(&writes[index])
	}
	l.startGeneration(next)
	return next
}

// ReleaseBuffers frees the memory that only speeds up the next frame, and shortens it.
func (l *Log) ReleaseBuffers() { l.buffer, l.encoder = nil, logEncoder{pool: l.encoder.pool} }

// Close closes the files.
func (l *Log) Close() (err error) {
	for _, file := range l.files {
		err = errors.Join(err, file.Close())
	}
	return err
}
