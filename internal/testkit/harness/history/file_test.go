package history_test

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
)

// appendFragment returns the history that the file had before.
func appendFragment(t *testing.T, path string, fragment *history.History) *history.History {
	t.Helper()
	writer, previous, err := history.OpenWriter(path)
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	if err := writer.Append(fragment); err != nil {
		t.Fatal(err)
	}
	return previous
}

func TestWriterContinuesAfterATornFrame(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	first := &history.History{Setup: history.Setup{MemberCount: 4}, Streams: []history.Stream{{Member: 2, Deliveries: history.Deliveries{
		{At: -5, Sender: 3, Sequence: 9, RecordHash: 0xffffffff}, {At: 1e12, Sender: 300, Sequence: 1},
		{At: 7, Sender: 3, Sequence: 2, RecordHash: 1},
	}}}}
	appendFragment(t, path, first)
	appendFragment(t, path, &history.History{Cutoff: 1})
	info, err := os.Stat(path)
	if err != nil || os.Truncate(path, info.Size()-1) != nil {
		t.Fatalf("cannot truncate %s: %v", path, err)
	}
	if previous := appendFragment(t, path, &history.History{Cutoff: 2}); !reflect.DeepEqual(previous, first) {
		t.Errorf("history before the torn frame is %+v, expected %+v", previous, first)
	}
	var merged history.History
	if _, err := merged.MergeFile(path); err != nil || merged.Cutoff != 2 || len(merged.Streams) != 1 {
		t.Errorf("merged history is %+v with error %v, expected one stream and cutoff 2", merged, err)
	}
}

func TestWriterRefusesAnotherFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notes")
	if err := os.WriteFile(path, []byte("not a history"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, _, err := history.OpenWriter(path); err == nil {
		t.Error("OpenWriter accepted a text file, expected an error")
	}
}
