package sim

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// runStalledConfirmation pauses all members for stallTime when a confirmation certificate leaves. It returns the delivery and its time.
func runStalledConfirmation(t *testing.T, stallTime time.Duration) (evidence.Delivery, evidence.Time) {
	t.Helper()
	s, isConfirming := startHealthySimulation(4), false
	s.observeTraffic = func(_ *host, message wire.Message) {
		if block, isBlock := message.(*wire.Block); isBlock {
			isConfirming = len(block.Confirmations) > 0
		} else if isConfirming && message.GetKind() == wire.KindCertificate {
			for _, stalled := range s.hosts {
				stalled.pausedUntil = s.elapsed + stallTime
			}
		}
	}
	s.requireDelivery(t, s.hosts[:1], 2*stallTime+time.Second)
	last := s.hosts[0].disk.deliveries[len(s.hosts[0].disk.deliveries)-1]
	return last, s.checker.deliveredAt[last.Ready.Sender][last.Ready.Height-1]
}

// checkRelease judges both runs: a quorum held the link by the release time. No proof can bound the delivery.
func TestStallAfterTheConfirmationLeavesTheProofUnchanged(t *testing.T) {
	const stallTime = 19 * time.Second
	prompt, promptAt := runStalledConfirmation(t, 0)
	stalled, stalledAt := runStalledConfirmation(t, stallTime)
	if prompt.Certificate.Digest != stalled.Certificate.Digest {
		t.Errorf("the confirmations are %s and %s, expected equal ones", prompt.Certificate.Digest, stalled.Certificate.Digest)
	}
	if delay := time.Duration(stalledAt - promptAt); delay < stallTime-time.Second || delay > stallTime+time.Second {
		t.Errorf("the stall delays the first delivery by %s, expected about %s", delay, stallTime)
	}
}

// runHeldConfirmation publishes while no member is live, since none learns of another's progress. That lasts until
// holdTime after the confirmation certificate has left. It returns the delivery and its time.
func runHeldConfirmation(t *testing.T, holdTime time.Duration) (evidence.Delivery, evidence.Time) {
	t.Helper()
	s, isConfirming, outageEnd := startHealthySimulation(4), false, time.Hour
	s.dropsMessage = func(_ *host, _ int, message wire.Message) bool {
		return s.elapsed < outageEnd && (message.GetKind() == wire.KindProgress || message.GetKind() == wire.KindHeads)
	}
	if s.runFor(s.roster.ComputeMaxLag() + time.Second); slices.ContainsFunc(s.hosts, (*host).isCurrent) {
		t.Fatal("a member is current without a poll")
	}
	s.observeTraffic = func(_ *host, message wire.Message) {
		if block, isBlock := message.(*wire.Block); isBlock {
			isConfirming = len(block.Confirmations) > 0
		} else if isConfirming && message.GetKind() == wire.KindCertificate {
			outageEnd = min(outageEnd, s.elapsed+holdTime)
		}
	}
	s.requireDelivery(t, s.hosts[:1], holdTime+time.Second)
	last := s.hosts[0].disk.deliveries[len(s.hosts[0].disk.deliveries)-1]
	return last, s.checker.deliveredAt[last.Ready.Sender][last.Ready.Height-1]
}

// checkRelease judges both runs, which differ only after the proof's last signature.
func TestHoldAfterTheConfirmationLeavesTheProofUnchanged(t *testing.T) {
	const holdTime = 19 * time.Second
	prompt, promptAt := runHeldConfirmation(t, 0)
	held, heldAt := runHeldConfirmation(t, holdTime)
	if !reflect.DeepEqual(prompt.Certificate, held.Certificate) {
		t.Errorf("the confirmations are %+v and %+v, expected equal ones", prompt.Certificate, held.Certificate)
	}
	if delay := time.Duration(heldAt - promptAt); delay < holdTime-time.Second || delay > holdTime+time.Second {
		t.Errorf("the hold delays the first delivery by %s, expected about %s", delay, holdTime)
	}
}
