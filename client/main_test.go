package client_test

import (
	"context"
	"errors"
	"log"
	"log/slog"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/daemon"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/ntpserver"
)

const exampleNodeCount = 4

// TestMain runs a cluster for the examples, which find it in environment variables.
func TestMain(m *testing.M) {
	directory := requireValue(os.MkdirTemp("", "quorate-"))
	defer os.RemoveAll(directory)
	options := localcluster.Options{
		Directory: directory, NodeCount: exampleNodeCount,
		BasePort: requireValue(localcluster.FindBasePort(exampleNodeCount)),
	}
	requireNoError(localcluster.Write(options))

	ctx, cancel := context.WithCancel(context.Background())
	group, ctx := errgroup.WithContext(ctx)
	source := requireValue(ntpserver.Listen("127.0.0.1:0", ntpserver.NewSteadyClock(time.Date(2031, 3, 4, 0, 0, 0, 0, time.UTC))))
	group.Go(func() error { return source.Run(ctx) })
	for index := range exampleNodeCount {
		settings := requireValue(config.LoadNode(localcluster.GetConfigPath(directory, index), nil))
		settings.TimeSource = source.GetURL()
		group.Go(func() error {
			return daemon.Run(ctx, settings, daemon.Environment{Logger: slog.New(slog.DiscardHandler)})
		})
	}
	node := requireValue(config.LoadClient(localcluster.GetConfigPath(directory, 0)))
	requireNoError(errors.Join(os.Setenv("QUORATE_URL", node.URL),
		os.Setenv("ROSTER_FILE", localcluster.GetRosterPath(directory)),
		os.Setenv("QUORATE_TOKEN", requireValue(keyfile.ReadTokens(node.TokenFile))[0])))
	requireNoError(waitUntilReady(ctx))
	m.Run()
	cancel()
	requireNoError(group.Wait())
}

func waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for node := connectToNode(); ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if status, err := node.GetStatus(ctx); err == nil && status.Health.Ready {
			return nil
		}
	}
	return context.Cause(ctx)
}

func requireNoError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireNoError(err)
	return value
}
