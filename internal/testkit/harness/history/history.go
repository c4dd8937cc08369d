// Package history holds what the clients of a run sent and received, and which
// faults were in force. Members are roster indexes. Every span is rounded outward.
package history

import (
	"net/http"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// Hash is a 32-bit fingerprint. Two different inputs have equal hashes with probability 2^-32.
type Hash uint32

// Setup holds the constants of a run.
type Setup struct {
	MemberCount int
	TrueTime    timeline.TrueTime
	// LoadStart is the instant of scenario time 0.
	LoadStart                  time.Duration
	MaxStampWidth, MaxRoundAge time.Duration
	HasExtendedProbes          bool
	// LocalRetention is the nodes' local_retention, or 0 if data_dir keeps every record.
	LocalRetention time.Duration
}

// GetFaultBound returns f.
func (s Setup) GetFaultBound() int { return (s.MemberCount - 1) / 3 }

// GetQuorumSize returns q.
func (s Setup) GetQuorumSize() int { return (s.MemberCount+s.GetFaultBound())/2 + 1 }

// History is a run, or a fragment of one. Each list is in the order of recording for each member.
type History struct {
	Setup Setup
	// Cutoff is an instant after the load. Every honest member must have streamed everything
	// that was confirmed before it. It is 0 until a harness process has finished its load.
	Cutoff    time.Duration
	Changes   []Change
	Publishes []Publish
	Streams   []Stream
	// CursorRefusals are the 410 answers to a subscriber that resumed at its cursor.
	CursorRefusals []Exchange
	Records        []Record
	Reads          []Read
	Listings       []Listing
	Outcomes       []Outcome
	TimeAnswers    []TimeAnswer
	TimeFileReads  []TimeFileRead
	Rounds         []Round
	Statuses       []Status
	Accusations    []Accusation
	Anomalies      []Anomaly
	// Stalls are the members that did not resume their service after the repair of all faults.
	Stalls []Anomaly
	// CoverageGaps are the faults that did not reach their intended targets.
	CoverageGaps []Anomaly
	Usages       []Usage
	Actions      []Actions
	DiskFaults   []DiskFault
	// RosterChanges are in order of epoch.
	RosterChanges []RosterChange
	GroupRestores []GroupRestore
}

// Merge appends the observations of fragment, adopts its Setup if it has one, and keeps the earlier Cutoff.
func (h *History) Merge(fragment *History) {
	if fragment.Setup.MemberCount > 0 {
		h.Setup = fragment.Setup
	}
	if fragment.Cutoff != 0 && (h.Cutoff == 0 || fragment.Cutoff < h.Cutoff) {
		h.Cutoff = fragment.Cutoff
	}
	h.Changes = append(h.Changes, fragment.Changes...)
	h.Publishes = append(h.Publishes, fragment.Publishes...)
	h.Streams = append(h.Streams, fragment.Streams...)
	h.CursorRefusals = append(h.CursorRefusals, fragment.CursorRefusals...)
	h.Records = append(h.Records, fragment.Records...)
	h.Reads = append(h.Reads, fragment.Reads...)
	h.Listings = append(h.Listings, fragment.Listings...)
	h.Outcomes = append(h.Outcomes, fragment.Outcomes...)
	h.Stalls = append(h.Stalls, fragment.Stalls...)
	h.GroupRestores = append(h.GroupRestores, fragment.GroupRestores...)
	h.TimeAnswers = append(h.TimeAnswers, fragment.TimeAnswers...)
	h.TimeFileReads = append(h.TimeFileReads, fragment.TimeFileReads...)
	h.Rounds = append(h.Rounds, fragment.Rounds...)
	h.Statuses = append(h.Statuses, fragment.Statuses...)
	h.Accusations = append(h.Accusations, fragment.Accusations...)
	h.CoverageGaps = append(h.CoverageGaps, fragment.CoverageGaps...)
	h.Anomalies = append(h.Anomalies, fragment.Anomalies...)
	h.Usages = append(h.Usages, fragment.Usages...)
	h.Actions = append(h.Actions, fragment.Actions...)
	h.DiskFaults = append(h.DiskFaults, fragment.DiskFaults...)
	h.RosterChanges = append(h.RosterChanges, fragment.RosterChanges...)
}

// Exchange is one HTTP request and its response.
type Exchange struct {
	Member int
	// Span runs from before the request was sent to after the response arrived.
	Span timeline.Span
	// StatusCode is 0 if no complete response arrived.
	StatusCode int
	// ProblemCode is the code member of an error response.
	ProblemCode string
}

// IsSuccess reports whether the response was 200, 201 or 207.
func (e Exchange) IsSuccess() bool {
	return e.StatusCode == http.StatusOK || e.StatusCode == http.StatusCreated || e.StatusCode == http.StatusMultiStatus
}

// IsRefusal reports whether the response says that the request had no effect.
func (e Exchange) IsRefusal() bool {
	return e.StatusCode/100 == 4 || e.StatusCode == http.StatusServiceUnavailable
}

// Publish is one attempt to publish one bulletin. The items of a batch share their Exchange,
// except that an item of a 207 response has 201, or 410 if it was dropped.
type Publish struct {
	Exchange
	ID          uint64
	ContentHash Hash
	// NotAfter is 0 without a deadline.
	NotAfter evidence.Time
	// Timeout is 0 for the node's default.
	Timeout time.Duration
	// IsLoad is true for the first attempt of a scheduled bulletin. Scheduled and ShapeIndex are then those of its load.Request.
	IsLoad     bool
	Scheduled  time.Duration
	ShapeIndex int
	BodySize   int
	// Sequence and RecordHash describe the record of a successful response.
	Sequence   uint64
	RecordHash Hash
}

// Delivery is one record on a stream.
type Delivery struct {
	// At is an upper bound on the instant at which the subscriber received the record.
	At       time.Duration
	Sequence uint64
	// RecordHash covers the bytes of the record that are identical at every honest node.
	RecordHash Hash
	Sender     uint16
}

// Stream is the next part of a subscription. A subscription starts at each sender's
// first record, and continues across reconnections without gaps or repeats.
type Stream struct {
	Member int
	// Subscription is the instant at which the subscription began, and identifies it.
	Subscription time.Duration
	Deliveries   Deliveries
	// LiveAt is when a progress line with live = true followed Deliveries, or 0.
	LiveAt time.Duration
}

// Record is the decoded form of one copy of a delivered record.
type Record struct {
	Sender   int
	Sequence uint64
	// ID is 0 if the harness did not generate the record's id.
	ID                      uint64
	Topic, Key              string
	Refs                    []evidence.Ref
	RecordHash, ContentHash Hash
	Interval                evidence.Interval
}

// Read is a request for one record, or for its proof.
type Read struct {
	Exchange
	Sender   int
	Sequence uint64
	// IsUnconfirmed is false if the member had streamed or acknowledged the record before the request.
	IsUnconfirmed bool
	// IsProof is true if the record came in a proof that verified.
	IsProof    bool
	RecordHash Hash
	// Release is the release time that the proof states, or nil.
	Release *evidence.Interval
}

// TimeAnswer is a request for /v1/time.
type TimeAnswer struct {
	Exchange
	IsFresh       bool
	Interval      evidence.Interval
	RoundID       string
	RoundInterval evidence.Interval
}

// TimeFileRead is a time that a reader of the member's time_file got during Span.
type TimeFileRead struct {
	Member   int
	Span     timeline.Span
	Interval evidence.Interval
}

// IsPhysicalMachine reports whether the time_file of member has no hypervisor's clock, and so relies on its counter.
func IsPhysicalMachine(member int) bool { return member%4 == 1 }

// Round is a request for a round that the member has just served.
type Round struct {
	Exchange
	ID              string
	Interval        evidence.Interval
	CountedReadings []evidence.Interval
}

// Status holds the verdicts of one /v1/status response.
type Status struct {
	Exchange
	BadSources []BadSource
	// Holdovers has the sources with the verdict holdover. They count, but only a fault causes that verdict.
	Holdovers    []BadSource
	Equivocators []int
	Epoch        uint64
	// Reachable lists the peers with a connection. It is nil in epoch 1.
	Reachable []int
	IsLive    bool
	// Heads holds the delivered sequence of each sender. It is nil without extended probes.
	Heads []uint64
}

// BadSource is a member whose time source a status calls faulty.
type BadSource struct {
	Member  int
	Verdict string
}

// Accusation is a line of Member's log, or a problem in its status, that blames Accused for an invalid message.
type Accusation struct {
	Member, Accused int
	At              time.Duration
	Text            string
}

// Anomaly is a violation of the API contract that needs no comparison with other
// observations, such as a malformed response, an invalid proof or a crash.
type Anomaly struct {
	Member      int
	At          time.Duration
	Description string
}

// Actions counts the messages that one member with a Byzantine behavior withheld or injected.
type Actions struct {
	Behavior string
	Count    uint64
}

// DiskFault is the outcome, at one member, of an event that injects disk errors.
type DiskFault struct {
	Member int
	Action string
	// EventTime is in scenario time.
	EventTime time.Duration
	// HasFired is true if an operation failed before the member's next event with Action, or the end of the run.
	HasFired bool
}

// Usage is the resource use of one member's node, or of a harness process, during part of the load.
// CPUTime and Counters are the increases since the previous Usage.
type Usage struct {
	// Member is HarnessMember for a harness process.
	Member       int
	CPUTime      time.Duration
	PeakRSSBytes int64
	DiskBytes    int64
	// PendingDiskBytes is the part of DiskBytes that can hold undelivered entries, at the instant At.
	PendingDiskBytes int64
	At               time.Duration
	Counters
	// ClockUncertainty is the longest span that the process's timeline.Clock returned.
	ClockUncertainty time.Duration
}

// Counters count events at a node.
type Counters struct {
	// SentMessageCount and SentBytes count peer traffic.
	SentMessageCount, SentBytes float64
	RelayChangeCount            float64
}

// Combine returns the result of operation on each counter of c and the same one of other.
func (c Counters) Combine(other Counters, operation func(a, b float64) float64) Counters {
	return Counters{
		SentMessageCount: operation(c.SentMessageCount, other.SentMessageCount), SentBytes: operation(c.SentBytes, other.SentBytes),
		RelayChangeCount: operation(c.RelayChangeCount, other.RelayChangeCount),
	}
}

// HarnessMember is the Usage.Member of a harness process.
const HarnessMember = -1
