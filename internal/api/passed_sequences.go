package api

import (
	"context"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

// endSnapshot is an end of the history, with the checksum of each sender's last record. It is immutable.
type endSnapshot struct {
	history.End
	// lastRecords omits the senders whose last record cannot be read.
	lastRecords map[int]client.RecordChecksum
	time        time.Time
}

// endCache shares one endSnapshot for each progressInterval between all streams, so that they read each last record once.
type endCache struct {
	mutex    sync.Mutex
	snapshot *endSnapshot
	// isRefreshing lets the other streams continue with the previous snapshot.
	isRefreshing bool
}

// getSnapshot returns nil until a refresh has succeeded.
func (c *endCache) getSnapshot(ctx context.Context, source *history.History) *endSnapshot {
	c.mutex.Lock()
	snapshot := c.snapshot
	mustRefresh := !c.isRefreshing && (snapshot == nil || time.Since(snapshot.time) >= progressInterval)
	c.isRefreshing = c.isRefreshing || mustRefresh
	if c.mutex.Unlock(); !mustRefresh {
		return snapshot
	}
	snapshot = readEndSnapshot(ctx, source)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.snapshot, c.isRefreshing = snapshot, false
	return snapshot
}

// readEndSnapshot returns nil if the store cannot be read.
func readEndSnapshot(ctx context.Context, source *history.History) *endSnapshot {
	ctx, cancel := context.WithTimeout(ctx, progressInterval) // The caller's progress line waits.
	defer cancel()
	snapshot := &endSnapshot{lastRecords: map[int]client.RecordChecksum{}, time: time.Now()}
	var err error
	if snapshot.End, err = source.FindEnd(); err != nil {
		return nil
	}
	for sender, sequence := range snapshot.Sequences {
		if sequence == 0 {
			continue
		} else if checksum, err := readChecksum(ctx, source, sender, sequence); err == nil {
			snapshot.lastRecords[sender] = client.RecordChecksum{Sequence: sequence, Checksum: checksum}
		}
	}
	return snapshot
}

// passedTracker tells the subscriber of a topic how far its stream has come. With only the sequences of the matching
// records, a resumed stream would need all bulletins since the last match, which a node's checkpoint may have skipped.
type passedTracker struct {
	server *Server
	stream *history.Stream
	// sender is the stream's filter, or nil.
	sender *int
	// awaited is the snapshot that the stream has not passed yet, or nil.
	awaited *endSnapshot
	// reported has the last sequence that listPassedRecords has returned, by sender.
	reported map[int]uint64
}

// listPassedRecords returns, by sender name, records before the stream's position that are later than those of earlier calls.
// A nil tracker returns none.
func (t *passedTracker) listPassedRecords(ctx context.Context) map[string]client.RecordChecksum {
	if t == nil {
		return nil
	}
	records := map[string]client.RecordChecksum{}
	for _, snapshot := range []*endSnapshot{t.awaited, t.server.ends.getSnapshot(ctx, t.server.history)} {
		if t.awaited = nil; snapshot == nil {
			continue
		} else if isPassed, err := t.stream.HasPassed(snapshot.End); err != nil {
			continue
		} else if !isPassed {
			t.awaited = snapshot
			break
		}
		for sender, record := range snapshot.lastRecords {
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
