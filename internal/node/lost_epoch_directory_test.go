package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// checkForgedLinksAfterEpochLoss starts a node on a data directory with forged links of epoch 1, with neither epoch-2/ nor
// unproven-chains, and with the file from buildFile if that has a name. It returns an error unless the node refuses the links.
func checkForgedLinksAfterEpochLoss(t *testing.T, buildFile func(*host) (name string, text []byte)) error {
	t.Helper()
	c := newClosedCluster(t)
	c.links = c.retireKeys()
	reader := c.hosts[3]
	c.restoreDisk(reader, len(c.links))
	if _, err := os.Stat(history.GetEpochDirectory(reader.settings.DataDirectory, 2)); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("the directory of epoch 2 has the status %v, expected that it is absent", err)
	}
	if name, text := buildFile(reader); name != "" {
		c.requireNoError(os.WriteFile(filepath.Join(reader.settings.DataDirectory, name), text, 0o600))
	}
	for range 2 {
		c.startNode(reader)
		if record, err := reader.history.GetRecord(0, 1); !errors.Is(err, store.ErrDamaged) {
			return errors.Join(fmt.Errorf("the read returns id %q, expected a refusal", record.ID), err)
		}
		reader.stop()
	}
	return nil
}

func TestAdoptedRostersShowTheLossOfAnEpochsDirectory(t *testing.T) {
	t.Parallel()
	for _, isDamaged := range []bool{false, true} {
		err := checkForgedLinksAfterEpochLoss(t, func(h *host) (string, []byte) {
			text, err := h.settings.RosterFile.Encode()
			if err != nil {
				t.Fatal(err)
			} else if isDamaged {
				text = text[:len(text)/2]
			}
			return filepath.Base(h.settings.GetAdoptedRosterPath()), text
		})
		if err != nil {
			t.Errorf("isDamaged is %t: %v", isDamaged, err)
		}
	}
}

// Only roster_file has supplied the closing, and ORIGIN is overwritten. A backup from before the closing has the same files.
func TestLossOfEverySignOfAnEpochProvesNoChain(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "F583", checkForgedLinksAfterEpochLoss(t, func(*host) (string, []byte) { return "", nil }))
}
