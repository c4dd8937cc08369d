package audit

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

func startLog(t *testing.T, directory string) (log *Log, stop func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	log = NewLog(directory)
	writer.Go(func() { log.Run(ctx) })
	return log, func() { cancel(); writer.Wait() }
}

func readLog(directory string) (text string) {
	paths, _ := filepath.Glob(directory + "/*")
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		text += string(data)
	}
	return text
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if !wait.ForCondition(ctx, time.Millisecond, condition) {
		t.Fatal("timeout while waiting until " + description)
	}
}

func TestEntriesOutlastAFailedWrite(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "missing", DirectoryName)
	log, _ := startLog(t, directory)
	waitUntil(t, "the log has an error", func() bool { return log.GetError() != nil })
	log.AddEntry(Entry{Event: EventPublish, Token: "desk"})
	if err := os.Mkdir(filepath.Dir(directory), 0o700); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "both entries are written", func() bool { return strings.Count(readLog(directory), "\n") == 2 && log.GetError() == nil })
}

func TestCommitSucceedsOnlyWithAWrittenLine(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "missing", DirectoryName)
	log, _ := startLog(t, directory)
	if log.CommitEntry(t.Context(), Entry{Event: EventSubmit}) == nil {
		t.Fatal("CommitEntry returned nil without a directory, expected an error")
	}
	if err := os.Mkdir(filepath.Dir(directory), 0o700); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "a commit succeeds", func() bool { return log.CommitEntry(t.Context(), Entry{Event: EventSubmit}) == nil })
	var callers sync.WaitGroup
	for index := range 50 {
		callers.Go(func() {
			token := "desk-" + strconv.Itoa(index)
			err := log.CommitEntry(t.Context(), Entry{Event: EventSubmit, Token: token})
			if count := strings.Count(readLog(directory), strconv.Quote(token)); err != nil || count != 1 {
				t.Errorf("token %s has %d lines and error %v, expected 1 line", token, count, err)
			}
		})
	}
	callers.Wait()
}

func TestRefusalsBeyondTheBurstAreCounted(t *testing.T) {
	directory := t.TempDir()
	log, stop := startLog(t, directory)
	for range 1000 {
		log.AddEntry(Entry{Event: EventRefusal, Code: "unauthorized", Detail: "two\nlines \xff"})
	}
	log.AddEntry(Entry{Event: EventRefusal, Token: "desk", Code: "forbidden"})
	stop()
	text := readLog(directory)
	if count := strings.Count(text, "\n"); count > 500 || !strings.Contains(text, EventOmitted) || !strings.Contains(text, "desk") {
		t.Errorf("the log has %d lines, expected about 100, with a count of omitted ones and the refusal of desk", count)
	}
}

func TestTruncatedLineDoesNotJoinTheNext(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "2027-01-06.jsonl")
	if err := os.WriteFile(path, []byte(`{"ti`), 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := openDayFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := file.syncAndClose(); err != nil || readLog(directory) != "{\"ti\n" {
		t.Errorf("the log is %q with error %v, expected a terminated line", readLog(directory), err)
	}
}

func TestLineGoesToNoFileThatWasMovedAway(t *testing.T) {
	writer := &fileWriter{directory: filepath.Join(t.TempDir(), DirectoryName)}
	if _, err := writer.writeLines([]byte("before\n")); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.Remove(writer.file.Name()), writer.commitLines([]byte("after\n"))); err != nil {
		t.Fatal(err)
	}
	if text := readLog(writer.directory); text != "after\n" {
		t.Errorf("the directory has %q, expected the line that follows the move", text)
	}
}
