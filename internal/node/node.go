// Package node runs one member: it connects the broadcast state machine and the
// timekeeper to the sockets, the disk and the counter.
package node

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/addressbook"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/checkpointstore"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/latency"
	"github.com/hillcrest-clearing/quorate/internal/pinlog"
	"github.com/hillcrest-clearing/quorate/internal/publish"
	"github.com/hillcrest-clearing/quorate/internal/repair"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
	"github.com/hillcrest-clearing/quorate/internal/timefile"
	"github.com/hillcrest-clearing/quorate/internal/timekeeper"
	"github.com/hillcrest-clearing/quorate/internal/timesource"
	"github.com/hillcrest-clearing/quorate/internal/transport"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// SendFunc queues an immutable message for peer, and reports whether it did.
type SendFunc = func(peer int, message []byte) bool

// HandleFunc receives a message from peer. message is valid only during the call.
type HandleFunc = func(peer int, message []byte) error

// Environment is what a node takes from its host. Tests substitute parts of it.
type Environment struct {
	Counter counter.Counter
	// FS is nil for the operating system's file system.
	FS     disk.FS
	Logger *slog.Logger
	// WrapNetwork, if not nil, is placed between the node and its transport in each epoch. It gets that epoch's
	// settings, the transport's send and the node's handle, and returns the functions to use instead.
	WrapNetwork func(settings *config.Node, send SendFunc, handle HandleFunc) (SendFunc, HandleFunc)
	// TimeFileMachine has the clocks of time_file. It is nil for the operating system's.
	TimeFileMachine *timefile.Machine
	// AddProcessors and WaitForMemory are those of store.Adoption.
	AddProcessors func() (restore func())
	WaitForMemory func()
	// HandleOpen, if not nil, gets each opened Service before that runs.
	HandleOpen func(*Service)
}

// Node is one running member in one epoch. Its methods are safe for concurrent use.
type Node struct {
	service  *Service
	settings *config.Node
	roster   *evidence.Roster
	self     int
	counter  counter.Counter
	logger   *slog.Logger

	history *history.History
	// store is that of the last adopted epoch. An idle node has no engine for it.
	store      *store.Store
	network    *transport.Network
	addresses  *addressbook.View
	send       SendFunc
	handle     HandleFunc
	timekeeper *timekeeper.Keeper
	verifier   *wire.Verifier

	driver      *driver
	inboxes     *inboxes
	publisher   *publish.Publisher
	supplier    *supplier
	repairs     *repair.Loop
	checkpoints *checkpointDriver
	pinLogs     map[uint64]*pinlog.Log
	tree        *treeDriver
	disperser   *disperser
	closer      *closerDriver
	backfiller  *backfiller
	successors  *successorFetcher
	queries     *peerQueries
	// restarts passes the requests of repairs to the goroutine that commits.
	restarts chan repair.Restart
	// isClosed is true once the node is about to be replaced.
	isClosed *atomic.Bool

	latency      *latency.Monitor
	writeWatch   *writeWatch
	historyWatch *historyWatch
	sourceProbe  *sourceProbe

	conflicts     *conflictFinder
	equivocations *equivocationLog
	superblock    *superblock.Superblock
	// memberHosts is shared with the nodes of the other epochs.
	memberHosts *transport.MemberHosts
}

// openNode binds the peer address for the last epoch of the service's history. Call run to start and to release it.
func openNode(service *Service, settings *config.Node) (_ *Node, err error) {
	environment, part := service.environment, service.history.GetLastPart()
	node := &Node{
		service: service, settings: settings, roster: settings.Roster, self: settings.Self,
		counter: environment.Counter, logger: environment.Logger, verifier: wire.NewVerifier(settings.Roster),
		history: service.history, store: part.Store, superblock: service.superblock, isClosed: new(atomic.Bool),
		writeWatch: new(writeWatch), historyWatch: new(historyWatch), sourceProbe: new(sourceProbe),
		addresses: service.newAddressView(settings),
	}
	node.latency = latency.NewMonitor(node.roster.GetMemberCount(), local.ComputeTiming(node.roster).TickInterval)
	node.writeWatch.durations = node.latency.SyncTimes
	node.conflicts, node.equivocations = newConflictFinder(node), openEquivocationLog(node)
	node.pinLogs = checkpointstore.OpenPinLogs(settings.DataDirectory, part.File)
	node.driver = newDriver(node, settings.NodeKey)
	node.publisher = node.newPublisher()
	node.inboxes = newInboxes(node)
	node.supplier = newSupplier(node)
	node.closer = newCloserDriver(node, part)
	node.backfiller = newBackfiller(node)
	node.successors = newSuccessorFetcher(node)
	node.queries = &peerQueries{node: node, supplier: newSupplier(node)}
	node.repairs, node.restarts = node.newRepairLoop(), make(chan repair.Restart, 1)
	node.checkpoints = newCheckpointDriver(node, settings.NodeKey)
	node.tree = newTreeDriver(node)
	node.disperser = newDisperser(node)

	node.handle = node.inboxes.handleMessage
	node.send = func(peer int, message []byte) bool { return node.network.Send(peer, message) }
	if environment.WrapNetwork != nil {
		node.send, node.handle = environment.WrapNetwork(settings, node.send, node.handle)
	}
	if node.timekeeper, err = node.openTimekeeper(settings); err != nil {
		return nil, err
	}
	if node.memberHosts = new(transport.MemberHosts); service.GetNode() != nil {
		node.memberHosts = service.GetNode().memberHosts
	}
	node.network, err = transport.Listen(transport.Config{
		Roster:             node.roster,
		Self:               node.self,
		Key:                settings.NodeKey,
		Logger:             node.logger,
		ListenAddress:      settings.PeerListen,
		Addresses:          node.addresses,
		Handle:             node.handle,
		WaitForPeer:        node.inboxes.waitWhilePaused,
		HandleReachability: node.handleReachability,
		HandleDuplicateKey: node.driver.setDuplicateKey,
		ServeSuccessor:     node.serveSuccessor,
		HandleRefusal:      node.successors.requestFetch,
		HandleDial:         node.successors.handleDial,
		CreateScratchFile:  node.store.CreateScratchFile,
		IsIdle:             settings.IsIdle,
		MemberHosts:        node.memberHosts,
	})
	if err != nil {
		return nil, fmt.Errorf("peer_listen: %w", err)
	}
	return node, nil
}

func (n *Node) openTimekeeper(settings *config.Node) (*timekeeper.Keeper, error) {
	sources := make([]timesource.Source, 1+timekeeper.OverlappingSourceCount)
	for index := range sources {
		var err error
		if sources[index], err = timesource.Open(settings.GetSourceSettings(), n.counter); err != nil {
			return nil, err
		}
	}
	readHostClock, err := timesource.OpenHostClock(settings.HostClockDevice)
	if err != nil {
		return nil, err
	}
	getTimeFloor := n.history.GetTimeFloor
	if settings.IgnoreArchivedTime {
		n.logger.Warn("ignore_archived_time disables the check against sources that jump back: "+
			"remove it once real time has passed the archive's latest stamp",
			"latest_stamp", getTimeFloor().String())
		getTimeFloor = func() evidence.Time { return 0 }
	}
	return timekeeper.New(timekeeper.Config{
		Roster:        n.roster,
		Self:          n.self,
		Signer:        settings.NodeKey,
		Counter:       n.counter,
		Source:        sources[0],
		PollInterval:  settings.TimePollInterval,
		MaxRoundAge:   settings.MaxRoundAge,
		MaxDriftPPM:   settings.MaxDriftPPM,
		Send:          n.send,
		SendSerially:  n.sendSerially,
		Broadcast:     n.tree.broadcastMessage,
		PongObserver:  n.latency,
		WriteFailures: &n.service.writeFailures,
		GetTimeFloor:  getTimeFloor,
		ReadHostClock: readHostClock,
		LogDirectory:  n.getEpochPath(n.roster.Epoch, syncLogName),
		PinLog:        n.pinLogs[n.roster.Epoch],
		Logger:        n.logger,

		OverlappingSources: sources[1:],
		IsSourceOnHost:     settings.GetSourceSettings().IsOnHost(),
		StatePath:          filepath.Join(settings.DataDirectory, timekeeper.StateFileName),
	}), nil
}

func (n *Node) handleReachability(peer int, isReachable bool) {
	n.tree.setReachable(peer, isReachable)
	n.timekeeper.HandleReachability(peer, isReachable)
	n.driver.setReachable(peer, isReachable)
	if isReachable {
		n.checkpoints.applyInput(func(member *checkpoint.Member, _ time.Duration) { member.HandleConnection(peer) })
	}
}

// run serves until ctx ends.
func (n *Node) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	n.inboxes.ctx = ctx
	group.Go(func() error { return n.network.Run(ctx) })
	tasks := []func(context.Context){n.successors.runFetches}
	if !n.settings.IsIdle {
		group.Go(func() error { return n.timekeeper.Run(ctx) })
		tasks = append(tasks, n.reportServiceState, n.runEngines, n.driver.runTimer, n.driver.runVerdicts, n.driver.runSampleRequests,
			n.publisher.RunBatching, n.supplier.serveFetches, n.repairs.Run, n.tree.runTimer,
			n.checkpoints.runTicks, n.checkpoints.runSignatures, n.runRetention, n.runReleaseReviews,
			n.runFileChecks, n.runScrubs, n.closer.runTicks, n.queries.supplier.serveFetches, n.backfiller.runTasks,
			n.conflicts.runQueries, n.conflicts.supplier.serveFetches,
			n.equivocations.runGossip, n.runAddressQueries, n.successors.completeSurvey)
	} else if n.isRemoved() {
		tasks = append(tasks, n.runFinalCopies)
	}
	for _, run := range tasks {
		group.Go(func() error {
			run(ctx)
			return nil
		})
	}
	err := group.Wait()
	n.inboxes.drainers.Wait()
	n.equivocations.storeProofs()
	return err
}

// syncLogName is that of an epoch's directory of time rounds.
const syncLogName = "synclog"

// EpochSubdirectoryNames are the directories that a node creates beside an epoch's store.
var EpochSubdirectoryNames = []string{syncLogName, equivocationsName, "checkpoints", "pinlog", history.PreparedLinksName}

func (n *Node) getEpochPath(epoch uint64, name string) string {
	return filepath.Join(history.GetEpochDirectory(n.settings.DataDirectory, epoch), name)
}

// GetRoster returns the group's roster.
func (n *Node) GetRoster() *evidence.Roster { return n.roster }

// GetSelf returns this member's index.
func (n *Node) GetSelf() int { return n.self }

// GetSigner returns the node key.
func (n *Node) GetSigner() evidence.Signer { return n.settings.NodeKey }

// GetHistory returns the stores of all epochs, for reads.
func (n *Node) GetHistory() *history.History { return n.history }

// GetTimekeeper returns the source of trusted time.
func (n *Node) GetTimekeeper() *timekeeper.Keeper { return n.timekeeper }

// GetPeers returns the state of the connections to each member.
func (n *Node) GetPeers() []transport.PeerStatus { return n.network.GetPeers() }

// sendSerially is send with the write on the caller's goroutine.
func (n *Node) sendSerially(peer int, message []byte) (isSent bool) {
	n.network.SendTogether(peer, func() { isSent = n.send(peer, message) })
	return isSent
}
