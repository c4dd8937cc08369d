package history

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// Another member has had more of epoch 1 than this node, which an earlier release has finished without any link.
func TestRecoveryReplacesTheLossThatAnEarlierReleaseRecorded(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	h := requireValue(Open(store.Options{Directory: directory}, "node-1", f.epochs[0].File))
	defer h.Close()
	requireValue(0, os.WriteFile(filepath.Join(directory, lostLinksName), nil, 0o600))
	requireValue(0, h.AddEpochs(f.epochs[1].File))
	missing, _ := h.ListMissingLinks()
	if _, err := h.GetRecord(1, 1); !IsLoss(err) || !h.HasClosedEpochs() || len(missing) != 4 {
		t.Fatalf("the error is %v with the missing links %v, expected a finished epoch and a loss of each member", err, missing)
	}

	recovered := f.epochs[1].Recover(evidence.Recovery{SequenceFloor: 100, Losses: missing[:1]}, f.epochs[1].GetStartHeads(), now)
	if requireValue(0, h.AddEpochs(recovered.File)); h.HasClosedEpochs() {
		t.Fatal("epoch 1 is finished without its retained links")
	}
	requireValue(h.ListParts()[0].DeliverLinks(f.links[0]))
	requireValue(h.GetRecord(1, 1))
	missing, _ = h.ListMissingLinks()
	if _, err := h.GetRecord(0, 1); !IsLoss(err) || !h.HasClosedEpochs() || len(missing) > 0 {
		t.Errorf("the error is %v with the missing links %v, expected a finished epoch and a loss", err, missing)
	}
}
