package transport

import (
	"bytes"
	"io"
	"os"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func withScratchFiles(t *testing.T) nodeOption {
	t.Helper()
	directory := t.TempDir()
	return func(config *Config, _ *limits) {
		config.CreateScratchFile = func(int64) (disk.File, error) {
			file, err := os.CreateTemp(directory, "")
			if err != nil {
				return nil, err
			}
			defer os.Remove(file.Name())
			defer file.Close()
			return disk.OS.OpenReadWrite(file.Name())
		}
	}
}

// Each faulty peer has been idle, and sends all but the last byte of a message. No timeout ends those transfers, so
// the honest messages wait for none. The test is not parallel, since it measures the process's memory.
func TestFirstTransfersOfFaultyPeersDelayNoBlockBeyondItsLifetime(t *testing.T) {
	group := testroster.NewGroup(61)
	withoutTimeouts := withLimits(func(limits *limits) { limits.fastFrameTimeout, limits.slowFrameTimeout = time.Hour, time.Hour })
	receiver := startNode(t, group, 0, withoutLiveness, withoutTimeouts, withScratchFiles(t))
	if waitTime := receiver.limits.budgetTimeout; waitTime >= group.Limits.BlockLifetime/10 {
		t.Errorf("budgetTimeout is %s, expected less than a tenth of %s", waitTime, group.Limits.BlockLifetime)
	}
	honest := startNode(t, group, 60, withoutLiveness, withAddress(0, receiver.GetListenAddress()))
	frame := append(appendMessageHeader(nil, MaxMessageSize), generateMessage(1, MaxMessageSize)[1:]...)
	initialBytes := measureLiveMemory()
	for member := 1; member <= faultyMemberCount; member++ {
		stream := dialAsMember(t, group, member, receiver)
		go stream.Write(frame) //nolint:errcheck // The end of the test closes stream.
	}
	waitUntil(t, "all transfers have begun", func() bool {
		return receiver.scratch.totalBytes.Load() == (faultyMemberCount-fastMessageCount)*MaxMessageSize
	})
	if actual, limit := measureLiveMemory()-initialBytes, fastBudgetBytes+MaxMessageSize; actual > limit {
		t.Errorf("memory grew by %d bytes, expected at most %d", actual, limit)
	}
	requireDelivery(t, honest, receiver, generateMessage(2, MaxMessageSize))
	receiver.peers[60].history.lastSlowTransfer.Store(new(time.Now()))
	requireDelivery(t, honest, receiver, generateMessage(3, 2<<20+1))
	if receiver.stop(); receiver.scratch.totalBytes.Load() != 0 {
		t.Errorf("scratch files have %d bytes after the stop, expected 0", receiver.scratch.totalBytes.Load())
	}
}

// Each faulty peer has requested a longest chain of locks. The test is not parallel, since it measures the process's memory.
func TestUnreadLargeMessagesHoldBoundedMemory(t *testing.T) {
	const messageSize = 7 << 20
	group := testroster.NewGroup(61)
	sender := startNode(t, group, 0, withoutLiveness, withScratchFiles(t))
	honest := startNode(t, group, 60, withoutLiveness, withAddress(0, sender.GetListenAddress()))
	initialBytes := measureLiveMemory()
	var lastStream io.Reader
	for member := 1; member <= faultyMemberCount; member++ {
		lastStream = dialAsMember(t, group, member, sender)
		waitUntil(t, "Send accepts the message", func() bool { return sender.Send(member, generateMessage(1, messageSize)) })
	}
	limit := maxTotalQueueBytes + sender.overflows.maxResidentBytes + MaxMessageSize
	if actual := measureLiveMemory() - initialBytes; actual > limit {
		t.Errorf("memory grew by %d bytes, expected at most %d", actual, limit)
	}
	requireDelivery(t, sender, honest, generateMessage(2, MaxMessageSize))

	expected := append(appendMessageHeader(nil, messageSize), generateMessage(1, messageSize)...)
	var received []byte
	for chunk := make([]byte, 1<<20); !bytes.HasSuffix(received, expected); {
		count, err := lastStream.Read(chunk)
		requireNoError(t, err)
		received = append(received, chunk[:count]...)
	}
	sender.stop()
	waitUntil(t, "the scratch files are closed", func() bool { return sender.scratch.totalBytes.Load() == 0 })
}

func TestOverflowMessageForSeveralPeersCountsOnce(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(61)
	sender, message := startNode(t, group, 0, withoutLiveness), make([]byte, MaxMessageSize)
	for member := 1; member <= faultyMemberCount; member++ {
		dialAsMember(t, group, member, sender)
		sender.waitForLink(t, member, true)
		if !sender.Send(member, message) {
			t.Fatalf("the empty queue of member %d refused the shared message", member)
		}
	}
}
