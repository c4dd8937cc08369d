package objectstore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// directoryMarkerName is an empty object that makes a directory exist before its first file.
const directoryMarkerName = ".directory"

// bucketFS is a disk.WriteOnceFS for files that are written from start to end. A file whose name starts with a dot is temporary:
// it stays in memory until Rename stores it. Close stores any other file. A stored file is durable, and so is its name.
type bucketFS struct {
	bucket *Bucket

	mutex sync.Mutex
	// uploadContext ends the upload of a Rename.
	uploadContext context.Context //nolint:containedctx // Rename has no parameter for it.
	// temporaryFiles has the chunks of each closed temporary file, by path.
	temporaryFiles map[string][][]byte
}

var _ disk.WriteOnceFS = (*bucketFS)(nil)

// OpenFS returns the bucket as a disk.WriteOnceFS. Only a listing without a path proves it missing: each failed request is a
// disk.ErrUnavailable.
func (b *Bucket) OpenFS() disk.ArchiveFS {
	return &bucketFS{bucket: b, uploadContext: context.Background(), temporaryFiles: map[string][][]byte{}}
}

func (f *bucketFS) SetSyncContext(ctx context.Context) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.uploadContext = ctx
}

func (f *bucketFS) storeSmallFile(path string, chunks [][]byte) error {
	return f.bucket.storeObject(context.Background(), requestTimeout, path, chunks)
}

func (f *bucketFS) Create(path string) (disk.File, error) {
	return &bufferedWriter{store: func(chunks [][]byte) error {
		if !strings.HasPrefix(filepath.Base(path), ".") {
			return f.storeSmallFile(path, chunks)
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.temporaryFiles[path] = chunks
		return nil
	}}, nil
}

// OpenReadWrite supports only a write of the whole content.
func (f *bucketFS) OpenReadWrite(path string) (disk.File, error) { return f.Create(path) }

func (f *bucketFS) Open(path string) (disk.File, error) {
	f.mutex.Lock()
	chunks, isTemporary := f.temporaryFiles[path]
	f.mutex.Unlock()
	if isTemporary {
		return temporaryReader{content: openChunks(chunks)}, nil
	}
	reader := &objectReader{bucket: f.bucket, path: path}
	if err := reader.loadWindow(0, firstReadSize); err != nil {
		return nil, err
	}
	return reader, nil
}

func (*bucketFS) OpenDir(string) (disk.File, error) { return emptyFile{}, nil }

// takeTemporaryFile removes the temporary file at path, and returns its content.
func (f *bucketFS) takeTemporaryFile(operation, path string) ([][]byte, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	chunks, exists := f.temporaryFiles[path]
	if delete(f.temporaryFiles, path); !exists {
		return nil, &fs.PathError{Op: operation, Path: path, Err: errors.ErrUnsupported}
	}
	return chunks, nil
}

// Remove supports only a temporary file.
func (f *bucketFS) Remove(path string) error {
	_, err := f.takeTemporaryFile("remove", path)
	return err
}

// Rename supports only a temporary file, which it removes even if it fails.
func (f *bucketFS) Rename(oldPath, newPath string) error {
	chunks, err := f.takeTemporaryFile("rename", oldPath)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	ctx := f.uploadContext
	f.mutex.Unlock()
	return f.bucket.storeObject(ctx, uploadTimeout, newPath, chunks)
}

func (f *bucketFS) SupersedeFile(path string) error {
	return f.storeSmallFile(path+disk.SupersededSuffix, nil)
}

func (f *bucketFS) MkdirAll(path string, _ fs.FileMode) error {
	return f.storeSmallFile(filepath.Join(path, directoryMarkerName), nil)
}

func (f *bucketFS) List(path string) (names []string, _ error) {
	objects, err := f.bucket.listObjects(path + "/")
	if err != nil {
		return nil, err
	} else if len(objects) == 0 {
		return nil, &fs.PathError{Op: "list", Path: path, Err: fs.ErrNotExist}
	}
	for name := range objects {
		_, isSuperseded := objects[name+disk.SupersededSuffix]
		// Other programs mark a directory with an object that has its own name and a slash.
		if !isSuperseded && !strings.HasSuffix(name, disk.SupersededSuffix) && name != directoryMarkerName && name != "" {
			names = append(names, strings.TrimSuffix(name, "/"))
		}
	}
	return names, nil
}

func (f *bucketFS) ListEmptySuperseded(path string) (names []string, _ error) {
	objects, err := f.bucket.listObjects(path + "/")
	for name, object := range objects {
		if _, isSuperseded := objects[name+disk.SupersededSuffix]; isSuperseded && object.size == 0 {
			names = append(names, name)
		}
	}
	return names, err
}

func (f *bucketFS) Stat(path string) (fs.FileInfo, error) {
	directory := fileInfo{name: filepath.Base(path), mode: fs.ModeDir}
	if strings.HasPrefix(f.bucket.root+"/", path+"/") { // The credentials may permit nothing outside of the root.
		return directory, nil
	}
	objects, err := f.bucket.listObjects(path)
	if err != nil {
		return nil, err
	} else if object, isFile := objects[""]; isFile {
		object.name = directory.name
		return object, nil
	} else if _, isDirectory := objects["/"]; isDirectory {
		return directory, nil
	}
	return nil, &fs.PathError{Op: "stat", Path: path, Err: fs.ErrNotExist}
}

func (*bucketFS) Lock(string) (io.Closer, error) { return nil, errors.ErrUnsupported }

func (*bucketFS) GetUsage(string) (availableBytes, totalBytes uint64, err error) {
	return 0, 0, errors.ErrUnsupported
}
