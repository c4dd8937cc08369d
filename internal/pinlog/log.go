// Package pinlog keeps a member's Merkle tree over the checkpoints and time rounds that it archives in one epoch.
// The closing pins the tree's root, after which the package supplies the proofs.
//
// Nothing that it reads is trusted. Damage makes entries unpinned at this member, and the other members' pins remain.
package pinlog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// The directory has the tree, and up to two files for each hour of the entries' times. Each is a series of records.
const (
	indexPrefix  = "index-"  // leaf [32] | its index in the tree u32
	proofsPrefix = "proofs-" // leaf [32] | a peer's proof, in the encoding of evidence.AppendPinProof
)

// Entry is a checkpoint or a round.
type Entry struct {
	// Time is its Earliest.
	Time evidence.Time
	Leaf evidence.Digest
	// Proof is nil or unverified.
	Proof *evidence.PinProof
}

// NewCheckpointEntry returns the entry of checkpoint.
func NewCheckpointEntry(checkpoint *evidence.Checkpoint) Entry {
	return Entry{Time: checkpoint.Earliest, Leaf: checkpoint.ComputeLeaf(), Proof: checkpoint.PinProof}
}

// NewRoundEntries returns the entry of each of rounds.
func NewRoundEntries(rounds ...*evidence.Round) (entries []Entry) {
	for _, round := range rounds {
		entries = append(entries, Entry{Time: round.Interval.Earliest, Leaf: round.ComputeLeaf(), Proof: round.PinProof})
	}
	return entries
}

// Log is safe for concurrent use. A nil Log stores nothing, has no proofs and requires none.
type Log struct {
	directory string
	// closing is nil while the epoch is open.
	closing *evidence.Closing
	// isForgeable is true if the epoch's retired keys and f current members are one of its quorums.
	isForgeable bool
	root        atomic.Pointer[evidence.Digest]
	// getPinnedCount returns the number of the tree's leaves that closing pins.
	getPinnedCount func() int64
	writeMutex     sync.Mutex
}

// Open returns the log of epoch in directory, which the first Add creates. file has that epoch and the later ones.
func Open(directory string, file *evidence.RosterFile, epoch uint64) *Log {
	l := &Log{directory: directory, closing: file.FindClosing(epoch)}
	l.isForgeable = file.IsForgeable(epoch)
	l.getPinnedCount = sync.OnceValue(l.findPinnedCount)
	l.root.Store(new(l.readRoot()))
	return l
}

// GetRoot returns that of the tree, or zero if it is empty. It does not block.
func (l *Log) GetRoot() evidence.Digest {
	if l == nil {
		return evidence.Digest{}
	}
	return *l.root.Load()
}

// HasPins reports whether the epoch has a closing with pins.
func (l *Log) HasPins() bool { return l != nil && l.closing != nil && l.closing.Pins != nil }

// RequiresProofs reports whether a quorum's signatures no longer show that a peer's entry is genuine.
func (l *Log) RequiresProofs() bool { return l != nil && l.isForgeable }

// AcceptsEntry reports whether a peer's entry is genuine, provided that its signatures are valid.
func (l *Log) AcceptsEntry(entry Entry) bool {
	return !l.RequiresProofs() || l.closing.IsPinned(entry.Leaf, entry.Proof)
}

func (l *Log) getHourPath(prefix string, instant evidence.Time) string {
	return filepath.Join(l.directory, prefix+instant.ToTime().Format("2006-01-02T15"))
}

// AddEntries durably appends entries to the tree or, if the epoch is closed, stores their valid proofs.
func (l *Log) AddEntries(entries ...Entry) error {
	if l == nil {
		return nil
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	records := map[string][]byte{}
	if l.closing != nil {
		for _, entry := range entries {
			if path := l.getHourPath(proofsPrefix, entry.Time); l.closing.IsPinned(entry.Leaf, entry.Proof) {
				records[path] = evidence.AppendPinProof(evidence.AppendDigest(records[path], entry.Leaf), entry.Proof)
			}
		}
		return appendRecords(records)
	}
	firstIndex, root, err := l.appendLeaves(entries)
	if err != nil {
		return fmt.Errorf("append to the tree in %s: %w", l.directory, err)
	}
	for offset, entry := range entries {
		path := l.getHourPath(indexPrefix, entry.Time)
		records[path] = codec.AppendUint32(evidence.AppendDigest(records[path], entry.Leaf), uint32(firstIndex)+uint32(offset))
	}
	l.root.Store(&root)
	return appendRecords(records)
}

// appendRecords atomically extends each file that records has as a key.
func appendRecords(records map[string][]byte) error {
	for path, added := range records {
		stored, err := os.ReadFile(path)
		if err == nil || errors.Is(err, os.ErrNotExist) {
			err = textfile.Store(path, append(stored, added...))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// MayHaveProofs is false only if FindProofs has none for a time in span. It reads no entry.
func (l *Log) MayHaveProofs(span evidence.Interval) bool {
	hasFile := func(prefix string, instant evidence.Time) bool {
		_, err := os.Stat(l.getHourPath(prefix, instant))
		return err == nil
	}
	for instant := span.Earliest; l.HasPins() && instant < span.Latest.Add(time.Hour); instant = instant.Add(time.Hour) {
		if hasFile(proofsPrefix, instant) || l.getPinnedCount() > 0 && hasFile(indexPrefix, instant) {
			return true
		}
	}
	return false
}

// FindProofs returns a valid proof or nil for each of entries, which should be in the order of their times.
func (l *Log) FindProofs(entries ...Entry) []*evidence.PinProof {
	proofs := make([]*evidence.PinProof, len(entries))
	if !l.HasPins() {
		return proofs
	}
	tree, _ := l.openTree(os.O_RDONLY) // Its reads then fail.
	defer tree.Close()
	var loadedPath string
	var candidates map[evidence.Digest][]*evidence.PinProof
	for position, entry := range entries {
		if path := l.getHourPath(indexPrefix, entry.Time); path != loadedPath {
			loadedPath, candidates = path, l.readCandidates(entry.Time)
		}
		for _, candidate := range candidates[entry.Leaf] {
			if candidate != nil && candidate.LeafCount == 0 {
				candidate = tree.buildProof(int64(candidate.Index), l.getPinnedCount())
			}
			if l.closing.IsPinned(entry.Leaf, candidate) {
				proofs[position] = candidate
			}
		}
	}
	return proofs
}

// readCandidates returns the records of instant's hour by leaf. Those of the tree have only an Index.
func (l *Log) readCandidates(instant evidence.Time) map[evidence.Digest][]*evidence.PinProof {
	candidates := map[evidence.Digest][]*evidence.PinProof{}
	readFile := func(prefix string, readProof func(*codec.Reader) *evidence.PinProof) {
		data, _ := os.ReadFile(l.getHourPath(prefix, instant)) // An unreadable file is empty.
		for reader := codec.NewReader(data); reader.Err() == nil && len(reader.GetRemaining()) > 0; {
			leaf := evidence.ReadDigest(reader)
			candidates[leaf] = append(candidates[leaf], readProof(reader))
		}
	}
	readFile(proofsPrefix, evidence.ReadPinProof)
	readFile(indexPrefix, func(reader *codec.Reader) *evidence.PinProof { return &evidence.PinProof{Index: reader.ReadUint32()} })
	return candidates
}
