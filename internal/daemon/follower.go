package daemon

import (
	"context"
	"errors"
	"sync"

	"github.com/hillcrest-clearing/quorate/internal/api"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/follower"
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
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	tasks.Go(func() {
		defer stop()
		opened.Run(ctx)
	})
	return server.Run(ctx)
}
