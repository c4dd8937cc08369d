package store

import (
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

// mediumErrors are the results of a read whose data the device or the file system has lost.
var mediumErrors = []error{syscall.EIO, syscall.ENODATA, syscall.EBADMSG}

// salvagingReader reads each unreadable block as zeros, which fail their checksums like any other damage.
type salvagingReader struct {
	file io.ReaderAt
	// sectorError is that of the last such block, or nil.
	sectorError error
}

func isMediumError(err error) bool {
	return slices.ContainsFunc(mediumErrors, func(target error) bool { return errors.Is(err, target) })
}

// ReadAt implements io.ReaderAt.
func (r *salvagingReader) ReadAt(destination []byte, offset int64) (count int, err error) {
	if count, err = r.file.ReadAt(destination, offset); !isMediumError(err) {
		return count, err
	}
	for count = 0; count < len(destination); {
		start := offset + int64(count)
		block := destination[count:min(len(destination), int(framing.RoundUp(start+1, framing.BlockSize)-offset))]
		if err := framing.ReadPadded(r.file, block, start); isMediumError(err) {
			r.sectorError = err
			clear(block)
		} else if err != nil {
			return count, err
		}
		count += len(block)
	}
	return count, nil
}

// salvageFile is readFile through a salvagingReader. It reports a file with unreadable blocks as damaged, and returns their error.
func (e *environment) salvageFile(prefix string, number uint64, read func(file io.ReaderAt, size int64) error) (sectorError, err error) {
	var reader salvagingReader
	err = e.directory.readFile(prefix, number, func(file io.ReaderAt, size int64) error {
		reader.file = file
		return read(&reader, size)
	})
	if reader.sectorError != nil {
		e.damage.totalCount.Add(1)
		e.logger.Error("a file has unreadable sectors: check the disk", "error", reader.sectorError)
	}
	return reader.sectorError, err
}
