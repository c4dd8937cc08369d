package repair

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/reconfig"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// openDamagedHistory returns one with three links of sender 0, of which the second is damaged and has not been read.
func openDamagedHistory(t *testing.T) *history.History {
	t.Helper()
	return openDamagedHistoryOn(t, disk.OS)
}

func openDamagedHistoryOn(t *testing.T, fileSystem disk.FS) *history.History {
	t.Helper()
	first, options := testroster.NewFirstEpoch(4), store.Options{Directory: t.TempDir(), FS: fileSystem}
	now := evidence.Time(time.Now().UnixNano())
	heads := first.GetStartHeads()
	links := first.Deliver(heads, now, first.SignOpening(0, 1, heads[0]))
	for _, body := range []string{"target payload", "intact payload"} {
		links = append(links, first.Deliver(heads, now, first.SignBatch(0, heads[0], now, evidence.Content{Body: []byte(body)}))...)
	}
	stored, err := history.Open(options, "node-0", first.File)
	if err != nil {
		t.Fatal(err)
	}
	writeError := errors.Join(stored.GetLastPart().Store.Commit([]store.Write{{Deliveries: links}}), stored.Close())
	path := filepath.Join(options.Directory, "archive-000000")
	data, readError := os.ReadFile(path)
	data = bytes.ReplaceAll(data, []byte("target payload"), []byte("broken payload"))
	if err := errors.Join(writeError, readError, os.WriteFile(path, data, 0o600)); err != nil {
		t.Fatal(err)
	}
	if stored, err = history.Open(options, "node-0", first.File); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { stored.Close() })
	return stored
}

func TestListOfLossesIsProvisionalUntilTheMemberHasReadItsLinks(t *testing.T) {
	t.Parallel()
	for _, hasLostVotes := range []bool{true, false} {
		stored := openDamagedHistory(t)
		loop := &Loop{epochs: []*epoch{{Part: stored.GetLastPart()}}, Config: Config{
			Logger: slog.New(slog.DiscardHandler), HasEngine: func() bool { return true },
			HasLostVotes: func() bool { return hasLostVotes },
		}}
		hasSecondLink := func(loss evidence.Loss) bool {
			return loss.Sender == "node-0" && loss.After.Height < 2 && loss.LastHeight >= 2
		}
		missing, isProvisional := reconfig.ListMissingLinks(stored, false, !loop.HasCheckedLinks())
		if !isProvisional || !slices.ContainsFunc(missing, hasSecondLink) {
			t.Errorf("the missing links are %+v, provisional: %t, expected a provisional list with height 2", missing, isProvisional)
		}
		if !hasLostVotes {
			loop.RequestAdoption()
		}
		loop.checkStoredLinks(t.Context())
		missing, isProvisional = reconfig.ListMissingLinks(stored, false, !loop.HasCheckedLinks())
		if isProvisional || len(missing) != 1 || missing[0].After.Height != 1 || missing[0].LastHeight != 2 {
			t.Errorf("the missing links are %+v, provisional: %t, expected a final list with only height 2", missing, isProvisional)
		}
	}
}

// A node enters the next epoch, or exits, only once the check has returned.
func TestIncompleteCheckOfLinksEndsWithItsContext(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	callCount := 0
	loop := &Loop{epochs: []*epoch{{Part: openDamagedHistory(t).GetLastPart()}}, Config: Config{
		HasEngine: func() bool { return true },
		HasLostVotes: func() bool {
			if callCount++; callCount > 10 {
				t.Fatal("the check is repeated, expected that it ends with ctx")
			}
			return true
		},
	}}
	if loop.checkStoredLinks(ctx); loop.HasCheckedLinks() {
		t.Error("HasCheckedLinks is true, expected an incomplete check")
	}
}
