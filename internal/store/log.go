package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

// logFileCount files hold the generations in turn: generation g is in file g % logFileCount.
const logFileCount = 2

// writeAheadLog makes commits durable. Only isFull, isSpareReady and prepareSpare are for other goroutines.
//
// Invariant: the manifest names the current generation or, until its checkpoint
// ends, the previous one. isSpareReady is true only in the first case.
type writeAheadLog struct {
	tuning tuning
	files  []logFile
	logAppender
	// limit is the size at which the current generation should end.
	limit int64
	// spareLimit is the limit for which the other file is prepared. It is valid while isSpareReady.
	spareLimit   int64
	isSpareReady atomic.Bool
	isFull       atomic.Bool
}

// rotation asks for the checkpoint that a new generation starts from.
type rotation struct {
	generation, firstFrameIndex uint64
	locks                       Locks
	// offloaded has the offloaded links among locks.
	offloaded offloadIndex
}

// openLog starts the generation of start, whose checkpoint is durable.
func (e *environment) openLog(seed checksumSeed, start *rotation, encoder logEncoder) (*writeAheadLog, error) {
	log := &writeAheadLog{tuning: e.tuning, logAppender: logAppender{
		seed: seed.deriveSeed(logDomain), nextIndex: start.firstFrameIndex, encoder: encoder,
	}}
	for number := range uint64(logFileCount) {
		file, err := openLogFile(e.directory, number)
		if err != nil {
			return nil, errors.Join(err, log.close())
		}
		log.files = append(log.files, file)
	}
	err := log.prepareSpare(start.generation)
	if err == nil {
		log.startGeneration(start)
		err = e.directory.syncEntries()
	}
	if err != nil {
		return nil, errors.Join(err, log.close())
	}
	return log, nil
}

// prepareSpare sizes the file of the next generation. Files grow in steps, so that
// no burst of zeros delays commits. Limits are random, so that
// the nodes of one machine, which log the same data, do not all checkpoint at once.
func (l *writeAheadLog) prepareSpare(generation uint64) error {
	const maxGrowth = 2 << 20
	file := l.files[generation%logFileCount]
	info, err := file.Stat()
	if err != nil {
		return err
	}
	capacity := min(max(info.Size()+min(3*info.Size(), maxGrowth), l.tuning.minLogSize), l.tuning.maxLogSize)
	if err := file.extendFile(capacity); err != nil {
		return err
	}
	l.spareLimit = capacity*5/8 + rand.Int64N(capacity/4)
	l.isSpareReady.Store(true)
	return nil
}

func (l *writeAheadLog) startGeneration(start *rotation) {
	l.file, l.generation, l.offset = l.files[start.generation%logFileCount], start.generation, 0
	// The second term bounds the share of the disk's bandwidth that large snapshots take.
	l.limit = max(l.spareLimit, l.encoder.resetGeneration(start.locks)/2)
	l.isSpareReady.Store(false)
	l.isFull.Store(false)
}

// commitFrame writes and syncs one frame.
func (l *writeAheadLog) commitFrame(writes []Write) error {
	if err := l.appendFrame(writes); err != nil {
		return err
	}
	if err := l.files[l.generation%logFileCount].SyncData(); err != nil {
		return err
	}
	l.isFull.Store(l.offset >= l.limit)
	return nil
}

// rotateFiles starts a generation if the committed writes have a snapshot and the other
// file is free. It does no I/O: the old generation stays the durable source of the
// locks until the returned checkpoint ends.
func (l *writeAheadLog) rotateFiles(writes []Write) *rotation {
	if !l.isSpareReady.Load() || !slices.ContainsFunc(writes, func(write Write) bool { return write.IsSnapshot }) {
		return nil
	}
	next := &rotation{generation: l.generation + 1, firstFrameIndex: l.nextIndex}
	for index := range writes {
		next.locks.ApplyWrite(&writes[index])
	}
	l.startGeneration(next)
	return next
}

func (l *writeAheadLog) close() (err error) {
	for _, file := range l.files {
		err = errors.Join(err, file.Close())
	}
	return err
}
