// Package alltoall is textbook reliable broadcast: every node sends its echo and its ready
// vote for each batch to every other node. It is benchmark code for runs without liars: it
// never retransmits, fetches a missing batch, bounds its state or reads its log.
package alltoall

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/bench/internal/cluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/transport"
)

// flushIntervalPerNode gives the default time between two flushes: 10 ms at 61 nodes. A
// flush costs one message to each peer. journal/comparison.md has the measurements.
const flushIntervalPerNode = 10 * time.Millisecond / 61

// node implements cluster.Protocol.
type node struct {
	network *transport.Network
	logFile *os.File
	deliver func([][]byte)

	mutex sync.Mutex
	voter *voter
}

// Start implements cluster.StartFunc. A failure of the network or the disk ends the process.
func Start(ctx context.Context, config cluster.NodeConfig, deliver func([][]byte)) (cluster.Protocol, error) {
	flushInterval, err := parseFlushInterval(config)
	if err != nil {
		return nil, err
	}
	group := testroster.NewGroup(config.NodeCount)
	n := &node{deliver: deliver, voter: newVoter(group.Roster, config.Index)}
	if n.logFile, err = os.Create(filepath.Join(config.Directory, "votes")); err != nil {
		return nil, err
	}
	addresses := make([]string, config.NodeCount)
	for index := range addresses {
		addresses[index] = config.GetPeerAddress(index)
	}
	n.network, err = transport.Listen(transport.Config{
		Roster: group.Roster, Self: config.Index, Key: group.NodeKeys[config.Index],
		ListenAddress: addresses[config.Index], Addresses: transport.FixedAddresses(addresses), Handle: n.handleMessage,
	})
	if err != nil {
		return nil, err
	}
	go func() {
		if err := n.network.Run(ctx); err != nil {
			log.Fatalf("run the network: %v", err)
		}
	}()
	go func() {
		for ticks := time.Tick(flushInterval); ctx.Err() == nil; <-ticks {
			if err := n.flushOutput(); err != nil {
				log.Fatalf("write the log: %v", err)
			}
		}
	}()
	return n, nil
}

func parseFlushInterval(config cluster.NodeConfig) (time.Duration, error) {
	interval := time.Duration(config.NodeCount) * flushIntervalPerNode
	for _, setting := range config.Settings {
		value, isKnown := strings.CutPrefix(setting, "flush_interval=")
		if interval, _ = time.ParseDuration(value); !isKnown || interval <= 0 {
			return 0, fmt.Errorf("all-to-all setting is %q, expected flush_interval=DURATION above 0", setting)
		}
	}
	return interval, nil
}

// flushOutput costs one sync and one message to each peer, for all batches and votes together.
func (n *node) flushOutput() error {
	n.mutex.Lock()
	effects := n.voter.takeOutput()
	n.mutex.Unlock()
	if len(effects.log) == 0 {
		return nil
	}
	if _, err := n.logFile.Write(effects.log); err != nil {
		return err
	}
	if err := unix.Fdatasync(int(n.logFile.Fd())); err != nil {
		return err
	}
	if len(effects.bulletins) > 0 {
		n.deliver(effects.bulletins)
	}
	for peer := range n.voter.memberCount {
		n.network.Send(peer, effects.message) // a message that a live peer misses is reported as a loss
	}
	return nil
}

func (n *node) handleMessage(peer int, message []byte) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.voter.handleMessage(peer, message)
}

func (n *node) Publish(bulletin []byte) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.voter.addBulletin(bulletin)
	return nil
}

func (n *node) GetStatus() cluster.Status {
	status := cluster.Status{IsReady: true}
	for _, peer := range n.network.GetPeers() {
		status.IsReady = status.IsReady && peer.Reachable
		status.SentMessageCount += peer.SentMessages
		status.SentBytes += peer.SentBytes
	}
	return status
}
