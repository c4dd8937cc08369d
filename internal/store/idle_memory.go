package store

// ReleaseBuffers frees the memory that only further commits need, after a checkpoint of what the last ones have appended.
// The store stays writable. It does no I/O unless a link was delivered since the last checkpoint.
func (s *Store) ReleaseBuffers() {
	s.pauseCommits()
	defer s.commitMutex.Unlock()
	writer, err := s.getWriter()
	if err == nil && writer.archive.getMemtableCount() > 0 {
		err = writer.writeCheckpoint(nil)
	}
	if err != nil { // Stats.WriteError reports it.
		return
	}
	// A checkpoint in the background may have emptied the memtable, and not yet the buffers.
	writer.manifestMutex.Lock()
	defer writer.manifestMutex.Unlock()
	a := writer.archive
	writer.log.ReleaseBuffers()
	a.records.releaseBuffer()
	a.rows.releaseBuffer()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.encoder = a.newEncoder()
	for _, run := range a.runs {
		run.ReleaseFilter()
	}
}
