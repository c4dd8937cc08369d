package objectstore

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// firstReadSize covers a segment index or the start of an archive file, and readSize a usual segment.
const firstReadSize, readSize = 64 << 10, 2 << 20

// emptyFile is a disk.File that supports only Sync and Close, which do nothing.
type emptyFile struct{}

func (emptyFile) Read([]byte) (int, error)           { return 0, errors.ErrUnsupported }
func (emptyFile) ReadAt([]byte, int64) (int, error)  { return 0, errors.ErrUnsupported }
func (emptyFile) Write([]byte) (int, error)          { return 0, errors.ErrUnsupported }
func (emptyFile) WriteAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }
func (emptyFile) Stat() (fs.FileInfo, error)         { return nil, errors.ErrUnsupported }
func (emptyFile) SyncData() error                    { return errors.ErrUnsupported }
func (emptyFile) StartWriteback(int64) error         { return errors.ErrUnsupported }
func (emptyFile) Fd() uintptr                        { return disk.InvalidFd }
func (emptyFile) Sync() error                        { return nil }
func (emptyFile) Close() error                       { return nil }

// objectReader reads an object by range, and keeps the last one. It is not safe for concurrent use.
type objectReader struct {
	emptyFile
	bucket *Bucket
	path   string
	// position is the offset of the next Read.
	position int64
	// window has the bytes from windowOffset. isLastWindow is true if the object has none after them.
	window       []byte
	windowOffset int64
	isLastWindow bool
}

func (r *objectReader) loadWindow(offset int64, size int) error {
	data, err := r.bucket.readRange(r.path, offset, size)
	if err == nil {
		r.window, r.windowOffset, r.isLastWindow = data, offset, len(data) < size
	}
	return err
}

func (r *objectReader) ReadAt(destination []byte, offset int64) (count int, err error) {
	for count < len(destination) && err == nil {
		switch start := offset + int64(count) - r.windowOffset; {
		case start >= 0 && start < int64(len(r.window)):
			count += copy(destination[count:], r.window[start:])
		case start >= 0 && r.isLastWindow:
			err = io.EOF
		default:
			err = r.loadWindow(offset+int64(count), readSize)
		}
	}
	return count, err
}

func (r *objectReader) Read(destination []byte) (int, error) {
	count, err := r.ReadAt(destination, r.position)
	r.position += int64(count)
	return count, err
}

// bufferedWriter keeps its content in memory, and passes it to store in Close.
type bufferedWriter struct {
	emptyFile
	chunks [][]byte
	store  func(chunks [][]byte) error
}

func (w *bufferedWriter) Write(data []byte) (int, error) {
	w.chunks = append(w.chunks, bytes.Clone(data))
	return len(data), nil
}

func (w *bufferedWriter) Close() error { return w.store(w.chunks) }

// temporaryReader reads a file that has no object yet.
type temporaryReader struct {
	emptyFile
	content io.Reader
}

func (r temporaryReader) Read(destination []byte) (int, error) { return r.content.Read(destination) }

// fileInfo describes an object, or the common prefix of some.
type fileInfo struct {
	name       string
	size       int64
	mode       fs.FileMode
	modifiedAt time.Time
}

func (i fileInfo) Name() string       { return i.name }
func (i fileInfo) Size() int64        { return i.size }
func (i fileInfo) Mode() fs.FileMode  { return i.mode }
func (i fileInfo) IsDir() bool        { return i.mode.IsDir() }
func (i fileInfo) ModTime() time.Time { return i.modifiedAt }
func (fileInfo) Sys() any             { return nil }
