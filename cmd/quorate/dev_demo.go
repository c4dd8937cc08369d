package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

const demoProofName = "demo-proof.json"

// demo runs the commands that a user would, in the cluster's directory, and prints each before its output.
type demo struct {
	cluster    *localcluster.Cluster
	executable string
	output     io.Writer
}

// runSteps publishes a bulletin at the first node, fetches it from the last, stops the cluster and verifies the proof.
func (d demo) runSteps(ctx context.Context) error {
	receiver := d.cluster.NodeCount - 1
	senderName, receiverName := localcluster.FormatMemberName(0), localcluster.FormatMemberName(receiver)
	senderConfig, receiverConfig := localcluster.GetConfigPath("", 0), localcluster.GetConfigPath("", receiver)
	id := "halt-" + client.GenerateID()[:8] // A reused cluster has the bulletins of earlier runs.

	fmt.Fprintf(d.output, "\n1. %s publishes a bulletin.\n", senderName)
	if err := d.runCommand(ctx, "publish", "--config", senderConfig, "--id", id, "--topic", "halt", "XYZ halted"); err != nil {
		return err
	}
	sequence, err := d.waitForDelivery(ctx, receiver, id)
	if err != nil {
		return fmt.Errorf("wait for bulletin %s at %s: %w", id, receiverName, err)
	}
	fmt.Fprintf(d.output, "\n2. %s has delivered it with the same interval, and has its proof.\n", receiverName)
	get := []string{"get", "--config", receiverConfig, senderName, strconv.FormatUint(sequence, 10)}
	if err := d.runCommand(ctx, get...); err != nil {
		return err
	}
	if err := d.saveOutput(ctx, demoProofName, append(get, "--proof")...); err != nil {
		return err
	}
	d.cluster.Stop()
	fmt.Fprintln(d.output, "\n3. With all nodes stopped, an auditor checks the proof against the roster.")
	if err := d.runCommand(ctx, "verify", "--roster", config.RosterName, demoProofName); err != nil {
		return err
	}
	fmt.Fprintln(d.output, "\nTo keep a cluster running and try more, run this command without --demo.")
	return nil
}

// waitForDelivery returns the sequence of the bulletin called id once the node at index has delivered it.
func (d demo) waitForDelivery(ctx context.Context, index int, id string) (uint64, error) {
	const timeout, pollInterval = time.Minute, 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	tokens, err := keyfile.ReadTokens(filepath.Join(localcluster.GetNodeDirectory(d.cluster.Directory, index), keyfile.TokenName))
	if err != nil {
		return 0, err
	}
	receiver, err := client.New(client.Config{URL: d.cluster.GetAPIURL(index), Token: tokens[0], AllowStale: true})
	if err != nil {
		return 0, err
	}
	for ; ; time.Sleep(pollInterval) {
		page, err := receiver.GetPage(ctx, client.Query{Sender: localcluster.FormatMemberName(0), ID: id}, "")
		if err != nil {
			return 0, err
		}
		if len(page.Records) > 0 {
			return page.Records[0].Sequence, nil
		}
	}
}

func (d demo) runCommand(ctx context.Context, arguments ...string) error {
	fmt.Fprintf(d.output, "$ quorate %s\n", terminal.JoinForShell(arguments))
	return d.runProcess(ctx, d.output, arguments)
}

// saveOutput is runCommand with the standard output redirected to a file in the cluster's directory.
func (d demo) saveOutput(ctx context.Context, fileName string, arguments ...string) error {
	fmt.Fprintf(d.output, "$ quorate %s > %s\n", terminal.JoinForShell(arguments), fileName)
	file, err := os.Create(filepath.Join(d.cluster.Directory, fileName))
	if err != nil {
		return err
	}
	defer file.Close()
	return d.runProcess(ctx, file, arguments)
}

func (d demo) runProcess(ctx context.Context, output io.Writer, arguments []string) error {
	process := exec.CommandContext(ctx, d.executable, arguments...)
	process.Dir, process.Stdout, process.Stderr = d.cluster.Directory, output, os.Stderr
	// QUORATE_* variables would give the command another node's URL or token.
	process.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "QUORATE_") })
	if err := process.Run(); err != nil {
		return fmt.Errorf("quorate %s: %w", arguments[0], err)
	}
	return nil
}
