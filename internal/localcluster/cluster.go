package localcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/ntpserver"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

const (
	readyTimeout      = 2 * time.Minute
	readyPollInterval = 50 * time.Millisecond
)

// ReadOptions returns the node count and base port of the loopback cluster that Write left in
// directory. Its error wraps fs.ErrNotExist if directory has no roster.
func ReadOptions(directory string) (Options, error) {
	path := GetRosterPath(directory)
	file, err := config.ReadRoster(path)
	if err != nil {
		return Options{}, err
	}
	name := file.Roster.Members[0].Name
	address, err := netip.ParseAddrPort(file.Addresses[0])
	if err != nil || address.Addr().String() != loopbackHost || name != FormatMemberName(0) {
		return Options{}, fmt.Errorf("the first member of %s is %s at %s, expected %s on %s as written by `quorate init`",
			path, name, file.Addresses[0], FormatMemberName(0), loopbackHost)
	}
	return Options{Directory: directory, NodeCount: file.Roster.GetMemberCount(), BasePort: int(address.Port())}, nil
}

// GetAPIURL returns the API address of the node at index of a loopback cluster.
func (o Options) GetAPIURL(index int) string {
	return "http://" + formatAddress(loopbackHost, o.BasePort+2*index+1)
}

// Exit reports that the process of the node at Index has ended.
type Exit struct {
	Index int
	Cause error
}

// Cluster is a running loopback cluster: one process per node, and one NTP source in this process.
// The nodes never outlive this process, even if it is killed.
type Cluster struct {
	Options
	// Exits receives at most one value per node. Nodes are not restarted.
	Exits chan Exit

	processIDs []atomic.Int64
	cancel     context.CancelFunc
	workers    sync.WaitGroup
}

// Start runs `executable node` for each member of the cluster that options describe. The caller must call Stop.
func Start(executable string, options Options) (*Cluster, error) {
	startTime := time.Now()
	if startTime.Before(options.MinTime) {
		startTime = options.MinTime
	}
	source, err := ntpserver.Listen(formatAddress(loopbackHost, options.BasePort), ntpserver.NewSteadyClock(startTime))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	c := &Cluster{
		Options: options, Exits: make(chan Exit, options.NodeCount),
		processIDs: make([]atomic.Int64, options.NodeCount), cancel: cancel,
	}
	c.workers.Go(func() {
		if err := source.Run(ctx); err != nil {
			slog.Error("time source stopped", "error", err)
		}
	})
	for index := range options.NodeCount {
		c.workers.Go(func() {
			cause := runNode(ctx, executable, options.Directory, index, options.NodeCount, &c.processIDs[index])
			c.Exits <- Exit{Index: index, Cause: cause}
		})
	}
	return c, nil
}

// GetProcessID returns the process id of the node at index, or 0 if it has not started.
func (c *Cluster) GetProcessID(index int) int { return int(c.processIDs[index].Load()) }

// Stop ends all nodes and waits for them.
func (c *Cluster) Stop() {
	c.cancel()
	c.workers.Wait()
}

// WaitUntilReady returns nil once every node has answered /readyz with 200. It fails if a node exits first.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, readyTimeout, fmt.Errorf("timeout after %s", readyTimeout))
	defer cancel()
	for index := range c.NodeCount {
		for !isReady(ctx, c.GetAPIURL(index)) {
			select {
			case exit := <-c.Exits:
				return c.DescribeFailure(exit.Index, "exited", exit.Cause)
			case <-ctx.Done():
				return c.DescribeFailure(index, "is not ready", context.Cause(ctx))
			case <-time.After(readyPollInterval):
			}
		}
	}
	return nil
}

func isReady(ctx context.Context, apiURL string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, apiURL+"/readyz", nil)
	if err != nil {
		return false
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// DescribeFailure quotes the end of the node's log, because a temporary cluster's log is deleted on exit.
func (c *Cluster) DescribeFailure(index int, condition string, cause error) error {
	const quotedLineCount = 10
	failure := fmt.Errorf("%s %s: %w", FormatMemberName(index), condition, cause)
	log, err := textfile.Read(GetLogPath(c.Directory, index))
	if err != nil {
		return errors.Join(failure, err)
	}
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return fmt.Errorf("%w. Its log ends with:\n%s", failure, strings.Join(lines[max(0, len(lines)-quotedLineCount):], "\n"))
}
