package disk

import "errors"

// CreateUnnamedFile creates an empty file at path and removes the name, so that no backup copies it, and the end of the process
// frees it. Its WriteAt has the timeout too. Its ReadAt has none, since the file may have the caller's only copy.
func (f *TimeoutFS) CreateUnnamedFile(path string) (File, error) {
	file, err := callWithTimeout(f, writeCall, path, func() (File, error) {
		f.nameMutex.Lock()
		defer f.nameMutex.Unlock()
		file, err := f.FS.Create(path)
		if err != nil {
			return nil, err
		} else if err := f.FS.Remove(path); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return file, nil
	})
	if err != nil {
		return nil, err
	}
	return unnamedFile{&timeoutFile{File: file, fs: f, path: path}}, nil
}

type unnamedFile struct{ *timeoutFile }

func (f unnamedFile) ReadAt(destination []byte, offset int64) (int, error) {
	return f.callIfOpen(func() (int, error) { return f.File.ReadAt(destination, offset) })
}

// WriteAt makes no copy of data, which must not change after an error.
func (f unnamedFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.transferBytes(writeCall, data, func(buffer []byte) (int, error) { return f.File.WriteAt(buffer, offset) })
}
