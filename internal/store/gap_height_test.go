package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// checkGapHeight records damagedCount links below the last intactCount as damaged, and fails unless GetGapHeight passes them.
func checkGapHeight(t *testing.T, damagedCount, intactCount uint64) error {
	t.Helper()
	links, _ := buildConfirmedChain(maxDamagedHeightCount + 10)
	store, head := openTestStore(t, vfs.NewMem()), links[len(links)-1].Ready
	requireNoError(t, store.Commit([]Write{{Deliveries: links}}))
	expected := head.Height - intactCount
	for distance := range damagedCount {
		store.damage.addLink(head.Sender, expected-distance)
	}
	if height := store.GetGapHeight(head.Sender); height != expected {
		return fmt.Errorf("the gap height is %d, expected %d", height, expected)
	}
	return nil
}

func TestGapHeightPassesManyDamagedLinks(t *testing.T) {
	t.Parallel()
	requireNoError(t, checkGapHeight(t, maxDamagedHeightCount, 1))
	knownbug.ExpectFailure(t, "F328", checkGapHeight(t, maxDamagedHeightCount+1, 1))
}

// The head of a closed epoch's store precedes the sender's links of later epochs.
func TestGapHeightPassesADamagedHead(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "F328", checkGapHeight(t, 1, 0))
}

func TestGapHeightPassesADamagedPeriodFile(t *testing.T) {
	t.Parallel()
	_, fs, store := openMovedHistory(t)
	requireNoError(t, store.Close())
	writeSystemFile(t, fs, listPeriodFiles(fs)[0], "damaged")
	store = openRetainingStore(t, fs, testRetention)
	if readMovedLink(store, 0) == nil {
		t.Fatal("the damaged file is readable")
	}
	violation := errors.New("each gap height is 0, expected one above the damaged file")
	for sender := range store.GetHeads() {
		if store.GetGapHeight(sender) > 0 {
			violation = nil
		}
	}
	knownbug.ExpectFailure(t, "F328", violation)
}
