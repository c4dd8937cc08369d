//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The relay is honest, and runs throughout. Once the faulty members withhold their votes, each cycle needs the paused voter.
func TestFaultyMembersEndNoHonestTermAtAShortStall(t *testing.T) {
	t.Parallel()
	const stallTime, observedTime = 50 * time.Millisecond, 300 * time.Millisecond
	f, _ := startFailoverTrial(t)
	observer, paused := f.senders[0], f.senders[len(f.senders)/2]
	countChanges := func(pauseTime time.Duration) uint64 {
		initialCount := observer.getCounters().TermChanges
		paused.pausedUntil = f.elapsed + pauseTime
		f.runFor(observedTime)
		return observer.getCounters().TermChanges - initialCount
	}
	if count := countChanges(stallTime); count > 0 {
		t.Fatalf("%d changes of relay while all members vote, expected 0", count)
	}
	faulty := slices.DeleteFunc(slices.Clone(f.hosts), func(h *host) bool { return slices.Contains(f.senders, h) || h == f.getRelayHost() })
	if len(faulty) != f.roster.GetFaultBound() {
		t.Fatalf("%d faulty members besides the relay, expected %d", len(faulty), f.roster.GetFaultBound())
	}
	f.dropsMessage = func(from *host, _ int, message wire.Message) bool {
		return message.GetKind() == wire.KindVote && slices.Contains(faulty, from)
	}
	if count := countChanges(0); count > 0 {
		t.Fatalf("%d changes of relay without a pause, expected 0", count)
	}
	var violation error
	if count := countChanges(stallTime); count > 0 {
		violation = fmt.Errorf("one voter's pause of %s causes %d changes of relay, expected 0", stallTime, count)
	}
	knownbug.ExpectFailure(t, "K329", violation)
}
