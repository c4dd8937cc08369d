package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const (
	progressInterval       = time.Second
	eventStreamContentType = "text/event-stream"
	jsonLinesContentType   = "application/x-ndjson"
)

var (
	streamFilterNames    = []string{"sender", "topic", "topic_prefix", "key", "from_time"}
	streamParameterNames = append([]string{"from", "cursor", "after", "cluster"}, streamFilterNames...)
)

// handleStream reads from the store at the subscriber's pace. Nothing is queued for it, so
// a stalled subscriber holds streamChunkSize bytes, and needs no write deadline.
func (s *Server) handleStream(response http.ResponseWriter, request *http.Request, query *parameters) error {
	stream, pending, err := s.openStream(request, query)
	if err != nil {
		return err
	}
	position := &positionCheck{server: s, stream: stream}
	isConfirmedLive := s.confirmLiveness(request.Context())
	if err := position.confirmPosition(request.Context(), isConfirmedLive); err != nil {
		return err
	}
	checksums, err := s.newChecksumCheck(request, query, stream, pending)
	if err != nil {
		return err
	}
	s.describeCursor(response.Header(), request, query, checksums)
	omitted := checksums.listOmittedChecksums(request.Context())
	if err := checksums.compareRecords(request.Context()); err != nil {
		return err
	}
	if len(omitted) > 0 {
		response.Header().Set(client.ChecksumsHeader, omitted.String())
	}
	response.Header().Set(client.ClusterHeader, s.clusterID.String())
	if len(query.token.ReadTopics) > 0 {
		response.Header().Set(client.FilteredHeader, "true")
	}
	writer := &streamWriter{
		response: response, controller: http.NewResponseController(response), cache: &s.lines,
		lineFormat: lineFormat{
			filter:        formatFilter(query),
			isEventStream: strings.Contains(request.Header.Get("Accept"), eventStreamContentType),
		},
	}
	if err := writer.startResponse(); err != nil {
		return err
	}
	s.lines.streamCount.Add(1)
	defer s.lines.streamCount.Add(-1)
	var passed *passedTracker
	if filter := query.readFilter(); filter.OmitsSequences() {
		passed = &passedTracker{
			server: s, stream: stream, sender: filter.Sender, reported: map[int]uint64{}, hidesChecksums: len(query.token.ReadTopics) > 0,
		}
	}
	isReadable := true
	for writer.err == nil && request.Context().Err() == nil && s.checkConflicts(request, query) == nil {
		switch {
		case !s.updateGaps(request.Context(), stream, writer):
			writer.writeProgress(formatPendingCursor(stream.GetCursor().String(), checksums.expected), false, nil)
			wait.ForDuration(request.Context(), progressInterval)
			isConfirmedLive = false
		case checksums.isPending():
			writer.writeProgress(formatPendingCursor(stream.GetCursor().String(), checksums.expected), false, nil)
			if checksums.waitForRecords(request.Context()) != nil {
				return nil //nolint:nilerr // The subscriber gets this error when it reconnects.
			}
			isConfirmedLive = !checksums.isPending() && s.confirmLiveness(request.Context())
		default:
			isLive := isReadable && position.isConfirmed && !stream.NeedsUnfetched() && s.getSource().GetHealth().Live
			writer.writeProgress(stream.GetCursor().String(), isLive && isConfirmedLive, passed.listPassedRecords())
			check := s.joinLivenessCheck()
			isReadable = forwardRecords(request.Context(), stream, writer, check.done, isReadable)
			select {
			case <-check.done:
				isConfirmedLive = check.isLive
			default: // The line that declares a gap is due at once.
				isConfirmedLive = stream.HasNewGap() && s.confirmLiveness(request.Context())
			}
			stream.ShortenCursors()
		}
		if position.confirmPosition(request.Context(), false) != nil {
			break // The subscriber gets this error when it reconnects.
		}
	}
	return nil
}

// formatFilter returns a text that differs between streams with different filters or read topics.
func formatFilter(query *parameters) string {
	values := url.Values{"read-topic": query.token.ReadTopics}
	for _, name := range streamFilterNames {
		values[name] = query.values[name]
	}
	return values.Encode()
}

// convertSequences replaces the sender indexes of indexed by names.
func (s *Server) convertSequences(indexed map[int]uint64) client.Sequences {
	sequences := client.Sequences{}
	for sender, sequence := range indexed {
		sequences[s.history.ListSenderNames()[sender]] = sequence
	}
	return sequences
}

// readStartCursor prefers the header with which an event source reconnects to its original URL.
func readStartCursor(request *http.Request, query *parameters) string {
	return cmp.Or(request.Header.Get("Last-Event-ID"), query.readText("cursor"))
}

// openStream also returns the comparisons that the request's cursor has left pending.
func (s *Server) openStream(request *http.Request, query *parameters) (*history.Stream, map[int]client.RecordChecksum, error) {
	from := query.readChoice("from", "start", "now")
	options := store.StreamOptions{Filter: query.readFilter(), FromNow: from == "now", Cursor: query.readText("cursor")}
	var undone client.Sequences
	options.After, undone = query.readAfter()
	if query.err != nil {
		return nil, nil, query.err
	}
	if from != "" && (options.Cursor != "" || len(options.After)+len(undone) > 0 || options.Range != nil) {
		return nil, nil, newInvalidRequest("parameter from is %q, expected none together with cursor or after, or with from_time", from)
	}
	if err := s.checkCluster(query); err != nil {
		return nil, nil, err
	}
	if len(undone) > 0 {
		if err := s.checkUnknownSenders(request, query); err != nil {
			return nil, nil, newInvalidRequest("parameter after: %v", err)
		}
	}
	var stream *history.Stream
	text := readStartCursor(request, query)
	cursor, pending, err := parsePendingCursor(text, len(s.history.ListSenderNames()))
	if options.Cursor = cursor; err == nil {
		stream, err = s.history.NewStream(options)
	}
	if isCursorError(err) {
		err = fmt.Errorf("cursor is %.100q: %w: resume with after=SENDER:SEQUENCE,... and cluster=, and no cursor", text, err)
	}
	if err != nil {
		return nil, nil, toStorageProblem(err)
	}
	stream.AddUndoneSenders(undone)
	return stream, pending, nil
}

// checkUnknownSenders requires that readAfter has succeeded. An invalid client.ChecksumsHeader counts as absent.
func (s *Server) checkUnknownSenders(request *http.Request, query *parameters) error {
	after, _ := client.ParseSequences(query.readText("after"))
	checksums, _ := client.ParseSequences(request.Header.Get(client.ChecksumsHeader))
	hasChecksum := func(sender string) bool { return checksums[sender] != 0 }
	return s.history.GetLastPart().File.CheckUnknownSenders(after, query.readText("sender"), hasChecksum)
}

// forwardRecords copies records until done is closed, or up to a gap. It returns false if
// the store cannot read the next record, and wasReadable if no read has ended. The stream waits for a repair, and skips nothing.
// If the repair invalidates its position, it ends, and the subscriber gets that error when it reconnects.
func forwardRecords(
	ctx context.Context, stream *history.Stream, writer *streamWriter, done <-chan struct{}, wasReadable bool,
) (isReadable bool) {
	isReadable = wasReadable
	defer timeslice.GetTask(ctx).ReleaseSlice()
	interval, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		wait.ForValue(interval, done)
		cancel()
	}()
	for writer.err == nil && interval.Err() == nil && !stream.HasNewGap() {
		err := stream.WaitForRecords(interval)
		if err != nil && errors.Is(err, interval.Err()) {
			break
		} else if err == nil && !stream.HasNewGap() {
			err = writer.copyRecords(ctx, stream)
		}
		isReadable = err == nil
		if errors.Is(err, store.ErrCursorInvalid) || errors.Is(err, store.ErrNotStored) {
			writer.err = err
		} else if err != nil {
			timeslice.GetTask(ctx).ReleaseSlice()
			<-interval.Done()
		}
	}
	return isReadable
}
