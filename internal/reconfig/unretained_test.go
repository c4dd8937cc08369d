package reconfig

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

const stampTime = evidence.Time(1_800_000_000e9)

// leftOutFixture has the empty store of node-1. links are the opening entry of node-0, and its sequences 1 to 8.
type leftOutFixture struct {
	*history.History
	Unretained
	t     *testing.T
	epoch testroster.Epoch
	links []evidence.Delivery
}

func newLeftOutFixture(t *testing.T) *leftOutFixture {
	t.Helper()
	f := &leftOutFixture{t: t, epoch: testroster.NewFirstEpoch(4)}
	f.Unretained = Unretained{DataDirectory: t.TempDir(), NodeKey: f.epoch.NodeKeys[1]}
	heads := f.epoch.GetStartHeads()
	f.links = f.epoch.Deliver(heads, stampTime, f.epoch.SignOpening(0, 1, heads[0]))
	for index := range 8 {
		batch := f.epoch.SignBatch(0, heads[0], stampTime, evidence.Content{Body: fmt.Append(nil, "bulletin ", index+1)})
		f.links = append(f.links, f.epoch.Deliver(heads, stampTime, batch)...)
	}
	f.openHistory()
	return f
}

func (f *leftOutFixture) checkError(err error) {
	if f.t.Helper(); err != nil {
		f.t.Fatal(err)
	}
}

func (f *leftOutFixture) openHistory() {
	opened, err := history.Open(store.Options{Directory: f.DataDirectory}, "node-1", f.epoch.File)
	f.checkError(err)
	f.History = opened
	f.t.Cleanup(func() { opened.Close() })
}

func (f *leftOutFixture) storeAllLinks() {
	f.checkError(f.GetLastPart().Store.Commit([]store.Write{{Deliveries: f.links}}))
}

func (f *leftOutFixture) startAt(sequence int) *store.Store {
	started := f.GetLastPart().Store
	_, err := started.StartAt(f.links[sequence:][:1], stampTime)
	f.checkError(err)
	f.checkError(started.Commit([]store.Write{{Deliveries: f.links[sequence+1:]}}))
	return started
}

// adoptRecovery closes the epoch at lastSequence.
func (f *leftOutFixture) adoptRecovery(lastSequence int, losses ...evidence.Loss) {
	heads := f.epoch.GetStartHeads()
	heads[0] = f.links[lastSequence].GetHead()
	f.checkError(f.AddEpochs(f.epoch.Recover(evidence.Recovery{SequenceFloor: 100, Losses: losses}, heads, stampTime).File))
}

// checkExports runs ExportTails, and requires that its valid exports have exactly the expected sequences.
func (f *leftOutFixture) checkExports(expected ...uint64) {
	f.t.Helper()
	f.ExportTails(f.ListParts(), slog.New(slog.NewTextHandler(f.t.Output(), nil)))
	paths, err := filepath.Glob(filepath.Join(f.DataDirectory, UnretainedDirectoryName, "*.export"))
	f.checkError(err)
	var sequences []uint64
	for _, path := range paths {
		file, err := os.ReadFile(path)
		f.checkError(err)
		_, err = f.epoch.File.VerifyExport(bytes.NewReader(file), func(_ *evidence.Roster, bulletin *evidence.ExportedBulletin) error {
			sequences = append(sequences, bulletin.Sequence)
			return nil
		})
		f.checkError(err)
	}
	if slices.Sort(sequences); !slices.Equal(slices.Compact(slices.Clone(sequences)), expected) {
		f.t.Errorf("the exports have the sequences %v, expected %v", sequences, expected)
	}
}

func TestExportsHaveAHoleAndATailOfEqualSize(t *testing.T) {
	t.Parallel()
	f := newLeftOutFixture(t)
	f.storeAllLinks()
	f.adoptRecovery(6, evidence.Loss{Epoch: 1, Sender: "node-0", After: f.links[1].GetHead().Position, LastHeight: 4, LastSequence: 3})
	f.checkExports(2, 3, 7, 8)
}

func TestExportNeedsNoKeyOfItsEpoch(t *testing.T) {
	t.Parallel()
	f := newLeftOutFixture(t)
	f.storeAllLinks()
	f.adoptRecovery(6)
	f.NodeKey = testroster.NewGroup(5).NodeKeys[4]
	f.checkExports(7, 8)
}

func TestExportsHaveTheFetchedLinksBelowACheckpoint(t *testing.T) {
	t.Parallel()
	f := newLeftOutFixture(t)
	fetch := func(context.Context, []uint64) ([]evidence.Delivery, error) { return f.links[:4], nil }
	_, err := f.startAt(7).FetchOlderLinks(t.Context(), fetch)
	f.checkError(err)
	f.adoptRecovery(1)
	f.checkExports(2, 3, 7, 8)
}

func TestExportsPassAnUnreadableLinkAndLaterAddIt(t *testing.T) {
	t.Parallel()
	f := newLeftOutFixture(t)
	f.storeAllLinks()
	f.checkError(f.Close())
	f.openHistory()
	f.adoptRecovery(2)
	paths, err := filepath.Glob(filepath.Join(f.DataDirectory, "archive-*"))
	f.checkError(err)
	intact, err := os.ReadFile(paths[0])
	f.checkError(err)
	f.checkError(os.WriteFile(paths[0], bytes.Replace(intact, []byte("bulletin 5"), []byte("damaged! 5"), 1), 0o600))
	f.checkExports(3, 4, 6, 7, 8)
	f.checkError(os.WriteFile(paths[0], intact, 0o600))
	f.checkExports(3, 4, 5, 6, 7, 8)
}

// A later start can read fewer links of the chain, after more damage.
func TestShorterChainKeepsTheFileOfALongerOne(t *testing.T) {
	t.Parallel()
	f := newLeftOutFixture(t)
	path, err := f.WriteLocks(f.epoch.Roster, f.links[1:])
	f.checkError(err)
	_, err = f.WriteLocks(f.epoch.Roster, f.links[5:])
	f.checkError(err)
	content, err := os.ReadFile(path)
	f.checkError(err)
	if lineCount := bytes.Count(content, []byte("\n")); lineCount != 8 {
		t.Errorf("%s has %d bulletins, expected all 8", path, lineCount)
	}
}
