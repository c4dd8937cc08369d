package election

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
)

// lapseLifetime is how long a lapse of trusted time casts suspicion on the members for which this one forwards.
const lapseLifetime = time.Hour

// CopyLimits tells which copies a forwarder must limit. Faulty roots can fill its uplink with them until the time rounds
// fail, and no member complains without time. Both limits therefore apply while this member lacks time.
type CopyLimits struct {
	// LimitsRounds is for all messages but the relay's blocks. Honest openers fit that limit, so it outlasts every lapse.
	LimitsRounds bool
	// LimitsBlocks is for the relay's blocks. A busy honest relay does not fit that limit,
	// so it outlasts only a repeated lapse under one relay, and this member complains meanwhile.
	LimitsBlocks bool
}

// lapses records the losses of trusted time that a busy host does not explain.
type lapses struct {
	hadTime, isInLapse bool
	// relayCount counts those under the current relay, until expiresAt.
	relayCount int
	expiresAt  time.Duration
}

func (l *lapses) recordSample(now local.Now) {
	if now.Counter >= l.expiresAt {
		l.relayCount = 0
	}
	if l.hadTime && !now.HasTime && !now.IsHostBusy {
		l.isInLapse = true
		l.relayCount++
	}
	if l.hadTime, l.isInLapse = now.HasTime, l.isInLapse && !now.HasTime; l.isInLapse {
		l.expiresAt = now.Counter + lapseLifetime
	}
}

func (l *lapses) isRepeated() bool { return l.relayCount > 1 }

// GetCopyLimits returns the limits that follow from this member's lapses of trusted time.
func (e *Election) GetCopyLimits() CopyLimits {
	now := e.member.Now
	return CopyLimits{LimitsRounds: !now.HasTime || now.Counter < e.lapses.expiresAt, LimitsBlocks: !now.HasTime || e.lapses.isRepeated()}
}
