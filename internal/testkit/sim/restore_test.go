package sim

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// restoreBackups returns a stopped group of four, in which only the last member's backup has the last linkCount links.
func restoreBackups(t *testing.T, linkCount int, state wire.VoterState) *simulation {
	t.Helper()
	s := newSimulation(buildHealthySettings(4), rand.New(rand.NewPCG(0, 0)), nil)
	s.startHosts()
	s.runFor(3 * time.Second)
	var backups []*disk
	for _, old := range s.hosts[:3] {
		backups = append(backups, old.disk.clone())
	}
	for index := range linkCount {
		if !s.hosts[0].publish([]byte(strconv.Itoa(index))) {
			t.Fatalf("publish %d is refused, expected it to be accepted", index)
		}
		s.runFor(50 * time.Millisecond)
	}
	for index, backup := range append(backups, s.hosts[3].disk) {
		s.hosts[index].replaceDisk(backup)
		s.hosts[index].voterState = state
	}
	return s
}

// requireNewestHistory also relies on the simulation's checks, which fail if a member delivers another link than before.
func requireNewestHistory(t *testing.T, s *simulation) {
	t.Helper()
	expected := s.hosts[3].disk.heads[0].LastSequence + 1
	s.runFor(20 * time.Second)
	if !s.hosts[0].publish([]byte("after the restore")) {
		t.Fatal("the publish after the restore is refused, expected it to be accepted")
	}
	s.runFor(time.Second)
	for _, restored := range s.hosts {
		if sequence := restored.disk.heads[0].LastSequence; sequence != expected {
			t.Errorf("%s has the sequence %d, expected %d", restored, sequence, expected)
		}
	}
}

func TestRestoredGroupWaitsForTheNewestBackup(t *testing.T) {
	s := restoreBackups(t, 3, wire.VoterRestored)
	for _, old := range s.hosts[:3] {
		old.start()
	}
	s.runFor(time.Minute)
	for _, old := range s.hosts[:3] {
		if awaited := old.process.engine.ListAwaitedPeers(); old.process.engine.IsRejoined() || !slices.Equal(awaited, []int{3}) {
			t.Fatalf("%s waits for %v, expected it not to vote without member 3", old, awaited)
		}
	}
	expected := s.hosts[3].disk.heads[0].Position
	s.hosts[3].start()
	s.runFor(20 * time.Second)
	for _, restored := range s.hosts {
		engine := restored.process.engine
		if head := restored.disk.heads[0].Position; engine.IsRejoined() || !engine.NeedsRecovery() || head != expected {
			t.Errorf("%s has the head %+v, expected it to request a recovery at %+v, and not to vote", restored, head, expected)
		}
	}
}

// Each member takes its block-level snapshot for its current disk, and the fetch outlasts the rejoin's wait.
func TestUnrecognizedBackupsAreFetchedToTheirEnd(t *testing.T) {
	s := restoreBackups(t, 600, wire.VoterIntact)
	s.maxSupplyLength, s.maxSyncTime = 1, 20*time.Millisecond
	s.startHosts()
	requireNewestHistory(t, s)
}
