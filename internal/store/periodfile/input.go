package periodfile

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// ErrInvalid reports a file whose bytes were read without an error, and have failed a check.
var ErrInvalid = errors.New("the file is invalid")

// ErrChanging reports a file that has failed a check within copyStallTimeout of its last change.
var ErrChanging = errors.New("the file has just changed, and its copy may be in progress")

// copyStallTimeout is the longest expected pause of a program that writes the end of a file before its other bytes,
// if the file system reports no hole. Any other copy may pause for longer: see isIncomplete.
const copyStallTimeout = 10 * time.Second

// MarkInvalid returns an ErrInvalid with the text of cause.
func MarkInvalid(cause error) error { return fmt.Errorf("%w%.0w", cause, ErrInvalid) }

// fileInput records the first failed read of a file, which a parser could otherwise report as a wrong format.
type fileInput struct {
	ctx     context.Context //nolint:containedctx // Read has no parameter for it.
	file    disk.File
	failure error
}

func (f *fileInput) recordResult(count int, err error) (int, error) {
	if f.failure == nil && !errors.Is(err, io.EOF) {
		f.failure = err
	}
	return count, err
}

func (f *fileInput) Read(data []byte) (int, error) {
	if err := f.ctx.Err(); err != nil {
		return f.recordResult(0, err)
	}
	return f.recordResult(f.file.Read(data))
}

func (f *fileInput) ReadAt(data []byte, offset int64) (int, error) {
	return f.recordResult(f.file.ReadAt(data, offset))
}

// parseFile calls parse with the file at path. An error of parse is an ErrInvalid, unless a read has failed, ctx has ended
// or the file is changing.
func parseFile(ctx context.Context, fileSystem disk.FS, path string, parse func(*fileInput) error) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	input := &fileInput{ctx: ctx, file: file}
	if err = parse(input); input.failure != nil || err == nil {
		return input.failure
	} else if file.Fd() == disk.InvalidFd { // An object of a bucket is complete once it is visible.
		return MarkInvalid(err)
	}
	// The change time also covers a copy that has ended since the read, and has set the original's modification time.
	if info, statError := fileSystem.Stat(path); statError != nil {
		return statError
	} else if time.Since(disk.GetChangeTime(info)).Abs() < copyStallTimeout {
		return fmt.Errorf("%w: %s", ErrChanging, err.Error())
	}
	return MarkInvalid(err)
}

// readFromDisk is parseFile after dropping the file's clean pages from the page cache.
func (d *Directory) readFromDisk(ctx context.Context, path string, read func(io.Reader) error) error {
	return parseFile(ctx, d.fs, path, func(input *fileInput) error {
		disk.DropCachedPages(input.file)
		return read(bufio.NewReader(input))
	})
}
