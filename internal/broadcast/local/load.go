package local

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Load estimates how long work waits for this member's own resources. Every timeout and every rate of background
// work that must allow for a busy host derives from it. It times no relay, so a slow one raises it only by real work.
type Load struct {
	// ProcessorDelay is the longest recent delay of this member's timer, and SyncTime its longest recent write, the running one included.
	ProcessorDelay, SyncTime time.Duration
	// LinkDelay is the last measured time in which wire.ProbePaddingSize bytes reach all members, however fast the links are.
	LinkDelay time.Duration
	// BlockBytes is the size of the group relay's largest recent block.
	BlockBytes int64
	// RelayedBytes is the sum of the sizes of all blocks of the group's relays.
	RelayedBytes int64
}

// GetHostDelay returns the time that a host as busy as this one can add to a step.
func (l Load) GetHostDelay() time.Duration { return l.ProcessorDelay + l.SyncTime }

// GetBlockDelay returns the time in which the links carry a recent block to all members.
func (l Load) GetBlockDelay() time.Duration {
	return l.LinkDelay * time.Duration(max(l.BlockBytes, wire.ProbePaddingSize/2)) / wire.ProbePaddingSize
}

// RecordBlock takes the size of a block of the group's relay.
func (l *Load) RecordBlock(size int64) {
	l.BlockBytes, l.RelayedBytes = max(size, l.BlockBytes-l.BlockBytes/4), l.RelayedBytes+size
}

// RecordWaits takes the time by which the next tick is overdue, and the age of the running write or 0.
func (m *Member) RecordWaits(timerDelay, writeAge time.Duration) {
	// A longer delay is a pause of the process, which predicts no further one.
	if timerDelay < m.Timing.AnswerWindow/2 {
		m.Load.ProcessorDelay = max(m.Load.ProcessorDelay, min(timerDelay, m.Timing.AnswerWindow/4))
	}
	m.Load.SyncTime = max(m.Load.SyncTime, min(writeAge, m.Timing.AnswerWindow/2))
}

// IsBusy reports whether this member is so short of processors that it must limit the work that it causes at all peers.
func (m *Member) IsBusy() bool {
	return m.Now.IsHostBusy || m.Load.ProcessorDelay > m.Timing.TickInterval
}

// DecayAtTick halves ProcessorDelay and LinkDelay in 22 ticks.
func (l *Load) DecayAtTick() {
	l.ProcessorDelay -= l.ProcessorDelay / 32
	l.LinkDelay -= l.LinkDelay / 32
}

// DecayAtWrite halves SyncTime in 5 writes.
func (l *Load) DecayAtWrite() { l.SyncTime -= l.SyncTime / 8 }

// GetByteTime returns the measured time in which this member's links carry one byte, or 0.
func (m *Member) GetByteTime() time.Duration {
	return computeByteTime(max(m.SpreadTime, m.Load.LinkDelay))
}
