package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/timekeeper"
)

// constantCounter lets no budget recover.
type constantCounter struct{}

func (constantCounter) Read() time.Duration   { return time.Hour }
func (constantCounter) CountSuspends() uint64 { return 0 }

// A member that misses a prepare certificate requests the report of each peer that has it.
// With f members down, one paused peer then fails the next ballots.
func TestOnlyAFloodOfReportsPausesAPeer(t *testing.T) {
	const floodingPeer, maxCount, now = 1, 1000, evidence.Time(1e18)
	first := testroster.NewFirstEpoch(61)
	node := newStoppedNode(first.Group)
	node.counter, node.logger, node.settings = constantCounter{}, slog.New(slog.DiscardHandler), &config.Node{NodeKey: first.NodeKeys[0]}
	node.timekeeper = timekeeper.New(timekeeper.Config{
		Roster: first.Roster, Counter: node.counter, MaxRoundAge: time.Second, GetTimeFloor: func() evidence.Time { return 0 },
	})
	node.superblock = superblock.Open(superblock.Options{Directory: t.TempDir(), IsEmpty: true})
	node.closer = newCloserDriver(node, &history.Part{File: first.File, Directory: t.TempDir()})
	successor := first.NewSuccessor(nil, nil)
	terms := &evidence.ClosingTerms{Successor: successor.GetDigest(), Heads: make([]evidence.Position, first.GetMemberCount())}
	certificate := first.CertifyDigests(now, first.ComputeClosingDigest(evidence.TagClosingPrepare, terms))
	message := (&epoch.Report{Successor: successor.File, Terms: terms, Certificate: certificate}).Append(nil)
	isPaused := func(peer int) bool { return node.inboxes.budgets.IsPaused(node.counter.Read(), peer) }

	// Each peer sends its report before the seal and after the missed certificate, and once more in a rejoin's answer.
	for count := 1; count <= 3; count++ {
		for peer := 1; peer < first.GetMemberCount(); peer++ {
			if requireError(t, node.inboxes.handleMessage(peer, message), nil); isPaused(peer) {
				t.Fatalf("member %d is paused after %d reports of %d bytes", peer, count, len(message))
			}
		}
	}
	for count := 0; !isPaused(floodingPeer); count++ {
		if requireError(t, node.inboxes.handleMessage(floodingPeer, message), nil); count == maxCount {
			t.Fatalf("member %d is not paused after %d reports", floodingPeer, count)
		}
	}
}
