// Package faultnode injects faults into a node's counter and file system, and passes on its Byzantine role. The harness
// controls them through the node process's standard input.
package faultnode

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
)

// Faults is the state of all faults in one process.
type Faults struct {
	CounterDriftPPM float64
	IsCounterFrozen bool
	IsDiskFull      bool
	IsSyncStalled   bool
	Archive         DirectoryFault
	// MaxSyncDelayMicroseconds bounds the random delay of each sync.
	MaxSyncDelayMicroseconds int64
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
	input            *os.File
	commands         *bufio.Reader
	acknowledgements io.Writer

	// mutex is held from the read of a command to its acknowledgement. lasting is the part of the last one that stays in force.
	mutex   sync.Mutex
	lasting Faults
}

// inheritedVariable passes the faults in force to the program that replaces this one.
const inheritedVariable = "QUORATE_HARNESS_FAULTS"

// NewInjector applies the first command, so that a node can start with faults in force.
// The process reports its injected disk errors in markerDirectory: see TakeMarker.
func NewInjector(commands *os.File, acknowledgements io.Writer, markerDirectory string, setRole SetRoleFunc) (*Injector, error) {
	injector := &Injector{
		Counter: NewCounter(), FS: NewFS(), setRole: setRole,
		input: commands, commands: bufio.NewReader(commands), acknowledgements: acknowledgements,
	}
	injector.FS.markerDirectory = markerDirectory
	if inherited := os.Getenv(inheritedVariable); inherited != "" {
		_, err := injector.applyFaults([]byte(inherited))
		return injector, err
	}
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

// HandOver leaves all further commands, and the faults in force, to the program that this process executes next.
func (i *Injector) HandOver() error {
	i.mutex.Lock()
	text, err := json.Marshal(i.lasting)
	return errors.Join(err, os.Setenv(inheritedVariable, string(text)))
}

func (i *Injector) applyCommand() error {
	// A read could take a command from the next program. The harness sends one at a time, so commands buffers no other.
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(i.input.Fd()), Events: unix.POLLIN}}, -1)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	line, err := i.commands.ReadBytes('\n')
	if err != nil {
		return fmt.Errorf("read faults from standard input: %w", err)
	}
	faults, err := i.applyFaults(line)
	if err == nil {
		_, err = i.acknowledgements.Write([]byte{'\n'})
	}
	if err != nil || !faults.ShouldCutPower {
		return err
	}
	return syscall.Kill(os.Getpid(), syscall.SIGKILL)
}

func (i *Injector) applyFaults(text []byte) (faults Faults, err error) {
	if err := json.Unmarshal(text, &faults); err != nil {
		return faults, fmt.Errorf("parse faults: %w", err)
	}
	i.lasting = faults
	i.lasting.ShouldFailSync, i.lasting.ShouldReveal = false, false
	if err := i.setRole(faults.Role, faults.ShouldReveal); err != nil {
		return faults, err
	}
	if faults.IsCounterFrozen {
		i.Counter.SetRate(0)
	} else {
		i.Counter.SetRate(1 + faults.CounterDriftPPM/1e6)
	}
	i.FS.SetMaxSyncDelay(time.Duration(faults.MaxSyncDelayMicroseconds) * time.Microsecond)
	i.FS.SetFull(faults.IsDiskFull)
	i.FS.directoryFault.Store(&faults.Archive)
	if faults.ShouldFailSync {
		i.FS.FailNextSync()
	}
	if faults.ShouldCutPower {
		if err := i.FS.CutPower(); err != nil {
			return faults, err
		}
	}
	i.FS.SetSyncStalled(faults.IsSyncStalled) // after the power is cut, so that no stalled sync completes
	return faults, nil
}
