package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"

	"golang.org/x/sync/semaphore"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/api"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

// maxLineSize admits the largest bulletin. It also bounds the input bytes that are read ahead, and
// those at which a batch ends, so a request stays below client.MaxBatchSize however it is escaped.
const maxLineSize = 2 << 20

// inputLine is a valid bulletin, or an error that ends the input.
type inputLine struct {
	content      evidence.Content
	number, size int
	err          error
}

// scanLines yields the lines of input that are not blank. A line without an id gets idPrefix-NUMBER.
func scanLines(input *os.File, idPrefix string) iter.Seq[inputLine] {
	return func(yield func(inputLine) bool) {
		scanner := bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
		scanner.Buffer(nil, maxLineSize)
		number := 1
		for ; scanner.Scan(); number++ {
			if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
				continue
			}
			content, err := api.ParseContent(scanner.Bytes())
			if err == nil && content.ID == "" {
				content.ID = fmt.Sprintf("%s-%d", idPrefix, number)
				err = content.Validate()
			}
			if err != nil {
				yield(inputLine{err: fmt.Errorf("%s line %d: %w; each line is one object, such as {\"body\": \"text\"}",
					input.Name(), number, err)})
				return
			}
			if !yield(inputLine{content: content, number: number, size: len(scanner.Bytes())}) {
				return
			}
		}
		if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
			yield(inputLine{err: fmt.Errorf("%s line %d has more than %d bytes, and a body may have %d",
				input.Name(), number, maxLineSize, evidence.MaxBodySize)})
		} else if err != nil {
			yield(inputLine{err: err})
		}
	}
}

// validateLines checks all of a seekable input, so that a typing error does not leave it
// half published, and rewinds it. For a pipe it does nothing and returns 0.
func validateLines(input *os.File, idPrefix string) (lineCount int64, err error) {
	offset, err := input.Seek(0, io.SeekCurrent)
	if err != nil {
		return 0, nil
	}
	for line := range scanLines(input, idPrefix) {
		if line.err != nil {
			return 0, line.err
		}
		lineCount++
	}
	_, err = input.Seek(offset, io.SeekStart)
	return lineCount, err
}

// lineQueue parses ahead while a request is in progress. A batch is whatever has
// arrived, so a file makes large batches and a slow pipe waits for nothing.
type lineQueue struct {
	lines chan inputLine
	// space counts the sizes of the queued lines.
	space *semaphore.Weighted
}

func startLineQueue(ctx context.Context, lines iter.Seq[inputLine]) *lineQueue {
	queue := &lineQueue{lines: make(chan inputLine, client.MaxBatchCount), space: semaphore.NewWeighted(maxLineSize)}
	go func() {
		defer close(queue.lines)
		for line := range lines {
			if queue.space.Acquire(ctx, int64(line.size)) != nil {
				return
			}
			queue.lines <- line
		}
	}()
	return queue
}

// takeBatch waits for the next lines. The error, io.EOF at the end, applies after the returned contents.
func (q *lineQueue) takeBatch(ctx context.Context) (contents []evidence.Content, firstNumber int, err error) {
	for size := 0; len(contents) == 0 || (len(q.lines) > 0 && size < maxLineSize && len(contents) < client.MaxBatchCount); {
		select {
		case <-ctx.Done():
			return nil, 0, context.Cause(ctx)
		case line, isOpen := <-q.lines:
			switch {
			case !isOpen && ctx.Err() != nil:
				return nil, 0, context.Cause(ctx)
			case !isOpen:
				return contents, firstNumber, io.EOF
			case line.err != nil:
				return contents, firstNumber, newUsageError(line.err)
			case len(contents) == 0:
				firstNumber = line.number
			}
			q.space.Release(int64(line.size))
			contents, size = append(contents, line.content), size+line.size
		}
	}
	return contents, firstNumber, nil
}

func (p *publishCommand) publishLines(node *client.Client) error {
	input, err := openInput(p.linesPath)
	if err != nil {
		return newUsageError(err)
	}
	defer input.Close()
	lineCount, err := validateLines(input, p.id)
	if err != nil {
		return newUsageError(fmt.Errorf("%w; nothing was published", err))
	}
	ctx, stop := newSignalContext(p.command)
	defer stop()
	printer, bar := newRecordPrinter(p.command, true), newProgressBar(p.command, "Publishing", lineCount)
	var sequences evidence.SequenceRange
	publishedCount, sender := 0, ""
	err = p.publishBatches(ctx, node, startLineQueue(ctx, scanLines(input, p.id)), func(records []evidence.Record) error {
		publishedCount, sender = publishedCount+len(records), terminal.Escape(records[0].Sender)
		_ = bar.Add(len(records))
		for index := range records {
			if sequences.Include(records[index].Sequence); p.isJSON {
				_ = printer.printRecord(&records[index], "") // Flush returns the error.
			}
		}
		return printer.Flush()
	})
	_ = bar.Finish()
	switch {
	case err != nil && publishedCount > 0:
		printNotice(p.command, "published %s before the failure; to continue, %s",
			terminal.FormatCount(publishedCount, "bulletin"), p.formatRetryHint())
	case err == nil && publishedCount == 0:
		printNotice(p.command, "%s has no bulletins", input.Name())
	case err == nil && !p.isJSON:
		fmt.Fprintf(p.command.OutOrStdout(), "Published %s as %s %s\n", terminal.FormatCount(publishedCount, "bulletin"), sender, sequences)
	}
	return err
}

// publishBatches sends one request at a time, so that sequences follow the order of the lines.
func (p *publishCommand) publishBatches(
	ctx context.Context, node *client.Client, queue *lineQueue, handleRecords func([]evidence.Record) error,
) error {
	for {
		contents, firstNumber, inputError := queue.takeBatch(ctx)
		if len(contents) > 0 {
			records, err := node.PublishBatch(ctx, contents)
			if err != nil {
				return fmt.Errorf("batch from line %d: %w", firstNumber, p.classifyFailure(err))
			}
			if err := handleRecords(records); err != nil {
				return err
			}
		}
		if errors.Is(inputError, io.EOF) {
			return nil
		}
		if inputError != nil {
			return inputError
		}
	}
}
