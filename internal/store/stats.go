package store

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

// growthWindow is the minimum period over which growth is averaged, once the store has been open that long.
const growthWindow = time.Minute

// Stats describes the store's size and condition.
type Stats struct {
	BulletinCount uint64
	// ArchiveBytes is the size of the bulletins in the data directory, with their evidence.
	ArchiveBytes int64
	IndexBytes   int64
	// LogBytes is the size of the write-ahead log, the lock snapshots and the offloaded locks.
	LogBytes int64
	// DiskFreeBytes and DiskTotalBytes are 0 if the file system does not report them.
	DiskFreeBytes, DiskTotalBytes uint64
	// GrowthBytesPerSecond is the recent growth rate of archive and index.
	GrowthBytesPerSecond float64
	// CommitCount counts successful commits since Open.
	CommitCount uint64
	// DamageCount counts the damaged links, log frames and index pages found since Open.
	DamageCount uint64
	// DamagedSenderCount is the length of GetDamage.
	DamagedSenderCount int
	// IsIndexDamaged is true until the background rebuild ends.
	IsIndexDamaged bool
	// MissingFiles names the archive and row files that are missing or truncated.
	MissingFiles []string
	// HasLostFiles is true if the store cannot recover unless its files return, or it is opened again.
	HasLostFiles bool
	// WriteError is why Commit fails until the next successful Recover, or nil.
	WriteError error
	// UnfetchedCount is the number of bulletins below the base that the store lacks. BulletinCount includes them.
	UnfetchedCount uint64
	// RetentionError is why a period file cannot be read or written, or nil.
	RetentionError error
}

// Include adds the sizes and the damage of another store on the same disk.
func (s *Stats) Include(other *Stats) {
	s.ArchiveBytes += other.ArchiveBytes
	s.IndexBytes += other.IndexBytes
	s.LogBytes += other.LogBytes
	s.DamageCount += other.DamageCount
	s.DamagedSenderCount = max(s.DamagedSenderCount, other.DamagedSenderCount)
	s.IsIndexDamaged = s.IsIndexDamaged || other.IsIndexDamaged
	s.MissingFiles = append(s.MissingFiles, other.MissingFiles...)
	s.HasLostFiles = s.HasLostFiles || other.HasLostFiles
	s.UnfetchedCount += other.UnfetchedCount
	s.RetentionError = selectRetentionError(s.RetentionError, other.RetentionError)
}

// growthMeter computes a growth rate from the sizes that callers sample.
type growthMeter struct {
	mutex        sync.Mutex
	older, newer sizeSample
}

type sizeSample struct {
	time time.Time
	size int64
}

// measureRate records sample and returns the growth in bytes a second.
func (m *growthMeter) measureRate(sample sizeSample) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.newer.time.IsZero() {
		m.older, m.newer = sample, sample
	} else if sample.time.Sub(m.newer.time) >= growthWindow {
		m.older, m.newer = m.newer, sample
	}
	return float64(max(0, sample.size-m.older.size)) / max(1, sample.time.Sub(m.older.time).Seconds())
}

// GetStats returns the current sizes and condition. It makes a few system calls.
func (s *Store) GetStats() Stats {
	s.completeAppend()
	s.archiveMutex.RLock()
	progress := s.archive.getProgress()
	runs, _ := s.archive.getRuns()
	extents, rowsSize, unfetchedCount := s.archive.listFlushedExtents(), s.archive.rows.getFlushedSize(), s.archive.countUnfetched()
	s.archiveMutex.RUnlock()
	stats := Stats{
		IndexBytes: progress.locateRow(progress.linkCount), UnfetchedCount: unfetchedCount, RetentionError: s.retention.getError(),
		LogBytes: s.directory.measureFiles(logPrefix, snapshotPrefix, offloadPrefix), CommitCount: s.commitCount.Load(),
		DamageCount: s.damage.totalCount.Load(), DamagedSenderCount: len(s.GetDamage()),
		IsIndexDamaged: s.damage.isIndexDamaged.Load(), WriteError: s.getWriteError(),
		MissingFiles: s.findMissingFiles(extents, rowsSize),
	}
	if stats.RetentionError == nil && progress.migration.uncheckedEnd > 0 {
		stats.RetentionError = fmt.Errorf("%w (%d links remain)", errUnchecked, progress.migration.uncheckedEnd-progress.base.linkCount)
	}
	stats.ArchiveBytes = progress.countArchiveBytes(s.tuning.segmentSize)
	for _, older := range s.listOlderStores() {
		stats.Include(new(older.GetStats()))
	}
	stats.HasLostFiles = errors.Is(stats.WriteError, errFilesLost) // FetchOlderLinks replaces such an older store.
	for sender, head := range progress.heads {
		stats.BulletinCount += head.LastSequence - s.starts.getSequence(sender)
	}
	for _, run := range runs {
		stats.IndexBytes += run.Size
	}
	if available, total, err := s.directory.fs.GetUsage(s.directory.path); err == nil {
		stats.DiskFreeBytes, stats.DiskTotalBytes = available, total
	}
	stats.GrowthBytesPerSecond = s.growth.measureRate(sizeSample{time: time.Now(), size: stats.ArchiveBytes + stats.IndexBytes})
	return stats
}

func (p *progress) countArchiveBytes(segmentSize int64) (size int64) {
	for _, held := range p.listExtents(segmentSize, p.archiveSize) {
		size += held.end - held.start
	}
	return size
}

// CountHistoryBytes returns Stats.ArchiveBytes plus the movedSize. It makes no system call.
func (s *Store) CountHistoryBytes() (size int64) {
	if older := s.older.Load(); older != nil {
		size = older.CountHistoryBytes()
	}
	own, _ := readArchive(s, func(a *archive) (int64, error) { // A closed store has none.
		a.mutex.RLock()
		defer a.mutex.RUnlock()
		return a.progress.countArchiveBytes(s.tuning.segmentSize), nil
	})
	return size + own + s.retention.moved.byteCount.Load()
}
