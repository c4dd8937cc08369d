package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// On a slow disk, the syncs of a write outlast the ballot.
func TestLaterBallotDoesNotWriteAbandonedLocksAgain(t *testing.T) {
	t.Parallel()
	const now = evidence.Time(1e18)
	group, heads, settings := testroster.NewGroup(4), make([]evidence.Head, 4), &config.Node{}
	settings.DataDirectory = t.TempDir()
	locks := group.Deliver(heads, now, group.SignOpening(0, 1, heads[0]))
	node := &Node{settings: settings, roster: group.Roster, store: new(store.Store), logger: slog.New(slog.DiscardHandler)}
	d := &closerDriver{node: node}
	for expectedCount := 1; expectedCount <= 2; expectedCount++ {
		head := locks[len(locks)-1].GetHead()
		heads[0] = head
		locks = append(locks, group.Deliver(heads, now, group.SignBatch(0, head, now, evidence.Content{Body: []byte("halt")}))...)
		var inodes [2]os.FileInfo
		for ballot := range inodes {
			isKept := d.keepAbandonedLocks(locks)
			paths, _ := filepath.Glob(filepath.Join(settings.DataDirectory, "unretained", "*.jsonl"))
			if !isKept || len(paths) != expectedCount {
				t.Fatalf("isKept is %t with the files %v, expected true and %d files", isKept, paths, expectedCount)
			}
			tip := locks[len(locks)-1].Ready.Digest.String()[:16]
			paths, _ = filepath.Glob(filepath.Join(settings.DataDirectory, "unretained", "*"+tip+".jsonl"))
			inodes[ballot], _ = os.Stat(paths[0])
		}
		if !os.SameFile(inodes[0], inodes[1]) {
			t.Errorf("the second ballot has replaced the file of %d locks, expected no write", len(locks))
		}
	}
}
