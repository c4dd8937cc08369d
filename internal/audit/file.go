package audit

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// dayFile is the open file of one UTC day.
type dayFile struct {
	*os.File
	// isNew is true if the file's name may not be durable.
	isNew bool
}

// syncAndClose does nothing if f is nil.
func (f *dayFile) syncAndClose() error {
	if f == nil {
		return nil
	}
	err := errors.Join(f.Sync(), f.Close())
	if f.isNew {
		err = errors.Join(err, textfile.SyncParent(f.Name()), textfile.SyncParent(filepath.Dir(f.Name())))
	}
	return err
}

// fileWriter writes only to the file that has the current day's name, so an operator may move any file away.
type fileWriter struct {
	directory string
	// file is nil if it is not open.
	file *dayFile
	// isNameSynced is true if commitLines has synced the directories since the last creation of a file.
	isNameSynced bool
}

// commitLines writes and syncs lines. It does not rely on a background sync of the directories, which may be unfinished.
func (w *fileWriter) commitLines(lines []byte) error {
	if _, err := w.writeLines(lines); err != nil {
		return err
	}
	w.file.isNew = !w.isNameSynced
	err := w.file.syncAndClose()
	w.file, w.isNameSynced = nil, err == nil
	return err
}

// writeLines returns, with an error, the lines that are not written whole.
func (w *fileWriter) writeLines(lines []byte) (remainder []byte, err error) {
	path := filepath.Join(w.directory, time.Now().UTC().Format(time.DateOnly)+".jsonl")
	if w.file != nil && !textfile.IsOpenAt(w.file.File, path) {
		if err, w.file = w.file.syncAndClose(), nil; err != nil {
			return lines, err
		}
	}
	if w.file == nil {
		if w.file, err = openDayFile(path); err != nil {
			return lines, err
		}
		w.isNameSynced = w.isNameSynced && !w.file.isNew
	}
	size, err := w.file.Write(lines)
	if err != nil {
		err, w.file = errors.Join(err, w.file.syncAndClose()), nil
	}
	return lines[bytes.LastIndexByte(lines[:size], '\n')+1:], err
}

// openDayFile also terminates a line that a power loss or a full disk has truncated.
func openDayFile(path string) (*dayFile, error) {
	if err := os.Mkdir(filepath.Dir(path), textfile.PrivateDirectoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, textfile.PrivateMode)
	if err != nil {
		return nil, err
	}
	lastByte := []byte{'\n'}
	info, err := file.Stat()
	if err == nil && info.Size() > 0 {
		_, err = file.ReadAt(lastByte, info.Size()-1)
	}
	if err == nil && lastByte[0] != '\n' {
		_, err = file.WriteString("\n")
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &dayFile{File: file, isNew: info.Size() == 0}, nil
}
