package audit

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Bulletin identifies a content that has no sequence yet.
type Bulletin struct {
	ID         string `json:"id,omitzero"`
	Topic      string `json:"topic,omitzero"`
	BodySHA256 string `json:"body_sha256"`
}

// NewSubmitEntry returns the write-ahead entry of a request with contents.
func NewSubmitEntry(contents []evidence.Content) Entry {
	bulletins := make([]Bulletin, len(contents))
	for index := range contents {
		digest := sha256.Sum256(contents[index].Body)
		bulletins[index] = Bulletin{ID: contents[index].ID, Topic: contents[index].Topic, BodySHA256: hex.EncodeToString(digest[:])}
	}
	return Entry{Event: EventSubmit, Bulletins: bulletins}
}

type commitRequest struct {
	line []byte
	// result has capacity 1, since the caller may have left.
	result chan error
}

// CommitEntry sets the time of entry, and returns nil once it is synced. Concurrent calls share one sync.
// After an error the log may or may not have the entry.
func (l *Log) CommitEntry(ctx context.Context, entry Entry) error {
	entry.Time = evidence.Time(time.Now().UnixNano())
	request := commitRequest{line: encodeEntry(&entry), result: make(chan error, 1)}
	for requests := l.commitRequests; ; requests = nil {
		select {
		case requests <- request:
		case err := <-request.result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// commitGroup writes and syncs the lines of first and of all blocked requests.
func (l *Log) commitGroup(writer *fileWriter, first commitRequest) {
	lines, results := first.line, []chan error{first.result}
	for {
		select {
		case request := <-l.commitRequests:
			lines, results = append(lines, request.line...), append(results, request.result)
		default:
			err := writer.commitLines(lines)
			l.setError(&l.syncError, err)
			for _, result := range results {
				result <- err
			}
			return
		}
	}
}

// refuseCommits answers each request with err for syncInterval. It returns false if ctx ends first.
func (l *Log) refuseCommits(ctx context.Context, err error) bool {
	for timeout := time.After(syncInterval); ; {
		select {
		case request := <-l.commitRequests:
			request.result <- err
		case <-timeout:
			return true
		case <-ctx.Done():
			return false
		}
	}
}
