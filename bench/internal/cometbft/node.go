// Package cometbft runs a CometBFT validator whose application only reports committed transactions.
package cometbft

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/statesync"
	"github.com/cometbft/cometbft/types"
	"github.com/go-kit/kit/metrics"

	"github.com/hillcrest-clearing/quorate/bench/internal/cluster"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// validator implements cluster.Protocol.
type validator struct {
	node      *node.Node
	peerCount int
	traffic   trafficCounter
}

// Start implements cluster.StartFunc. The node runs until the process ends.
func Start(ctx context.Context, nodeConfig cluster.NodeConfig, deliver func([][]byte)) (cluster.Protocol, error) {
	peers := selectPeers(nodeConfig.Index, nodeConfig.NodeCount)
	settings, err := buildSettings(nodeConfig, peers)
	if err != nil {
		return nil, err
	}
	v := &validator{peerCount: len(peers)}
	v.node, err = node.NewNodeWithContext(ctx, settings,
		privval.NewFilePV(deriveValidatorKey(nodeConfig.Index), settings.PrivValidatorKeyFile(), settings.PrivValidatorStateFile()),
		deriveNodeKey(nodeConfig.Index),
		proxy.NewConnSyncLocalClientCreator(&application{deliver: deliver}),
		func() (*types.GenesisDoc, error) { return buildGenesis(nodeConfig.NodeCount) },
		config.DefaultDBProvider, v.provideMetrics, log.NewFilter(log.NewTMLogger(log.NewSyncWriter(os.Stderr)), log.AllowError()))
	if err != nil {
		return nil, fmt.Errorf("create the CometBFT node: %w", err)
	}
	go pruneLog(ctx, settings.Consensus.WalFile())
	return v, v.node.Start()
}

// pruneLog deletes the rotated files of the write-ahead log at path, which only a restart would
// read. CometBFT keeps up to 1 GB of them, and 61 validators fill that in seconds.
func pruneLog(ctx context.Context, path string) {
	for wait.ForDuration(ctx, 200*time.Millisecond) {
		rotatedPaths, _ := filepath.Glob(path + ".*") // without pruning, the driver's check of the disk space still applies
		for _, rotatedPath := range rotatedPaths {
			os.Remove(rotatedPath)
		}
	}
}

// Publish adds bulletin to the mempool as one transaction.
func (v *validator) Publish(bulletin []byte) error {
	return v.node.Mempool().CheckTx(bulletin, nil, mempool.TxInfo{})
}

func (v *validator) GetStatus() cluster.Status {
	return cluster.Status{
		IsReady: v.node.Switch().Peers().Size() == v.peerCount && !v.node.ConsensusReactor().WaitSync() &&
			v.node.BlockStore().Height() > 0,
		SentMessageCount: v.traffic.messageCount.Load(), SentBytes: v.traffic.byteCount.Load(),
	}
}

func (v *validator) provideMetrics(string) (
	*consensus.Metrics, *p2p.Metrics, *mempool.Metrics, *state.Metrics,
	*proxy.Metrics, *blocksync.Metrics, *statesync.Metrics,
) {
	peerMetrics := p2p.NopMetrics()
	peerMetrics.MessageSendBytesTotal = &v.traffic
	return consensus.NopMetrics(), peerMetrics, mempool.NopMetrics(), state.NopMetrics(), proxy.NopMetrics(),
		blocksync.NopMetrics(), statesync.NopMetrics()
}

// trafficCounter implements metrics.Counter. CometBFT calls Add once for each sent message, with its size.
type trafficCounter struct{ messageCount, byteCount atomic.Uint64 }

func (c *trafficCounter) With(...string) metrics.Counter { return c }

func (c *trafficCounter) Add(size float64) {
	c.messageCount.Add(1)
	c.byteCount.Add(uint64(size))
}

// application accepts every transaction and keeps no state.
type application struct {
	abci.BaseApplication
	deliver func([][]byte)
}

// FinalizeBlock delivers the block, which CometBFT has synced to its block store before this call.
func (a *application) FinalizeBlock(ctx context.Context, block *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	a.deliver(block.Txs)
	return a.BaseApplication.FinalizeBlock(ctx, block)
}
