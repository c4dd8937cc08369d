package cometbft

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/bench/internal/cluster"
)

// countDisjointPaths returns the number of paths from node 0 to target that share no inner
// node, as a maximum flow. Node i is split into the vertices 2i (in) and 2i+1 (out).
func countDisjointPaths(nodeCount, target int) (pathCount int) {
	edges := make([][]int, 2*nodeCount)
	for index := range nodeCount {
		edges[2*index] = []int{2*index + 1}
		for _, peer := range selectPeers(index, nodeCount) {
			edges[2*index+1] = append(edges[2*index+1], 2*peer)
		}
	}
	var reversePath func(vertex int, isVisited []bool) bool
	reversePath = func(vertex int, isVisited []bool) bool {
		isVisited[vertex] = true
		for position, next := range edges[vertex] {
			if next == 2*target || !isVisited[next] && reversePath(next, isVisited) {
				edges[vertex], edges[next] = slices.Delete(edges[vertex], position, position+1), append(edges[next], vertex)
				return true
			}
		}
		return false
	}
	for reversePath(1, make([]bool, len(edges))) {
		pathCount++
	}
	return pathCount
}

func TestFaultyNodesCannotDisconnectPeers(t *testing.T) {
	for nodeCount := 4; nodeCount <= 64; nodeCount++ {
		peers := selectPeers(0, nodeCount)
		if distinct := slices.Compact(slices.Sorted(slices.Values(peers))); len(distinct) != len(peers) || distinct[0] == 0 {
			t.Fatalf("peers of node 0 of %d are %v, expected distinct other nodes", nodeCount, peers)
		}
		for target := 1; target < nodeCount; target++ {
			if pathCount, faultBound := countDisjointPaths(nodeCount, target), (nodeCount-1)/3; pathCount <= faultBound {
				t.Fatalf("%d nodes: node 0 has %d disjoint paths to node %d, expected more than %d",
					nodeCount, pathCount, target, faultBound)
			}
		}
	}
	if peerCount := len(selectPeers(0, 61)); peerCount != 22 {
		t.Errorf("peer count at 61 nodes is %d, expected 22", peerCount)
	}
}

func TestSettingsOverrideOnlyTuning(t *testing.T) {
	nodeConfig := cluster.NodeConfig{NodeCount: 4, Directory: t.TempDir(), Settings: []string{"consensus.timeout_propose=7ms"}}
	if settings, err := buildSettings(nodeConfig, nil); err != nil || settings.Consensus.TimeoutPropose != 7*time.Millisecond {
		t.Fatalf("buildSettings returned %v, %v, expected timeout_propose 7ms", settings, err)
	}
	nodeConfig.Settings = []string{"p2p.pex=true"}
	if _, err := buildSettings(nodeConfig, nil); err == nil || !strings.Contains(err.Error(), `"p2p.pex"`) {
		t.Fatalf("error is %v, expected one that names p2p.pex", err)
	}
}
