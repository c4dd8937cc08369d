package clock

import (
	"math/rand/v2"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Config is the fixed input of a Node.
type Config struct {
	Roster *evidence.Roster
	Self   int
	Signer evidence.Signer
	// Random supplies nonces, so outside tests peers must not be able to predict it.
	Random *rand.Rand
	// GetTimeFloor returns the greatest Stamp.Earliest in the archive, or 0.
	GetTimeFloor func() evidence.Time
	// GetByteTime returns the measured time in which this node's links carry one byte, or 0 unless they are slow. It may be nil.
	GetByteTime func() time.Duration
	// PongObserver may be nil.
	PongObserver PongObserver
	// ObserveRound is called for each round that is adopted before it expires, with the counter value of its nonce. It may be nil.
	ObserveRound func(round *evidence.Round, nonceAt time.Duration)
	// PollInterval is the period of HandleSample while the source works.
	PollInterval time.Duration
	// MaxRoundAge bounds the age of the instant of the round that an answer rests on.
	MaxRoundAge time.Duration
	Drift       Drift
}

// timing holds the durations that derive from a Config. Only roundLifetime and pongLifetime affect safety.
// Invariant: roundInterval < takeoverAge < MaxRoundAge.
type timing struct {
	// roundLifetime is how long after its nonce a round and its anchors are used: MaxRoundAge, on the slowest counter.
	// Their samples are up to two poll intervals older, which gives the time for which a repaired member
	// counts as faulty. pongLifetime is that time, for which a pong is used.
	roundLifetime, pongLifetime time.Duration
	// roundInterval is the age of the newest round at which its opener opens the next.
	roundInterval time.Duration
	// takeoverAge is the age at which the other members start their stagger.
	takeoverAge time.Duration
	// staggerSlot is about twice the duration of a round, so that staggered rounds seldom overlap.
	staggerSlot time.Duration
	// phaseTimeout bounds an opener's wait for the responses that it needs.
	phaseTimeout time.Duration
	// stragglerTimeout bounds an opener's wait for the responses that it does not need.
	stragglerTimeout time.Duration
	// tickInterval is the period of pings and inventories.
	tickInterval time.Duration
	// pingCycle is the number of ticks in which a node pings each peer. Invariant: it pings a third of them
	// in MaxRoundAge. As many ping this node, so it has f+1 honest members' pongs even if f members are silent.
	pingCycle int
	// readingLifetime is how long a member's reading determines its verdict.
	readingLifetime time.Duration
	// targetWidth is the width of trusted time above which a node tries other openers.
	targetWidth time.Duration
}

func computeTiming(config Config) timing {
	maxAge, memberCount := config.MaxRoundAge, config.Roster.GetMemberCount()
	repairDelay := maxAge + 2*config.PollInterval
	result := timing{
		roundLifetime:    maxAge - config.Drift.computeError(maxAge),
		pongLifetime:     repairDelay - config.Drift.computeError(repairDelay),
		roundInterval:    maxAge / 3,
		takeoverAge:      maxAge / 2,
		staggerSlot:      10*time.Millisecond + time.Duration(memberCount)*500*time.Microsecond,
		phaseTimeout:     maxAge / 4,
		stragglerTimeout: min(maxAge/16, config.Roster.Limits.MaxReadingWidth/4),
		tickInterval:     maxAge / 12,
		pingCycle:        36,
		readingLifetime:  2 * maxAge,
		targetWidth:      time.Duration(memberCount) * 200 * time.Microsecond,
	}
	if !config.Roster.IsLargeGroup() {
		result.tickInterval = min(result.tickInterval, time.Second/6)
		result.targetWidth, result.pingCycle = 1700*time.Microsecond, 5
	}
	return result
}
