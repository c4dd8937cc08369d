package client

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// linesPerDecoder lines take long enough to decode that a goroutine's start is a small part of it.
const linesPerDecoder = 32

var (
	errMalformedLine = errors.New("decode stream line")
	// errForeignStream accompanies errMalformedLine for the first line of a response.
	errForeignStream = errors.New(foreignResponseText)
)

// streamLine is a decoded line, or the error of decoding it. Live is set only for a progress line.
type streamLine struct {
	Event
	// passed has, by sender, a sequence that the stream has passed without a matching record.
	passed map[string]RecordChecksum
	// lost has, by sender, the end of the last Gap that the stream has passed.
	lost Sequences
	// Only a verified feed sets these: link for the last record of a link, and passedLinks, by sender, for a progress line.
	link        LinkPosition
	passedLinks map[string]LinkPosition
	err         error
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
			lines[index] = decodeLine(texts[index])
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

func decodeLine(text []byte) streamLine {
	var form struct {
		evidence.RecordJSON
		Cursor   string `json:"cursor"`
		Progress *struct {
			Progress
			Passed map[string]RecordChecksum `json:"passed"`
			Lost   Sequences                 `json:"lost"`
		} `json:"progress"`
	}
	if err := json.Unmarshal(text, &form); err != nil {
		return streamLine{err: fmt.Errorf("%w %.200q: %w", errMalformedLine, text, err)}
	}
	if form.Progress != nil {
		return streamLine{Event: Event{Progress: form.Progress.Progress}, passed: form.Progress.Passed, lost: form.Progress.Lost}
	}
	record, err := form.ToRecord()
	if err != nil {
		return streamLine{err: fmt.Errorf("%w %.200q: %w", errMalformedLine, text, err)}
	}
	return streamLine{Event: Event{Record: &record, Progress: Progress{Cursor: form.Cursor}}}
}
