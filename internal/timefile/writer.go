package timefile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
)

// Writer publishes records. It is not safe for concurrent use.
type Writer struct {
	path          string
	header        header
	machine       *Machine
	readHostClock HostClock
	// Refusal is nil, or the error that every reader gets. The writer then publishes no record.
	Refusal error

	// file has a write lock, by which another writer detects this one.
	file    *os.File
	mapping *mapping
	release func()
}

// OpenWriter creates the file at path, without a record. hostClockPath is host_clock_device.
func OpenWriter(path, hostClockPath string, drift clock.Drift, machine *Machine) (_ *Writer, err error) {
	w := &Writer{path: path, machine: machine, header: header{version: formatVersion, drift: drift}}
	copy(w.header.name[:], formatName)
	if hostClockPath != "" {
		if hostClockPath, err = filepath.Abs(hostClockPath); err != nil {
			return nil, err
		}
	}
	if copy(w.header.hostClockPath[:], hostClockPath) < len(hostClockPath) {
		return nil, fmt.Errorf("host_clock_device has %d bytes, expected at most %d", len(hostClockPath), len(w.header.hostClockPath))
	}
	if w.header.bootDigest, err = machine.computeBootDigest(); err != nil {
		return nil, err
	}
	if w.readHostClock, err = machine.OpenHostClock(hostClockPath); errors.Is(err, ErrNoHostClock) {
		w.Refusal = err
	} else if err != nil {
		return nil, err
	}
	return w, w.replaceFile()
}

// CheckPath returns an error if OpenWriter cannot use path. With ignoresWriter, another writer may have the file.
func CheckPath(path string, ignoresWriter bool) error {
	if err := unix.Access(filepath.Dir(path), unix.W_OK); err != nil {
		return fmt.Errorf("%s is not a writable directory: %w", filepath.Dir(path), err)
	}
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s has the mode %s, expected a regular file", path, info.Mode())
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	// A truncation can end anywhere in the header.
	fileHeader, err := readHeader(file)
	if size := min(int(info.Size()), len(formatName)); string(fileHeader.name[:size]) != formatName[:size] {
		return err
	} else if ignoresWriter {
		return nil
	}
	lock := unix.Flock_t{Type: unix.F_RDLCK}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock); err != nil {
		return fmt.Errorf("test the lock of %s: %w", path, err)
	} else if lock.Type != unix.F_UNLCK {
		return fmt.Errorf("another node writes %s, expected a separate file for each node", path)
	}
	return nil
}

// replaceFile renames a new file to the path. Readers of the previous one find it when that refuses.
func (w *Writer) replaceFile() (err error) {
	w.Close()
	if err := CheckPath(w.path, false); err != nil {
		return err
	}
	if w.file, err = os.CreateTemp(filepath.Dir(w.path), "."+filepath.Base(w.path)); err != nil {
		return err
	}
	if err = w.initializeFile(); err == nil {
		err = os.Rename(w.file.Name(), w.path)
	}
	if err != nil {
		_ = os.Remove(w.file.Name())
		w.Close()
	}
	return err
}

func (w *Writer) initializeFile() error {
	// The write allocates the page, so a full file system cannot cause a fault later.
	if _, err := w.file.Write(unsafe.Slice((*byte)(unsafe.Pointer(&layout{header: w.header})), fileSize)); err != nil {
		return err
	}
	lockError := unix.FcntlFlock(w.file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	info, err := w.file.Stat()
	if err := errors.Join(lockError, err, w.file.Chmod(0o644)); err != nil {
		return err
	}
	// A mapping of w.file would keep its lock until the kernel frees the memory, which can be after the process has ended.
	mapped, err := os.OpenFile(w.file.Name(), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer mapped.Close()
	if w.mapping, err = mapFile(mapped, info, unix.PROT_READ|unix.PROT_WRITE); err == nil {
		w.release, err = w.mapping.acquireOwnership()
	}
	return err
}

// Source is a node's trusted time. Each interval contains the true time at some instant during the call.
type Source interface {
	// ConfirmTimeWithExpiry is correct whatever the machine's clocks did. Readers may
	// carry the node's time forward until the true time expiry, which is 0 if there is none.
	ConfirmTimeWithExpiry(ctx context.Context) (interval evidence.Interval, expiry evidence.Time)
	// GetInterval is correct unless the machine has been frozen, or its counter is outside the drift bound.
	GetInterval() (interval evidence.Interval, hasTime bool)
}

// RefreshRecord publishes the time of source. It first replaces a file that was removed or truncated.
func (w *Writer) RefreshRecord(ctx context.Context, source Source) error {
	info, err := os.Lstat(w.path)
	if err != nil || w.file == nil || !os.SameFile(info, w.mapping.info) || info.Size() != int64(fileSize) {
		if err = w.replaceFile(); err != nil {
			return err
		}
	}
	if w.Refusal != nil {
		return nil
	}
	var next record
	if w.readHostClock == nil {
		next = w.measurePhysicalRecord(ctx, source)
	} else if next, err = w.measureVirtualRecord(ctx, source); err != nil {
		next = record{}
	}
	w.mapping.updateContent(func(content *layout) { content.storeRecord(&next) })
	return err
}

// measurePhysicalRecord needs the confirmation only as a condition, so its round trip does not widen the record.
func (w *Writer) measurePhysicalRecord(ctx context.Context, source Source) record {
	_, expiry := source.ConfirmTimeWithExpiry(ctx)
	before := w.machine.ReadInstant()
	interval, hasTime := source.GetInterval()
	if !hasTime {
		return record{}
	}
	return record{interval: interval, expiry: expiry, before: before, rawAfter: w.machine.ReadInstant().Raw}
}

// measureVirtualRecord takes the confirmed interval, which no earlier freeze has made stale.
func (w *Writer) measureVirtualRecord(ctx context.Context, source Source) (next record, err error) {
	if next.hostClockBefore, err = w.readHostClock(); err != nil {
		return next, err
	}
	next.before = w.machine.ReadInstant()
	next.interval, next.expiry = source.ConfirmTimeWithExpiry(ctx)
	next.rawAfter = w.machine.ReadInstant().Raw
	next.hostClockAfter, err = w.readHostClock()
	return next, err
}

// updateContent calls update, which has no effect if the file was truncated.
func (m *mapping) updateContent(update func(content *layout)) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = isFault(recover()) }()
	update(m.content)
	runtime.KeepAlive(m)
}

// Close makes readers refuse. The file remains, so that a reader can start before the next writer.
func (w *Writer) Close() {
	if w.release != nil {
		w.release()
	}
	if w.file != nil {
		_ = w.file.Close()
	}
	w.file, w.mapping, w.release = nil, nil, nil
}
