package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/go-json-experiment/json/jsontext"
)

// feedOutput is the standard output of subscribe. It counts the bytes that the reader has taken, and leaves no partial line in a file.
type feedOutput struct {
	output io.Writer
	// file is the descriptor behind output, or nil. mode is its type.
	file        *os.File
	mode        os.FileMode
	writtenSize int64
	// isWriteOnly is true once repairLastLine has failed to read the file, and has ended its last line.
	isWriteOnly bool
	// pipeID has the device and the inode of a pipe or socket, and is empty for other output.
	pipeID string
	// mayBeTorn is true while that pipe may end inside a line.
	mayBeTorn bool
	// saveState updates the cursor file, if any. It precedes each write that is not atomic.
	saveState func() error
}

func newFeedOutput(ctx context.Context, output io.Writer) *feedOutput {
	feed := &feedOutput{output: newStoppableOutput(ctx, output), saveState: func() error { return nil }}
	if file, isFile := output.(*os.File); isFile {
		if info, err := file.Stat(); err == nil {
			feed.file, feed.mode = file, info.Mode()
			if status, isKnown := info.Sys().(*syscall.Stat_t); isKnown && feed.mode&(os.ModeNamedPipe|os.ModeSocket) != 0 {
				feed.pipeID = fmt.Sprint(status.Dev, ":", status.Ino)
			}
		}
	}
	return feed
}

func (f *feedOutput) isRegularFile() bool { return f.file != nil && f.mode.IsRegular() }

// Write takes whole lines. After a short write to a file, as on a full disk, it removes the partial one.
func (f *feedOutput) Write(lines []byte) (int, error) {
	if f.pipeID != "" && len(lines) > pipeBufferSize {
		f.mayBeTorn = true
		if err := f.saveState(); err != nil {
			return 0, err
		}
	}
	size, err := f.output.Write(lines)
	f.writtenSize += int64(size)
	f.mayBeTorn = f.mayBeTorn && err != nil
	if partialSize := size - (bytes.LastIndexByte(lines[:size], '\n') + 1); err != nil && partialSize > 0 && f.isRegularFile() {
		if end, seekError := f.file.Seek(0, io.SeekCurrent); seekError == nil {
			err = errors.Join(err, f.truncateFile(end, int64(partialSize)))
		}
	}
	return size, err
}

// truncateFile removes the partialSize bytes before end, unless another process has appended to them.
func (f *feedOutput) truncateFile(end, partialSize int64) error {
	if info, err := f.file.Stat(); err != nil || info.Size() != end {
		return err
	}
	if err := f.file.Truncate(end - partialSize); err != nil {
		return err
	}
	_, err := f.file.Seek(0, io.SeekEnd)
	return err
}

// repairLastLine keeps the first record from joining a line that a crash has torn. It removes a truncated JSON
// object, whose record follows again, and ends any other line. If this user cannot read the file, it appends a newline
// unless the file is empty or has completeSize, at which it is known to end with one. A pipe that mayBeTorn gets a newline.
func (f *feedOutput) repairLastLine(completeSize int64) error {
	if f.mayBeTorn {
		_, err := f.Write([]byte("\n"))
		return err
	} else if !f.isRegularFile() {
		return nil
	}
	line, end, err := f.readLastLine()
	if f.isWriteOnly = err != nil; f.isWriteOnly {
		if size := f.measureWriteOnlySize(); size == 0 || size == completeSize {
			return nil
		}
		_, err = f.Write([]byte("\n"))
		return err
	} else if len(line) == 0 {
		return nil
	}
	// After a power loss, a file can end with zeros in place of its last write.
	text := bytes.TrimRight(line, "\x00")
	_, err = jsontext.NewDecoder(bytes.NewReader(text)).ReadValue()
	isTorn := len(text) == 0 || text[0] == '{' && errors.Is(err, io.ErrUnexpectedEOF)
	if isTorn && f.truncateFile(end, int64(len(line))) == nil {
		return nil
	}
	_, err = f.Write([]byte("\n"))
	return err
}

// readLastLine returns at most maxLineSize bytes that follow the file's last newline, and the file's size.
func (f *feedOutput) readLastLine() (line []byte, end int64, _ error) {
	reader, err := os.Open(fmt.Sprintf("/dev/fd/%d", f.file.Fd())) // The shell opens standard output write-only.
	if err != nil {
		return nil, 0, err
	}
	defer reader.Close()
	info, err := reader.Stat()
	if err != nil {
		return nil, 0, err
	}
	tail := make([]byte, min(info.Size(), maxLineSize))
	if _, err := reader.ReadAt(tail, info.Size()-int64(len(tail))); err != nil {
		return nil, 0, err
	}
	return tail[bytes.LastIndexByte(tail, '\n')+1:], info.Size(), nil
}

// measureWriteOnlySize returns the size of the file if it isWriteOnly, and otherwise 0.
func (f *feedOutput) measureWriteOnlySize() int64 {
	if f.isWriteOnly {
		if info, err := f.file.Stat(); err == nil {
			return info.Size()
		}
	}
	return 0
}

// measureConsumedSize returns a lower bound of the written bytes that have left the pipe or socket, or all for other output.
// isClosed is true if no process can read the others.
func (f *feedOutput) measureConsumedSize() (size int64, isClosed bool) {
	if f.pipeID == "" {
		return f.writtenSize, false
	}
	unreadSize, isClosed := measureUnreadSize(f.file, f.mode&os.ModeSocket != 0)
	return f.writtenSize - min(unreadSize, f.writtenSize), isClosed
}
