package client

import (
	"bufio"
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// linesPerDecoder lines take long enough to decode that a goroutine's start is a small part of it.
const linesPerDecoder = 32

// streamLine is a decoded line, or the error of decoding it. Live is set only for a progress line.
type streamLine struct {
	Event
	err error
}

// readStreamLines waits for one complete line, and also returns all that are buffered behind it.
// It decodes a backlog in parallel, since one core decodes more slowly than a node encodes.
func readStreamLines(reader *bufio.Reader) ([]streamLine, error) {
	firstText, err := reader.ReadBytes('\n')
	if err != nil {
		return nil, err
	}
	// Neither Peek nor Discard fails within the buffered bytes.
	buffered, _ := reader.Peek(reader.Buffered())
	buffered = buffered[:bytes.LastIndexByte(buffered, '\n')+1]
	texts := slices.AppendSeq([][]byte{firstText}, bytes.Lines(buffered))
	lines := make([]streamLine, len(texts))
	decodeFrom := func(start int) {
		for index := start; index < min(start+linesPerDecoder, len(lines)); index++ {
			lines[index].Event, lines[index].err = decodeEvent(texts[index])
		}
	}
	var decoders sync.WaitGroup
	for start := linesPerDecoder; start < len(lines); start += linesPerDecoder {
		decoders.Go(func() { decodeFrom(start) })
	}
	decodeFrom(0)
	decoders.Wait()
	_, _ = reader.Discard(len(buffered))
	return lines, nil
}

func decodeEvent(text []byte) (Event, error) {
	var form struct {
		evidence.RecordJSON
		Cursor   string    `json:"cursor"`
		Progress *Progress `json:"progress"`
	}
	if err := json.Unmarshal(text, &form); err != nil {
		return Event{}, fmt.Errorf("decode stream line %.200q: %w", text, err)
	}
	if form.Progress != nil {
		return Event{Progress: *form.Progress}, nil
	}
	record, err := form.ToRecord()
	if err != nil {
		return Event{}, fmt.Errorf("decode stream line %.200q: %w", text, err)
	}
	return Event{Record: &record, Progress: Progress{Cursor: form.Cursor}}, nil
}
