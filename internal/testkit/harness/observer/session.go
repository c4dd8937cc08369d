// Package observer holds the clients of a run. They use only the public HTTP API, and
// record every request and response in a history.
package observer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

const (
	idPrefix   = "bulletin-"
	topicCount = 3
	// decodeQueueLength is counted in stream reads.
	decodeQueueLength = 1 << 14
	decoderCount      = 2
	// decodeInterval lets jobs accumulate, so that a subscriber rarely pays for waking a decoder.
	decodeInterval = 5 * time.Millisecond
)

// Config is what all observers of one harness process share.
type Config struct {
	Roster   *evidence.Roster
	Clock    timeline.Clock
	Recorder *history.Recorder
	Seed     uint64
	TrueTime timeline.TrueTime
	// HasExtendedProbes gives the bulletins topics, and adds the probes that make a node ask its peers or read many records.
	HasExtendedProbes bool
}

// Session creates observers. Its subscribers only hash the records that they receive;
// the first to see a record queues it for one full decode.
type Session struct {
	Config
	// heads holds the highest sequences that any subscriber has received.
	heads heads
	// isDecodedElsewhere is indexed by sender.
	isDecodedElsewhere []atomic.Bool
	decodeQueue        chan decodeJob
	decoders           sync.WaitGroup

	// generationMutex is read-locked during each request, so that none spans a restore of the group.
	generationMutex sync.RWMutex
	// generationStart is the instant of the last restore of the group, or 0.
	generationStart atomic.Int64
	// gapMutex guards gaps, which holds the sequences of each sender that the streams have skipped.
	gapMutex sync.Mutex
	gaps     map[int][]evidence.SequenceRange
	// positions has those of all progress lines. It is empty without extended probes.
	positions sampleList[streamPosition]
}

// decodeJob holds stream lines from one member.
type decodeJob struct {
	member int
	lines  []byte
}

// NewSession starts the decoders. The caller must call Close.
func NewSession(config Config) *Session {
	session := &Session{
		Config: config, heads: make(heads, config.Roster.GetMemberCount()),
		isDecodedElsewhere: make([]atomic.Bool, config.Roster.GetMemberCount()),
		decodeQueue:        make(chan decodeJob, decodeQueueLength), gaps: map[int][]evidence.SequenceRange{},
	}
	for range decoderCount {
		session.decoders.Go(session.runDecoder)
	}
	return session
}

// Close decodes the remaining records. All subscribers must have stopped.
func (s *Session) Close() {
	close(s.decodeQueue)
	s.decoders.Wait()
}

// SkipDecoding leaves the decoding of the records of sender to another process.
func (s *Session) SkipDecoding(sender int) { s.isDecodedElsewhere[sender].Store(true) }

// GetHeads returns each sender's highest sequence that any subscriber has received.
func (s *Session) GetHeads() []uint64 { return s.heads.getValues() }

// RecordAnomaly records a violation of the API contract by member.
func (s *Session) RecordAnomaly(member int, format string, arguments ...any) {
	anomaly := history.Anomaly{Member: member, At: s.Clock.GetNow().End, Description: fmt.Sprintf(format, arguments...)}
	s.Recorder.Record(func(h *history.History) { h.Anomalies = append(h.Anomalies, anomaly) })
}

func (s *Session) runDecoder() {
	for job := range s.decodeQueue {
		var records []history.Record
		for line := range bytes.Lines(job.lines) {
			if record, err := s.decodeRecord(line); err != nil {
				s.RecordAnomaly(job.member, "streamed an invalid record %.100q: %v", line, err)
			} else {
				records = append(records, record)
			}
		}
		s.Recorder.Record(func(h *history.History) { h.Records = append(h.Records, records...) })
		if len(s.decodeQueue) == 0 {
			time.Sleep(decodeInterval)
		}
	}
}

func (s *Session) decodeRecord(line []byte) (history.Record, error) {
	var record evidence.Record
	summary, err := s.scanRecord(line)
	if err = errors.Join(err, json.Unmarshal(line, &record)); err != nil {
		return history.Record{}, err
	}
	if expected := record.ComputeDigest(s.Roster.ClusterID); record.Digest != expected {
		return history.Record{}, fmt.Errorf("digest is %s, expected %s", record.Digest, expected)
	}
	decoded := history.Record{
		Sender: int(summary.Sender), Sequence: summary.Sequence, RecordHash: summary.RecordHash,
		ContentHash: computeHash(record.Body), Interval: record.Interval, Topic: record.Topic, Key: record.GetKey(), Refs: record.Refs,
	}
	if number, isGenerated := strings.CutPrefix(record.ID, idPrefix); isGenerated && len(record.Headers) == min(1, len(decoded.Key)) {
		id, err := strconv.ParseUint(number, 10, 64)
		if err == nil && record.Topic == s.getTopic(id) && decoded.Key == s.getKey(id) && slices.Equal(record.Refs, s.listRefs(id)) {
			decoded.ID = id
		}
	}
	return decoded, nil
}

func formatID(id uint64) string { return idPrefix + strconv.FormatUint(id, 10) }

// scanRecord reads the sender and the sequence of a record, and hashes it up to the end
// of its digest, after which only node-local fields follow.
func (s *Session) scanRecord(text []byte) (history.Delivery, error) {
	const digestPrefix = `"digest":"`
	rest, hasSender := bytes.CutPrefix(text, []byte(`{"sender":"`))
	name, rest, _ := bytes.Cut(rest, []byte(`"`))
	rest, hasSequence := bytes.CutPrefix(rest, []byte(`,"sequence":`))
	number, _, _ := bytes.Cut(rest, []byte(","))
	sender, isMember := s.Roster.FindMember(string(name))
	sequence, err := strconv.ParseUint(string(number), 10, 64)
	digestStart := bytes.LastIndex(text, []byte(digestPrefix))
	digestEnd := digestStart + len(digestPrefix) + 2*len(evidence.Digest{})
	if !hasSender || !hasSequence || !isMember || err != nil || digestStart < 0 || digestEnd > len(text) {
		return history.Delivery{}, errors.New("expected a record that starts with a member's name and a sequence, and has a digest")
	}
	return history.Delivery{Sender: uint16(sender), Sequence: sequence, RecordHash: computeHash(text[:digestEnd])}, nil
}

func computeHash(data []byte) history.Hash { return history.Hash(xxhash.Sum64(data)) }

// heads holds a sequence for each sender. It is safe for concurrent use.
type heads []atomic.Uint64

// raiseHead reports whether sequence was above the head of sender.
func (h heads) raiseHead(sender int, sequence uint64) bool {
	for head := h[sender].Load(); head < sequence; head = h[sender].Load() {
		if h[sender].CompareAndSwap(head, sequence) {
			return true
		}
	}
	return false
}

func (h heads) getValues() []uint64 {
	values := make([]uint64, len(h))
	for sender := range h {
		values[sender] = h[sender].Load()
	}
	return values
}
