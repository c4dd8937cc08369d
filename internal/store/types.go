package store

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/durable"
)

var (
	// ErrNotFound reports that the bulletin is not delivered at this node.
	ErrNotFound = errors.New("bulletin is not delivered at this node")
	// ErrDamaged reports stored data that fails its checks. The read succeeds once
	// the index is rebuilt or the links that GetDamage lists are repaired.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrCursorMalformed reports text that no store issued as a cursor.
	ErrCursorMalformed = errors.New("cursor is malformed")
	// ErrCursorInvalid reports a cursor of another delivery history.
	ErrCursorInvalid = errors.New("cursor does not belong to this node's delivery history")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("store is closed")
)

// Options are the parameters of Open.
type Options struct {
	Directory string
	Roster    *evidence.Roster
	// Self is the index of the member that owns Directory.
	Self int
	// FS is the file system. nil selects the operating system's.
	FS vfs.FS
	// Logger receives reports of damage and of failed background writes. nil discards them.
	Logger *slog.Logger
}

// Locks is what a voter must remember across a restart.
type Locks = durable.Locks

// Write is the unit of Commit. The store keeps references to its entries and certificates, but not to its slices.
type Write = durable.Write

// State is what Recover finds on disk.
type State struct {
	// Heads is indexed by sender.
	Heads []evidence.Head
	// Locks has the locks since the last snapshot, in order, without the batches
	// and links at or below their sender's head. ReadOffloadedLinks completes its stripped links.
	Locks
}

// StoredRecord is a record with its position in this node's delivery order.
type StoredRecord struct {
	evidence.Record
	// Cursor resumes a stream or a query right after the record.
	Cursor Cursor
}

// Filter selects records. The zero value selects all.
type Filter struct {
	// Sender is a member index, or nil for any.
	Sender *int
	// ID and Topic match exactly. An empty string matches any.
	ID, Topic string
	// Range, if not nil, selects the records whose interval overlaps it.
	Range *evidence.Interval
}

// Query asks for one page of records in this node's delivery order.
type Query struct {
	Filter
	// Limit is the maximum number of records. Limit >= 1.
	Limit int
	// PageToken is Page.NextPageToken of the previous page, or empty for the first.
	PageToken string
}

// Page is the result of a Query. It has fewer than Limit records only if it is
// the last page or its records are large.
type Page struct {
	Records []StoredRecord
	// NextPageToken is empty on the last page.
	NextPageToken string
}

// StreamOptions are the parameters of NewStream. The zero value streams all records from the start.
type StreamOptions struct {
	Filter
	// FromNow skips the records that are already delivered.
	FromNow bool
	// Cursor, if not empty, is the text of the cursor to resume after. It overrides FromNow.
	Cursor string
	// After skips each listed sender's records up to and including that sequence.
	// The stream's cursors include After but not Filter, so a resumed stream repeats Filter.
	After map[int]uint64
}

// SequenceRange is the sequences First to Last of one sender, inclusive.
type SequenceRange struct {
	Sender      int
	First, Last uint64
}

// Damage names the lowest link of a sender that is known to be unreadable.
type Damage struct {
	Sender int
	Height uint64
}

// Stats describes the store's size and condition.
type Stats struct {
	BulletinCount, LinkCount uint64
	// ArchiveBytes is the size of all bulletins with their evidence.
	ArchiveBytes int64
	IndexBytes   int64
	// LogBytes is the size of the write-ahead log, the lock snapshots and the offloaded locks.
	LogBytes int64
	// DiskFreeBytes and DiskTotalBytes are 0 if the file system does not report them.
	DiskFreeBytes, DiskTotalBytes uint64
	// GrowthBytesPerSecond is the recent growth rate of archive and index.
	GrowthBytesPerSecond float64
	// CommitCount counts successful commits since Open.
	CommitCount uint64
	// DamageCount counts the damaged links, log frames and index pages found since Open.
	DamageCount uint64
	// DamagedSenderCount is the length of GetDamage.
	DamagedSenderCount int
	// IsIndexDamaged is true until the background rebuild ends.
	IsIndexDamaged bool
	// WriteError is why Commit fails until the next successful Recover, or nil.
	WriteError error
}
