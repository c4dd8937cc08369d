// Package transport carries messages between the members of a roster over TCP with mutual
// TLS 1.3. Peers are authenticated by their node keys alone: no certificate field and no
// wall clock affects a connection.
//
// Messages to one peer arrive in order, and at most once. They are lost when a queue is
// full, which Send reports, and when a connection ends, which HandleReachability reports.
// Whatever peers send or fail to read, memory stays within the bounds in limits.go.
package transport

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// Config describes one member's endpoint.
type Config struct {
	Roster *evidence.Roster
	// Self is this member's index, and Key is its node key.
	Self int
	Key  evidence.PrivateKey
	// ListenAddress is the HOST:PORT on which to accept peers.
	ListenAddress string
	Addresses     AddressBook
	// Logger may be nil.
	Logger *slog.Logger
	// WaitForPeer is called before each message of peer is read. It may block, which applies
	// backpressure to that peer only. It may be nil.
	WaitForPeer func(peer int)
	// Handle receives one peer's messages in order, one call at a time. It may block, which also
	// delays other peers' large messages if UsesSharedBuffer. message is not empty, and is valid
	// only during the call. An error is counted and logged, and the connection stays open.
	Handle func(peer int, message []byte) error
	// HandleReachability receives changes of reachability. For one peer the calls do not overlap, and
	// alternate starting with true. Each new connection causes a call with true before its
	// first message. HandleReachability may be nil.
	HandleReachability func(peer int, reachable bool)
	// HandleDuplicateKey receives changes of PeerStatus.DuplicateKey, never during a call of HandleReachability
	// for the same peer. It may be nil.
	HandleDuplicateKey func(peer int, hasDuplicateKey bool)
	// ServeSuccessor returns the answer to FetchSuccessor by the holder of key, or nil. It may be nil.
	ServeSuccessor func(key evidence.PublicKey, epoch uint64) []byte
	// HandleRefusal is called when a handshake with peer fails before its timeout, as between two epochs. It may be nil.
	HandleRefusal func(peer int)
	// HandleDial is called when a dial of address has reached a process that runs Roster as peer. It may be nil.
	HandleDial func(peer int, address string)
	// CreateScratchFile returns an empty file that its Close deletes, or fails unless the disk has room for totalBytes
	// in such files. It may be nil. Without a file, faulty peers can delay or displace the large messages of others.
	CreateScratchFile func(totalBytes int64) (disk.File, error)
	// IsIdle makes the endpoint dial nobody and refuse every member. It still answers FetchSuccessor.
	IsIdle bool
	// MemberHosts may be that of the previous epoch's Network, which must have stopped. It may be nil.
	MemberHosts *MemberHosts
}

func (c *Config) validateFields() error {
	memberCount := c.Roster.GetMemberCount()
	if c.Self < 0 || c.Self >= memberCount {
		return fmt.Errorf("member index is %d, expected 0 to %d", c.Self, memberCount-1)
	}
	if member, key := c.Roster.Members[c.Self], c.Key.GetPublicKey(); key != member.NodeKey {
		return fmt.Errorf("node key is %x, expected %x: use the node key of member %q", key[:], member.NodeKey[:], member.Name)
	}
	return nil
}

// Network is one member's set of connections. It is safe for concurrent use.
type Network struct {
	config        Config
	limits        limits
	listener      net.Listener
	authenticator *authenticator
	// peers is indexed by member. peers[config.Self] never has a connection.
	peers []*peer
	// queuedBytes is the sum of queuedBytes over all send queues.
	queuedBytes                    atomic.Int64
	receiveBudget                  *receiveBudget
	scratch                        scratchFiles
	overflows                      overflowMessages
	logLimiter, directWriteLimiter ratelimit.Limiter
	directWriteBurst               time.Duration
	dialSlots                      *semaphore.Weighted
	// settledSignal is closed when WaitUntilSettled returns.
	settledSignal chan struct{}
	// serviceState holds a ServiceState.
	serviceState atomic.Uint32
	// hadDuplicateKeyReport is true once any heartbeat has had hasDuplicateKey.
	hadDuplicateKeyReport atomic.Bool
	// suspicionTickCount is the number of ticks for which idle connections are probed early, because a peer has
	// fallen silent: this node may be cut off from the others too. It belongs to the caller of checkLiveness.
	suspicionTickCount int
	// tasks counts the goroutines that may call Handle or HandleReachability, and those that start them.
	tasks sync.WaitGroup
}

// Listen binds config.ListenAddress. Connections start, and the address is released, in Run.
func Listen(config Config) (*Network, error) {
	return listenWithLimits(config, computeLimits(config.Roster))
}

func listenWithLimits(config Config, limits limits) (*Network, error) {
	if err := config.validateFields(); err != nil {
		return nil, err
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.HandleDuplicateKey == nil {
		config.HandleDuplicateKey = func(int, bool) {}
	}
	if config.HandleReachability == nil {
		config.HandleReachability = func(int, bool) {}
	}
	if config.MemberHosts == nil {
		config.MemberHosts = &MemberHosts{}
	}
	config.MemberHosts.setRoster(config.Roster)
	authenticator, err := newAuthenticator(config.Roster, config.Self, config.Key)
	if err != nil {
		return nil, err
	}
	authenticator.addressRecord = config.Addresses.GetOwnRecord()
	listenConfig := net.ListenConfig{KeepAlive: -1}
	listener, err := listenConfig.Listen(context.Background(), "tcp", config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for peers: %w: set peer_listen to a free local HOST:PORT", err)
	}
	network := &Network{
		config: config, limits: limits, listener: listener, authenticator: authenticator,
		receiveBudget: newReceiveBudget(limits), directWriteBurst: computeDirectWriteBurst(config.Roster.GetMemberCount()),
		dialSlots: semaphore.NewWeighted(int64(limits.dialSlotCount)), settledSignal: make(chan struct{}),
	}
	network.scratch.createFile = config.CreateScratchFile
	network.overflows = overflowMessages{
		scratch: &network.scratch, maxResidentBytes: max(2*MaxMessageSize, limits.maxMessageSize),
		byData: map[overflowKey]*overflowMessage{},
	}
	for index := range config.Roster.Members {
		network.peers = append(network.peers, newPeer(network, index))
	}
	return network, nil
}

// Run maintains the connections until ctx ends, and then returns nil. It waits for calls of
// Handle and HandleReachability to return, so those must not block once ctx has ended. Call it once.
func (n *Network) Run(ctx context.Context) error {
	n.tasks.Go(func() { n.acceptConnections(ctx) })
	if !n.config.IsIdle {
		n.tasks.Go(func() { n.startDialers(ctx) })
	}
	for wait.ForPeriod(ctx, n.limits.tickInterval) {
		n.suspicionTickCount = max(n.suspicionTickCount-1, 0)
		for _, peer := range n.peers {
			peer.checkLiveness()
		}
	}
	n.listener.Close()
	n.tasks.Wait()
	return nil
}

// GetListenAddress returns the bound address, with the actual port if ListenAddress has port 0.
func (n *Network) GetListenAddress() string { return n.listener.Addr().String() }

// Send writes or queues message for peer, and never waits for the network. message must not change afterwards, and may
// be shared between peers. Send returns false if it dropped the message: there is no
// connection, the queue is full, or it is empty or above the size limit. See MaxMessageSize.
func (n *Network) Send(peer int, message []byte) bool { return n.peers[peer].sendMessage(message) }

// IsReachable returns the latest value for HandleReachability. It is false for this member.
func (n *Network) IsReachable(peer int) bool { return n.peers[peer].isReportedReachable.Load() }

// SendTogether calls send, and writes what is sent to peer meanwhile only afterwards, so that short messages share a packet.
// The caller's goroutine writes that packet unless another is writing to peer, so the calls for several peers wake no thread.
func (n *Network) SendTogether(peer int, send func()) {
	for _, connection := range n.peers[peer].getConnections() {
		if connection.queue.tryBecomeWriter() {
			defer connection.startWriting(true)
		}
	}
	send()
}

// GetQueuedBytes returns the size of the messages that wait to be written to peer.
func (n *Network) GetQueuedBytes(peer int) int { return n.peers[peer].getQueuedBytes() }

// logLimited logs unless the rate limit is exceeded. Every event that a peer can cause goes through it.
func (n *Network) logLimited(level slog.Level, message string, attributes ...any) {
	if ctx := context.Background(); n.config.Logger.Enabled(ctx, level) && n.logLimiter.TryCharge(logLineCost, logBurst) {
		n.config.Logger.Log(ctx, level, message, attributes...)
	}
}
