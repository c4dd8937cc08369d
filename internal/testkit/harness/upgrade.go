package harness

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/staging"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// ProtocolVariable in the environment of HarnessBinary sets the peer protocol that it speaks.
const ProtocolVariable = "QUORATE_HARNESS_PROTOCOL"

// upgradeDirectoryName is the default upgrade_dir.
const upgradeDirectoryName = "upgrade"

// lateStagingDelay is how long after the adoption the targets of an upgrade stage its program.
const lateStagingDelay = time.Second

// upgradeProtocol returns once a member has sealed the epoch in favor of the next protocol. The targets stage it only afterwards.
func (r *runner) upgradeProtocol(ctx context.Context, targets []int) error {
	if err := r.rosters.tasks.Wait(); err != nil {
		return err
	}
	current := cmp.Or(r.rosters.adopted, r.rosterFile).Roster
	protocol := current.GetProtocol() + 1
	program, err := r.createProgram(protocol)
	if err != nil {
		return err
	}
	if err := r.stageProgram(ctx, program, func(member int) bool { return !slices.Contains(targets, member) }); err != nil {
		return err
	}
	limited, cancel := context.WithTimeout(ctx, r.plan.Timeout.Duration)
	defer cancel()
	var exchange history.Exchange
	if !wait.ForCondition(limited, pollInterval, func() bool {
		if serving := r.listServingMembers(); len(serving) > 0 {
			exchange = serving[0].observer.ApplyUpgrade(limited, protocol)
		}
		return exchange.StatusCode == http.StatusOK || exchange.StatusCode == http.StatusGatewayTimeout
	}) {
		return fmt.Errorf("no member took protocol %d within timeout %s: the last answer was %d %s",
			protocol, r.plan.Timeout, exchange.StatusCode, exchange.ProblemCode)
	}
	change := history.RosterChange{
		Span: timeline.Span{Start: exchange.Span.Start}, Epoch: current.Epoch + 1, MemberCount: current.GetMemberCount(),
	}
	r.rosters.tasks.Go(func() error {
		ctx, cancel := context.WithTimeout(ctx, r.plan.Timeout.Duration)
		defer cancel()
		if err := r.waitForAdoption(ctx, change.Epoch); err != nil {
			return err
		} else if actual := r.rosters.adopted.Roster.GetProtocol(); actual != protocol {
			return fmt.Errorf("epoch %d has protocol %d, expected %d", change.Epoch, actual, protocol)
		}
		if len(targets) > 0 && wait.ForDuration(ctx, lateStagingDelay) {
			if err := r.stageProgram(ctx, program, func(member int) bool { return slices.Contains(targets, member) }); err != nil {
				return err
			}
		}
		r.waitForEpoch(ctx, change)
		return nil
	})
	return nil
}

// createProgram returns UpgradeBinary, or else the path of a script that runs HarnessBinary with protocol.
func (r *runner) createProgram(protocol uint64) (string, error) {
	if r.UpgradeBinary != "" {
		return r.UpgradeBinary, nil
	}
	path, quoted := filepath.Join(r.Directory, "next-protocol"), strings.ReplaceAll(r.HarnessBinary, "'", `'\''`)
	return path, os.WriteFile(path, fmt.Appendf(nil, "#!/bin/sh\n%s=%d exec '%s' \"$@\"\n", ProtocolVariable, protocol, quoted), 0o600)
}

// stageProgram repeats a failed attempt: a process that starts at the same time can hold the new file open for a moment.
func (r *runner) stageProgram(ctx context.Context, program string, isSelected func(member int) bool) (err error) {
	ctx, cancel := context.WithTimeout(ctx, r.plan.Timeout.Duration)
	defer cancel()
	for _, m := range r.members {
		if isSelected(m.index) && !wait.ForCondition(ctx, pollInterval, func() bool {
			_, _, err = staging.Stage(ctx, m.getPath(upgradeDirectoryName), program, 0)
			return err == nil
		}) {
			return cmp.Or(err, ctx.Err())
		}
	}
	return nil
}
