package api

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

// endSnapshot is an end of the history, with the checksum of each sender's last record. It is immutable.
type endSnapshot struct {
	history.End
	// lastRecords has an earlier record, or none, of a sender whose last record cannot be read.
	lastRecords map[int]client.RecordChecksum
	epochCount  int
}

// endCache shares one endSnapshot for each progressInterval between all streams, so that they read each last record once.
type endCache struct {
	mutex    sync.Mutex
	snapshot *endSnapshot
	// refreshedAt is the start of the last refresh.
	refreshedAt  time.Time
	isRefreshing bool
}

// getSnapshot returns nil until a refresh has succeeded. A refresh has its own goroutine, since a stream
// must not wait for the moved record of a quiet sender.
func (c *endCache) getSnapshot(source *history.History) *endSnapshot {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.snapshot; !c.isRefreshing && time.Since(c.refreshedAt) >= progressInterval {
		c.refreshedAt, c.isRefreshing = time.Now(), true
		go func() {
			ctx := timeslice.WithTask(context.Background(), source.GetScheduler().NewTask(timeslice.Request))
			snapshot := readEndSnapshot(ctx, source, previous)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.snapshot, c.isRefreshing = snapshot, false
		}()
	}
	return c.snapshot
}

// readEndSnapshot reads only the records that previous, which may be nil, lacks. It returns previous if the store cannot be read.
func readEndSnapshot(ctx context.Context, source *history.History, previous *endSnapshot) *endSnapshot {
	snapshot := &endSnapshot{lastRecords: map[int]client.RecordChecksum{}, epochCount: len(source.ListParts())}
	var err error
	if snapshot.End, err = source.FindEnd(); err != nil {
		return previous
	}
	if previous != nil && previous.epochCount == snapshot.epochCount { // A closing can exclude a record.
		maps.Copy(snapshot.lastRecords, previous.lastRecords)
	}
	for sender, sequence := range snapshot.Sequences {
		if sequence < snapshot.lastRecords[sender].Sequence {
			delete(snapshot.lastRecords, sender)
		}
		if sequence == snapshot.lastRecords[sender].Sequence {
			continue
		} else if checksum, err := readChecksum(ctx, source, sender, sequence); err == nil {
			snapshot.lastRecords[sender] = client.RecordChecksum{Sequence: sequence, Checksum: checksum}
		}
	}
	return snapshot
}

// passedTracker tells the subscriber of a filtered stream how far that has come. With only the sequences of the matching
// records, a resumed stream would need all bulletins since the last match, which a node's checkpoint may have skipped.
type passedTracker struct {
	server *Server
	stream *history.Stream
	// sender is the stream's filter, or nil.
	sender *int
	// hidesChecksums is true if the token has read topics.
	hidesChecksums bool
	// awaited is the snapshot that the stream has not passed yet, or nil.
	awaited *endSnapshot
	// reported has the last sequence that listPassedRecords has returned, by sender.
	reported map[int]uint64
}

// listPassedRecords returns, by sender name, records before the stream's position that are later than those of earlier calls.
// A nil tracker returns none.
func (t *passedTracker) listPassedRecords() map[string]client.RecordChecksum {
	if t == nil {
		return nil
	}
	records := map[string]client.RecordChecksum{}
	for _, snapshot := range []*endSnapshot{t.awaited, t.server.ends.getSnapshot(t.server.history)} {
		if t.awaited = nil; snapshot == nil {
			continue
		} else if isPassed, err := t.stream.HasPassed(snapshot.End); err != nil {
			continue
		} else if !isPassed {
			t.awaited = snapshot
			break
		}
		for sender, record := range snapshot.lastRecords {
			if t.hidesChecksums {
				record.Checksum = 0
			}
			if record.Sequence > t.reported[sender] && (t.sender == nil || *t.sender == sender) {
				records[t.server.history.ListSenderNames()[sender]], t.reported[sender] = record, record.Sequence
			}
		}
	}
	return records
}

// findPassedSequences returns the sequences that equal the position of stream, without zeros.
func (s *Server) findPassedSequences(ctx context.Context, stream *history.Stream) (map[int]uint64, error) {
	task, sequences := timeslice.GetTask(ctx), map[int]uint64{}
	for sender := range s.history.ListSenderNames() {
		if err := task.AcquireSlice(ctx); err != nil {
			return nil, err
		}
		sequence, err := stream.FindPassedSequence(sender)
		if task.ReleaseSlice(); err != nil {
			return nil, err
		} else if sequence > 0 {
			sequences[sender] = sequence
		}
	}
	return sequences, nil
}
