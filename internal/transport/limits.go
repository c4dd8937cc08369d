package transport

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// MaxMessageSize is the size limit of one message, unless the roster allows a longer chain of links.
const MaxMessageSize = 8 << 20

// Send queues. A queue accepts a message if it stays within limits.peerAllowance, or if both of these
// bounds hold. An empty queue accepts any other message as one of the overflowMessages.
const (
	maxQueueBytes      = MaxMessageSize
	maxTotalQueueBytes = 32 << 20
	// The kernel holds limits.peerAllowance unsent bytes of a connection, and at least minUnsentBytes. Its default of 4 MiB for each
	// of f peers that read nothing exhausts the host's memory for TCP, and then all connections lose packets.
	minUnsentBytes = 2 * maxBufferedSize
	// queueEntryOverhead is charged for each queued message, so that the bounds cover small ones.
	queueEntryOverhead = 64
	// maxRetainedQueueLength bounds the capacity that an empty queue keeps for reuse.
	maxRetainedQueueLength = 64
)

// Liveness, in ticks of limits.tickInterval. Ticks are counted, and elapsed time is not, so a
// process that was paused or starved does not attribute the gap to its peers.
const (
	// silentTickCount ticks without input make a peer unreachable.
	silentTickCount = 11
	// In a small group, a heartbeat follows firstHeartbeatTickCount whole ticks without a message, and then every
	// heartbeatTickCount. The first is longer than the period of a node's announcements, so those replace the heartbeats.
	firstHeartbeatTickCount, heartbeatTickCount = 6, 4
	// In a large group, a message within replyTickCount whole ticks of input counts as a reply.
	// Another one leads to a probe after acknowledgementTickCount ticks without input.
	replyTickCount, acknowledgementTickCount = 1, 4
	// A node reads heartbeatsPerTick heartbeats of one peer, after a burst of heartbeatBurst. An honest peer sends one or two.
	heartbeatsPerTick, heartbeatBurst = 4, 64
	// closeTickCount ticks without input close the connection.
	closeTickCount = 32
	// writeTimeoutTickCount ticks in one blocked write close the connection and free its queue.
	writeTimeoutTickCount = 240
)

const (
	// maxProcessCount bounds the connections to one member: one for each of its processes.
	// A restarted member needs the second until the connection to its old process times out.
	maxProcessCount = 2
	// maxReaderCount bounds one member's reader goroutines, and so its receive buffers. The reader
	// of a replaced connection exits only once its call of Handle or HandleReachability returns.
	maxReaderCount = maxProcessCount + 1
	// maxDialCount bounds the concurrent dials to one member, however fast its candidates change.
	maxDialCount = 16
	// maxHandshakeBytes bounds the input from a connection that is not authenticated yet.
	maxHandshakeBytes = 16 << 10
	// acceptCost bounds the CPU time spent on inbound handshakes.
	acceptCost  = time.Second / 500
	logLineCost = time.Second / 5
	logBurst    = 128 * logLineCost
)

// limits are the parameters that depend on the group's size, or that tests shorten.
type limits struct {
	// maxMessageSize is a power of two, and at least MaxMessageSize.
	maxMessageSize int
	tickInterval   time.Duration
	// meanIdleTickCount is the mean time after which an unused connection is probed.
	// If it is 0, every connection carries heartbeats instead. See idleTracker.
	meanIdleTickCount int
	// See readUntilIdle.
	releasesIdleStacks bool
	// The delay between dials grows from minDialDelay to maxDialDelay, by an eighth each time.
	minDialDelay, maxDialDelay time.Duration
	// At most dialSlotCount dials are in progress that are younger than dialSlotTime.
	dialSlotCount int
	dialSlotTime  time.Duration
	// See waitForConnections.
	settleTime                       time.Duration
	connectTimeout, handshakeTimeout time.Duration
	// maxHandshakeCount bounds the concurrent inbound handshakes. It exceeds the member count.
	maxHandshakeCount int
	// peerAllowance is the size of the send queue, and of the receive buffer, that each
	// connection gets regardless of all others. (f+1) * peerAllowance <= 32 MiB, for n <= 1536.
	peerAllowance int
	// See receiveBudget.
	slowFrameThreshold, fastFrameTimeout, slowFrameTimeout, slowPeerPeriod time.Duration
	// budgetTimeout is the wait for the receiveBudget after which a message goes to a scratch file.
	budgetTimeout time.Duration
}

// computeLimits returns the limits for roster. In a large group the periods grow with the
// member count, which keeps a node's rate of heartbeats and dials constant.
func computeLimits(roster *evidence.Roster) limits {
	memberCount, scale, meanIdleTickCount := roster.GetMemberCount(), 1, 0
	dialSlotCount := memberCount
	if roster.IsLargeGroup() {
		scale, meanIdleTickCount, dialSlotCount = memberCount/50, 80, 32
	}
	scaleMilliseconds := func(count int) time.Duration { return time.Duration(scale*count) * time.Millisecond }
	return limits{
		maxMessageSize:     computeBufferSize(max(MaxMessageSize, wire.ComputeMaxChainSize(roster))),
		meanIdleTickCount:  meanIdleTickCount,
		releasesIdleStacks: roster.IsLargeGroup(),
		tickInterval:       scaleMilliseconds(125),
		minDialDelay:       min(scaleMilliseconds(scale*10), scaleMilliseconds(250)),
		maxDialDelay:       scaleMilliseconds(500),
		dialSlotCount:      dialSlotCount,
		dialSlotTime:       scaleMilliseconds(125),
		settleTime:         time.Duration(scale-1) * 250 * time.Millisecond,
		connectTimeout:     scaleMilliseconds(1_000),
		handshakeTimeout:   scaleMilliseconds(4_000),
		maxHandshakeCount:  memberCount + 64,
		peerAllowance:      max(64<<10, (32<<20)/(roster.GetFaultBound()+1)),
		slowFrameThreshold: scaleMilliseconds(500),
		fastFrameTimeout:   scaleMilliseconds(2_000),
		slowFrameTimeout:   scaleMilliseconds(60_000),
		budgetTimeout:      scaleMilliseconds(50),
		slowPeerPeriod:     scaleMilliseconds(60_000),
	}
}
