package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/conflict"
	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/ntpserver"
	"github.com/hillcrest-clearing/quorate/internal/publish"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// testTimeout is generous, since a test only waits for it when it fails.
const testTimeout = 2 * time.Minute

// cluster is a group of nodes in this process, on loopback, with disks in memory.
type cluster struct {
	*testroster.Group
	t     *testing.T
	hosts []*host
}

// host holds one member's disk and faults. They outlive its Node.
type host struct {
	*Node
	settings *config.Node
	disk     vfs.FS
	stop     func()
	// logHandler is nil, or receives the log from the next start on.
	logHandler slog.Handler

	isDiskBroken atomic.Bool
	// isDiskStalled blocks every write.
	isDiskStalled atomic.Bool
	// droppedKind is a kind of message that the host does not send, or 0.
	droppedKind atomic.Uint32
	// dropsBackfillSupplies drops each wire.Supply in a KindBackfill.
	dropsBackfillSupplies atomic.Bool
	// dropsForwarded drops the envelopes of other members, and isSilent also the host's votes and receipts.
	dropsForwarded, isSilent atomic.Bool
	// ignoresBroadcast drops the incoming messages of package wire.
	ignoresBroadcast atomic.Bool
	// ignoresConflictReplies drops each incoming conflict.KindReply.
	ignoresConflictReplies atomic.Bool
	// sentCounts is indexed by kind, and includes dropped messages.
	sentCounts [256]atomic.Int64
	// observeSent, if not nil, is called with each message that the host sends.
	observeSent atomic.Pointer[func(message []byte)]
}

// newCluster returns a cluster whose nodes are not started.
func newCluster(t *testing.T, memberCount int) *cluster {
	t.Helper()
	limits := evidence.ComputeDefaultLimits(memberCount)
	limits.MaxReadingWidth, limits.MaxStampWidth = 4*time.Second, 2*testTimeout
	c := &cluster{Group: testroster.NewGroupWithLimits(memberCount, limits), t: t}

	source, err := ntpserver.Listen("127.0.0.1:0", ntpserver.NewSteadyClock(time.Now()))
	c.requireNoError(err)
	c.runUntilStopped(source.Run)
	basePort, err := localcluster.FindBasePort(memberCount)
	c.requireNoError(err)
	addresses := make([]string, memberCount)
	for member := range addresses {
		addresses[member] = fmt.Sprintf("127.0.0.1:%d", basePort+member)
		c.hosts = append(c.hosts, &host{disk: vfs.NewMem(), settings: &config.Node{
			RosterFile: c.NewRosterFile(), Roster: c.Roster, Self: member, NodeKey: c.NodeKeys[member], PeerAddresses: addresses,
			Settings: config.Settings{
				DataDirectory: t.TempDir(), PeerListen: addresses[member], TimeSource: source.GetURL(),
				TimePollInterval: 2 * time.Second, MaxRoundAge: 12 * time.Second, MaxDriftPPM: 500,
			},
		}})
		c.hosts[member].settings.RosterFile.Addresses = addresses
	}
	return c
}

// startCluster returns a cluster in which every node can publish.
func startCluster(t *testing.T, memberCount int) *cluster {
	t.Helper()
	c := newCluster(t, memberCount)
	for _, host := range c.hosts {
		c.startNode(host)
	}
	for _, host := range c.hosts {
		c.waitUntilReady(host)
	}
	return c
}

func (c *cluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// runUntilStopped starts run, and returns a function that ends it and waits. The end of the test calls it too.
func (c *cluster) runUntilStopped(run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			c.t.Errorf("run returns %v, expected nil", err)
		}
	})
	c.t.Cleanup(stop)
	return stop
}

func (c *cluster) startNode(h *host) {
	c.t.Helper()
	service, err := Open(h.settings, Environment{
		Counter: counter.NewRaw(), Logger: slog.New(cmp.Or(h.logHandler, slog.DiscardHandler)),
		FS: disktest.Adapt(errorfs.Wrap(h.disk, errorfs.InjectorFunc(h.injectDiskError))), WrapNetwork: h.wrapNetwork,
	})
	c.requireNoError(err)
	h.Node = service.GetNode()
	h.stop = c.runUntilStopped(service.Run)
}

func (h *host) injectDiskError(operation errorfs.Op) error {
	for h.isDiskStalled.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		time.Sleep(time.Millisecond)
	}
	if h.isDiskBroken.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		return syscall.EIO
	}
	return nil
}

func (h *host) wrapNetwork(_ *config.Node, send SendFunc, handle HandleFunc) (SendFunc, HandleFunc) {
	return func(peer int, message []byte) bool {
			h.sentCounts[message[0]].Add(1)
			if observe := h.observeSent.Load(); observe != nil {
				(*observe)(message)
			}
			return !h.isDropped(message) && send(peer, message)
		}, func(peer int, message []byte) error {
			if h.ignoresBroadcast.Load() && wire.Kind(message[0]) <= wire.MaxKind {
				return nil
			}
			const prefixSize = 9
			if h.ignoresConflictReplies.Load() && wire.Kind(message[0]) == KindBackfill && message[prefixSize] == conflict.KindReply {
				return nil
			}
			return handle(peer, message)
		}
}

func (h *host) isDropped(message []byte) bool {
	switch kind := wire.Kind(message[0]); {
	case uint32(kind) == h.droppedKind.Load():
		return true
	case kind == KindBackfill:
		const prefixSize = 9
		return h.dropsBackfillSupplies.Load() && wire.Kind(message[prefixSize]) == wire.KindSupply
	case kind == dissemination.KindEnvelope && (h.dropsForwarded.Load() || h.isSilent.Load()):
		envelope, err := dissemination.DecodeEnvelope(h.settings.Roster, message)
		return err == nil && envelope.Root != h.settings.Self
	default:
		return h.isSilent.Load() && (kind == wire.KindVote || kind == dissemination.KindReceipt)
	}
}

func (c *cluster) countSent(kind wire.Kind) (count int64) {
	for _, host := range c.hosts {
		count += host.sentCounts[kind].Load()
	}
	return count
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout after %s, expected %s", testTimeout, description)
		}
	}
}

func (c *cluster) waitUntilReady(h *host) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("that member %d can publish", h.self), func() bool { return h.GetHealth().CanPublish })
}

// buildContents returns one content for each id, with the id as its body.
func buildContents(ids ...string) (contents []evidence.Content) {
	for _, id := range ids {
		contents = append(contents, evidence.Content{ID: id, Body: []byte(id)})
	}
	return contents
}

// publishBulletins retries as a client would, until h confirms the bulletins with ids.
func (c *cluster) publishBulletins(h *host, ids ...string) (results []publish.Result) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("that member %d publishes %v", h.self, ids), func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
		defer cancel()
		var err error
		results, err = h.Publish(ctx, buildContents(ids...))
		return err == nil
	})
	return results
}

// requireStream waits until sender's stream at every host is exactly the bulletins with ids, with equal intervals.
func (c *cluster) requireStream(sender *host, ids ...string) {
	c.t.Helper()
	for _, host := range c.hosts {
		getLength := func() int { return int(host.store.GetHeads()[sender.self].LastSequence) }
		c.waitUntil(fmt.Sprintf("that member %d delivers %v", host.self, ids), func() bool {
			return getLength() >= len(ids)
		})
		if getLength() != len(ids) {
			c.t.Fatalf("member %d has %d bulletins of member %d, expected %d",
				host.self, getLength(), sender.self, len(ids))
		}
		for index, id := range ids {
			actual, err := host.store.GetRecord(sender.self, uint64(index+1))
			c.requireNoError(err)
			expected, err := c.hosts[0].store.GetRecord(sender.self, uint64(index+1))
			c.requireNoError(err)
			if actual.ID != id || actual.Interval != expected.Interval {
				c.t.Fatalf("member %d has %+v, expected id %q and interval %v",
					host.self, actual.Record, id, expected.Interval)
			}
		}
	}
}
