package history

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// openWithSkippedLinks returns a history with all links of epoch 1, none of epoch 2, and each member's last one of epoch 3.
func (f *fixture) openWithSkippedLinks(t *testing.T, omitsOlderLinks bool) *History {
	t.Helper()
	options := store.Options{Directory: t.TempDir(), FS: disktest.Adapt(vfs.NewMem()), OmitsOlderLinks: omitsOlderLinks}
	opened := requireValue(Open(options, "node-0", f.epochs[2].File))
	t.Cleanup(func() { opened.Close() })
	requireValue(opened.ListParts()[0].DeliverLinks(f.links[0]))
	requireValue(opened.GetLastPart().Store.StartAt(f.links[2][2*f.epochs[2].GetMemberCount():], now))
	return opened
}

func TestStreamKnowsThatALaterEpochHasSkippedItsRecords(t *testing.T) {
	t.Parallel()
	f := newFixture(t).fillClosedEpochs()
	afterSkipped := map[int]uint64{}
	for sender, sequence := range f.ListLastSequences() {
		afterSkipped[sender] = sequence - 2
	}
	omitting, fetching := f.openWithSkippedLinks(t, true), f.openWithSkippedLinks(t, false)
	for name, test := range map[string]struct {
		options      store.StreamOptions
		needsSkipped bool
	}{
		"from the start":         {needsSkipped: true},
		"after an early record":  {options: store.StreamOptions{After: map[int]uint64{1: 1}}, needsSkipped: true},
		"after the skipped ones": {options: store.StreamOptions{After: afterSkipped}},
		"from now":               {options: store.StreamOptions{FromNow: true}},
	} {
		if _, err := omitting.NewStream(test.options); errors.Is(err, store.ErrNotStored) != test.needsSkipped {
			t.Errorf("%s: error is %v, expected ErrNotStored if and only if the stream needs skipped records", name, err)
		}
		if actual := requireValue(fetching.NewStream(test.options)).NeedsUnfetched(); actual != test.needsSkipped {
			t.Errorf("%s: NeedsUnfetched is %t, expected %t", name, actual, test.needsSkipped)
		}
	}
}
