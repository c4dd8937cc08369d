package acceptance

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// commandSubscriber runs `quorate subscribe` repeatedly with one cursor file, and ends each run with stopSignal.
type commandSubscriber struct {
	*subscriber
	stopSignal        syscall.Signal
	topic, cursorPath string
	// rosterPath is empty if the command trusts its nodes.
	rosterPath string
	printed    map[reference]bool
}

func newCommandSubscriber(t *testing.T, stopSignal syscall.Signal, topic string) *commandSubscriber {
	t.Helper()
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	return &commandSubscriber{newSubscriber(), stopSignal, topic, cursorPath, "", map[reference]bool{}}
}

func (s *commandSubscriber) String() string {
	return fmt.Sprintf("the command with topic %q, roster %q and signal %d", s.topic, s.rosterPath, s.stopSignal)
}

// followNodes runs the command against nodes for a few seconds.
func (s *commandSubscriber) followNodes(ctx context.Context, t *testing.T, h *history, nodes ...*node) {
	t.Helper()
	arguments := []string{"subscribe", "--json", "--allow-loss", "--cursor-file", s.cursorPath}
	if s.topic != "" {
		arguments = append(arguments, "--topic", s.topic)
	}
	if s.rosterPath != "" {
		arguments = append(arguments, "--roster", s.rosterPath)
	}
	for _, n := range nodes {
		arguments = n.addConnectionFlags(arguments...)
	}
	command := newCommand(ctx, t, arguments...)
	var stderr strings.Builder
	command.Stderr, command.SysProcAttr = &stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	stdout, err := command.StdoutPipe()
	if err != nil || command.Start() != nil {
		return // checkFinalState fails if the command never runs
	}
	sendSignal := func() { _ = command.Process.Signal(s.stopSignal) } // it exits by itself if nodes are down
	defer time.AfterFunc(500*time.Millisecond+rand.N(8*time.Second), sendSignal).Stop()
	reader := bufio.NewReader(stdout)
	data, err := reader.ReadBytes('\n')
	for ; err == nil; data, err = reader.ReadBytes('\n') {
		s.checkLine(h, data)
	}
	_ = command.Wait() // reports the signal or the exit code
	hasPartialLine := len(data) > 0 && s.stopSignal != syscall.SIGKILL && ctx.Err() == nil
	if exitCode := command.ProcessState.ExitCode(); exitCode > 1 || hasPartialLine {
		h.addViolation("subscribe: %v has exit code %d after the partial line %.100q: %s", s, exitCode, data, &stderr)
	}
}

// checkLine allows repeats only after SIGKILL.
func (s *commandSubscriber) checkLine(h *history, data []byte) {
	var line streamLine
	if json.Unmarshal(data, &line) != nil || line.Body == nil || s.topic != "" && line.Topic != s.topic {
		h.addViolation("subscribe: %v printed %.400s", s, data)
		return
	}
	h.addRecord(line.record)
	isAllowedRepeat := s.stopSignal == syscall.SIGKILL && s.printed[line.reference]
	if previous := s.advanceSequence(line.reference); line.Sequence <= previous && !isAllowedRepeat {
		h.addViolation("subscribe: %v printed %v after sequence %d", s, line.reference, previous)
	}
	s.printed[line.reference] = true
}

// checkOmissions reports the matching records that the command skipped. All clients must have stopped.
func (s *commandSubscriber) checkOmissions(h *history) {
	for r, observed := range h.observations {
		if (s.topic == "" || observed.record.Topic == s.topic) && s.hasReceived(r) && !s.printed[r] {
			h.addViolation("subscribe: %v skipped %v", s, r)
		}
	}
}
