package store

import "sync/atomic"

// movedSize is the size of the period files whose links are all removed from the data directory.
type movedSize struct {
	// byteCount covers the files below endOrdinal, which only ArchivePeriods uses.
	byteCount  atomic.Int64
	endOrdinal uint64
}

// measureMovedFiles extends the movedSize. After an error, which the checks of the files report, the next call continues.
func (r *archiver) measureMovedFiles() {
	state, current := &r.store.retention, r.writer.archive.getProgress()
	moved := &state.moved
	for moved.endOrdinal = max(moved.endOrdinal, current.base.linkCount); moved.endOrdinal < current.removed.linkCount; {
		file, err := r.files.FindFile(moved.endOrdinal)
		if err != nil || file.End > current.removed.linkCount {
			return
		}
		if file.Name != "" {
			size, err := r.files.MeasureFile(file)
			if err != nil {
				return
			}
			moved.byteCount.Add(size)
		} else if !state.hasProbedAll.Load() { // A peer may still supply the gap.
			return
		}
		moved.endOrdinal = file.End
	}
}
