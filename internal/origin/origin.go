// Package origin records whether a data directory holds all votes that its member has cast, or is new, or is a copy.
//
// The record is the file FileName. After a rejoin it has the epoch of that rejoin, and the file's inode number and birth time,
// which no copy of the file has. A node replaces the file while it votes, so that a backup which is copied over the
// directory does not match either. A block-level snapshot has both, so the operator who restores one overwrites the line.
package origin

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// FileName is the name of the record in the data directory.
const FileName = "ORIGIN"

const (
	// emptyLine marks a directory that was empty, and on which no rejoin has completed.
	emptyLine = "empty\n"
	// restoredLine marks a directory for which HasRestoreTimestamps was true.
	restoredLine = "restored\n"
	// damagedLine follows the identity in a directory that has lost votes and is no copy.
	damagedLine = "damaged\n"
	// epochFormat is that of the line after the identity. Earlier versions omit it.
	epochFormat = "epoch %d\n"
	maxLineSize = 256
)

// Record is the origin of one locked data directory. It is safe for concurrent use.
type Record struct {
	fs        disk.FS
	directory string
	// fileMutex serializes the writes of the file. It is taken after mutex, so that a renewal does not delay a commit.
	fileMutex sync.Mutex
	// mutex guards the next five fields.
	mutex sync.Mutex
	state wire.VoterState
	// epoch is that of SetEpoch.
	epoch uint64
	// votedEpoch is the last epoch in which the member has rejoined on this directory, or 0 if that is unknown.
	votedEpoch uint64
	// isDamaged is true if state is wire.VoterRestored only because of RecordLoss.
	isDamaged bool
	// isStored is true if the file holds state. For wire.VoterIntact, this Record must have written it.
	isStored bool
	// isOutdated is true if the directory has changed since this Record last wrote wire.VoterIntact.
	isOutdated atomic.Bool
	// renewalError is that of the last RenewFile if it could not write the file, and otherwise nil.
	renewalError atomic.Pointer[error]
}

// ReadRecord returns the record of directory. fileSystem is nil for the operating system's. Without the file, the
// directory is new if isEmpty, and otherwise of an earlier release. A file that cannot be read counts as a copy.
func ReadRecord(fileSystem disk.FS, directory string, isEmpty bool) *Record {
	record := &Record{fs: cmp.Or(fileSystem, disk.OS), directory: directory, state: wire.VoterRestored, isStored: true}
	line, identity, err := record.readFile()
	votedEpoch, isIntact := parseIntactText(line, identity)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if record.state, record.isStored = wire.VoterIntact, false; isEmpty {
			record.state = wire.VoterEmpty
		}
	case err != nil:
	case line == emptyLine:
		record.state = wire.VoterEmpty
	case line == identity+damagedLine:
		record.isDamaged = true
	case isIntact:
		record.state, record.votedEpoch, record.isStored = wire.VoterIntact, votedEpoch, false
	}
	return record
}

// parseIntactText reports whether text is that of wire.VoterIntact in a file with identity.
func parseIntactText(text, identity string) (votedEpoch uint64, isIntact bool) {
	_, _ = fmt.Sscanf(strings.TrimPrefix(text, identity), epochFormat, &votedEpoch) // The comparison rejects other text.
	return votedEpoch, text == formatIntactText(identity, votedEpoch)
}

func formatIntactText(identity string, votedEpoch uint64) string {
	if votedEpoch == 0 {
		return identity
	}
	return identity + fmt.Sprintf(epochFormat, votedEpoch)
}

// GetState returns wire.VoterIntact, wire.VoterEmpty or wire.VoterRestored.
func (r *Record) GetState() wire.VoterState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A node that has lost its adopted rosters starts in a closed epoch, whose seal it may have lost too.
	if r.epoch != 0 && r.epoch < r.votedEpoch {
		return wire.VoterRestored
	}
	return r.state
}

// IsCopy reports whether the directory is a copy or has an operator's mark, and has not rejoined since.
func (r *Record) IsCopy() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.state == wire.VoterRestored && !r.isDamaged
}

// IsDamaged reports whether the directory is no copy, but has lost votes and has not rejoined since.
func (r *Record) IsDamaged() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isDamaged
}

// SetEpoch sets the epoch to which the isRejoined of StoreState refers.
func (r *Record) SetEpoch(epoch uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.epoch = epoch
}

// MarkRestored precedes the first StoreState. It makes an intact or damaged directory count as a copy.
func (r *Record) MarkRestored() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.state == wire.VoterIntact || r.isDamaged {
		r.state, r.isDamaged, r.isStored = wire.VoterRestored, false, false
	}
}

// RecordLoss implements store.Options.RecordLoss. It durably turns wire.VoterIntact into wire.VoterRestored if the member
// may have cast its last votes in epoch. An earlier epoch is closed, and a later one has no votes to lose.
func (r *Record) RecordLoss(epoch uint64, isDamaged bool) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.state == wire.VoterIntact && (epoch == r.votedEpoch || r.votedEpoch == 0 && isDamaged) {
		r.state, r.isDamaged, r.isStored = wire.VoterRestored, true, false
	}
	if r.state != wire.VoterRestored {
		return nil
	}
	return r.storeState(r.state, r.votedEpoch)
}

// StoreState makes the state durable, unless it is already. With isRejoined, the state becomes wire.VoterIntact.
// It fails while RenewFile cannot write, since a backup would lack the next commit and still have the file's line.
func (r *Record) StoreState(isRejoined bool) error {
	if err := r.renewalError.Load(); err != nil {
		return fmt.Errorf("renew %s: %w", r.getPath(), *err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A node that has lost its adopted rosters starts in an epoch before votedEpoch.
	if isRejoined && r.epoch >= r.votedEpoch {
		return r.storeState(wire.VoterIntact, r.epoch)
	}
	return r.storeState(r.state, r.votedEpoch)
}

// storeState requires mutex.
func (r *Record) storeState(state wire.VoterState, votedEpoch uint64) error {
	if r.isStored && state == r.state && votedEpoch == r.votedEpoch {
		return nil
	}
	r.fileMutex.Lock()
	defer r.fileMutex.Unlock()
	r.isStored = false // A write that fails may have replaced the file.
	if err := r.writeFile(state, votedEpoch); err != nil {
		return fmt.Errorf("write %s: %w", r.getPath(), err)
	}
	if state == wire.VoterIntact && r.state != state {
		_ = r.fs.Remove(filepath.Join(r.directory, markerName)) // If it remains, the next start counts as restored too.
	}
	r.state, r.votedEpoch, r.isStored = state, votedEpoch, true
	r.isDamaged = r.isDamaged && state == wire.VoterRestored
	return nil
}

// RecordChange follows a write to the directory, which a backup may lack.
func (r *Record) RecordChange() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStored && r.state == wire.VoterIntact {
		r.isOutdated.Store(true)
	}
}

// RenewFile gives the file a new identity after RecordChange, so that no earlier backup has its line.
// It leaves a file that is no longer intact, since an operator has marked or replaced the directory.
func (r *Record) RenewFile() error {
	if !r.isOutdated.Swap(false) {
		return nil
	}
	r.fileMutex.Lock()
	defer r.fileMutex.Unlock()
	line, identity, err := r.readFile()
	var renewalError *error
	if votedEpoch, isIntact := parseIntactText(line, identity); err == nil && isIntact {
		if err = r.writeFile(wire.VoterIntact, votedEpoch); err != nil {
			renewalError = &err
		}
	}
	r.renewalError.Store(renewalError)
	if err != nil {
		r.isOutdated.Store(true)
		return fmt.Errorf("renew %s: %w", r.getPath(), err)
	}
	return nil
}

func (r *Record) getPath() string { return filepath.Join(r.directory, FileName) }

func (r *Record) readFile() (line, identity string, err error) {
	file, err := r.fs.Open(r.getPath())
	if err != nil {
		return "", "", err
	}
	defer file.Close()
	text, readError := io.ReadAll(io.LimitReader(file, maxLineSize))
	identity, err = formatIdentity(file)
	return string(text), identity, errors.Join(readError, err)
}

func (r *Record) writeFile(state wire.VoterState, votedEpoch uint64) error {
	temporaryPath := r.getPath() + ".new"
	file, err := r.fs.Create(temporaryPath)
	if err != nil {
		return err
	}
	line := emptyLine
	if state == wire.VoterRestored {
		if line = restoredLine; r.isDamaged { // Only storeState passes this state, and it has mutex.
			line, err = formatIdentity(file)
			line += damagedLine
		}
	}
	if state == wire.VoterIntact {
		line, err = formatIdentity(file)
		line = formatIntactText(line, votedEpoch)
	}
	if err == nil {
		_, err = io.WriteString(file, line)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := r.fs.Rename(temporaryPath, r.getPath()); err != nil {
		return err
	}
	return disk.SyncDirectory(r.fs, r.directory)
}

// formatIdentity omits the device number, which can change at a reboot.
func formatIdentity(file disk.File) (line string, err error) {
	var inode uint64
	var birthTime int64
	if file.Fd() != disk.InvalidFd {
		inode, birthTime, err = readIdentity(int(file.Fd()))
	}
	return fmt.Sprintf("inode %d born %d\n", inode, birthTime), err
}

func readInode(descriptor int) (uint64, error) {
	var status unix.Stat_t
	err := unix.Fstat(descriptor, &status)
	return status.Ino, err
}
