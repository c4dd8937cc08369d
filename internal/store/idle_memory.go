package store

// ReleaseBuffers frees the memory that only further commits need, after a checkpoint of what the last ones have appended.
// It also frees the preallocated blocks of the log. The store stays writable. A repeated call writes nothing.
func (s *Store) ReleaseBuffers() {
	s.startUnusedLog()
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
	if _, offset, _ := writer.log.GetPosition(); offset > 0 && writer.log.HasUnusedBlocks() {
		_ = writer.log.FreeUnusedBlocks() // After a failure, the next call tries again.
	}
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

// startUnusedLog commits an empty frame if only the lack of one prevents FreeUnusedBlocks.
func (s *Store) startUnusedLog() {
	s.commitMutex.Lock()
	isDue := false
	if writer, err := s.loadWriter(); err == nil {
		_, offset, _ := writer.log.GetPosition()
		isDue = offset == 0 && writer.log.HasUnusedBlocks()
	}
	if s.commitMutex.Unlock(); isDue {
		_ = s.Commit(nil) // Stats.WriteError reports it.
	}
}
