package observer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const (
	// maxLineSize exceeds a record with the largest body in its longest escaped form.
	maxLineSize       = 2 << 20
	streamBufferSize  = 64 << 10
	maxPendingCount   = 4096
	reconnectInterval = 50 * time.Millisecond
	progressPrefix    = `{"progress"`
)

// streamPosition is a cursor that member issued at or after issuedAt, with each sender's last sequence before it.
type streamPosition struct {
	member    int
	issuedAt  time.Duration
	cursor    string
	sequences []uint64
}

// subscription reads a node's stream from the start, and resumes it after every disconnection.
type subscription struct {
	*Observer
	start time.Duration
	// received holds each sender's last sequence.
	received heads
	// isLive is true while the stream is connected and its last progress line said so.
	isLive atomic.Bool

	// Only the goroutine of run uses the remaining fields.
	position    url.Values
	connectedAt time.Duration
	// lastProgress is the last progress line.
	lastProgress []byte
	pending      history.Deliveries
}

// StartSubscription subscribes to the node's whole stream until ctx ends or stop is called.
// stop returns once all deliveries are recorded. Subscriptions of one observer must not overlap.
func (o *Observer) StartSubscription(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	current := &subscription{
		Observer: o, start: o.Clock.GetNow().Start, received: make(heads, len(o.heads)),
		position: url.Values{"from": {"start"}},
	}
	o.subscription.Store(current)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		current.followStream(ctx)
	}()
	return func() {
		cancel()
		<-stopped
	}
}

// HasStreamed reports whether the subscription is live and has reached the sequences in heads.
func (o *Observer) HasStreamed(heads []uint64) bool {
	current := o.subscription.Load()
	for sender, head := range heads {
		if current.received[sender].Load() < head {
			return false
		}
	}
	return current.isLive.Load()
}

// RunStalledSubscriber opens another stream and never reads it, until ctx ends.
func (o *Observer) RunStalledSubscriber(ctx context.Context) {
	wait.ForCondition(ctx, reconnectInterval, func() bool {
		return o.openStream(ctx, url.Values{"from": {"start"}}, func(*http.Response) { <-ctx.Done() })
	})
}

// openStream calls handleResponse, unless the node gives none.
func (o *Observer) openStream(ctx context.Context, position url.Values, handleResponse func(*http.Response)) bool {
	open, err := o.client.dialNode(ctx, streamBufferSize)
	if err != nil {
		return false
	}
	defer context.AfterFunc(ctx, func() { open.Close() })()
	response, err := o.client.startRequest(open, "/v1/stream?"+position.Encode(), nil)
	if err == nil {
		defer response.Body.Close()
		handleResponse(response)
	}
	open.Close() // first, or closing the body would read the stream to its end
	return err == nil
}

func (s *subscription) followStream(ctx context.Context) {
	buffer := make([]byte, maxLineSize)
	// Until a node has learned of a restore of the group, it may stream records that the group has lost.
	wait.ForCondition(ctx, reconnectInterval, func() bool { return s.generationStart.Load() == 0 || s.IsReadyExceptAsSender(ctx) })
	wait.ForCondition(ctx, reconnectInterval, func() bool {
		s.connectedAt = s.Clock.GetNow().Start
		s.openStream(ctx, s.position, func(response *http.Response) {
			switch response.StatusCode {
			case http.StatusOK:
				s.readLines(response.Body, buffer)
			case http.StatusGone:
				s.abandonCursor(history.Exchange{Member: s.member, Span: timeline.Span{Start: s.connectedAt, End: s.Clock.GetNow().End}})
			case http.StatusServiceUnavailable:
			default:
				s.RecordAnomaly(s.member, "answered /v1/stream?%.200s with %d", s.position.Encode(), response.StatusCode)
			}
		})
		s.isLive.Store(false)
		s.flushDeliveries(0)
		return false
	})
}

// abandonCursor resumes by sequences from now on.
func (s *subscription) abandonCursor(refusal history.Exchange) {
	s.Recorder.Record(func(h *history.History) { h.CursorRefusals = append(h.CursorRefusals, refusal) })
	s.position = url.Values{"from": {"start"}}
	if after := s.formatSequences(s.received.getValues()); after != "" {
		s.position = url.Values{"after": {after}}
	}
}

// formatSequences returns the parameter after for sequences, which is indexed by sender.
func (s *Session) formatSequences(sequences []uint64) string {
	var positions []string
	for sender, sequence := range sequences {
		if sequence > 0 {
			positions = append(positions, fmt.Sprintf("%s:%d", s.Roster.Members[sender].Name, sequence))
		}
	}
	return strings.Join(positions, ",")
}

// readLines is the hot path: it reads the clock once for each read, and allocates nothing for a line.
func (s *subscription) readLines(body io.Reader, buffer []byte) {
	var cursor []byte
	defer func() {
		if len(cursor) > 0 {
			s.position.Del("from")
			s.position.Set("cursor", string(cursor))
		}
	}()
	for usedSize := 0; usedSize < len(buffer); {
		readSize, err := body.Read(buffer[usedSize:])
		usedSize += readSize
		if completeSize := bytes.LastIndexByte(buffer[:usedSize], '\n') + 1; completeSize > 0 {
			s.handleLines(buffer[:completeSize], s.Clock.GetNow().End)
			cursor = append(cursor[:0], findLastCursor(buffer[:completeSize])...)
			usedSize = copy(buffer, buffer[completeSize:usedSize])
		}
		if err != nil {
			return
		}
	}
	s.RecordAnomaly(s.member, "streamed a line of more than %d bytes", len(buffer))
}

func findLastCursor(lines []byte) []byte {
	const prefix = `"cursor":"`
	start := bytes.LastIndex(lines, []byte(prefix))
	if start < 0 {
		return nil
	}
	cursor, _, _ := bytes.Cut(lines[start+len(prefix):], []byte(`"`))
	return cursor
}

func (s *subscription) handleLines(lines []byte, at time.Duration) {
	var undecoded []byte
	for line := range bytes.Lines(lines) {
		if bytes.HasPrefix(line, []byte(progressPrefix)) {
			s.handleProgress(line, at)
			continue
		}
		delivery, err := s.scanRecord(line)
		if err != nil {
			s.RecordAnomaly(s.member, "streamed %.100q: %v", line, err)
			continue
		}
		sender := int(delivery.Sender)
		if expected := s.received[sender].Load() + 1; delivery.Sequence > expected {
			s.handleGap(sender, evidence.SequenceRange{First: expected, Last: delivery.Sequence - 1})
		}
		s.received.raiseHead(sender, delivery.Sequence)
		s.confirmed.raiseHead(sender, delivery.Sequence)
		if s.heads.raiseHead(sender, delivery.Sequence) && !s.isDecodedElsewhere[sender].Load() {
			undecoded = append(undecoded, line...)
		}
		delivery.At = at
		if s.pending = append(s.pending, delivery); len(s.pending) == maxPendingCount {
			s.flushDeliveries(0)
		}
	}
	if undecoded != nil {
		s.decodeQueue <- decodeJob{member: s.member, lines: undecoded}
	}
}

func (s *subscription) handleProgress(line []byte, at time.Duration) {
	s.lastProgress = append(s.lastProgress[:0], line...)
	if s.HasExtendedProbes {
		s.positions.addItem(streamPosition{s.member, s.connectedAt, string(findLastCursor(line)), s.received.getValues()})
	}
	if s.isLive.Store(bytes.Contains(line, []byte(`"live":true`))); s.isLive.Load() {
		s.flushDeliveries(at)
	} else {
		s.flushDeliveries(0)
	}
}

// handleGap requires that the stream has declared the sequences that it skips.
func (s *subscription) handleGap(sender int, gap evidence.SequenceRange) {
	s.addGap(sender, gap)
	var line struct {
		Progress struct {
			Lost map[string]uint64 `json:"lost"`
		} `json:"progress"`
	}
	if name := s.Roster.Members[sender].Name; json.Unmarshal(s.lastProgress, &line) != nil || line.Progress.Lost[name] < gap.Last {
		s.RecordAnomaly(s.member, "skipped the sequences %s of %s, which the progress line %q does not declare", gap, name, s.lastProgress)
	}
}

func (s *subscription) flushDeliveries(liveAt time.Duration) {
	stream := history.Stream{Member: s.member, Subscription: s.start, Deliveries: slices.Clone(s.pending), LiveAt: liveAt}
	s.Recorder.Record(func(h *history.History) { h.Streams = append(h.Streams, stream) })
	s.pending = s.pending[:0]
}
