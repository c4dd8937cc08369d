package client

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

const streamBufferSize = 256 << 10

// maxStaleCount lines with Live false cause a failover. The first line of a stream can precede the confirmation of its position.
const maxStaleCount = 2

var errNotLive = errors.New("the node is not live")

// ErrSequenceGap reports a *LossError, or that a node skipped a sequence of a stream with no filter but Sender.
var ErrSequenceGap = errors.New("stream has a sequence gap")

var errNotCaughtUp = errors.New("the node has not caught up with its peers, so it cannot tell which bulletins are new")

// SubscribeOptions selects the records of a subscription. The zero value selects all, from the start.
type SubscribeOptions struct {
	// The filters are as in Query. With FromTime, the subscription starts at the intervals that end at or after that time.
	Sender, Topic    string
	Topics           []string
	TopicPrefix, Key string
	FromTime         *evidence.Time
	// Position is where to resume, as Subscription.GetPosition or a Page gave it under the same filters.
	Position Position
	// FromNow skips the records that are already delivered. It applies only if Position is zero.
	// Subscribe then waits until a node has caught up after its start, since that cannot tell which those are before.
	// It prefers a live node.
	FromNow bool
	// Fallbacks are clients of other nodes of the cluster. The subscription takes the next node in turn if one fails or is not live.
	Fallbacks []*Client
	// Roster makes the subscription trust no node: it returns only records whose certificates it has verified, and Live is true only
	// while a quorum attests that none is missing. It may be of an earlier epoch. The tokens must be able to read all topics.
	// Events then have no cursor, and FromNow waits for a quorum.
	Roster *evidence.RosterFile
}

// omitsSequences reports whether the filters can select a sender's record without selecting the previous one.
func (o *SubscribeOptions) omitsSequences() bool {
	return o.Topic != "" || len(o.Topics) > 0 || o.TopicPrefix != "" || o.Key != "" || o.FromTime != nil
}

// Progress is the content of a stream's progress line.
type Progress struct {
	Cursor string `json:"cursor"`
	// Live is false while the node is behind, has no quorum or no trusted time, or changes its epoch. It is also false
	// while the position is unconfirmed, or the stream needs records that the node is repairing or has skipped.
	Live bool `json:"live"`
}

// Event is one line of a stream.
type Event struct {
	// Record is nil for a progress line.
	Record *evidence.Record
	// Progress has the cursor that resumes after this event, and the most recently reported Live.
	Progress
}

// Subscription reads a node's stream, and reconnects without gaps or repeats.
// It is not safe for concurrent use: cancel its context to interrupt ReadEvent.
type Subscription struct {
	ctx     context.Context
	client  *Client
	options SubscribeOptions
	nodes   failover
	// verified is nil without a roster.
	verified *verifiedFeed
	// staleCount is the number of consecutive progress lines of the connection with Live false.
	staleCount int
	// hasLine is true once the connection has supplied a line.
	hasLine  bool
	isLive   bool
	isClosed bool
	// isFiltered is true if the last connection had FilteredHeader.
	isFiltered bool
	// loss is that of the last progress line, or nil. acceptedLoss has the accepted ones, for a position without After.
	loss         *LossError
	acceptedLoss Sequences
	// connection is nil between connections, and reader reads from it.
	connection io.Closer
	reader     *bufio.Reader
	// pendingLines were read from connection, and are not yet part of the position.
	pendingLines []streamLine
}

// Subscribe opens a subscription that lasts until ctx ends or Close is called. It fails if the
// first connection to every node fails, so that a wrong address does not look like an idle stream.
// It waits for a node that answers, but is slow to read the records whose checksums the position lacks.
func (c *Client) Subscribe(ctx context.Context, options SubscribeOptions) (*Subscription, error) {
	options.Position = options.Position.clone()
	if options.FromNow = options.FromNow && options.Position.IsZero(); options.Position.IsZero() {
		options.Position.After = Sequences{}
	}
	s := &Subscription{ctx: ctx, client: c, options: options, nodes: newFailover(c, options.Fallbacks), acceptedLoss: Sequences{}}
	var err error
	if options.Roster != nil {
		err = s.startVerifiedFeed()
	} else {
		s.reader = bufio.NewReaderSize(nil, streamBufferSize)
		err = s.openFirstConnection()
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Subscription) openFirstConnection() error {
	if s.options.FromNow {
		// Unlike from=now, explicit sequences remain valid if the node's disk is replaced.
		status, err := s.waitForCurrentStatus()
		if err != nil {
			return err
		}
		maps.Copy(s.options.Position.After, status.FormerSequences)
		for _, sender := range status.Senders {
			s.options.Position.After[sender.Member] = sender.DeliveredSequence
		}
	}
	for {
		isReading := false
		err := s.nodes.tryEachNode(func(node *Client) error {
			err := s.openConnection()
			isReading = isReading || errors.Is(err, os.ErrDeadlineExceeded) && s.isReadingChecksums(node)
			return err
		})
		if err == nil || !isReading {
			return err
		}
		s.client.config.HandleRetry(err)
	}
}

// isReadingChecksums reports whether node, which has not started the stream in time, runs and has records to read for the position.
// It keeps their checksums, so the next connection continues that work.
func (s *Subscription) isReadingChecksums(node *Client) bool {
	const probeTimeout = 2 * time.Second
	position := &s.options.Position
	lacksChecksum := position.After == nil
	for sender, sequence := range position.After {
		lacksChecksum = lacksChecksum || position.Checksums[sender].Sequence != sequence
	}
	if !lacksChecksum {
		return false
	}
	ctx, cancel := context.WithTimeout(s.ctx, probeTimeout)
	defer cancel()
	_, err := node.GetStatus(ctx)
	return err == nil
}

// waitForCurrentStatus returns the status of the first live node, or else of one that has caught up.
// It fails if no node answers at first, or if all refuse permanently.
func (s *Subscription) waitForCurrentStatus() (current *Status, err error) {
	var delays backoff
	for hasAnswer := false; ; {
		statuses, failures := askAllNodes(s.ctx, &s.nodes, getLiveStatus)
		err = s.nodes.tryEachNode(func(*Client) error {
			status := statuses[s.nodes.index]
			if hasAnswer = hasAnswer || status != nil; status != nil && status.Health.CaughtUp {
				current = status
			}
			return failures[s.nodes.index]
		})
		if current != nil {
			return current, nil
		} else if !hasAnswer || s.nodes.hasFailed() {
			return nil, err
		} else if s.client.config.HandleRetry(err); !delays.waitForRetry(s.ctx) {
			return nil, s.ctx.Err()
		}
	}
}

// getLiveStatus returns the status with the error if node answers and is not live.
func getLiveStatus(ctx context.Context, node *Client) (*Status, error) {
	switch status, err := node.GetStatus(ctx); {
	case err != nil:
		return nil, err
	case !status.Health.CaughtUp:
		return status, errNotCaughtUp
	case !status.Health.Live:
		return status, errNotLive
	default:
		return status, nil
	}
}

// ReadEvent blocks until the next record or progress line. If a live stream breaks, it returns one
// event with Live false, so a stale feed never looks current. Its error is the context's, or one
// that reconnecting cannot correct, such as a revoked token. After Close, it wraps net.ErrClosed.
// At a Gap it returns a *LossError, until AcceptLoss is called.
func (s *Subscription) ReadEvent() (Event, error) {
	if s.isClosed {
		return Event{}, fmt.Errorf("the subscription is closed: %w", net.ErrClosed)
	}
	if s.verified != nil {
		return s.readVerifiedEvent()
	}
	for {
		line, err := s.readLine()
		if err == nil {
			if event, isNew, err := s.applyLine(line); err != nil {
				s.closeConnection() // The next line would move the cursor past this one.
				return Event{}, err
			} else if isNew {
				s.recordEvent(event)
				return event, nil
			}
			continue
		}
		wasLive := s.isLive
		s.closeConnection()
		if s.ctx.Err() != nil {
			return Event{}, s.ctx.Err()
		}
		if err = s.nodes.recordFailure(err); s.nodes.hasFailed() {
			return Event{}, err
		}
		s.client.config.HandleRetry(err)
		if !s.nodes.waitForRetry(s.ctx) {
			return Event{}, s.ctx.Err()
		}
		if wasLive {
			return Event{Progress: Progress{Cursor: s.options.Position.Cursor}}, nil
		}
	}
}

// recordEvent updates the counts of the failover. A record is no proof that its node is live.
func (s *Subscription) recordEvent(event Event) {
	if s.nodes.recordAnswer(); event.Live {
		s.nodes.recordSuccess()
		s.staleCount = 0
	} else if event.Record == nil {
		s.staleCount++
	}
}

// GetPosition returns the position right after the last event that ReadEvent returned.
func (s *Subscription) GetPosition() Position { return s.options.Position.clone() }

// HasBufferedEvent reports whether the next event has already arrived. A consumer
// can defer costly work, such as saving the position, until it returns false.
func (s *Subscription) HasBufferedEvent() bool { return len(s.pendingLines) > 0 }

// Close ends the subscription. GetPosition remains valid.
func (s *Subscription) Close() {
	s.isClosed = true
	s.closeConnection()
}

func (s *Subscription) closeConnection() {
	if s.connection != nil {
		s.connection.Close()
		s.connection, s.pendingLines, s.isLive, s.hasLine, s.staleCount = nil, nil, false, false, 0
	}
}

// readLine returns a complete line. A line that a broken connection truncates is dropped.
func (s *Subscription) readLine() (line *streamLine, err error) {
	if s.staleCount >= maxStaleCount && len(s.options.Fallbacks) > 0 {
		return nil, errNotLive
	} else if s.connection == nil {
		if err := s.openConnection(); err != nil {
			return nil, err
		}
	}
	if len(s.pendingLines) == 0 {
		if s.pendingLines, err = readStreamLines(s.reader); err != nil {
			return nil, fmt.Errorf("read the stream: %w", err)
		}
	}
	line, s.pendingLines = &s.pendingLines[0], s.pendingLines[1:]
	if line.err != nil && !s.hasLine {
		return nil, fmt.Errorf("%w: %w", errForeignStream, line.err)
	}
	s.hasLine = true
	return line, line.err
}

// applyLine advances the position. isNew is false for a record that was returned before.
func (s *Subscription) applyLine(line *streamLine) (event Event, isNew bool, err error) {
	if line.err != nil {
		return Event{}, false, line.err
	}
	position, record := &s.options.Position, line.Record
	if record == nil {
		if s.loss = s.findLoss(line.lost); s.loss != nil {
			return Event{}, false, s.loss
		}
		position.Cursor, s.isLive = line.Cursor, line.Live
		for sender, passed := range line.passed {
			addsChecksum := passed.Sequence == position.After[sender] && position.Checksums[sender].Sequence != passed.Sequence
			if position.After != nil && (passed.Sequence > position.After[sender] || addsChecksum) {
				position.After[sender] = passed.Sequence
				position.setChecksum(sender, passed.Checksum)
			}
		}
		for sender, link := range line.passedLinks {
			position.setLink(sender, link)
		}
		return line.Event, true, nil
	}
	if position.After != nil {
		previous := position.After[record.Sender]
		if record.Sequence <= previous {
			return Event{}, false, nil
		}
		if !s.options.omitsSequences() && !s.isFiltered && record.Sequence != previous+1 {
			return Event{}, false, fmt.Errorf("%w: %s sequence %d follows %d", ErrSequenceGap, record.Sender, record.Sequence, previous)
		}
		position.After[record.Sender] = record.Sequence
		position.setChecksum(record.Sender, ComputeChecksum(record))
		position.setLink(record.Sender, line.link)
	}
	position.Cursor = line.Cursor
	return Event{Record: record, Progress: Progress{Cursor: line.Cursor, Live: s.isLive}}, true, nil
}

// openConnection resumes at the cursor, or at the sequences if the node no longer has that cursor.
func (s *Subscription) openConnection() error {
	position := &s.options.Position
	parameters := url.Values{}
	setParameter(parameters, "sender", s.options.Sender)
	setTopics(parameters, s.options.Topic, s.options.Topics, s.options.TopicPrefix)
	setParameter(parameters, "key", s.options.Key)
	setParameter(parameters, "from_time", s.options.FromTime)
	setParameter(parameters, "cursor", position.Cursor)
	setParameter(parameters, "after", position.After.String())
	setParameter(parameters, "cluster", position.Cluster)
	body, err := s.nodes.getNode().openDownload(s.ctx, "/v1/stream", parameters, nil, streamTimeouts, func(request *http.Request) {
		if len(position.After) > 0 || position.After == nil {
			request.Header.Set(ChecksumsHeader, position.formatChecksums())
		}
	})
	if HasCode(err, CodeCursorInvalid) && position.Cursor != "" && position.After != nil {
		position.Cursor = ""
		return s.openConnection()
	}
	if err != nil {
		return err
	}
	s.connection, position.Cluster = body, cmp.Or(position.Cluster, body.header.Get(ClusterHeader))
	s.reader.Reset(body)
	s.isFiltered = body.header.Get(FilteredHeader) != ""
	if position.After == nil && body.header[AfterHeader] != nil {
		position.After, _ = ParseSequences(body.header.Get(AfterHeader)) // After an error, the next connection asks again.
	}
	omitted, _ := ParseSequences(body.header.Get(ChecksumsHeader)) // Each sender's next record replaces a missing checksum.
	for sender, checksum := range omitted {
		position.setChecksum(sender, checksum)
	}
	return nil
}
