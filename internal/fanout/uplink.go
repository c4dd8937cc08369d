package fanout

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// measurementDelay is the time after which a relay without replies has begun to measure its uplink.
const measurementDelay = 60 * time.Millisecond

// Uplink is what a member knows about its own bandwidth. The zero value is a fast link.
type Uplink struct {
	// ByteTime is the time to send one byte, or 0 if that is too short to matter.
	ByteTime time.Duration
	// IsMeasuring is true while ByteTime is 0 and may be outdated.
	IsMeasuring bool
}

// IsFast reports whether the member can afford redundant copies.
func (u Uplink) IsFast() bool { return u == Uplink{} }

// EstimateSpreadTime returns the time in which a message of size bytes reaches all members, if all have such a link.
func (u Uplink) EstimateSpreadTime(memberCount, size int) time.Duration {
	copyCount := memberCount - 1
	if memberCount >= MinTreeMemberCount {
		copyCount = 2 * ComputeGroupSize(memberCount)
	}
	return time.Duration(copyCount*size) * u.ByteTime
}

// IsTooLate reports whether envelope has a block that expires before half of leafCount copies can be sent.
func (u Uplink) IsTooLate(roster *evidence.Roster, now evidence.Time, envelope *Envelope, leafCount int) bool {
	transferTime := time.Duration(len(envelope.Message)*leafCount/2) * u.ByteTime
	expiry := envelope.SentAt.Add(wire.ComputeVotingTime(roster))
	return u.ByteTime > 0 && envelope.IsBlock() && now.Add(transferTime) > expiry
}

// SetUplink records the state of the relay's link.
func (t *Tree) SetUplink(uplink Uplink) { t.uplink = uplink }

// mayBeInTransit reports whether slow links can explain the missing replies to tracked. A repair would congest them.
func (t *Tree) mayBeInTransit(now time.Duration, tracked *flight) bool {
	elapsed := now - tracked.sentAt
	spreadTime := t.uplink.EstimateSpreadTime(len(t.members), len(tracked.envelope.Message))
	return t.uplink.IsMeasuring || elapsed < time.Duration(2+tracked.checkCount)*spreadTime ||
		tracked.replyCount <= len(tracked.routes) && elapsed < measurementDelay
}
