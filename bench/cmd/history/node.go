package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/process"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// node is one member of the cluster, and its two kinds of client.
type node struct {
	settings                                  *config.Node
	executable, configPath, timeSource, token string
	extraArguments                            []string
	// process is nil before the first start.
	process *process.Process
}

func loadNode(executable, configPath, timeSource string) (*node, error) {
	settings, err := config.LoadNode(configPath, nil)
	if err != nil {
		return nil, err
	}
	tokens, err := keyfile.ReadTokens(settings.TokenFile)
	if err != nil {
		return nil, err
	}
	return &node{settings: settings, executable: executable, configPath: configPath, timeSource: timeSource, token: tokens[0]}, nil
}

func (n *node) getLogPath() string { return filepath.Join(filepath.Dir(n.configPath), "node.log") }

func (n *node) startProcess() (err error) {
	n.process, err = process.Start(process.Command{
		// The catch-up is measured in full, which a start from a checkpoint would skip.
		Arguments: append(
			[]string{n.executable, "node", "--config", n.configPath, "--time-source", n.timeSource, "--catch-up-limit", "0"},
			n.extraArguments...),
		LogPath: n.getLogPath(), HandleCrash: func(*os.ProcessState) {}, // the next request reports it
	})
	return err
}

func (n *node) killProcess() {
	if n.process != nil {
		n.process.Kill()
	}
}

// waitForPath returns once path answers with status 200.
func (n *node) waitForPath(ctx context.Context, path string) error {
	const pollInterval = 5 * time.Millisecond
	wait.ForCondition(ctx, pollInterval, func() bool { return n.process.HasExited() || n.readPath(ctx, path, discardOutput) == nil })
	if n.process.HasExited() {
		log, err := os.ReadFile(n.getLogPath())
		return errors.Join(fmt.Errorf("node %d has exited: %s", n.settings.Self, log[max(0, len(log)-2000):]), err)
	}
	return ctx.Err()
}

func discardOutput(output io.Reader) error {
	_, err := io.Copy(io.Discard, output)
	return err
}

// readPath passes the body of a successful GET to consume.
func (n *node) readPath(ctx context.Context, path string, consume func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.settings.APIListen+path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+n.token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		problem, _ := io.ReadAll(response.Body) // the status is reported without it
		return fmt.Errorf("GET %s: status is %s, expected 200: %s", path, response.Status, problem)
	}
	return consume(response.Body)
}

// runCommand passes the standard output of a quorate command for this node to consume.
func (n *node) runCommand(ctx context.Context, arguments []string, consume func(io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var errorOutput strings.Builder
	command := exec.CommandContext(ctx, n.executable, arguments...)
	command.Env, command.Stderr = []string{"QUORATE_CONFIG=" + n.configPath}, &errorOutput
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	if err = consume(output); err != nil {
		cancel()
	}
	if err = errors.Join(err, command.Wait()); err != nil {
		return fmt.Errorf("quorate %s: %w: %s", strings.Join(arguments, " "), err, errorOutput.String())
	}
	return nil
}

// evictPageCache makes the next reads of the node's data directory go to the disk.
func (n *node) evictPageCache() {
	entries, _ := os.ReadDir(n.settings.DataDirectory) // a missing directory has nothing cached
	for _, entry := range entries {
		if file, err := os.Open(filepath.Join(n.settings.DataDirectory, entry.Name())); err == nil { // the node deletes merged files
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // it fails only for a pipe
			file.Close()
		}
	}
}

func (n *node) formatPeakRSS() (string, error) {
	_, peakRSSBytes, err := process.ReadUsage(n.process.GetID())
	return fmt.Sprintf("%d MiB", peakRSSBytes>>20), err
}
