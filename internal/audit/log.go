// Package audit writes the log of which token has published what, of refused requests, and of the changes of tokens.
package audit

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/jsonline"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// DirectoryName is that of the log in the data directory.
const DirectoryName = "audit"

const (
	// syncInterval is the least time between two background syncs, and between two attempts after a failed write.
	syncInterval = time.Second
	// maxPendingCount bounds the entries that wait for a stalled or failed disk.
	maxPendingCount = 1 << 16
	// Each token and code gets 100 lines at once and then one a second, so that refused requests cannot fill the disk.
	refusalCost, refusalBurst = time.Second, 100 * time.Second
)

// The values of Entry.Event.
const (
	EventStart        = "start"
	EventStop         = "stop"
	EventSubmit       = "submit"
	EventPublish      = "publish"
	EventAttempt      = "attempt"
	EventRequest      = "request"
	EventRefusal      = "refusal"
	EventTokenAdded   = "token_added"
	EventTokenRemoved = "token_removed"
	EventOmitted      = "omitted"
)

// Entry is one line. docs/tokens.md describes the fields.
type Entry struct {
	Time          evidence.Time `json:"time"`
	Event         string        `json:"event"`
	Token         string        `json:"token,omitzero"`
	Fingerprint   string        `json:"fingerprint,omitzero"`
	FirstSequence uint64        `json:"first_sequence,omitzero"`
	LastSequence  uint64        `json:"last_sequence,omitzero"`
	Address       string        `json:"address,omitzero"`
	Request       string        `json:"request,omitzero"`
	Code          string        `json:"code,omitzero"`
	Detail        string        `json:"detail,omitzero"`
	Count         uint64        `json:"count,omitzero"`
	Bulletins     []Bulletin    `json:"bulletins,omitzero"`
}

func encodeEntry(entry *Entry) []byte {
	line, _ := jsonline.Marshal(entry, jsontext.AllowInvalidUTF8(true)) // Every Entry has an encoding.
	return line
}

type refusalKey struct{ token, fingerprint, code string }

// Log makes only CommitEntry wait for the disk: Run writes each other entry at once, and syncs it within syncInterval.
type Log struct {
	directory string
	startTime time.Time
	signal    chan struct{}
	// commitRequests is unbuffered, so a stalled disk retains no line of a caller that has left.
	commitRequests chan commitRequest

	mutex   sync.Mutex
	pending []Entry
	buckets map[refusalKey]ratelimit.Bucket
	// omittedCounts has the refusals beyond their bucket, and under the zero key the entries beyond maxPendingCount.
	omittedCounts         map[refusalKey]uint64
	writeError, syncError error
}

// NewLog returns a log that starts with EventStart. Run creates directory, but not its parent.
func NewLog(directory string) *Log {
	l := &Log{
		directory: directory, startTime: time.Now(), signal: make(chan struct{}, 1), commitRequests: make(chan commitRequest),
		buckets: map[refusalKey]ratelimit.Bucket{}, omittedCounts: map[refusalKey]uint64{},
	}
	l.AddEntry(Entry{Event: EventStart})
	return l
}

// AddEntry sets the time of entry, and queues it.
func (l *Log) AddEntry(entry Entry) {
	defer wait.SendSignal(l.signal)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if entry.Event == EventRefusal {
		key := refusalKey{entry.Token, entry.Fingerprint, entry.Code}
		bucket := l.buckets[key]
		if !bucket.TryCharge(now.Sub(l.startTime), refusalCost, refusalBurst) {
			l.omittedCounts[key]++
			return
		}
		l.buckets[key] = bucket
	}
	if entry.Time = evidence.Time(now.UnixNano()); len(l.pending) < maxPendingCount {
		l.pending = append(l.pending, entry)
	} else {
		l.omittedCounts[refusalKey{}]++
	}
}

// GetError returns why the last write or the last sync has failed, or nil.
func (l *Log) GetError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return cmp.Or(l.writeError, l.syncError)
}

func (l *Log) setError(field *error, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	*field = err
}

// takeLines encodes and removes the pending entries and, with includesOmitted, the counts of the omitted ones.
func (l *Log) takeLines(includesOmitted bool) (lines []byte) {
	l.mutex.Lock()
	entries := l.pending
	if l.pending = nil; includesOmitted {
		for key, count := range l.omittedCounts {
			entries = append(entries, Entry{
				Time: evidence.Time(time.Now().UnixNano()), Event: EventOmitted,
				Token: key.token, Fingerprint: key.fingerprint, Code: key.code, Count: count,
			})
		}
		clear(l.omittedCounts)
	}
	l.mutex.Unlock()
	for index := range entries {
		lines = append(lines, encodeEntry(&entries[index])...)
	}
	return lines
}

// Run writes until ctx ends, and then adds EventStop and syncs.
func (l *Log) Run(ctx context.Context) {
	writer, syncRequests := &fileWriter{directory: l.directory}, make(chan *dayFile)
	var syncer sync.WaitGroup
	syncer.Go(func() { // A background sync has its own goroutine, so that it delays no write.
		for file := range syncRequests {
			l.setError(&l.syncError, file.syncAndClose())
			wait.ForDuration(ctx, syncInterval)
		}
	})
	// dueSyncs is syncRequests from a signal until the next sync, and otherwise nil. So an idle log does no work.
	var dueSyncs chan *dayFile
	for ctx.Err() == nil {
		includesOmitted := false
		select {
		case <-ctx.Done():
		case <-l.signal:
			dueSyncs = syncRequests
		case request := <-l.commitRequests:
			l.commitGroup(writer, request)
		case dueSyncs <- writer.file:
			writer.file, dueSyncs, includesOmitted = nil, nil, true
		}
		for lines := l.takeLines(includesOmitted); len(lines) > 0; dueSyncs = syncRequests {
			var err error
			lines, err = writer.writeLines(lines)
			if l.setError(&l.writeError, err); err != nil && !l.refuseCommits(ctx, err) {
				break
			}
		}
	}
	close(syncRequests)
	syncer.Wait()
	l.AddEntry(Entry{Event: EventStop})
	_, err := writer.writeLines(l.takeLines(true))
	l.setError(&l.writeError, errors.Join(err, writer.file.syncAndClose()))
}
