package store

import (
	"encoding/binary"
	"io"

	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

// The sync mark is a file with one frame: frame index u64. Every log frame below that index was synced.
//
// The log cannot show that of its last frame, which may be torn or only in the page cache. The mark is written after each
// sync and is synced only at the end, so it costs no commit a second sync. After a power loss it can be too low, never too high.

// writeSyncMark follows the sync of every frame in the log.
func (w *writer) writeSyncMark() error {
	_, _, frameIndex := w.log.GetPosition()
	frame := codec.AppendUint64(framing.BeginFrame(nil), frameIndex)
	w.archive.seed.DeriveSeed(syncMarkDomain).SealFrame(frame, 0)
	_, err := w.syncMark.WriteAt(frame, 0)
	return err
}

// readSyncMark returns 0 if the mark is missing or damaged.
func (a *archive) readSyncMark() (frameIndex uint64, err error) {
	_, err = a.salvageFile(syncMarkPrefix, 0, func(file io.ReaderAt, size int64) error {
		if body, err := a.seed.DeriveSeed(syncMarkDomain).ReadFrame(file, 0, size); err == nil && len(body) == 8 {
			frameIndex = binary.BigEndian.Uint64(body)
		}
		return nil
	})
	return frameIndex, err
}

// serveSyncedFrames lets reads see the log up to endIndex, the index of its last frame.
func (s *Store) serveSyncedFrames(loaded *manifest, endIndex uint64) {
	archive := s.openArchive(loaded)
	if _, err := replayLog(archive, loaded.logStart, endIndex); err != nil {
		s.logger.Error("the write-ahead log is unreadable", "error", err) // The archive has a prefix of its links.
		if s.archive != nil {
			_ = archive.close() // It has written nothing.
			return
		}
	}
	archive.lacksLastFrame = true
	s.replaceArchive(archive)
}
