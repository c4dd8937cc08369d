package main

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"reflect"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

const (
	// readerTimeout ends the wait at exit for a reader of the output that makes no progress.
	readerTimeout = 5 * time.Second
	// readerPollInterval is the period of that wait. No event reports that a pipe is empty.
	readerPollInterval = 10 * time.Millisecond
)

// cursorFile is the JSON of --cursor-file. A position is valid only under its filters.
type cursorFile struct {
	feedFilter
	FromTime *evidence.Time `json:"from_time,omitzero"`
	// OutputSize is that of a write-only output file as of the position, when it ended with a whole line.
	OutputSize int64 `json:"output_size,omitzero"`
	// TornPipe is the pipeID of an output that may end inside a line.
	TornPipe string `json:"torn_pipe,omitempty"`
	client.Position
}

// readCursorFile returns nil if the file at path is empty. It refuses any other file than a cursor file of filter.
func readCursorFile(path string, filter *feedFilter) (saved *cursorFile, _ error) {
	text, err := textfile.Read(path)
	switch {
	case err != nil:
		return nil, fmt.Errorf("--cursor-file: %w", err)
	case len(bytes.TrimSpace(text)) == 0:
		return saved, nil
	case json.Unmarshal(text, &saved, json.RejectUnknownMembers(true)) != nil || saved == nil || saved.IsZero():
		return nil, fmt.Errorf("--cursor-file %s has other content, expected a file that subscribe wrote, or query", path)
	case saved.formatFlags() != filter.formatFlags():
		return nil, fmt.Errorf("--cursor-file %s belongs to %s: use those filters, or another file", path, saved.formatFlags())
	}
	return saved, nil
}

// writtenPosition is the position after the first outputSize bytes of the output.
type writtenPosition struct {
	client.Position
	outputSize int64
}

// cursorSaver saves a position only once all records before it are in a synced file, or have been read from the pipe.
type cursorSaver struct {
	path   string
	output *feedOutput
	// saved was written to the file at path at saveTime.
	saved    cursorFile
	saveTime time.Time
	// unsaved is in strictly ascending order of outputSize.
	unsaved []writtenPosition
	// syncError is permanent, since the kernel reports a failed writeback only once.
	syncError error
}

// addPosition takes the position after all output so far.
func (c *cursorSaver) addPosition(position client.Position) {
	if count := len(c.unsaved); count > 0 && c.unsaved[count-1].outputSize == c.output.writtenSize {
		c.unsaved = c.unsaved[:count-1]
	}
	c.unsaved = append(c.unsaved, writtenPosition{Position: position, outputSize: c.output.writtenSize})
}

// saveProgress saves the newest position that the reader has reached, and the state of the output.
func (c *cursorSaver) saveProgress() error {
	consumedSize, _ := c.output.measureConsumedSize()
	return c.saveConsumedPosition(consumedSize)
}

func (c *cursorSaver) saveConsumedPosition(consumedSize int64) error {
	next := c.saved
	for ; len(c.unsaved) > 0 && c.unsaved[0].outputSize <= consumedSize; c.unsaved = c.unsaved[1:] {
		next.Position = c.unsaved[0].Position
	}
	if c.output.isWriteOnly {
		next.OutputSize = c.output.measureWriteOnlySize()
	}
	if next.TornPipe = ""; c.output.mayBeTorn {
		next.TornPipe = c.output.pipeID
	}
	if reflect.DeepEqual(next, c.saved) {
		return nil
	}
	// A position that is more durable than the output could skip records.
	if c.syncError = cmp.Or(c.syncError, syncOutput(c.output.output)); c.syncError != nil {
		return c.syncError
	}
	if err := replaceFile(c.path, func(file *os.File) error { return printJSONLine(file, next) }); err != nil {
		return err
	}
	c.saved, c.saveTime = next, time.Now()
	return nil
}

// waitForReader saves the remaining positions as the reader reaches them. It returns false if the reader stops before the last.
func (c *cursorSaver) waitForReader() (isComplete bool, err error) {
	for previousSize, progressTime := int64(-1), time.Now(); ; time.Sleep(readerPollInterval) {
		consumedSize, isClosed := c.output.measureConsumedSize()
		if consumedSize > previousSize {
			previousSize, progressTime = consumedSize, time.Now()
		}
		if err := c.saveConsumedPosition(consumedSize); err != nil || len(c.unsaved) == 0 {
			return true, err
		} else if isClosed || time.Since(progressTime) > readerTimeout {
			return false, nil
		}
	}
}
