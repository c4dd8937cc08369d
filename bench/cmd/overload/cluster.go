package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/process"
)

// cluster is a running group, and a client of its nodes.
type cluster struct {
	*localcluster.Cluster
	// tokens is indexed by node.
	tokens     []string
	httpClient *http.Client
}

func newHTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}
}

// runCluster calls measure with a new cluster below parentDirectory, and then deletes it.
func (o *options) runCluster(ctx context.Context, parentDirectory string, measure func(*cluster) error) error {
	basePort, err := localcluster.FindBasePort(o.nodeCount)
	if err != nil {
		return err
	}
	layout := localcluster.Options{Directory: filepath.Join(parentDirectory, "cluster"), NodeCount: o.nodeCount, BasePort: basePort}
	defer os.RemoveAll(layout.Directory)
	// The measured binary writes the settings, since an older one may not know this tree's.
	arguments := []string{"init", "--nodes", strconv.Itoa(o.nodeCount), "--dir", layout.Directory, "--base-port", strconv.Itoa(basePort)}
	if output, err := exec.CommandContext(ctx, o.executable, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("quorate init: %w: %s", err, output)
	}
	c := &cluster{httpClient: newHTTPClient()}
	defer c.httpClient.CloseIdleConnections()
	for index := range o.nodeCount {
		settings, err := config.LoadNode(localcluster.GetConfigPath(layout.Directory, index), nil)
		if err != nil {
			return err
		}
		tokens, err := keyfile.ReadTokens(settings.TokenFile)
		if err != nil {
			return err
		}
		c.tokens = append(c.tokens, tokens[0])
	}
	if c.Cluster, err = localcluster.Start(o.executable, layout); err != nil {
		return err
	}
	defer c.Stop()
	if err := c.WaitUntilReady(ctx); err != nil {
		return err
	}
	err = measure(c)
	select {
	case exit := <-c.Exits:
		return errors.Join(c.DescribeFailure(exit.Index, "exited", exit.Cause), err)
	default:
		return err
	}
}

// limitMemory has the kernel end a node whose current RSS plus all private writable memory that it maps later exceeds size.
// RLIMIT_DATA also counts the 60 MiB that a Go program maps at its start and never touches, so the limit adds those.
func (c *cluster) limitMemory(size uint64) error {
	for index := range c.NodeCount {
		entry, err := procfs.NewProc(c.GetProcessID(index))
		if err != nil {
			return err
		}
		status, err := entry.NewStatus()
		if err != nil {
			return err
		}
		limit := size + status.VmData - status.VmRSS
		if err := unix.Prlimit(entry.PID, unix.RLIMIT_DATA, &unix.Rlimit{Cur: limit, Max: limit}, nil); err != nil {
			return fmt.Errorf("set RLIMIT_DATA of node %d to %d: %w", index, limit, err)
		}
	}
	return nil
}

// sendRequest sends a GET if body is nil, and else a POST. It returns the size of the response, and an error unless that is a success.
func (c *cluster) sendRequest(ctx context.Context, node int, path string, body []byte) (size int64, err error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, c.GetAPIURL(node)+path, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Authorization", "Bearer "+c.tokens[node])
	response, err := c.httpClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		problem, _ := io.ReadAll(response.Body) // The status is reported without it.
		return 0, fmt.Errorf("%s %s: status is %s, expected a success: %s", method, path, response.Status, problem)
	}
	return io.Copy(io.Discard, response.Body)
}

// measureUsage returns the processor time that node 0 uses during run, and its peak RSS in MiB since its start.
func (c *cluster) measureUsage(run func() error) (cpuTime time.Duration, peakRSS int64, err error) {
	startTime, _, err := process.ReadUsage(c.GetProcessID(0))
	if err == nil {
		err = run()
	}
	if err == nil {
		cpuTime, peakRSS, err = process.ReadUsage(c.GetProcessID(0))
	}
	return cpuTime - startTime, peakRSS >> 20, err
}

// formatBatch returns a batch request with the items that formatItem returns, up to itemCount and to maxSize bytes.
func formatBatch(itemCount, maxSize int, formatItem func(index int) string) []byte {
	request := []byte(`{"bulletins":[`)
	for index := range itemCount {
		item := formatItem(index)
		if len(request)+len(item)+len("]}") > maxSize {
			break
		}
		request = append(append(request, item...), ',')
	}
	return append(request[:len(request)-1], "]}"...)
}
