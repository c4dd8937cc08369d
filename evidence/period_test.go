package evidence_test

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestPeriodFollowsChainsThroughFilesAndEpochs(t *testing.T) {
	t.Parallel()
	epoch, now := testroster.NewFirstEpoch(4), evidence.Time(1_800_000_000*time.Second)
	trusted, heads, files := epoch.File, make([]evidence.Head, 4), map[string][]byte{"garbage": []byte("no export")}
	addFile := func(path string, entry evidence.Entry) {
		var file bytes.Buffer
		ranges := make([]evidence.SequenceRange, 4)
		if batch, isBatch := entry.(*evidence.Batch); isBatch {
			ranges[0].Include(batch.FirstSequence)
		}
		writer := requireValue(epoch.File.NewArchiveWriter(&file, ranges))
		requireSuccess(writer.Write(epoch.Deliver(heads, now, entry)[0]))
		requireSuccess(writer.Close())
		files[path], now = file.Bytes(), now.Add(time.Minute)
	}
	addBatch := func(path string) { addFile(path, epoch.SignBatch(0, heads[0], now, evidence.Content{ID: path})) }
	addCheckpoint := func(path string) evidence.Time {
		var file bytes.Buffer
		statement := evidence.NewCheckpointStatement(evidence.Interval{Earliest: now, Latest: now}, heads)
		if path == "start" { // The next link can then be of any branch.
			statement.Digests = nil
		}
		requireSuccess(epoch.File.WriteCheckpointFile(&file, epoch.SignStatement(statement)))
		files[path], now = file.Bytes(), now.Add(time.Minute)
		return now.Add(-time.Minute)
	}
	addFile("first-opening", epoch.SignOpening(0, 1, heads[0]))
	addBatch("1")
	period, startHeads := evidence.Interval{Earliest: addCheckpoint("start")}, slices.Clone(heads)
	addBatch("fork")
	heads = startHeads
	addBatch("2")
	addBatch("3")
	addFile("last-opening", epoch.SignOpening(0, 2, heads[0]))
	epoch = epoch.Adopt(epoch.NewSuccessor(nil, nil), heads, now)
	heads, now = epoch.GetStartHeads(), now.Add(time.Minute)
	addFile("opening", epoch.SignOpening(0, 3, heads[0]))
	addBatch("4")
	addFile("restart", epoch.SignOpening(0, 4, heads[0]))
	addFile("idle", epoch.SignOpening(1, 1, heads[1]))
	period.Latest = addCheckpoint("end")
	addBatch("5")

	commonPaths := []string{"last-opening"}
	verifyPaths := func(paths ...string) (ids []string, err error) {
		_, err = trusted.VerifyPeriod(evidence.PeriodRequest{
			Period: period, Paths: slices.Concat(paths, commonPaths),
			Open: func(path string) (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files[path])), nil },
			Visit: func(_ *evidence.Roster, bulletin *evidence.ExportedBulletin) error {
				ids = append(ids, bulletin.ID)
				return nil
			},
		})
		return ids, err
	}
	// The second list lacks the opening entries before each sender's first bulletin of an epoch, as an export does.
	for _, paths := range [][]string{
		{"5", "4", "3", "3", "2", "2", "1", "end", "start", "opening", "restart", "idle"}, {"start", "2", "3", "4", "restart", "end"},
	} {
		ids, err := verifyPaths(paths...)
		if expected := []string{"2", "3", "4"}; err != nil || !slices.Equal(ids, expected) {
			t.Errorf("VerifyPeriod of %q visited %q with the error %v, expected %q", paths, ids, err, expected)
		}
	}
	for expected, paths := range map[string][]string{
		"sequences 3 to 3 of node-0":            {"start", "2", "opening", "4", "end"},
		"sequences 1 to 1 of node-0":            {"2", "3", "opening", "4", "end"},
		"no file has a checkpoint from":         {"start", "2", "3", "opening", "4"},
		"no file continues the chain of node-0": {"start", "2", "3", "opening", "4", "end"},
		"sequences 4 to 4 of node-0":            {"start", "2", "3", "opening", "restart", "end"},
		"chain of node-0 in epoch 1 from":       {"start", "fork", "3", "opening", "4", "restart", "end"},
		"garbage: ":                             {"start", "2", "3", "opening", "4", "restart", "end", "garbage"},
	} {
		_, err := verifyPaths(paths...)
		checkErrorContains(t, err, expected)
	}
	// Archive files, unlike an export of several epochs, must lead to the closing's digest.
	commonPaths = nil
	_, err := verifyPaths("start", "2", "3", "opening", "4", "restart", "end")
	checkErrorContains(t, err, "chain of node-0 in epoch 1 from sequence 3")
}
