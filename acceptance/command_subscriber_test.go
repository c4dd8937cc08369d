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
	printed           map[reference]bool
}

func newCommandSubscriber(t *testing.T, stopSignal syscall.Signal, topic string) *commandSubscriber {
	t.Helper()
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	return &commandSubscriber{newSubscriber(), stopSignal, topic, cursorPath, map[reference]bool{}}
}

func (s *commandSubscriber) String() string {
	return fmt.Sprintf("the command with topic %q and signal %d", s.topic, s.stopSignal)
}

// followNode runs the command against n for a few seconds.
func (s *commandSubscriber) followNode(ctx context.Context, t *testing.T, h *history, n *node) {
	t.Helper()
	command := newCommand(ctx, t, "subscribe", "--json", "--allow-loss", "--cursor-file", s.cursorPath, "--topic", s.topic,
		"--url", n.url, "--token-file", n.getPath("api-token"))
	var stderr strings.Builder
	command.Stderr, command.SysProcAttr = &stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	stdout, err := command.StdoutPipe()
	if err != nil || command.Start() != nil {
		return // checkFinalState fails if the command never runs
	}
	sendSignal := func() { _ = command.Process.Signal(s.stopSignal) } // it exits by itself if n is down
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
