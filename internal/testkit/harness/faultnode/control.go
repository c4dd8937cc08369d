// Package faultnode injects faults into a node's counter and file system, and passes on its Byzantine role. The harness
// controls them through the node process's standard input.
package faultnode

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
)

// Faults is the state of all faults in one process.
type Faults struct {
	CounterDriftPPM float64
	IsCounterFrozen bool
	IsDiskFull      bool
	IsSyncStalled   bool
	// ShouldFailSync makes the next sync of written data fail and lose that data.
	ShouldFailSync bool
	// ShouldCutPower reverts all unsynced writes and kills the process.
	ShouldCutPower bool
	Role           scenario.Role
	// ShouldReveal makes a Byzantine behavior hand out the certificate that it hides.
	ShouldReveal bool
}

// Controller is the harness's end of the control channel: one JSON line for each
// Faults, and one byte back once they are in force.
type Controller struct {
	Commands         io.Writer
	Acknowledgements io.Reader
}

// SetFaults returns once the process has applied faults.
func (c Controller) SetFaults(faults Faults) error {
	line, err := json.Marshal(faults)
	if err == nil {
		_, err = c.Commands.Write(append(line, '\n'))
	}
	if err == nil {
		_, err = io.ReadFull(c.Acknowledgements, make([]byte, 1))
	}
	return err
}

// SetRoleFunc applies Faults.Role and Faults.ShouldReveal.
type SetRoleFunc func(role scenario.Role, shouldReveal bool) error

// Injector is the node's end of the control channel.
type Injector struct {
	Counter *Counter
	FS      *FS

	setRole          SetRoleFunc
	commands         *bufio.Reader
	acknowledgements io.Writer
}

// NewInjector applies the first command, so that a node can start with faults in force.
// The process reports its injected disk errors in markerDirectory: see TakeMarker.
func NewInjector(commands io.Reader, acknowledgements io.Writer, markerDirectory string, setRole SetRoleFunc) (*Injector, error) {
	injector := &Injector{
		Counter: NewCounter(), FS: NewFS(), setRole: setRole, commands: bufio.NewReader(commands), acknowledgements: acknowledgements,
	}
	injector.FS.markerDirectory = markerDirectory
	return injector, injector.applyCommand()
}

// Run applies commands until the control channel fails.
func (i *Injector) Run() error {
	for {
		if err := i.applyCommand(); err != nil {
			return err
		}
	}
}

func (i *Injector) applyCommand() error {
	var faults Faults
	line, err := i.commands.ReadBytes('\n')
	if err == nil {
		err = json.Unmarshal(line, &faults)
	}
	if err != nil {
		return fmt.Errorf("read faults from standard input: %w", err)
	}
	if err := i.setRole(faults.Role, faults.ShouldReveal); err != nil {
		return err
	}
	if faults.IsCounterFrozen {
		i.Counter.SetRate(0)
	} else {
		i.Counter.SetRate(1 + faults.CounterDriftPPM/1e6)
	}
	i.FS.SetFull(faults.IsDiskFull)
	if faults.ShouldFailSync {
		i.FS.FailNextSync()
	}
	if faults.ShouldCutPower {
		if err := i.FS.CutPower(); err != nil {
			return err
		}
	}
	i.FS.SetSyncStalled(faults.IsSyncStalled) // after the power is cut, so that no stalled sync completes
	if _, err := i.acknowledgements.Write([]byte{'\n'}); err != nil || !faults.ShouldCutPower {
		return err
	}
	return syscall.Kill(os.Getpid(), syscall.SIGKILL)
}
