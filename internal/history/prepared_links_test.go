package history

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// echoLinks returns links with echo certificates.
func (f *forkFixture) echoLinks(links []evidence.Delivery) (locks []evidence.Delivery) {
	for _, link := range links {
		locks = append(locks, evidence.Delivery{Link: link.Link, Certificate: f.epoch.Certify(now, link.Ready)})
	}
	return locks
}

func TestClosedEpochDeliversOnlyTheLocksThatLeadToItsClosing(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string][]string{"below the locks": {"halt-1", "halt-2"}, "above the locks": nil, "on a rival": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForkFixture(t)
			locks, end := f.halt, f.halt[1]
			switch name {
			case "above the locks":
				locks, end = f.halt[:2], f.halt[2]
			case "on a rival":
				end = f.resumed[2]
			}
			f.closeEpoch(t, store.Write{Deliveries: f.opening, Locks: durable.Locks{Certified: f.echoLinks(locks)}}, end)
			f.checkIDs(t, expected...)
		})
	}
}

func TestClosedEpochDeliversPreparedLinksThatItsLocksHaveOutranked(t *testing.T) {
	t.Parallel()
	f := newForkFixture(t)
	part := f.GetLastPart()
	for _, links := range [][]evidence.Delivery{f.resumed[:1], f.halt, f.resumed[1:], f.halt} {
		if err := part.StorePreparedLinks(f.echoLinks(links)); err != nil {
			t.Fatal(err)
		}
	}
	paths := requireValue(part.listPreparedFiles())
	if err := os.Truncate(paths[len(paths)-1], 100); err != nil {
		t.Fatal(err)
	}
	f.closeEpoch(t, store.Write{Deliveries: f.opening, Locks: durable.Locks{Certified: f.echoLinks(f.halt)}}, f.resumed[2])
	f.checkIDs(t, "resume-1", "resume-2", "resume-3")
	for sequence := range uint64(3) {
		requireValue(f.BuildProof(0, 1+sequence))
	}
	if err := part.RemovePreparedLinks(); err != nil {
		t.Fatal(err)
	} else if _, err := os.Stat(filepath.Join(part.Directory, PreparedLinksName)); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the error of the removed directory is %v, expected ErrNotExist", err)
	}
}

func TestClosedEpochDeliversTheLocksThatTheThirdReleaseHasClaimed(t *testing.T) {
	t.Parallel()
	f := newForkFixtureOf(t, testroster.NewThreePhaseGroup(4))
	directory, data := f.GetLastPart().Directory, evidence.AppendDeliveries(nil, []evidence.Delivery{{Link: f.halt[0].Link}})
	if err := os.WriteFile(filepath.Join(directory, inheritedLocksName), data, 0o600); err != nil {
		t.Fatal(err)
	}
	f.closeEpoch(t, store.Write{Deliveries: f.opening}, f.halt[0])
	f.checkIDs(t, "halt-1")
}
