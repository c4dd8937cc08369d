// Package fanout has the engine's view of its uplink.
package fanout

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/dissemination"
)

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
	shape := dissemination.ComputeShape(memberCount)
	return time.Duration(shape.Depth*shape.Fanout*size) * u.ByteTime
}
