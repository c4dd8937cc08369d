// Package superblock records what a data directory must contain, and whether it may lack votes that its member has cast.
//
// The superblock is the file FileName. It lists the store of the epoch in which the member last voted, that store's number of
// commits, and the last seal. The store's manifest lists the other files. A directory that has less has lost state.
//
// The file also has its own inode number and birth time, which no copy has. A node replaces it while it commits, so a backup
// that is copied over the directory does not match either. A block-level snapshot does, so the operator overwrites the file.
package superblock

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// StoreVersion identifies the commits that a store has.
type StoreVersion struct {
	// Lineage is random, and changes whenever the store is created or finds that it has lost a commit. It is 0 in
	// a store of an earlier release.
	Lineage     uint64
	CommitCount uint64
	// IsSynced is false from a recovery until the next commit, since the last recovered commit may be only in the page cache.
	IsSynced bool
}

func (v StoreVersion) extendsVersion(listed StoreVersion) bool {
	return v.IsSynced && v.Lineage == listed.Lineage && v.CommitCount > listed.CommitCount
}

// Options are the parameters of Open.
type Options struct {
	// FS is nil for the operating system's file system.
	FS        disk.FS
	Directory string
	// FindStore returns the current version of the store of epoch, unless the node has not reached that epoch.
	FindStore func(epoch uint64) (version StoreVersion, exists bool)
	// LastEpoch is that of the last store.
	LastEpoch uint64
	// IsEmpty is true if the directory shows no sign of any link.
	IsEmpty bool
	// IsCopy is the result of MarkIfRestored.
	IsCopy bool
}

// Superblock is that of one locked data directory. It is safe for concurrent use.
type Superblock struct {
	file      file
	findStore func(epoch uint64) (StoreVersion, bool)
	// writeMutex serializes the changes of listing and of the file. Only a commit that changes listing waits for it.
	writeMutex sync.Mutex
	// listing has originOwn only if the file has, or had.
	listing atomic.Pointer[listing]
	// isStored is true if the last write of this process has succeeded.
	isStored atomic.Bool
}

// Open follows the recovery of the stores, and precedes their first commit. It succeeds on an unwritable disk too.
func Open(options Options) *Superblock {
	s := &Superblock{file: file{fs: cmp.Or(options.FS, disk.OS), directory: options.Directory}, findStore: options.FindStore}
	found, err := s.file.readListing()
	if errors.Is(err, fs.ErrNotExist) { // Only the stores of an earlier release have the lineage that this lists.
		if found.origin = originOwn; options.IsEmpty {
			found.origin = originEmpty
		}
	}
	if found.origin == originOwn {
		found.votedEpoch = cmp.Or(found.votedEpoch, options.LastEpoch)
	}
	if options.IsCopy && found.origin != originEmpty {
		found = listing{origin: originCopy}
	}
	s.listing.Store(&found)
	_ = s.updateListing(func(*listing) {}) // PrepareCommit tries again.
	return s
}

// getListing returns the listing, compared with its store.
func (s *Superblock) getListing() listing {
	current := *s.listing.Load()
	if current.origin != originOwn {
		return current
	}
	if found, exists := s.findStore(current.votedEpoch); exists &&
		(found.Lineage != current.store.Lineage || found.CommitCount < current.store.CommitCount) {
		current.origin = originDamaged
	}
	return current
}

// GetState returns wire.VoterIntact, or else why the directory counts as having lost state: wire.VoterEmpty or wire.VoterRestored.
func (s *Superblock) GetState() wire.VoterState {
	current := s.getListing()
	if current.origin == originEmpty {
		return wire.VoterEmpty
	} else if current.origin != originOwn {
		return wire.VoterRestored
	}
	// A node that has lost its adopted rosters starts in a closed epoch, whose seal it may have lost too.
	if _, exists := s.findStore(current.votedEpoch); !exists {
		return wire.VoterRestored
	}
	return wire.VoterIntact
}

// IsCopy reports whether the directory is a copy or has an operator's mark, and has not rejoined since.
func (s *Superblock) IsCopy() bool { return s.getListing().origin == originCopy }

// PrepareCommit precedes each commit to the store of epoch, and makes the state durable. Only isRejoined ends a loss of state.
// It fails while the file cannot be replaced, since a backup would lack the commit and still have the file's identity.
func (s *Superblock) PrepareCommit(epoch uint64, isRejoined bool) error {
	current := s.getListing()
	if isRejoined && (epoch > current.votedEpoch || epoch == current.votedEpoch && current.origin != originOwn) {
		return s.updateListing(func(next *listing) {
			next.origin, next.votedEpoch = originOwn, epoch
			next.store, _ = s.findStore(epoch)
		})
	} else if !s.isStored.Load() {
		return s.updateListing(func(*listing) {})
	}
	return nil
}

// RecordSeal follows each write of the seal of epoch, and precedes the messages that depend on it.
func (s *Superblock) RecordSeal(epoch uint64) error {
	if s.listing.Load().sealedEpoch >= epoch {
		return nil
	}
	return s.updateListing(func(next *listing) { next.sealedEpoch = epoch })
}

// ReportMissingSeal follows a start of epoch without a readable seal.
func (s *Superblock) ReportMissingSeal(epoch uint64) {
	if s.listing.Load().sealedEpoch == epoch {
		_ = s.updateListing(func(next *listing) { // PrepareCommit tries again.
			next.markDamaged()
			next.sealedEpoch = 0
		})
	}
}

// ReportClosingVote follows the sight of the member's vote in the closing of epoch, which it cast after RecordSeal.
func (s *Superblock) ReportClosingVote(epoch uint64) {
	current := s.getListing()
	isMigrated := current.store.Lineage == 0 // An earlier release listed no seal.
	if current.origin == originOwn && !isMigrated && current.votedEpoch <= epoch && current.sealedEpoch < epoch {
		s.RecordLoss()
	}
}

// RecordLoss follows a proof that the directory lacks a vote of its member.
func (s *Superblock) RecordLoss() {
	_ = s.updateListing((*listing).markDamaged) // PrepareCommit tries again.
}

// Renew lists the commits since its last call, if there are any, in a file with a new identity.
// It leaves a file that an operator has marked or replaced.
func (s *Superblock) Renew() error {
	current := s.getListing()
	if current.origin != originOwn {
		return nil
	}
	if found, exists := s.findStore(current.votedEpoch); !exists || !found.extendsVersion(current.store) {
		return nil
	}
	if stored, err := s.file.readListing(); err != nil || stored.origin != originOwn {
		return err
	}
	return s.updateListing(func(next *listing) {
		if found, _ := s.findStore(next.votedEpoch); found.extendsVersion(next.store) {
			next.store = found
		}
	})
}

func (s *Superblock) updateListing(update func(next *listing)) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	next := s.getListing()
	update(&next)
	err := s.file.writeListing(next)
	s.isStored.Store(err == nil)
	if err == nil || next.origin != originOwn { // A loss counts before it is durable.
		s.listing.Store(&next)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", s.file.getPath(), err)
	}
	return nil
}
