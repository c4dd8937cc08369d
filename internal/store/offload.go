package store

import (
	"errors"
	"io"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/wal"
)

// loadOffloadedLinks completes the ready locks that a directory of format 3 to 5 has in
// offload files. It drops the damaged ones, like the locks of a damaged log frame.
func (r *replay) loadOffloadedLinks() error {
	var complete []*evidence.Link
	for _, link := range r.locks.Links {
		if digest := link.Ready.Digest; link.Subject == nil {
			location := r.decoder.GetLocation(digest)
			_, err := r.salvageFile(offloadPrefix, location.FileNumber, func(file io.ReaderAt, size int64) (err error) {
				link, err = wal.ReadOffloadedLink(r.roster, r.seed.DeriveSeed(offloadDomain), file, location.Offset, size)
				return err
			})
			if err != nil {
				return err
			} else if link == nil || link.Subject == nil || link.Ready.Digest != digest {
				r.lostCount++
				continue
			}
		}
		complete = append(complete, link)
	}
	r.locks.Links = complete
	return nil
}

// deleteOffloadFiles follows the first checkpoint of a writer, whose snapshot has all ready locks in full.
func (w *writer) deleteOffloadFiles() error {
	directory := w.archive.directory
	numbers, err := directory.listFileNumbers(offloadPrefix)
	for _, number := range numbers {
		err = errors.Join(err, directory.fs.Remove(directory.getPath(formatFileName(offloadPrefix, number))))
	}
	return err
}
