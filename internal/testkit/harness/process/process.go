// Package process runs node processes that never outlive the harness.
package process

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/faultnode"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// Command describes a process.
type Command struct {
	// Arguments starts with the executable.
	Arguments []string
	// LogPath is the file to which the output is appended.
	LogPath string
	// NodeCount is the number of nodes on this machine.
	NodeCount int
	// Faults are in force from the start. It is nil for a process without a control channel.
	Faults *faultnode.Faults
	// HandleCrash is called if the process exits without being told to.
	HandleCrash func(state *os.ProcessState)
}

// Process is a started Command.
type Process struct {
	command    *exec.Cmd
	controller *faultnode.Controller
	isStopping atomic.Bool
	exited     chan struct{}
}

// Start starts command.
func Start(command Command) (*Process, error) {
	log, err := os.OpenFile(command.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	process := &Process{command: exec.Command(command.Arguments[0], command.Arguments[1:]...), exited: make(chan struct{})}
	process.command.Stderr = log
	process.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if command.Faults == nil {
		process.command.Stdout = log
	} else if err := process.openControlChannel(); err != nil {
		return nil, err
	}
	start := func() error { return localcluster.StartNode(process.command, command.NodeCount) }
	if err := runOnSpawnThread(start); err != nil {
		return nil, err
	}
	go func() {
		_ = process.command.Wait() // ProcessState holds the result
		if !process.isStopping.Load() {
			command.HandleCrash(process.command.ProcessState)
		}
		close(process.exited)
	}()
	if command.Faults != nil {
		process.SetFaults(*command.Faults)
	}
	return process, nil
}

func (p *Process) openControlChannel() error {
	commands, inputErr := p.command.StdinPipe()
	acknowledgements, outputErr := p.command.StdoutPipe()
	p.controller = &faultnode.Controller{Commands: commands, Acknowledgements: acknowledgements}
	return errors.Join(inputErr, outputErr)
}

// SetFaults returns once faults are in force, or the process has exited. It does nothing
// without a control channel. The process must not be paused.
func (p *Process) SetFaults(faults faultnode.Faults) {
	if faults.ShouldCutPower {
		p.isStopping.Store(true)
	}
	if p.controller != nil {
		_ = p.controller.SetFaults(faults) // fails only if the process has exited, which HandleCrash reports
	}
}

// HasExited reports whether the process has ended.
func (p *Process) HasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *Process) sendSignal(signal syscall.Signal) {
	_ = p.command.Process.Signal(signal) // fails only if the process has exited
}

// Pause returns once every thread of the process has stopped.
func (p *Process) Pause() {
	p.sendSignal(syscall.SIGSTOP)
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR) && !p.HasExited(); {
		err = unix.Waitid(unix.P_PID, p.command.Process.Pid, nil, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	}
}

// Resume continues a paused process.
func (p *Process) Resume() { p.sendSignal(syscall.SIGCONT) }

// Throttle stops the process for percent of each period, until ctx ends. All processes of a machine stop together,
// as they do when its hypervisor withholds the processor.
func (p *Process) Throttle(ctx context.Context, percent int) {
	const period = 100 * time.Millisecond
	for wait.ForDuration(ctx, time.Until(time.Now().Truncate(period).Add(period))) {
		p.sendSignal(syscall.SIGSTOP)
		wait.ForDuration(ctx, period*time.Duration(percent)/100)
		p.Resume()
	}
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	p.isStopping.Store(true)
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}

// Terminate sends SIGTERM, and returns an error unless the process exits with 0 within timeout.
func (p *Process) Terminate(timeout time.Duration) error {
	if p.HasExited() {
		return nil
	}
	p.isStopping.Store(true)
	p.sendSignal(syscall.SIGTERM)
	select {
	case <-p.exited:
	case <-time.After(timeout):
		p.Kill()
		return fmt.Errorf("the process was still running %s after SIGTERM", timeout)
	}
	if !p.command.ProcessState.Success() {
		return fmt.Errorf("the process ended with %q after SIGTERM, expected exit status 0", p.command.ProcessState)
	}
	return nil
}

// GetID returns the process id.
func (p *Process) GetID() int { return p.command.Process.Pid }
