package history

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// Every second link of sender 0 is damaged on disk. A recovery declares only the losses that ListMissingLinks returns.
func TestEveryDamagedRangeIsListedAsMissing(t *testing.T) {
	t.Parallel()
	const rangeCount = 513
	epoch, options := testroster.NewFirstEpoch(4), store.Options{Directory: t.TempDir()}
	heads := epoch.GetStartHeads()
	links := epoch.Deliver(heads, now, epoch.SignOpening(0, 1, heads[0]))
	for index := range 2 * rangeCount {
		content := evidence.Content{ID: fmt.Sprint(index), Body: []byte([]string{"target payload", "intact payload"}[index%2])}
		links = append(links, epoch.Deliver(heads, now, epoch.SignBatch(0, heads[0], now, content))...)
	}
	h := requireValue(Open(options, "node-0", epoch.File))
	requireValue(0, h.GetLastPart().Store.Commit([]store.Write{{Deliveries: links}}))
	h.Close()
	root := requireValue(os.OpenRoot(options.Directory))
	defer root.Close()
	requireValue(0, fs.WalkDir(root.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.HasPrefix(entry.Name(), "archive-") {
			return err
		}
		data := bytes.ReplaceAll(requireValue(root.ReadFile(path)), []byte("target payload"), []byte("broken payload"))
		return root.WriteFile(path, data, 0o600)
	}))

	h = requireValue(Open(options, "node-0", epoch.File))
	defer h.Close()
	damaged := h.GetLastPart().Store
	for index := range uint64(rangeCount) {
		requireValue(damaged.FindSuppliedLink(0, 2*index+1, time.Now().Add(time.Hour)))
	}
	listed, _ := damaged.ListDamagedLinks(2 * rangeCount)
	if count := len(listed); count != rangeCount {
		t.Fatalf("the store has %d damaged ranges, expected %d", count, rangeCount)
	}
	var violation error
	missing, _ := h.ListMissingLinks()
	if count := len(missing); count < rangeCount {
		violation = fmt.Errorf("%d ranges are listed as missing, expected %d", count, rangeCount)
	}
	knownbug.ExpectFailure(t, "K316", violation)
}
