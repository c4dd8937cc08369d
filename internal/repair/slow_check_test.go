package repair

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/reconfig"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// slowArchiveFS delays the next read of an archive file by nextDelay.
type slowArchiveFS struct {
	disk.FS
	nextDelay atomic.Int64
}

func (s *slowArchiveFS) OpenReadWrite(path string) (disk.File, error) {
	file, err := s.FS.OpenReadWrite(path)
	if err != nil || !strings.HasPrefix(filepath.Base(path), "archive-") {
		return file, err
	}
	return slowFile{file, &s.nextDelay}, nil
}

type slowFile struct {
	disk.File
	nextDelay *atomic.Int64
}

func (s slowFile) ReadAt(buffer []byte, offset int64) (int, error) {
	time.Sleep(time.Duration(s.nextDelay.Swap(0)))
	return s.File.ReadAt(buffer, offset)
}

// checkListOfLosses returns an error if the final list lacks the damaged link. The read of the links before it takes readTime.
func checkListOfLosses(t *testing.T, readTime time.Duration) (violation error) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		fileSystem := &slowArchiveFS{FS: disk.OS}
		stored, isTrue := openDamagedHistoryOn(t, fileSystem), func() bool { return true }
		loop := &Loop{epochs: []*epoch{{Part: stored.GetLastPart()}}, Config: Config{
			Logger: slog.New(slog.DiscardHandler), HasEngine: isTrue, HasLostVotes: isTrue,
		}}
		fileSystem.nextDelay.Store(int64(readTime))
		loop.checkStoredLinks(t.Context())
		missing, isProvisional := reconfig.ListMissingLinks(stored, false, !loop.HasCheckedLinks())
		if fileSystem.nextDelay.Load() != 0 || isProvisional {
			t.Fatalf("the list is provisional: %t, expected a final one after a delayed read", isProvisional)
		}
		if !slices.ContainsFunc(missing, func(loss evidence.Loss) bool { return loss.After.Height < 2 && loss.LastHeight >= 2 }) {
			violation = fmt.Errorf("the final list of missing links is %+v, expected the damaged height 2", missing)
		}
	})
	return violation
}

// A recovery declares only the links of that list, so any other damage needs a second restore.
func TestDamageBeyondALongReadIsListedAsMissing(t *testing.T) {
	t.Parallel()
	if err := checkListOfLosses(t, maxCheckTime/2); err != nil {
		t.Fatalf("within maxCheckTime: %v", err)
	}
	knownbug.ExpectFailure(t, "F459", checkListOfLosses(t, 2*maxCheckTime))
}
