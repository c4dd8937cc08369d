// Package history joins the stores of a node's epochs into one history, in which each sender's sequences continue.
//
// An epoch numbers its members in its own way. A sender index of this package is the position of a name among all names
// that the rosters have ever had, in order of first appearance. It never changes, and in epoch 1 it is the member index.
package history

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// History is the open stores of all adopted epochs. It is safe for concurrent use, with one caller of AddEpochs at a time.
type History struct {
	owner      string
	options    store.Options
	epochs     atomic.Pointer[epochs]
	remainders remainderCache
	// knownEpoch is the last epoch that the data directory was known to have had at Open.
	knownEpoch uint64
}

// epochs is immutable.
type epochs struct {
	// parts[i] is epoch i+1.
	parts   []*Part
	names   []string
	senders map[string]int
}

// Open opens the stores of all epochs of adopted, which has every closing, for the member called owner.
// options has the data directory and the fields that do not depend on the epoch.
func Open(options store.Options, owner string, adopted *evidence.RosterFile) (*History, error) {
	if err := CheckCompatibility(options, owner, adopted); err != nil {
		return nil, err
	}
	h := &History{owner: owner, options: options, knownEpoch: store.ReadKnownEpoch(options, adopted.Roster.Epoch)}
	h.epochs.Store(&epochs{senders: map[string]int{}})
	if err := h.AddEpochs(adopted); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	return h, nil
}

// CheckCompatibility returns the store.ErrIncompatible with which Open would refuse its arguments, or nil. It changes nothing.
// Opening a store writes to it, and only a later epoch tells apart the members that joined after epoch 1.
func CheckCompatibility(options store.Options, owner string, adopted *evidence.RosterFile) error {
	for _, file := range adopted.ListEpochs() {
		if err := store.CheckCompatibility(GetStoreOptions(options, owner, file)); err != nil {
			return err
		}
	}
	return nil
}

// GetEpochDirectory returns the directory of epoch within dataDirectory.
func GetEpochDirectory(dataDirectory string, epoch uint64) string {
	if epoch == 1 {
		return dataDirectory
	}
	return filepath.Join(dataDirectory, fmt.Sprintf("epoch-%d", epoch))
}

// GetStoreOptions returns options for the store of file's epoch.
func GetStoreOptions(options store.Options, owner string, file *evidence.RosterFile) store.Options {
	options.Directory, options.Self = GetEpochDirectory(options.Directory, file.Roster.Epoch), store.NoMember
	options.Roster, options.Rosters, options.StartSequences = file.Roster, file, file.ComputeStartSequences()
	if self, found := file.Roster.FindMember(owner); found {
		options.Self = self
	}
	return options
}

// AddEpochs opens the stores of the epochs of adopted that h lacks, and closes the epochs before them.
func (h *History) AddEpochs(adopted *evidence.RosterFile) (err error) {
	previous := h.epochs.Load()
	next := &epochs{parts: slices.Clone(previous.parts), names: slices.Clone(previous.names), senders: maps.Clone(previous.senders)}
	for files := adopted.ListEpochs(); len(next.parts) < len(files) && err == nil; {
		file := files[len(next.parts)]
		if len(next.parts) > 0 && file.Roster.Epoch > h.knownEpoch {
			next.parts[len(next.parts)-1].trustStoredChains(GetStoreOptions(h.options, h.owner, file))
		}
		err = h.openPart(next, file)
	}
	if len(next.parts) == len(previous.parts) {
		return err
	}
	closedParts, last := next.parts[:len(next.parts)-1], next.parts[len(next.parts)-1].File
	gaps := last.ListReaderGaps()
	// A part is closed before its successor is visible, and finished only afterwards.
	for _, closed := range closedParts {
		closed.setEnd(last, gaps, next.senders)
	}
	h.epochs.Store(next)
	for _, closed := range closedParts {
		closed.updateProgress()
	}
	return err
}

// openPart appends the part of file to next.
func (h *History) openPart(next *epochs, file *evidence.RosterFile) error {
	options := GetStoreOptions(h.options, h.owner, file)
	if file.Roster.Epoch > 1 {
		first := next.parts[0]
		options.Scheduler = first.Store.GetScheduler()
		options.PrepareWrites = func() error { return h.prepareLaterWrites(first) }
	}
	opened, err := store.Open(options)
	if err != nil {
		return err
	}
	part := &Part{File: file, Store: opened, Directory: options.Directory, self: options.Self, logger: options.Logger}
	for _, member := range file.Roster.Members {
		if _, exists := next.senders[member.Name]; !exists {
			next.senders[member.Name], next.names = len(next.names), append(next.names, member.Name)
		}
		part.senders = append(part.senders, next.senders[member.Name])
	}
	part.starts = make([]uint64, len(next.names))
	if len(next.parts) > 0 {
		closed := next.parts[len(next.parts)-1]
		copy(part.starts, closed.starts)
		for member, head := range file.PreviousClosing.Heads {
			part.starts[closed.senders[member]] = head.LastSequence
		}
	}
	for member, sequence := range options.StartSequences {
		part.starts[part.senders[member]] = sequence
	}
	next.parts = append(next.parts, part)
	return nil
}

// prepareLaterWrites keeps the store of a later epoch from starting empty where the data directory was removed or unmounted.
func (h *History) prepareLaterWrites(first *Part) error {
	if err := first.Store.CheckDirectory(); err != nil || h.options.PrepareWrites == nil {
		return err
	}
	return h.options.PrepareWrites()
}

// ListParts returns the parts in order of epoch. All but the last are closed.
func (h *History) ListParts() []*Part { return h.epochs.Load().parts }

// GetLastPart returns the part of the current epoch.
func (h *History) GetLastPart() *Part {
	parts := h.ListParts()
	return parts[len(parts)-1]
}

// FindSender returns the sender index of a member of any epoch.
func (h *History) FindSender(name string) (sender int, found bool) {
	sender, found = h.epochs.Load().senders[name]
	return sender, found
}

// ListSenderNames is indexed by sender.
func (h *History) ListSenderNames() []string { return h.epochs.Load().names }

// HasClosedEpochs reports whether the stores have every link of the closed epochs.
func (h *History) HasClosedEpochs() bool {
	return !slices.ContainsFunc(h.ListParts(), func(part *Part) bool { return part.IsClosed() && !part.Store.IsFinished() })
}

// HasOwnClosedChains is HasClosedEpochs for the owner's links, and so for its ids.
func (h *History) HasOwnClosedChains() bool {
	return !slices.ContainsFunc(h.ListParts(), func(part *Part) bool { return part.IsClosed() && !part.HasOwnChain() })
}

// ListLastSequences returns, for each sender, the sequence up to which the stores have all its bulletins that are not lost.
func (h *History) ListLastSequences() []uint64 { return ListLastSequences(h.ListParts()) }

// ListLastSequences is that of a History whose first parts are parts.
func ListLastSequences(parts []*Part) []uint64 {
	sequences := make([]uint64, len(parts[len(parts)-1].starts))
	lacksBulletins := make([]bool, len(sequences))
	for _, part := range parts {
		end := part.end.Load()
		for member, head := range part.Store.GetHeads() {
			switch sender := part.senders[member]; {
			case lacksBulletins[sender]:
			case end != nil && head.LastSequence >= end.heads[member].LastSequence:
				sequences[sender] = end.closing.Heads[member].LastSequence
			default:
				sequences[sender], lacksBulletins[sender] = head.LastSequence, true
			}
		}
	}
	return sequences
}

// GetTimeFloor returns the largest Stamp.Earliest of the delivered links, or 0. It takes no lock.
func (h *History) GetTimeFloor() (floor evidence.Time) {
	for _, part := range h.ListParts() {
		floor = max(floor, part.Store.GetTimeFloor())
	}
	return floor
}

// GetStats returns the current store's statistics, with the sizes and the damage of all stores.
func (h *History) GetStats() store.Stats {
	parts := h.ListParts()
	total := parts[len(parts)-1].Store.GetStats()
	for _, part := range parts[:len(parts)-1] {
		stats := part.Store.GetStats()
		total.BulletinCount += stats.BulletinCount
		total.CommitCount += stats.CommitCount
		total.Include(&stats)
	}
	return total
}

// CountHistoryBytes returns the size of the bulletins of all stores, including those that retention has moved. It makes no system call.
func (h *History) CountHistoryBytes() (size uint64) {
	for _, part := range h.ListParts() {
		size += uint64(part.Store.CountHistoryBytes())
	}
	return size
}

// Close closes all stores. That of epoch 1 has the lock of the data directory, and is the last.
func (h *History) Close() (err error) {
	for _, part := range slices.Backward(h.ListParts()) {
		err = errors.Join(err, part.Store.Close())
	}
	return err
}
