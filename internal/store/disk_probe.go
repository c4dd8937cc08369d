package store

import (
	"errors"
	"io"
	"syscall"
)

const probePrefix = "probe-"

// ProbeDisk writes and syncs one byte, so that a node without commits learns that its disk has stalled or failed.
// It returns why Commit fails, or nil. It must not overlap Recover or Close.
func (s *Store) ProbeDisk() error {
	writer, err := s.getWriter()
	if err != nil {
		return err
	}
	return writer.performWrite("probe disk", func() error {
		err := s.directory.overwriteFile(probePrefix, 0, func(file io.WriterAt) error {
			_, err := file.WriteAt([]byte{0}, 0)
			return err
		})
		if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS) {
			return err
		}
		return nil // The log is open and preallocated, so a lack of descriptors or space need not stop commits.
	})
}
