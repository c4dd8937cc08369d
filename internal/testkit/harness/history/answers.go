package history

import (
	"slices"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

// FinalID is the id of each member's last bulletin, which follows its load. Load ids are below it.
// It is the only id that a resumed harness process can repeat without a record of the earlier attempt.
const FinalID = 1 << 40

// ListingKind is the endpoint that gave a Listing.
type ListingKind string

// The kinds of listings.
const (
	Search ListingKind = "search"
	Export ListingKind = "export"
	// TimeOrder is a search with an order.
	TimeOrder ListingKind = "search_in_time_order"
	// Replay is the start of a stream from an earlier position.
	Replay ListingKind = "stream"
	// VerifiedFeed is the events of a verified subscription between After and Position.
	VerifiedFeed ListingKind = "verified_feed"
	// Period is the bulletins of several files that together prove ProvenPeriod.
	Period ListingKind = "period"
)

// AllSenders is the Filter.Sender that selects every sender.
const AllSenders = -1

// Filter selects records.
type Filter struct {
	Sender int
	// The next fields select every record if they are zero.
	Topic, TopicPrefix, Key string
	Ref                     evidence.Ref
	ID                      uint64
	TimeRange               *evidence.Interval
	// After is nil, or holds the sequence of each sender above which the selection starts.
	After []uint64
}

// SelectsRecord reports whether record passes f.
func (f *Filter) SelectsRecord(record *Record) bool {
	hasTopic := f.Topic+f.TopicPrefix == "" || f.Topic != "" && f.Topic == record.Topic ||
		f.TopicPrefix != "" && strings.HasPrefix(record.Topic, f.TopicPrefix)
	return (f.Sender == AllSenders || f.Sender == record.Sender) && hasTopic && (f.Key == "" || f.Key == record.Key) &&
		(f.Ref.Sender == "" || slices.Contains(record.Refs, f.Ref)) &&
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

	// LiveAt is 0, or precedes the live progress event that ends a VerifiedFeed.
	LiveAt time.Duration
	// AcceptsLoss is true for a VerifiedFeed that consists of the acceptance of a reported loss.
	AcceptsLoss bool

	// The other fields are those of the kind TimeOrder. A VerifiedFeed has Position too.
	Order           client.Order
	IsLatestPerKey  bool
	AsOf            *evidence.Time
	OverlappingKeys []string
	// Position is nil, or holds the sequence of each sender after which a stream continues.
	Position []uint64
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
