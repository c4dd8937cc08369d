package history

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// ListingKind is the endpoint that gave a Listing.
type ListingKind string

// The kinds of listings.
const (
	Search ListingKind = "search"
	Export ListingKind = "export"
	// Replay is the start of a stream from an earlier position.
	Replay ListingKind = "stream"
)

// AllSenders is the Filter.Sender that selects every sender.
const AllSenders = -1

// Filter selects records.
type Filter struct {
	Sender int
	// Topic and ID select every record if they are zero, and TimeRange if it is nil.
	Topic     string
	ID        uint64
	TimeRange *evidence.Interval
	// After is nil, or holds the sequence of each sender above which the selection starts.
	After []uint64
}

// SelectsRecord reports whether record passes f.
func (f *Filter) SelectsRecord(record *Record) bool {
	return (f.Sender == AllSenders || f.Sender == record.Sender) && (f.Topic == "" || f.Topic == record.Topic) &&
		(f.ID == 0 || f.ID == record.ID) && (f.TimeRange == nil || f.TimeRange.Overlaps(record.Interval)) &&
		(f.After == nil || record.Sequence > f.After[record.Sender])
}

// Listing is a request for a list of records. The Exchange of a search covers all its pages.
type Listing struct {
	Exchange
	Kind ListingKind
	// Path is that of the first request, with its query.
	Path string
	Filter
	// CursorAt is when the member issued the cursor of a Replay, or 0 if the request has none.
	CursorAt    time.Duration
	AllowsStale bool
	// Records are in the order of the response.
	Records Deliveries
	// CompleteThrough is nil if the response may be partial, and for a Replay.
	CompleteThrough *evidence.Time
	// ProvenPeriod is the period whose deliveries an export has in full according to its checkpoints, or nil.
	ProvenPeriod *evidence.Interval
}

// Outcome is a request for the state of an id.
type Outcome struct {
	Exchange
	ID        uint64
	IsDropped bool
	// Sequence and RecordHash describe the record if the state is delivered.
	Sequence   uint64
	RecordHash Hash
}
