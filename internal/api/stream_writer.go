package api

import (
	"context"
	"errors"
	"hash/crc32"
	"maps"
	"net/http"
	"strconv"
	"sync"
	"time"
	"weak"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// streamChunkSize bounds one write, and so the memory that a stalled subscriber retains.
const streamChunkSize = 32 << 10

var (
	chunkPool = sync.Pool{New: func() any { return new([streamChunkSize]byte) }}
	// linesPool holds *[]byte of any capacity, since no blocked write keeps one alive.
	linesPool = sync.Pool{New: func() any { return new([]byte) }}
)

var errRecordsChanged = errors.New("the store's records changed during a write")

// streamWriter encodes JSON lines or server-sent events.
type streamWriter struct {
	response   http.ResponseWriter
	controller *http.ResponseController
	cache      *lineCache
	lineFormat
	// gaps are those that each progress line reports as lost, and unissued those that it reports as passed.
	gaps, unissued []*history.Gap
	// gapConfirmation is nil, or has the result of the confirmation that updateGaps has started.
	gapConfirmation chan error
	// err is the first write error. Later writes do nothing.
	err error
}

func (w *streamWriter) startResponse() error {
	header := w.response.Header()
	header.Set("Content-Type", jsonLinesContentType)
	if w.isEventStream {
		header.Set("Content-Type", eventStreamContentType)
	}
	header.Set("Cache-Control", "no-store")
	header.Set("X-Accel-Buffering", "no")
	// Chunked framing would split each write above 4 KiB into three system calls.
	header.Set("Transfer-Encoding", "identity")
	return w.controller.SetWriteDeadline(time.Time{})
}

func (w *streamWriter) writeProgress(cursor string, isLive bool, passedRecords map[string]client.RecordChecksum) {
	line := w.appendLineStart(nil, func(buffer []byte) ([]byte, error) { return append(buffer, cursor...), nil })
	line = append(line, `"progress":{"cursor":"`+cursor...)
	line = strconv.AppendBool(append(line, `","live":`...), isLive)
	passed := maps.Collect(maps.All(passedRecords))
	for _, gap := range w.unissued {
		if passed[gap.Sender].Sequence < gap.Last {
			passed[gap.Sender] = client.RecordChecksum{Sequence: gap.Last}
		}
	}
	if len(passed) > 0 {
		text, _ := json.Marshal(passed, json.Deterministic(true)) // Member names are ASCII.
		line = append(append(line, `,"passed":`...), text...)
	}
	if lost := listLostSequences(w.gaps); len(lost) > 0 {
		text, _ := json.Marshal(lost, json.Deterministic(true))
		line = append(append(line, `,"lost":`...), text...)
	}
	w.flushLines(w.appendLineEnd(append(line, '}')))
}

// copyRecords writes the next records of stream, if it has any. It returns the store's error.
func (w *streamWriter) copyRecords(ctx context.Context, stream *history.Stream) (err error) {
	lines, key := linesPool.Get().(*[]byte), lineKey{w.lineFormat, stream.GetCursor(), stream.GetRevision()}
	var end store.Cursor
	if *lines, end = w.cache.appendLines((*lines)[:0], key, streamChunkSize); end != key.start {
		stream.Seek(end)
	} else {
		var isAtEnd bool
		// Only a read that reaches the end is cached, so that replays do not evict the lines of live streams.
		if isAtEnd, err = w.readLines(lines, stream); isAtEnd && stream.GetCursor() != key.start && !stream.MayReachGap() {
			w.cache.insertLines(key, *lines, stream.GetCursor())
		}
	}
	if len(*lines) == 0 {
		linesPool.Put(lines)
		return err
	}
	w.writeLines(ctx, stream, key.start, lines)
	return nil // The next call meets any error again.
}

// readLines appends the records of one step of stream to lines.
func (w *streamWriter) readLines(lines *[]byte, stream *history.Stream) (isAtEnd bool, err error) {
	return stream.VisitRecords(func(record store.StoredRecord) { *lines = w.appendRecord(*lines, &record) })
}

// writeLines writes lines, which stream has just read from start. While a write blocks, the
// lines that remain are referenced only weakly. If they are collected, they are read again.
func (w *streamWriter) writeLines(ctx context.Context, stream *history.Stream, start store.Cursor, lines *[]byte) {
	chunk := chunkPool.Get().(*[streamChunkSize]byte)
	defer chunkPool.Put(chunk)
	for offset, checksum := 0, uint32(0); w.err == nil; {
		size := copy(chunk[:], (*lines)[offset:])
		if offset += size; offset == len(*lines) {
			linesPool.Put(lines)
			w.flushLines(chunk[:size])
			return
		}
		remainder := weak.Make(lines)
		checksum = crc32.Update(checksum, crc32.IEEETable, chunk[:size])
		w.flushLines(chunk[:size])
		if lines = remainder.Value(); lines == nil && w.err == nil {
			stream.Seek(start)
			lines, w.err = w.rereadLines(ctx, stream, offset, checksum)
		}
	}
}

// rereadLines returns lines from stream that start with the writtenSize bytes that have checksum.
func (w *streamWriter) rereadLines(ctx context.Context, stream *history.Stream, writtenSize int, checksum uint32) (*[]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	lines := new([]byte)
	for len(*lines) < writtenSize {
		if err := stream.WaitForRecords(ctx); err != nil {
			return nil, err
		}
		if _, err := w.readLines(lines, stream); err != nil {
			return nil, err
		}
	}
	if crc32.ChecksumIEEE((*lines)[:writtenSize]) != checksum {
		return nil, errRecordsChanged
	}
	return lines, nil
}

func (w *streamWriter) appendRecord(buffer []byte, record *store.StoredRecord) []byte {
	buffer = record.AppendJSONMembers(w.appendLineStart(buffer, record.Cursor.AppendText))
	buffer, _ = record.Cursor.AppendText(append(buffer, `,"cursor":"`...))
	return w.appendLineEnd(append(buffer, '"'))
}

func (w *streamWriter) appendLineStart(buffer []byte, appendCursor func([]byte) ([]byte, error)) []byte {
	if w.isEventStream {
		buffer, _ = appendCursor(append(buffer, "id: "...))
		buffer = append(buffer, "\ndata: "...)
	}
	return append(buffer, '{')
}

func (w *streamWriter) appendLineEnd(buffer []byte) []byte {
	if w.isEventStream {
		return append(buffer, "}\n\n"...)
	}
	return append(buffer, "}\n"...)
}

func (w *streamWriter) flushLines(lines []byte) {
	if w.err == nil {
		_, w.err = w.response.Write(lines)
	}
	if w.err == nil {
		w.err = w.controller.Flush()
	}
}
