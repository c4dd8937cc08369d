// Package daemon runs a node together with its HTTP API.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/internal/api"
	"github.com/hillcrest-clearing/quorate/internal/audit"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/staging"
)

// Environment is what a node takes from its host. Each zero field selects the production value.
type Environment = node.Environment

// Run serves until ctx ends, and then returns nil. It returns a *staging.DueError if another program must take over.
func Run(ctx context.Context, settings *config.Node, environment Environment) error {
	tuneRuntime(settings.Roster.GetMemberCount())
	environment.AddProcessors, environment.WaitForMemory = addProcessors, new(garbageLimiter).waitForMemory
	environment.Counter = cmp.Or(environment.Counter, counter.NewRaw())
	if environment.Logger == nil {
		log := NewLogWriter(os.Stderr)
		defer log.Flush()
		environment.Logger = log.NewLogger(settings)
	}
	run := runNode
	if settings.IsFollower() {
		run = runFollower
	}
	for {
		err := run(ctx, settings, environment)
		if due, isDue := errors.AsType[*staging.DueError](err); isDue {
			environment.Logger.Info("executing the staged binary", "protocol", due.Protocol, "path", due.Path)
		}
		if !errors.Is(err, nodeerror.ErrRolledBack) {
			return err
		} else if ctx.Err() != nil {
			return nil
		}
		if settings, err = settings.ReloadRosters(); err != nil {
			return err
		}
	}
}

func runNode(ctx context.Context, settings *config.Node, environment Environment) error {
	member, err := node.Open(settings, environment)
	if err != nil {
		return err
	}
	apiConfig := newAPIConfig(settings, environment)
	apiConfig.GetBackend = func() api.Backend { return member.GetNode() }
	var server *api.Server
	stopTimeFile, err := startTimeFile(ctx, settings, environment, member)
	if err == nil {
		defer stopTimeFile()
		server, err = api.NewServer(apiConfig)
	}
	if err != nil {
		// A run that ends at once releases the data directory and the peer address.
		ended, cancel := context.WithCancel(ctx)
		cancel()
		return errors.Join(err, member.Run(ended))
	}
	environment.Logger.Info("node started",
		"api", server.GetAddress(), "peer", settings.PeerListen, "roster", settings.Roster.GetDigest())

	// The node outlives the API, so that no request meets a closed store.
	nodeCtx, stopNode := context.WithCancel(context.WithoutCancel(ctx))
	group, serverCtx := errgroup.WithContext(ctx)
	serverCtx, stopServer := context.WithCancel(serverCtx)
	group.Go(func() error { return member.Run(nodeCtx) })
	group.Go(func() error { return member.WaitForUpgrade(serverCtx) })
	group.Go(func() error {
		defer stopServer()
		member.WaitForRollback(serverCtx)
		return nil
	})
	group.Go(func() error {
		defer stopNode()
		return server.Run(serverCtx)
	})
	return group.Wait()
}

func newAPIConfig(settings *config.Node, environment Environment) api.Config {
	return api.Config{
		ListenAddress:      settings.APIListen,
		Logger:             environment.Logger,
		TokenFile:          settings.TokenFile,
		ReadTokenFile:      settings.ReadTokenFile,
		AuditDirectory:     filepath.Join(settings.DataDirectory, audit.DirectoryName),
		TLSCertificateFile: settings.TLSCertificateFile,
		TLSKeyFile:         settings.TLSKeyFile,
	}
}
