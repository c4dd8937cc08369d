package local

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Links describes the speed of a member's links. The zero value stands for fast ones.
type Links struct {
	// ByteTime is the time in which they carry one byte. While they are suspect, it is the least that counts as slow.
	ByteTime time.Duration
	// IsSuspect is true while their first measurement is awaited.
	IsSuspect bool
	// IsProbeLate is true once that has taken as long as on slow links.
	IsProbeLate bool
	// IsBlocked is true once that is overdue. The uplink then has a backlog, so the member forwards nothing.
	IsBlocked bool
}

// GetMeasuredByteTime returns ByteTime, or 0 while the links are suspect.
func (l Links) GetMeasuredByteTime() time.Duration {
	if l.IsSuspect {
		return 0
	}
	return l.ByteTime
}

// GetMinByteTime returns ByteTime, or 0 while a measurement may still show fast links.
func (l Links) GetMinByteTime() time.Duration {
	if l.IsProbeLate {
		return l.ByteTime
	}
	return l.GetMeasuredByteTime()
}

// LimitFetch returns fetch, or a copy with a size that the measured links carry
// within maxReplyTime, so that no reply delays votes and time rounds for longer.
func (l Links) LimitFetch(fetch *wire.Fetch) *wire.Fetch {
	const maxReplyTime = 300 * time.Millisecond
	for fetch.SizeShift < wire.MaxSizeShift && wire.MaxSupplyBytes>>fetch.SizeShift*l.GetMeasuredByteTime() > maxReplyTime {
		fetch = &wire.Fetch{Purpose: fetch.Purpose, SizeShift: fetch.SizeShift + 1, Heights: fetch.Heights}
	}
	return fetch
}

// GetLinks returns what this member knows about its links.
func (m *Member) GetLinks() Links {
	spreadTime, isSuspect := m.SpreadTime, m.ProbingUntil > 0
	if isSuspect {
		spreadTime = m.Timing.MinSpreadTime
	}
	// probeAge excludes the waits for processors.
	probeAge := m.Now.Counter - m.ProbingUntil + m.Timing.AnswerWindow/4
	return Links{
		ByteTime: computeByteTime(spreadTime), IsSuspect: isSuspect,
		IsProbeLate: isSuspect && probeAge > m.Timing.MinSpreadTime/SpreadCopyCount+3*m.Distance,
		IsBlocked:   isSuspect && probeAge > m.Timing.AnswerWindow/8,
	}
}

// GetSlowByteTime returns the least Links.ByteTime that counts as slow.
func (m *Member) GetSlowByteTime() time.Duration { return computeByteTime(m.Timing.MinSpreadTime) }

func computeByteTime(spreadTime time.Duration) time.Duration {
	return spreadTime / (SpreadCopyCount * wire.ProbePaddingSize)
}

// IsDistant reports whether Distance is long enough for blocks to overlap. Now.RoundTrip would
// follow a new route sooner, but busy processors raise it too, and more blocks would then slow them further.
func (m *Member) IsDistant() bool {
	return m.Distance > 2*m.Timing.MinCycleTime+m.Timing.TickInterval/10
}
