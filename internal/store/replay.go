package store

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"
	"github.com/hillcrest-clearing/quorate/internal/store/wal"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/offload"
)

// unknownFrameIndex is the end of the log for a new process, which has only the sync mark as a lower bound.
const unknownFrameIndex = math.MaxUint64

// maxReplaySize bounds both the archive above the last checkpoint, and the frames whose objects a replay keeps in memory.
const maxReplaySize = 32 << 20

// replay applies the snapshot and the log to the archive of a manifest. It writes nothing to disk.
type replay struct {
	*archive
	decoder *wal.Decoder
	locks   Locks
	// nextIndex is one above the last applied frame's index.
	nextIndex uint64
	// maxGeneration is the highest generation of any frame seen.
	maxGeneration uint64
	lostCount     uint64
	// hasNewLinks is true if the last applied frame has added links to the archive.
	hasNewLinks bool
	// hasLogFrame is true if a log file has a valid frame of any generation.
	hasLogFrame bool
	// startedIndex is the highest index in the header of a damaged log frame. Every frame below it was synced.
	startedIndex uint64
}

// replayLog applies the frames below endIndex, and returns the start of a new generation.
//
// A missing frame below the sync mark is damage. So is one that the header of another follows, since a frame is written
// only after its predecessor's sync. Replay then keeps all that does not depend on the missing frame: the node
// refetches the deliveries, and rejoins for the locks.
func replayLog(archive *archive, start logStart, endIndex uint64) (*replayResult, error) {
	r := &replay{archive: archive, decoder: wal.NewDecoder(archive.roster), maxGeneration: start.generation}
	r.decoder.SetOffloadPool(archive.pool, maxReplaySize)
	if err := r.applyFile(snapshotPrefix, snapshotDomain, start.generation, start.snapshotFrameCount); err != nil {
		return nil, err
	}
	r.lostCount += start.snapshotFrameCount - r.nextIndex
	r.nextIndex = start.firstFrameIndex
	for offset := range uint64(wal.FileCount) {
		if err := r.applyFile(logPrefix, logDomain, start.generation+offset, endIndex); err != nil {
			return nil, err
		}
	}
	syncedIndex := endIndex
	if endIndex == unknownFrameIndex {
		var err error
		if syncedIndex, err = archive.readSyncMark(); err != nil {
			return nil, err
		}
		syncedIndex = max(syncedIndex, r.startedIndex)
	}
	r.lostCount += syncedIndex - min(syncedIndex, r.nextIndex)
	r.locks = archive.dropSettledLocks(r.locks)
	if failure := archive.loadFailure.Load(); failure != nil {
		return nil, *failure
	} else if err := errors.Join(r.loadOffloadedLinks(), r.loadConfirmations()); err != nil {
		return nil, err
	}
	if r.lostCount > 0 {
		r.damage.totalCount.Add(r.lostCount)
		r.logger.Error("the write-ahead log or an offloaded lock is damaged: "+
			"the node recovers the lost locks and deliveries from its peers", "frame_count", r.lostCount)
	}
	// The new generation is above that of every frame, torn ones included, and its
	// snapshot goes to the file that the manifest does not name.
	generation := r.maxGeneration + wal.FileCount
	if generation%wal.FileCount == start.generation%wal.FileCount {
		generation++
	}
	// Only a later frame overwrites a frame. So this shows a loss also if a power loss has reverted the sync mark.
	isLogLost := start.firstFrameIndex > 0 && !r.hasLogFrame
	return &replayResult{
		// The sync mark must not vouch for a new frame.
		Rotation: &wal.Rotation{
			Generation: generation, FirstFrameIndex: max(r.nextIndex, syncedIndex), Locks: r.locks, Pool: r.pool,
		},
		mayHaveUnsyncedLinks: r.hasNewLinks && r.nextIndex > syncedIndex, hasLostWrites: r.lostCount > 0 || isLogLost,
	}, nil
}

func (r *replay) applyFile(prefix string, domain, generation, endIndex uint64) error {
	name := formatFileName(prefix, generation%wal.FileCount)
	_, err := r.salvageFile(prefix, generation%wal.FileCount, func(file io.ReaderAt, size int64) error {
		return wal.ScanFrames(r.seed.DeriveSeed(domain), file, size, func(frame wal.Frame) error {
			if frame.IsDamaged {
				// No checksum covers the index, and each frame takes a block of the file.
				if prefix == logPrefix && frame.Generation == generation && frame.Index <= r.nextIndex+uint64(size/framing.BlockSize) {
					r.startedIndex = max(r.startedIndex, frame.Index)
				}
				return nil
			}
			r.maxGeneration = max(r.maxGeneration, frame.Generation)
			r.hasLogFrame = r.hasLogFrame || prefix == logPrefix
			if frame.Generation != generation || frame.Index < r.nextIndex || frame.Index >= endIndex {
				return nil
			}
			r.scratchFS.WaitForWrites() // Otherwise all further frames would stay in memory.
			writes, err := r.decoder.ParseWrites(frame.Writes)
			if err != nil {
				return fmt.Errorf("frame %d of %s: %w", frame.Index, name, err)
			}
			if frame.IsCorrected {
				r.logger.Warn("corrected a torn or damaged frame from its parity", "file", name, "frame_index", frame.Index)
			}
			r.lostCount += frame.Index - r.nextIndex
			r.nextIndex = frame.Index + 1
			linkCount := r.getLinkCount()
			for index := range writes {
				r.locks.ApplyWrite(&writes[index])
				r.appendLoggedLinks(writes[index].Deliveries)
			}
			r.hasNewLinks = r.getLinkCount() > linkCount
			return nil
		})
	})
	return err
}

// appendLoggedLinks appends those of deliveries that extend the heads. A backup can have the only copy of the links that follow
// a damaged frame, so it continues above holes, which peers repair or a recovery declares lost.
func (r *replay) appendLoggedLinks(deliveries []evidence.Delivery) {
	tracker := newHeadTracker(r.progress.heads)
	if !r.isCopy || r.lostCount == 0 {
		r.appendDeliveries(r.getParentBase().dropUnproven(tracker.selectSuccessors(deliveries)))
		return
	}
	var proven []evidence.Delivery
	provenHeights := map[int]uint64{}
	for _, link := range slices.Backward(deliveries) { // A write can lack the links whose entries were in the damaged frame.
		if ready := link.Ready; r.getParentBase().canEndChain(link) || provenHeights[ready.Sender] == ready.Height+1 {
			proven, provenHeights[ready.Sender] = append(proven, link), ready.Height
		}
	}
	slices.Reverse(proven)
	tracker.allowsHoles = true
	r.progress.markOmission()
	holes, _ := r.appendAcrossHoles(tracker.selectSuccessors(proven), func() error { return nil }) // The log bounds the rows in memory.
	for _, hole := range holes {
		r.addDamage(hole)
	}
}

// loadConfirmations replaces the stubs that the decoder has made of the confirmation certificates of held links.
func (r *replay) loadConfirmations() (err error) {
	for index, lock := range r.locks.Certified {
		if !offload.IsStubCertificate(lock.Certificate) {
			continue
		} else if lock.Certificate, err = r.pool.LoadCertificate(lock.Certificate); err != nil {
			return err
		} else if r.roster.IsConfirmed(lock) {
			r.locks.Certified[index] = lock
		}
	}
	return nil
}

// dropSettledLocks removes from locks what the archive's heads have passed, and what later locks have replaced.
func (a *archive) dropSettledLocks(locks Locks) Locks {
	heads := a.getProgress().heads
	chains := make([][]evidence.Delivery, len(heads))
	for _, lock := range locks.Certified {
		sender := lock.Ready.Sender
		chains[sender] = durable.MergeLock(heads[sender], chains[sender], lock)
	}
	locks.Certified = dropUncertified(slices.Concat(chains...))
	locks.Links = slices.DeleteFunc(locks.Links, func(link *evidence.Link) bool {
		return link.Ready.Height <= heads[link.Ready.Sender].Height
	})
	return locks
}
