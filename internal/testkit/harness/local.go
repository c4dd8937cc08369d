// Package harness runs a scenario against real node processes, on one machine or on
// several, and records the history that package report judges.
package harness

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/netfault"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// RunLocal writes a cluster to options.Directory and runs plan on this machine. If
// basePort is 0, it selects free ports.
func RunLocal(ctx context.Context, plan *scenario.Scenario, options Options, basePort int) (*history.History, error) {
	var err error
	if basePort == 0 {
		if basePort, err = localcluster.FindBasePort(plan.Nodes); err != nil {
			return nil, err
		}
	}
	if err := localcluster.Write(localcluster.Options{
		Directory: options.Directory, NodeCount: plan.Nodes, BasePort: basePort, Settings: plan.Settings,
	}); err != nil {
		return nil, err
	}
	r, err := newRunner(plan, options, timeline.NewLocalClock(-plan.Startup.Duration))
	if err != nil {
		return nil, err
	}
	if plan.UsesProxies() {
		r.network = netfault.New(r.rosterFile.Addresses)
	}
	var fragments []*history.History
	r.saveFragment = func(fragment *history.History) error {
		fragments = append(fragments, fragment)
		return nil
	}
	if err := r.runScenario(ctx, slices.Repeat([]bool{true}, plan.Nodes), &history.History{}); err != nil {
		return nil, err
	}
	run := &history.History{}
	for _, fragment := range fragments {
		run.Merge(fragment)
	}
	return run, nil
}

// RemoveData removes the data directories of a cluster, and keeps its logs.
func RemoveData(directory string, nodeCount int) (err error) {
	err = os.RemoveAll(filepath.Join(directory, followerDirectoryName))
	for index := range nodeCount {
		for _, name := range []string{
			dataDirectoryName, backupDirectoryName, twinDirectoryName, retiredDirectoryName, standbyDirectoryName, upgradeDirectoryName,
		} {
			err = errors.Join(err, os.RemoveAll(filepath.Join(localcluster.GetNodeDirectory(directory, index), name)))
		}
	}
	return err
}
