package staging

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/version"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// refreshPeriod bounds the time until a node notices a staged program.
const refreshPeriod = time.Second

// checkLifetime is how long a passed check counts. The settings, keys and tokens that it reads can change at any time.
const checkLifetime = 5 * time.Second

// State is the result of the checks of a staged program.
type State struct {
	Program
	Release string
	// Err is why the program cannot replace this process.
	Err error
	// hasValidDigest, like errChanged, keeps the file from being read again while it stays the same.
	hasValidDigest bool
	// checkedAt is the end of the last check.
	checkedAt time.Time
}

// IsUsable reports whether a program is staged, and has passed the checks.
func (s State) IsUsable() bool { return s.Path != "" && s.Err == nil }

// Monitor checks the program that would replace this process. It is safe for concurrent use.
type Monitor struct {
	Directory string
	Logger    *slog.Logger

	// mutex serializes Refresh.
	mutex sync.Mutex
	state atomic.Pointer[State]
}

// GetState returns the result of the last Refresh, with an error if its file has changed since. It runs no program.
func (m *Monitor) GetState() (state State) {
	if last := m.state.Load(); last != nil {
		state = *last
	}
	if state.IsUsable() {
		if info, _ := os.Stat(state.Path); !state.isSameFile(info) {
			state.Err = fmt.Errorf("%s is missing or has changed", state.Path)
		}
	}
	return state
}

// Refresh selects a program as selectProgram does, and checks it unless it has passed within checkLifetime.
// A program that is due is always checked, since the node could not return from it.
func (m *Monitor) Refresh(ctx context.Context, groupProtocol uint64) State {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.GetState()
	program, err := selectProgram(m.Directory, groupProtocol)
	state := State{Program: program, Err: err}
	if previous.Path == program.Path && previous.isSameFile(program.info) {
		state = previous
	}
	hasPassed := state.IsUsable() && time.Since(state.checkedAt) < checkLifetime && state.Protocol != groupProtocol
	if program.Path != "" && !errors.Is(state.Err, errChanged) && !hasPassed {
		state.checkProgram(ctx)
		state.checkedAt = time.Now()
	}
	if ctx.Err() != nil {
		return previous
	}
	m.state.Store(&state)
	if state.Err != nil && fmt.Sprint(state.Err) != fmt.Sprint(previous.Err) {
		m.Logger.Warn("the staged binary is not usable", "error", state.Err)
	} else if state.IsUsable() && (!previous.IsUsable() || previous.Path != state.Path) {
		m.Logger.Info("a binary is staged", "protocol", state.Protocol, "release", state.Release, "path", state.Path)
	}
	return state
}

// checkProgram runs the program with the user, the sandbox and the arguments of this process, which it would inherit.
func (s *State) checkProgram(ctx context.Context) {
	if !s.hasValidDigest {
		if s.Err = s.verifyDigest(); s.Err != nil {
			return
		}
		s.hasValidDigest = true
	}
	build, err := readBuild(ctx, s.Path)
	if s.Release = build.Release; err == nil && build.Protocol != s.Protocol {
		err = fmt.Errorf("it speaks protocol %d, expected %d", build.Protocol, s.Protocol)
	}
	if err == nil {
		if _, err = runProgram(ctx, s.Path, slices.Concat(os.Args[1:], []string{"--check"})...); err != nil {
			err = fmt.Errorf("`node --check` fails: %w", err)
		}
	}
	if s.Err = nil; err != nil {
		s.Err = fmt.Errorf("%s: %w", s.Path, err)
	}
}

// DueError ends the run of a node whose group has adopted the protocol of Program. The caller then executes that.
type DueError struct{ Program }

func (e *DueError) Error() string {
	return fmt.Sprintf("the group has adopted protocol %d, which %s speaks", e.Protocol, e.Path)
}

// WaitForUpgrade returns a *DueError once the group has a later protocol whose program is usable, or nil once ctx has ended.
// getProtocol returns the group's protocol, and nil or a channel that is closed after a change of epoch.
func (m *Monitor) WaitForUpgrade(ctx context.Context, getProtocol func() (uint64, <-chan struct{})) error {
	for ctx.Err() == nil {
		protocol, changed := getProtocol()
		if state := m.Refresh(ctx, protocol); protocol > version.GetProtocol() && state.IsUsable() && state.Protocol == protocol {
			return &DueError{state.Program}
		}
		period, cancel := context.WithTimeout(ctx, wait.ComputePeriodDelay(refreshPeriod))
		wait.ForValue(period, changed)
		cancel()
	}
	return nil
}
