// Package timekeeper runs the clock state machine against the counter, the time source and the network.
package timekeeper

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/pinlog"
	"github.com/hillcrest-clearing/quorate/internal/timesource"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// Config is the input of New. All fields but OverlappingSources, SendSerially, Broadcast, ReadHostClock
// and those of the stored state are required.
type Config struct {
	Roster                    *evidence.Roster
	Self                      int
	Signer                    evidence.Signer
	Counter                   counter.Counter
	Source                    timesource.Source
	PollInterval, MaxRoundAge time.Duration
	MaxDriftPPM               float64
	// OverlappingSources are further clients of the server of Source, for queries while another is in flight.
	OverlappingSources []timesource.Source
	// IsSourceOnHost is true if Source is known to freeze together with this machine.
	IsSourceOnHost bool
	// Send, Broadcast and GetTimeFloor may be called with the keeper's mutex held, and must not block. Send is called concurrently.
	Send func(peer int, message []byte) bool
	// SendSerially is Send, but returns after the write where Send would leave that to another goroutine. The default is Send.
	SendSerially func(peer int, message []byte) bool
	// Broadcast sends a large message to all peers. If it is nil, the keeper calls Send for each.
	Broadcast func(message []byte)
	// GetTimeFloor returns the greatest Stamp.Earliest in the archive, or 0.
	GetTimeFloor func() evidence.Time
	// ReadHostClock returns UTC from a clock that runs while this machine is frozen. No interval ends before that time.
	ReadHostClock func() (evidence.Time, error)
	// LogDirectory holds the synchronization log. It is created when needed.
	LogDirectory string
	// PongObserver may be nil.
	PongObserver clock.PongObserver
	// PinLog gets each archived round. It may be nil.
	PinLog *pinlog.Log
	// StatePath is the file of the clock's state, or empty if that is not stored.
	StatePath     string
	Logger        *slog.Logger
	WriteFailures *disk.WriteFailures
}

// Keeper is one node's trusted clock. It is safe for concurrent use.
type Keeper struct {
	config Config
	// pastEpochs does not change after InheritState.
	pastEpochs []pastRounds
	logRounds  *roundSelector
	checker    freezeChecker
	requests   sampleRequests
	peerTimes  peerTimes
	stateFile  stateFile

	// snapshot, quorumRoundTrip and busyUntil are written under mutex and read without it.
	snapshot        atomic.Pointer[snapshot]
	quorumRoundTrip atomic.Int64
	busyUntil       atomic.Int64
	// waitingQueryCounts is indexed by peer, and counts its time queries that wait for a sample.
	waitingQueryCounts []atomic.Int32
	// byteTime and processorDelay are those of SetByteTime and SetProcessorDelay.
	byteTime, processorDelay atomic.Int64

	mutex sync.Mutex
	node  *clock.Node
	// suspendCount is the value of Counter.CountSuspends to which the node's counter values belong.
	suspendCount uint64
	// timer fires at about the counter value timerDeadline, which is at most node.GetDeadline.
	timer         *time.Timer
	timerDeadline time.Duration
	sourceError   error
	polls         pollSchedule
}

// snapshot is a view of the node and the suspend count under which it is valid.
type snapshot struct {
	clock.View
	suspendCount uint64
	// replaced is closed when a newer snapshot exists.
	replaced chan struct{}
}

// systemRandom reads the kernel's generator for every value. A seeded generator
// would repeat its nonces when a snapshot of a virtual machine is restored.
type systemRandom struct{}

func (systemRandom) Uint64() uint64 {
	var value [8]byte
	cryptorand.Read(value[:])
	return binary.BigEndian.Uint64(value[:])
}

// New returns a keeper that has no time and reaches no peer. The caller has validated the settings in config.
func New(config Config) *Keeper {
	if config.SendSerially == nil {
		config.SendSerially = config.Send
	}
	keeper := &Keeper{config: config, suspendCount: config.Counter.CountSuspends(), timer: time.NewTimer(0)}
	keeper.timerDeadline = config.Counter.Read()
	keeper.polls = pollSchedule{interval: config.PollInterval, nextAt: keeper.timerDeadline}
	keeper.logRounds = newRoundSelector(config.Roster, config.Self)
	keeper.node = clock.NewNode(clock.Config{
		Roster: config.Roster, Self: config.Self, Signer: config.Signer, GetTimeFloor: config.GetTimeFloor,
		GetByteTime:  func() time.Duration { return time.Duration(keeper.byteTime.Load()) },
		PongObserver: config.PongObserver,
		ObserveRound: keeper.logRounds.offerRound,
		Random:       rand.New(systemRandom{}),
		PollInterval: config.PollInterval, MaxRoundAge: config.MaxRoundAge, Drift: clock.NewDrift(config.MaxDriftPPM),
	}, keeper.timerDeadline)
	keeper.checker.replies, keeper.checker.hasReplies = map[int]evidence.Interval{}, make(chan struct{}, 1)
	keeper.requests.signal, keeper.requests.overlapSignal = make(chan struct{}, 1), make(chan struct{})
	keeper.requests.pollClient.source, keeper.requests.cancelQueries = config.Source, map[uint64]context.CancelFunc{}
	keeper.requests.newest.Store(&numberedSample{replaced: make(chan struct{})})
	keeper.checker.sample = newPeerSample(config.Roster.GetMemberCount(), config.Self, config.Roster.GetFaultBound())
	keeper.waitingQueryCounts = make([]atomic.Int32, config.Roster.GetMemberCount())
	keeper.peerTimes.aheadAt = make([]time.Duration, config.Roster.GetMemberCount())
	keeper.stateFile.isOutdated = make(chan struct{}, 1)
	if err := keeper.loadState(); err != nil {
		config.Logger.Warn("cannot load the time state: the node starts without its earlier time", "error", err)
	}
	keeper.snapshot.Store(keeper.newSnapshot())
	return keeper
}

// Run polls the source, drives the node's timer and writes the synchronization log until ctx ends. It then returns nil.
func (k *Keeper) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { k.pollSource(ctx) })
	for _, source := range k.config.OverlappingSources {
		group.Go(func() { k.runOverlappingQueries(ctx, source) })
	}
	group.Go(func() { k.archiveRounds(ctx) })
	group.Go(func() { k.storeStateChanges(ctx) })
	group.Go(k.buildKeyTables)
	var reporter reporter
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-k.timer.C:
			k.updateNode(func(now time.Duration) {
				k.timerDeadline = evidence.MaxCounter
				k.node.HandleTimer(now)
			})
			reporter.logChanges(k.config, k.GetStatus())
		}
	}
}

// buildKeyTables does the work of each key's first signature check. On a busy host it would make the first round time out.
func (k *Keeper) buildKeyTables() {
	checks := make([]evidence.SignatureCheck, k.config.Roster.GetMemberCount())
	for member := range checks {
		checks[member].Member = member
	}
	k.config.Roster.VerifySignatures(checks)
}

// HandleMessage handles one message of the time protocol. It verifies signatures on the
// caller's goroutine and without the mutex, so a message delays only the connection that it came on.
func (k *Keeper) HandleMessage(peer int, data []byte) error {
	if len(data) > 0 && data[0] >= kindTimeQuery {
		return k.handleFreezeMessage(peer, data)
	}
	message, err := clock.ParseMessage(k.config.Roster, data)
	if err != nil {
		return err
	}
	k.mutex.Lock()
	checks, isAdmitted := k.node.AdmitMessage(peer, message)
	k.mutex.Unlock()
	if !isAdmitted {
		return nil
	}
	startedAt := k.config.Counter.Read()
	if !k.config.Roster.VerifySignatures(checks) {
		return fmt.Errorf("time message of kind %d: %w", data[0], evidence.ErrInvalidSignature)
	}
	k.updateNode(func(now time.Duration) {
		k.node.RecordVerifyTime(len(checks), now-startedAt)
		k.node.HandleMessage(peer, message, now)
	})
	return nil
}

// HandleReachability records whether peer is reachable. Peers start unreachable.
func (k *Keeper) HandleReachability(peer int, reachable bool) {
	k.updateNode(func(now time.Duration) { k.node.HandleReachability(peer, reachable, now) })
}

// PingPeer sends peer its next ping before it returns, so that the ping can share a packet with another message.
func (k *Keeper) PingPeer(peer int) {
	k.updateNode(func(now time.Duration) { k.node.PingPeer(peer, now) })
}

// updateNode calls update with the mutex held and the current counter value, and then carries out the node's effects.
func (k *Keeper) updateNode(update func(now time.Duration)) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	stateVersion, now := k.node.GetStateVersion(), k.readCounter()
	if update(now); k.node.GetStateVersion() != stateVersion {
		wait.SendSignal(k.stateFile.isOutdated)
	}
	k.sendMessages()
	if previous := k.snapshot.Load(); previous.View != k.node.GetView() || previous.suspendCount != k.suspendCount {
		k.snapshot.Store(k.newSnapshot())
		close(previous.replaced)
	}
	k.quorumRoundTrip.Store(int64(k.node.GetQuorumRoundTrip()))
	k.busyUntil.Store(int64(k.node.GetBusyUntil()))
	if deadline := k.node.GetDeadline(); deadline < k.timerDeadline {
		k.timerDeadline = deadline
		k.timer.Reset(deadline - now)
	}
}

func (k *Keeper) sendMessages() {
	for _, outgoing := range k.node.TakeMessages() {
		switch {
		case outgoing.Peer != clock.ThroughTree:
			k.config.Send(outgoing.Peer, outgoing.Data)
		case k.config.Broadcast != nil:
			k.config.Broadcast(outgoing.Data)
		default:
			for peer := range k.config.Roster.Members {
				if peer != k.config.Self {
					k.config.Send(peer, outgoing.Data)
				}
			}
		}
	}
}

// readCounter returns a counter value that is comparable with those that the node holds.
func (k *Keeper) readCounter() time.Duration {
	for {
		now := k.config.Counter.Read()
		suspendCount := k.config.Counter.CountSuspends()
		if suspendCount == k.suspendCount {
			return now
		}
		k.suspendCount = suspendCount
		k.node.HandleSuspend(k.config.Counter.Read())
	}
}

func (k *Keeper) newSnapshot() *snapshot {
	return &snapshot{View: k.node.GetView(), suspendCount: k.suspendCount, replaced: make(chan struct{})}
}
