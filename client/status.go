package client

import (
	"context"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Status is one node's view of itself and of the group.
type Status struct {
	// Member is the name of the node that answered, or empty for a follower.
	Member       string          `json:"member"`
	RosterDigest evidence.Digest `json:"roster_digest"`
	// Epoch is that of the roster with RosterDigest.
	Epoch       uint64 `json:"epoch"`
	MemberCount int    `json:"member_count"`
	FaultBound  int    `json:"fault_bound"`
	QuorumSize  int    `json:"quorum_size"`
	// FaultMargin is how many more failures the group survives: FaultBound minus the number of
	// FailedMembers. It is negative when the bound is exceeded, and then at least -FaultMargin members need repair:
	// members that may only follow the failure of others lower it to no less than -1.
	FaultMargin int `json:"fault_margin"`
	// FailedMembers are the names of the members that do not vote, give no time, lack any of their history
	// or are proven to misbehave.
	FailedMembers []string `json:"failed_members"`
	Health        Health   `json:"health"`
	// Relay is the name of the member that relays for the group.
	Relay string `json:"relay"`
	// DuplicateKey is true if another process recently used this member's key.
	DuplicateKey bool `json:"duplicate_key"`
	// ProcessorDelaySeconds is the median of the node's recent peak waits for a processor.
	ProcessorDelaySeconds float64 `json:"processor_delay_seconds,omitzero"`
	// Problems are in descending order of severity.
	Problems []Diagnosis `json:"problems"`
	// Upstreams is empty unless the node is a follower, which knows nothing of the fault margin, the peers and the time.
	Upstreams []UpstreamStatus `json:"upstreams,omitempty"`
	// Peers are all members but this one, in roster order.
	Peers []PeerStatus `json:"peers"`
	// Senders are all members, in roster order.
	Senders []SenderStatus `json:"senders"`
	// FormerSequences has the last delivered sequence of each member that a change of the roster has removed.
	FormerSequences Sequences `json:"former_sequences,omitempty"`
	// Gaps are in ascending order for each sender.
	Gaps []Gap      `json:"gaps,omitempty"`
	Time TimeStatus `json:"time"`
	// TimeSources are all members' sources, in roster order.
	TimeSources []SourceStatus `json:"time_sources"`
	Misbehavior []Misbehavior  `json:"misbehavior"`
	Storage     StorageStatus  `json:"storage"`
	// ReadTopics are the topic prefixes that the request's token may read. It is empty if the token may read all topics.
	ReadTopics []string `json:"read_topics,omitempty"`
	// PublishTopics and IDPrefix are the prefixes of the topics and ids that the token may publish. Each is empty without that limit.
	PublishTopics []string `json:"publish_topics,omitempty"`
	IDPrefix      string   `json:"id_prefix,omitempty"`
}

// Health is the state that decides how a node answers requests.
type Health struct {
	// Ready is true if /readyz answers 200.
	Ready bool `json:"ready"`
	// CaughtUp is true once the node has rejoined after its start.
	CaughtUp bool `json:"caught_up"`
	// Live is true while the node reaches a quorum, has trusted time, is not behind its peers and is not closing its epoch.
	Live       bool `json:"live"`
	HasQuorum  bool `json:"has_quorum"`
	HasTime    bool `json:"has_time"`
	HasStorage bool `json:"has_storage"`
	CanPublish bool `json:"can_publish"`
}

// Values of Diagnosis.Severity.
const (
	// SeverityError means that this node refuses requests, or that a promise is at risk.
	SeverityError = "error"
	// SeverityWarning means that the node works with less margin.
	SeverityWarning = "warning"
)

// Diagnosis describes one thing that is wrong and what an operator should do.
type Diagnosis struct {
	Severity string `json:"severity"`
	// Code is stable, such as "peer_unreachable".
	Code string `json:"code"`
	// Members are the names of the members concerned, if any.
	Members []string `json:"members,omitempty"`
	Message string   `json:"message"`
	Action  string   `json:"action"`
}

// PeerStatus is the state of the connection to one other member.
type PeerStatus struct {
	Member    string `json:"member"`
	LegalName string `json:"legal_name"`
	Address   string `json:"address"`
	Reachable bool   `json:"reachable"`
	// State is "serving" if the member reports that it votes and gives time. Otherwise it is
	// unreachable, catching_up, storage_unavailable, no_quorum, time_unavailable, source_failed, fetching_history,
	// history_incomplete or history_unavailable.
	State string `json:"state"`
	// DuplicateKey is true while two processes are connected with the member's key.
	DuplicateKey bool `json:"duplicate_key"`
	// Slow is true if the member's host or its link is slow. It still counts for the fault margin.
	Slow bool `json:"slow,omitzero"`
	// RoundTripSeconds is the median of the recent pings, and HostDelaySeconds the member's own report of
	// its processor delay or sync time, whichever is longer. Both are 0 if unknown.
	RoundTripSeconds float64 `json:"round_trip_seconds,omitzero"`
	HostDelaySeconds float64 `json:"host_delay_seconds,omitzero"`
	// LastError is the most recent failure of the connection, if it is not reachable.
	LastError string `json:"last_error,omitempty"`
}

// UpstreamStatus is the state of one node from which a follower may copy the history.
type UpstreamStatus struct {
	URL   string `json:"url"`
	InUse bool   `json:"in_use"`
	// LastError is why the follower has left that node. It stays until the follower is live through it again.
	LastError string `json:"last_error,omitempty"`
}

// SenderStatus is the progress of one member's bulletins at this node.
type SenderStatus struct {
	Member            string `json:"member"`
	DeliveredSequence uint64 `json:"delivered_sequence"`
	// Incarnation increases each time the sender's node starts or reopens its stream.
	Incarnation uint64 `json:"incarnation"`
	// PendingCount and PendingBytes measure the entries that are held and not delivered.
	PendingCount int   `json:"pending_count"`
	PendingBytes int64 `json:"pending_bytes"`
}

// TimeStatus is the state of the node's trusted time.
type TimeStatus struct {
	// Now is nil while the node refuses time requests.
	Now *evidence.Interval `json:"now,omitzero"`
	// Refusal is the reason why Now is nil.
	Refusal string `json:"refusal,omitempty"`
	// Round is the newest confirmed round, or nil.
	Round *RoundSummary `json:"round,omitzero"`
}

// SourceStatus is the verdict on one member's time source.
type SourceStatus struct {
	Member string `json:"member"`
	// Verdict is agrees, holdover, unknown, disagrees, suspect, unavailable, too_wide or bad_counter.
	Verdict string `json:"verdict"`
	// Faulty is true for each verdict but agrees, holdover and unknown.
	Faulty bool `json:"faulty"`
	// Offset is nil if the member has no recent reading.
	Offset *Offset `json:"offset,omitzero"`
}

// Offset is how far a source is ahead of the agreed time: Seconds, plus or minus UncertaintySeconds.
type Offset struct {
	Seconds            float64 `json:"seconds"`
	UncertaintySeconds float64 `json:"uncertainty_seconds"`
}

// Misbehavior is a fault that a member's own signatures prove.
type Misbehavior struct {
	Member string `json:"member"`
	// Kind is "equivocation".
	Kind        string `json:"kind"`
	Description string `json:"description"`
	// Proof verifies offline, with `quorate verify` or RosterFile.VerifyEquivocationProof.
	Proof *evidence.EquivocationProof `json:"proof"`
}

// StorageStatus is the state of the node's data directory.
type StorageStatus struct {
	BulletinCount        uint64  `json:"bulletin_count"`
	UsedBytes            int64   `json:"used_bytes"`
	FreeBytes            uint64  `json:"free_bytes"`
	GrowthBytesPerSecond float64 `json:"growth_bytes_per_second"`
	// SecondsUntilFull is FreeBytes / GrowthBytesPerSecond, or nil if the archive is not growing.
	SecondsUntilFull *float64 `json:"seconds_until_full,omitzero"`
	// SyncSeconds is the median duration of the recent synced writes.
	SyncSeconds float64 `json:"sync_seconds,omitzero"`
	// DamagedSenderCount is the number of senders with damaged records that await repair from peers.
	DamagedSenderCount int `json:"damaged_sender_count"`
	// UnfetchedCount is the part of BulletinCount that a start from a checkpoint has skipped, and that the node has not fetched.
	UnfetchedCount uint64 `json:"unfetched_count"`
}

// GetStatus returns the node's status.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return getJSON[Status](ctx, c, "/v1/status", nil)
}
