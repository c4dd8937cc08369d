package daemon

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/internal/api"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/follower"
	"github.com/hillcrest-clearing/quorate/internal/staging"
)

func runFollower(ctx context.Context, settings *config.Node, environment Environment) (err error) {
	opened, err := follower.Open(settings, environment.Counter, environment.Logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, opened.Close()) }()
	apiConfig := newAPIConfig(settings, environment)
	apiConfig.Follower = opened
	server, err := api.NewServer(apiConfig)
	if err != nil {
		return err
	}
	environment.Logger.Info("follower started", "api", server.GetAddress(), "roster", settings.Roster.GetDigest())
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer stop()
		opened.Run(ctx)
		return nil
	})
	group.Go(func() error {
		staged := &staging.Monitor{Directory: settings.UpgradeDirectory, Logger: environment.Logger}
		return staged.WaitForUpgrade(ctx, func() (uint64, <-chan struct{}) { return opened.GetRoster().GetProtocol(), nil })
	})
	group.Go(func() error { return server.Run(ctx) })
	return group.Wait()
}
