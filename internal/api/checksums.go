package api

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// checksumPollInterval is the period in which a stream looks for the records that its position names, while they are missing.
const checksumPollInterval = 50 * time.Millisecond

// checksumReadTime is the time after which a pass of comparisons starts no read, so that a slow disk causes no client's timeout.
const checksumReadTime = 2 * time.Second

// checksumCheck compares the last records that a subscriber has consumed with this node's. A group that lost
// bulletins with all its disks reuses their sequences, so a stream that trusted the sequences would skip the new ones.
type checksumCheck struct {
	server  *Server
	history *history.History
	stream  *history.Stream
	// omitted has the subscriber's sequences whose checksums it lacks. expected has the records that are not compared yet.
	omitted  map[int]uint64
	expected map[int]client.RecordChecksum
	// token gets no checksums if it has read topics, since they would confirm a guess of any record.
	token *token
}

// newChecksumCheck adds those of request's client.ChecksumsHeader to the pending comparisons.
// A cursor proves the other records before it.
func (s *Server) newChecksumCheck(
	request *http.Request, query *parameters, stream *history.Stream, pending map[int]client.RecordChecksum,
) (*checksumCheck, error) {
	check := &checksumCheck{server: s, history: s.history, stream: stream, expected: pending, token: query.token}
	if request.Header[client.ChecksumsHeader] == nil {
		return check, nil
	}
	checksums, err := client.ParseSequences(request.Header.Get(client.ChecksumsHeader))
	if err != nil {
		return nil, newInvalidRequest("header %s: %v", client.ChecksumsHeader, err)
	}
	check.omitted = map[int]uint64{}
	filter, hasCursor := query.readSender(), readStartCursor(request, query) != ""
	after, _ := query.readAfter()
	for sender, sequence := range after {
		isProven := hasCursor && !stream.MaySkip(sender) && pending[sender].Sequence != sequence
		if sequence == 0 || filter != nil && sender != *filter || isProven {
			continue
		}
		if checksum, isKnown := checksums[s.history.ListSenderNames()[sender]]; !isKnown {
			check.omitted[sender] = sequence
		} else if sequence >= pending[sender].Sequence {
			check.expected[sender] = client.RecordChecksum{Sequence: sequence, Checksum: checksum}
		}
	}
	return check, nil
}

func readRecordInSlice(ctx context.Context, source *history.History, sender int, sequence uint64) (evidence.Record, error) {
	task := timeslice.GetTask(ctx)
	if err := task.AcquireSlice(ctx); err != nil {
		return evidence.Record{}, err
	}
	defer task.ReleaseSlice()
	return source.GetRecord(sender, sequence)
}

func readChecksum(ctx context.Context, source *history.History, sender int, sequence uint64) (uint64, error) {
	record, err := readRecordInSlice(ctx, source, sender, sequence)
	return client.ComputeChecksum(&record), err
}

// describeCursor sets client.AfterHeader, if request asks for the sequences of its cursor and the store can find them.
// listOmittedChecksums then has their checksums.
func (s *Server) describeCursor(header http.Header, request *http.Request, query *parameters, check *checksumCheck) {
	if request.Header[client.ChecksumsHeader] == nil || query.readText("cursor") == "" || query.readText("after") != "" {
		return
	}
	passed, err := s.findPassedSequences(request.Context(), check.stream)
	if err != nil {
		return
	}
	for sender, pending := range check.expected {
		if pending.Sequence != passed[sender] {
			return // A position has one checksum for each sender, so it would lack this comparison.
		}
	}
	header.Set(client.AfterHeader, s.convertSequences(passed).String())
	check.omitted = passed
}

// listOmittedChecksums returns those that the subscriber lacks: that of a pending comparison,
// or else that of a record which this node can read. It precedes compareRecords.
// It has no time limit, since a subscriber that lacks a checksum would miss a rollback of that record.
func (c *checksumCheck) listOmittedChecksums(ctx context.Context) client.Sequences {
	omitted := client.Sequences{}
	for sender, sequence := range c.omitted {
		name := c.history.ListSenderNames()[sender]
		if pending := c.expected[sender]; pending.Sequence == sequence {
			omitted[name] = pending.Checksum
			continue
		} else if len(c.token.ReadTopics) > 0 {
			continue
		}
		if record, err := c.server.checksums.readSummary(ctx, c.history, sender, sequence); err == nil {
			omitted[name] = record.checksum
		}
	}
	return omitted
}

// compareRecords compares the records that this node has by now. For an unreadable record, or one before the node's
// checkpoint for whose fetch the stream does not wait, it compares a peer's certified copy. A lost record's sequence is not reused.
func (c *checksumCheck) compareRecords(ctx context.Context) error {
	unreadable, readErrors, startTime := map[int]uint64{}, map[int]error{}, time.Now()
	for _, sender := range slices.Sorted(maps.Keys(c.expected)) {
		if time.Since(startTime) > checksumReadTime {
			break // The others stay pending.
		}
		sequence := c.expected[sender].Sequence
		record, err := c.server.checksums.readSummary(ctx, c.history, sender, sequence)
		switch {
		case errors.Is(err, store.ErrNotFound), errors.Is(err, store.ErrNotFetched) && c.stream.NeedsUnfetched():
		case history.IsLoss(err):
			delete(c.expected, sender)
		case errors.Is(err, store.ErrNotFetched), errors.Is(err, store.ErrNotStored):
			unreadable[sender] = sequence // It stays pending until a peer supplies it.
		case err != nil:
			unreadable[sender], readErrors[sender] = sequence, err
		default:
			if err := c.compareChecksum(sender, record); err != nil {
				return err
			}
		}
	}
	if len(unreadable) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, positionCheckTimeout)
	defer cancel()
	records := c.server.getSource().FetchRecords(ctx, unreadable)
	for _, sender := range slices.Sorted(maps.Keys(unreadable)) {
		if record, isFetched := records[sender]; isFetched {
			if err := c.compareChecksum(sender, summarizeRecord(&record)); err != nil {
				return err
			}
		} else if err := readErrors[sender]; err != nil {
			return toStorageProblem(err)
		}
	}
	return nil
}

// compareChecksum accepts no checksum for a record outside the read topics, so its result reveals nothing of that record's content.
func (c *checksumCheck) compareChecksum(sender int, record recordSummary) error {
	if !c.token.ReadTopics.MatchText(record.topic) {
		return newProblem(client.CodePositionInvalid, "the position has a checksum of %s sequence %d, whose topic token %s may not read: "+
			"if its read topics have changed, resume without that checksum; otherwise the group has reused the sequences of lost bulletins",
			c.history.ListSenderNames()[sender], c.expected[sender].Sequence, c.token.Name)
	}
	if record.checksum != c.expected[sender].Checksum {
		return newProblem(client.CodePositionInvalid, "the position is after another bulletin than the group's %s sequence %d, "+
			"so the group has lost bulletins and reused their sequences: resume after the last sequences that both have",
			c.history.ListSenderNames()[sender], c.expected[sender].Sequence)
	}
	delete(c.expected, sender)
	return nil
}

func (c *checksumCheck) isPending() bool { return len(c.expected) > 0 }

// waitForRecords repeats compareRecords while isPending, for at most one progressInterval.
func (c *checksumCheck) waitForRecords(ctx context.Context) (err error) {
	interval, cancel := context.WithTimeout(ctx, progressInterval)
	defer cancel()
	wait.ForCondition(interval, checksumPollInterval, func() bool {
		err = c.compareRecords(ctx)
		return err != nil || !c.isPending()
	})
	return err
}
