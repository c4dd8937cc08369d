package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/api"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// maxLineSize admits the largest bulletin. It also bounds the input bytes that are read ahead, and
// those at which a batch ends, so a request stays below client.MaxBatchSize however it is escaped.
const maxLineSize = 2 << 20

// inputLine is a valid bulletin, or an error that ends the input.
type inputLine struct {
	item         client.Item
	number, size int
	err          error
}

// scanLines yields the lines of input that are not blank. A line without an id gets idPrefix-NUMBER.
func scanLines(input *os.File, idPrefix string) iter.Seq[inputLine] {
	return func(yield func(inputLine) bool) {
		scanner := bufio.NewScanner(textfile.NewReader(input))
		// The bytes before a read error are no line.
		scanner.Split(func(data []byte, isAtEOF bool) (int, []byte, error) {
			return bufio.ScanLines(data, isAtEOF && scanner.Err() == nil)
		})
		scanner.Buffer(nil, maxLineSize)
		number := 1
		for ; scanner.Scan(); number++ {
			if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
				continue
			}
			item, err := api.ParseContent(scanner.Bytes())
			if err == nil && item.ID == "" {
				item.ID = fmt.Sprintf("%s-%d", idPrefix, number)
				err = item.Validate()
			}
			if err != nil {
				yield(inputLine{err: fmt.Errorf("%s line %d: %w; each line is one object, such as {\"body\": \"text\"}",
					input.Name(), number, err)})
				return
			}
			if !yield(inputLine{item: item, number: number, size: len(scanner.Bytes())}) {
				return
			}
		}
		if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
			yield(inputLine{err: fmt.Errorf("%s line %d has more than %d bytes, and a body may have %d",
				input.Name(), number, maxLineSize, evidence.MaxBodySize)})
		} else if err != nil {
			yield(inputLine{err: fmt.Errorf("%s line %d: %w", input.Name(), number, err)})
		}
	}
}

// lineQueue parses ahead while a request is in progress. A batch is whatever has
// arrived, so a file makes large batches and a slow pipe waits for nothing.
type lineQueue struct {
	lines chan inputLine
	// space counts the sizes of the queued lines.
	space *semaphore.Weighted
	// isValidated is false for a pipe, which is published up to the first line that the node refuses.
	isValidated bool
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

// takeBatch waits for the next lines. The error, io.EOF at the end, applies after the returned lines.
func (q *lineQueue) takeBatch(ctx context.Context) (lines []inputLine, err error) {
	for size := 0; len(lines) == 0 || (len(q.lines) > 0 && size < maxLineSize && len(lines) < client.MaxBatchCount); {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case line, isOpen := <-q.lines:
			switch {
			case !isOpen && ctx.Err() != nil:
				return nil, context.Cause(ctx)
			case !isOpen:
				return lines, io.EOF
			case line.err != nil:
				return lines, newUsageError(line.err)
			}
			q.space.Release(int64(line.size))
			lines, size = append(lines, line), size+line.size
		}
	}
	return lines, nil
}

func (p *publishCommand) publishLines(node *client.Client) error {
	input, err := openInput(p.linesPath)
	if err != nil {
		return newUsageError(err)
	}
	defer input.Close()
	lineCount, err := p.validateLines(node, input)
	if err != nil {
		return fmt.Errorf("%w; nothing was published", err)
	}
	ctx, stop := p.newContext()
	defer stop()
	printer, bar := newRecordPrinter(p.command.OutOrStdout(), true), newProgressBar(p.command, "Publishing", lineCount)
	output := newStoppableOutput(ctx, p.command.OutOrStdout())
	printer.Reset(output)
	var sequences evidence.SequenceRange
	publishedCount, sender := 0, ""
	queue := startLineQueue(ctx, scanLines(input, p.id))
	queue.isValidated = lineCount > 0
	droppedCount, err := p.publishBatches(ctx, node, queue, func(records []evidence.Record) error {
		publishedCount, sender = publishedCount+len(records), terminal.Escape(records[0].Sender)
		_ = bar.Add(len(records))
		for index := range records {
			if sequences.Include(records[index].Sequence); p.isJSON {
				_ = printer.printRecord(&records[index], "") // Flush returns the error.
			}
		}
		return p.classifyOutputFailure(printer.Flush())
	})
	_ = bar.Finish()
	switch {
	case err != nil && publishedCount > 0:
		printNotice(p.command, "published %s before the failure; to continue, %s",
			terminal.FormatCount(publishedCount, "bulletin"), p.formatRetryHint())
	case err == nil && publishedCount+droppedCount == 0:
		printNotice(p.command, "%s has no bulletins", input.Name())
	case err == nil && publishedCount > 0 && !p.isJSON:
		_, err = fmt.Fprintf(output, "Published %s as %s %s\n", terminal.FormatCount(publishedCount, "bulletin"), sender, sequences)
		err = p.classifyOutputFailure(err)
	}
	if err == nil && droppedCount > 0 {
		return exitError{code: exitCodeDropped, err: fmt.Errorf("dropped %s", terminal.FormatCount(droppedCount, "bulletin"))}
	}
	return err
}

// publishBatches sends one request at a time, so that sequences follow the order of the lines. It continues after a dropped line.
func (p *publishCommand) publishBatches(
	ctx context.Context, node *client.Client, queue *lineQueue, handleRecords func([]evidence.Record) error,
) (droppedCount int, err error) {
	for maxCount := client.MaxBatchCount; err == nil; {
		var lines []inputLine
		lines, err = queue.takeBatch(ctx)
		for count := len(lines); len(lines) > 0; {
			batch := lines[:min(count, maxCount, len(lines))]
			records, publishError := p.publishBatch(ctx, node, batch)
			switch limit := findRefusal(publishError).MaxBatchCount; {
			case limit > 0 && limit < len(batch):
				maxCount = limit
				continue
			case p.adoptIDPrefix(publishError):
				continue
			case len(batch) > 1 && (isSizeRefusal(publishError) || !queue.isValidated && isLineRefusal(publishError)):
				count = len(batch) / 2
				continue
			case publishError != nil:
				return droppedCount, fmt.Errorf("batch from line %d: %w", lines[0].number, p.classifyFailure(publishError))
			}
			if droppedCount, lines = droppedCount+len(batch)-len(records), lines[len(batch):]; len(records) > 0 {
				if err := handleRecords(records); err != nil {
					return droppedCount, err
				}
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return droppedCount, nil
	}
	return droppedCount, err
}

// isSizeRefusal reports whether the node or a proxy has refused a batch because of its size.
func isSizeRefusal(err error) bool {
	return findRefusal(err).Status == http.StatusRequestEntityTooLarge
}

// isLineRefusal reports whether the node has accepted nothing of a batch because of one of its lines.
func isLineRefusal(err error) bool {
	return slices.Contains([]client.Code{client.CodeInvalidRequest, client.CodeIDConflict, client.CodeForbidden}, findRefusal(err).Code)
}

// publishBatch returns the records of lines, and prints a notice for each line that is dropped.
func (p *publishCommand) publishBatch(ctx context.Context, node *client.Client, lines []inputLine) ([]evidence.Record, error) {
	items := make([]client.Item, len(lines))
	for index, line := range lines {
		items[index] = client.Item{Content: line.item.Content, NotAfter: cmp.Or(line.item.NotAfter, p.notAfter)}
		if suffix, isGenerated := strings.CutPrefix(line.item.ID, p.generatedID); isGenerated && p.generatedID != "" {
			items[index].ID = p.id + suffix
		}
	}
	result, err := node.PublishItems(ctx, items)
	if client.HasCode(err, client.CodeExpired) {
		for index := range items {
			result.Dropped = append(result.Dropped, index)
		}
		err = nil
	}
	for _, index := range result.Dropped {
		printNotice(p.command, "dropped line %d, id %s: its not_after is %s",
			lines[index].number, terminal.Escape(items[index].ID), items[index].NotAfter)
	}
	return result.Records, err
}
