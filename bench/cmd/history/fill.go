package main

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

const (
	// filledNodeCount nodes, a quorum, get the history. The last node has to catch up.
	filledNodeCount = 3
	// chunkBlockCount blocks are signed together and share one commit.
	chunkBlockCount = 512
	// filledMarkerName is the file that marks a completely filled cluster.
	filledMarkerName = "filled"
)

// fillCluster writes a cluster whose stores hold data, validly signed, unless directory already has it.
func fillCluster(ctx context.Context, directory string, data dataset, progress io.Writer) error {
	markerPath := filepath.Join(directory, filledMarkerName)
	if _, err := os.Stat(markerPath); err == nil {
		return nil
	}
	if err := os.RemoveAll(directory); err != nil { // an interrupted fill
		return err
	}
	basePort, err := localcluster.FindBasePort(nodeCount)
	if err != nil {
		return err
	}
	if err := localcluster.Write(localcluster.Options{Directory: directory, NodeCount: nodeCount, BasePort: basePort}); err != nil {
		return err
	}
	signer := chainSigner{data: data, heads: make([]evidence.Head, nodeCount)}
	workers, ctx := errgroup.WithContext(ctx)
	var queues []chan []store.Write
	var nodes [nodeCount]*config.Node
	for index := range nodes {
		if nodes[index], err = config.LoadNode(localcluster.GetConfigPath(directory, index), nil); err != nil {
			return err
		}
		signer.Roster, signer.NodeKeys = nodes[index].Roster, append(signer.NodeKeys, nodes[index].NodeKey)
	}
	for _, node := range nodes[:filledNodeCount] {
		queue := make(chan []store.Write, 1)
		queues = append(queues, queue)
		workers.Go(func() error { return commitChunks(node, queue) })
	}
	workers.Go(func() error { return signer.signChunks(ctx, queues, progress) })
	if err := workers.Wait(); err != nil {
		return err
	}
	return os.WriteFile(markerPath, nil, 0o600)
}

func commitChunks(node *config.Node, chunks <-chan []store.Write) (err error) {
	archive, err := store.Open(store.Options{Directory: node.DataDirectory, Roster: node.Roster, Self: node.Self})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, archive.Close()) }()
	if _, err := archive.Recover(); err != nil {
		return err
	}
	for chunk := range chunks {
		if err := archive.Commit(append([]store.Write{{IsSnapshot: archive.NeedsSnapshot()}}, chunk...)); err != nil {
			return err
		}
	}
	// A store that no superblock lists counts as restored, and the group would wait for the last node.
	findStore := func(uint64) (superblock.StoreVersion, bool) { return archive.GetVersion(), true }
	return superblock.Open(superblock.Options{Directory: node.DataDirectory, IsEmpty: true, FindStore: findStore}).PrepareCommit(1, true)
}

// chainSigner produces the deliveries of a dataset: one batch of every sender in each block.
type chainSigner struct {
	testroster.Group
	data  dataset
	heads []evidence.Head
}

// signChunks sends every chunk to each of queues, and closes them.
func (s *chainSigner) signChunks(ctx context.Context, queues []chan []store.Write, progress io.Writer) error {
	for _, queue := range queues {
		defer close(queue)
	}
	bar := progressbar.NewOptions(s.data.blockCount, progressbar.OptionSetWriter(progress),
		progressbar.OptionSetDescription("signing and storing"), progressbar.OptionClearOnFinish())
	var openings []evidence.Entry
	for sender, head := range s.heads {
		openings = append(openings, s.SignOpening(sender, 1, head))
	}
	chunk := []store.Write{{Deliveries: s.Deliver(s.heads, getBlockTime(-1), openings...)}}
	for first := 0; first < s.data.blockCount; first += chunkBlockCount {
		count := min(chunkBlockCount, s.data.blockCount-first)
		chunk = append(chunk, s.signBlocks(first, count)...)
		for _, queue := range queues {
			select {
			case queue <- chunk:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		chunk = nil
		_ = bar.Add(count) // the bar is only informative
	}
	return nil
}

// signBlocks is Group.Deliver for count blocks in parallel. Only the links of one sender depend on each other.
func (s *chainSigner) signBlocks(first, count int) []store.Write {
	batches, writes := make([][nodeCount]evidence.Entry, count), make([]store.Write, count)
	runInParallel(count, func(offset int) {
		for sender := range nodeCount {
			batches[offset][sender] = s.signBatch(first+offset, sender)
		}
		writes[offset].Deliveries = make([]evidence.Delivery, nodeCount)
	})
	runInParallel(nodeCount, func(sender int) {
		for offset, write := range writes {
			link, _ := s.BuildLink(s.heads[sender], batches[offset][sender], getBlockTime(first+offset)) // The batch is of that time.
			write.Deliveries[sender].Link, s.heads[sender] = link, link.GetHead()
		}
	})
	runInParallel(count, func(offset int) {
		var confirmations []evidence.Digest
		for _, delivery := range writes[offset].Deliveries {
			confirmations = append(confirmations, s.ComputeConfirmationDigest(delivery.Ready.Digest))
		}
		certificate := s.CertifyDigests(getBlockTime(first+offset+1), confirmations...)
		for sender := range nodeCount {
			writes[offset].Deliveries[sender].Certificate = certificate
		}
	})
	return writes
}

func (s *chainSigner) signBatch(block, sender int) *evidence.Batch {
	var contents []evidence.Content
	for offset := batchStarts[sender]; offset < batchStarts[sender+1]; offset++ {
		contents = append(contents, s.data.buildContent(block*blockSize+offset))
	}
	head := s.heads[sender]
	head.Height, head.LastSequence = uint64(block+1), uint64(block*getBatchSize(sender))
	return s.SignBatch(sender, head, getBlockTime(block), contents...)
}

// runInParallel calls function with each index below count.
func runInParallel(count int, function func(index int)) {
	const workerCount = 8
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < count; index += workerCount {
				function(index)
			}
		})
	}
	workers.Wait()
}
