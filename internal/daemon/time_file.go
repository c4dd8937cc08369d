package daemon

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/timefile"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// startTimeFile publishes the time of member in time_file, if that is set, until stop is called.
func startTimeFile(ctx context.Context, settings *config.Node, environment Environment, member *node.Service) (stop func(), err error) {
	if settings.TimeFile == "" {
		return func() {}, nil
	}
	machine := cmp.Or(environment.TimeFileMachine, timefile.NewLocalMachine())
	writer, err := timefile.OpenWriter(settings.TimeFile, settings.HostClockDevice, clock.NewDrift(settings.MaxDriftPPM), machine)
	if err != nil {
		return nil, fmt.Errorf("time_file: %w", err)
	}
	if writer.Refusal != nil {
		environment.Logger.Warn("every reader of time_file refuses", "error", writer.Refusal)
	}
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer writer.Close()
		// A round can arrive with 30% of max_round_age left, and a record must follow it within that.
		for hasFailed := false; wait.ForDuration(ctx, min(settings.MaxRoundAge/8, time.Second)); {
			err := writer.RefreshRecord(ctx, member.GetNode().GetTimekeeper())
			if err != nil && !hasFailed {
				environment.Logger.Error("cannot write time_file: its readers refuse until a retry succeeds", "error", err)
			}
			hasFailed = err != nil
		}
	}()
	return func() {
		cancel()
		<-done
	}, nil
}
