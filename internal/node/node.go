// Package node runs one member: it connects the broadcast state machine and the
// timekeeper to the sockets, the disk and the counter.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/store"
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
	FS     vfs.FS
	Logger *slog.Logger
	// WrapNetwork, if not nil, is placed between the node and its transport. It gets the
	// transport's send and the node's handle, and returns the functions to use instead.
	WrapNetwork func(send SendFunc, handle HandleFunc) (SendFunc, HandleFunc)
}

// Node is one running member. Its methods are safe for concurrent use.
type Node struct {
	roster  *evidence.Roster
	self    int
	counter counter.Counter
	logger  *slog.Logger

	store      *store.Store
	network    *transport.Network
	send       SendFunc
	handle     HandleFunc
	timekeeper *timekeeper.Keeper
	verifier   *wire.Verifier

	driver      *driver
	inboxes     *inboxes
	publisher   *publisher
	supplier    *supplier
	repairer    *repairer
	checkpoints *checkpointDriver
	tree        *treeDriver
}

// Open locks the data directory and binds the peer address. Call Run to start and to release them.
func Open(settings *config.Node, environment Environment) (_ *Node, err error) {
	node := &Node{
		roster:   settings.Roster,
		self:     settings.Self,
		counter:  environment.Counter,
		logger:   environment.Logger,
		verifier: wire.NewVerifier(settings.Roster),
	}
	node.store, err = store.Open(store.Options{
		Directory: settings.DataDirectory,
		Roster:    node.roster,
		Self:      node.self,
		FS:        environment.FS,
		Logger:    node.logger,
	})
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, node.store.Close())
		}
	}()
	node.driver = newDriver(node, settings.NodeKey)
	node.publisher = newPublisher(node)
	node.inboxes = newInboxes(node)
	node.supplier = newSupplier(node)
	node.repairer = newRepairer(node)
	node.checkpoints = newCheckpointDriver(node, settings.NodeKey, settings.DataDirectory)
	node.tree = newTreeDriver(node)

	node.handle = node.inboxes.handleMessage
	node.send = func(peer int, message []byte) bool { return node.network.Send(peer, message) }
	if environment.WrapNetwork != nil {
		node.send, node.handle = environment.WrapNetwork(node.send, node.handle)
	}
	if node.timekeeper, err = node.openTimekeeper(settings); err != nil {
		return nil, err
	}
	node.network, err = transport.Listen(transport.Config{
		Roster:             node.roster,
		Self:               node.self,
		Key:                settings.NodeKey,
		Logger:             node.logger,
		ListenAddress:      settings.PeerListen,
		Addresses:          settings.PeerAddresses,
		Handle:             node.handle,
		WaitForPeer:        node.inboxes.waitWhilePaused,
		HandleReachability: node.handleReachability,
		HandleDuplicateKey: node.driver.setDuplicateKey,
	})
	if err != nil {
		return nil, fmt.Errorf("peer_listen: %w", err)
	}
	return node, nil
}

func (n *Node) openTimekeeper(settings *config.Node) (*timekeeper.Keeper, error) {
	source, err := timesource.Open(settings.TimeSource, settings.SystemClockError, n.counter)
	if err != nil {
		return nil, err
	}
	getTimeFloor := n.store.GetTimeFloor
	if settings.IgnoreArchivedTime {
		n.logger.Warn("ignore_archived_time disables the check against sources that jump back: "+
			"remove it once real time has passed the archive's latest stamp",
			"latest_stamp", getTimeFloor().String())
		getTimeFloor = func() evidence.Time { return 0 }
	}
	return timekeeper.New(timekeeper.Config{
		Roster:       n.roster,
		Self:         n.self,
		Signer:       settings.NodeKey,
		Counter:      n.counter,
		Source:       source,
		PollInterval: settings.TimePollInterval,
		MaxRoundAge:  settings.MaxRoundAge,
		MaxDriftPPM:  settings.MaxDriftPPM,
		Send:         n.send,
		Broadcast:    n.tree.broadcastMessage,
		GetTimeFloor: getTimeFloor,
		LogDirectory: filepath.Join(settings.DataDirectory, "synclog"),
		Logger:       n.logger,
	}), nil
}

func (n *Node) handleReachability(peer int, isReachable bool) {
	n.tree.setReachable(peer, isReachable)
	n.timekeeper.HandleReachability(peer, isReachable)
	n.driver.setReachable(peer, isReachable)
}

// Run serves until ctx ends, and then closes the store and returns nil.
func (n *Node) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	n.inboxes.ctx = ctx
	group.Go(func() error { return n.network.Run(ctx) })
	group.Go(func() error { return n.timekeeper.Run(ctx) })
	for _, run := range []func(context.Context){
		n.reportServiceState, n.runEngines, n.driver.runTimer, n.driver.runVerdicts,
		n.publisher.runBatching, n.supplier.serveFetches, n.repairer.runRepairs, n.tree.runTimer,
		n.checkpoints.runTicks,
	} {
		group.Go(func() error {
			run(ctx)
			return nil
		})
	}
	err := group.Wait()
	n.inboxes.drainers.Wait()
	return errors.Join(err, n.store.Close())
}

// GetRoster returns the group's roster.
func (n *Node) GetRoster() *evidence.Roster { return n.roster }

// GetSelf returns this member's index.
func (n *Node) GetSelf() int { return n.self }

// GetStore returns the store, for reads.
func (n *Node) GetStore() *store.Store { return n.store }

// GetTimekeeper returns the source of trusted time.
func (n *Node) GetTimekeeper() *timekeeper.Keeper { return n.timekeeper }

// GetPeers returns the state of the connections to each member.
func (n *Node) GetPeers() []transport.PeerStatus { return n.network.GetPeers() }
