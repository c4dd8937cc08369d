package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/jsonline"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

const (
	outputBufferSize = 64 << 10
	// pipeBufferSize is PIPE_BUF. A longer write to a pipe can end after a part, if the process is killed.
	pipeBufferSize = 4 << 10
	// previewLength is the number of characters of a body in a list of records.
	previewLength = 200
	// partialNotice qualifies an answer that --allow-stale permitted.
	partialNotice = "the node is not live or lacks bulletins, so the result may be partial"
)

// recordPrinter prints one record a line, and ends every write at the end of a line. The caller flushes it.
type recordPrinter struct {
	*bufio.Writer
	isJSON bool
}

func newRecordPrinter(output io.Writer, isJSON bool) recordPrinter {
	bufferSize := outputBufferSize
	if hasFileType(output, os.ModeNamedPipe) {
		bufferSize = pipeBufferSize
	} else if _, isExec := output.(*execWriter); isExec { // Each write starts a process.
		bufferSize = maxLineSize
	}
	return recordPrinter{Writer: bufio.NewWriterSize(output, bufferSize), isJSON: isJSON}
}

// printRecord prints cursor only in JSON, and only if it is not empty.
func (p recordPrinter) printRecord(record *evidence.Record, cursor string) error {
	if !p.isJSON {
		return p.writeLine(appendRecordText(p.AvailableBuffer(), record))
	}
	line := record.AppendJSONMembers(append(p.AvailableBuffer(), '{'))
	if cursor != "" {
		quoted, _ := jsontext.AppendQuote(append(line, `,"cursor":`...), cursor) // It was decoded from JSON, so it is UTF-8.
		line = jsonline.Escape(quoted, len(line))
	}
	return p.writeLine(append(line, "}\n"...))
}

// printKeyState prints the last record of a key, and whether the interval of the previous one overlaps its own.
func (p recordPrinter) printKeyState(record *evidence.Record, overlapsPrevious bool) error {
	if p.isJSON {
		line := record.AppendJSONMembers(append(p.AvailableBuffer(), '{'))
		return p.writeLine(fmt.Appendf(line, `,"overlaps_previous":%t}`+"\n", overlapsPrevious))
	}
	line := append(p.AvailableBuffer(), terminal.Escape(record.GetKey())...)
	if overlapsPrevious {
		line = append(line, " (overlaps the previous bulletin)"...)
	}
	return p.writeLine(appendRecordText(append(line, "  "...), record))
}

func appendRecordText(buffer []byte, record *evidence.Record) []byte {
	topic := ""
	if record.Topic != "" {
		topic = "[" + terminal.Escape(record.Topic) + "] "
	}
	return fmt.Appendf(buffer, "%s %d  %s +%s  %s%s\n", terminal.Escape(record.Sender), record.Sequence,
		record.Interval.Earliest, formatWidth(record.Interval), topic, formatPreview(record.Body))
}

func (p recordPrinter) writeLine(line []byte) error {
	if len(line) > p.Available() {
		_ = p.Flush() // Write returns the same error.
	}
	_, err := p.Write(line)
	return err
}

func formatPreview(body []byte) string {
	switch {
	case !utf8.Valid(body):
		return fmt.Sprintf("(%d bytes of binary data)", len(body))
	case utf8.RuneCount(body) > previewLength:
		return fmt.Sprintf("%s... (%d bytes)", terminal.Escape(fmt.Sprintf("%.*s", previewLength, body)), len(body))
	}
	return terminal.Escape(string(body))
}

// formatWidth rounds up, so that the printed interval contains the real one.
func formatWidth(interval evidence.Interval) string {
	return (interval.GetWidth() + time.Microsecond - 1).Truncate(time.Microsecond).String()
}

func formatInterval(interval evidence.Interval) string {
	return fmt.Sprintf("%s to %s (%s wide)", interval.Earliest, interval.Latest, formatWidth(interval))
}

func formatByteCount(byteCount float64) string {
	units := []string{"KiB", "MiB", "GiB", "TiB"}
	for byteCount /= 1024; byteCount >= 1024 && len(units) > 1; byteCount /= 1024 {
		units = units[1:]
	}
	return fmt.Sprintf("%.1f %s", byteCount, units[0])
}

func printJSONLine(output io.Writer, value any) error {
	line, err := jsonline.Marshal(value)
	if err == nil {
		_, err = output.Write(line)
	}
	return err
}

// hasFileType reports whether stream is a file of one of the types in mask.
func hasFileType(stream any, mask os.FileMode) bool {
	file, isFile := stream.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&mask != 0
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// newProgressBar draws on standard error if that is a terminal. A total below 1 gives a spinner.
func newProgressBar(command *cobra.Command, description string, total int64, options ...progressbar.Option) *progressbar.ProgressBar {
	if total < 1 {
		total = -1
	}
	return progressbar.NewOptions64(total, append(options,
		progressbar.OptionSetDescription(description), progressbar.OptionSetWriter(command.ErrOrStderr()),
		progressbar.OptionSetVisibility(isTerminal(command.ErrOrStderr())), progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionShowCount(), progressbar.OptionClearOnFinish(),
	)...)
}

// printNotice writes one line to standard error.
func printNotice(command *cobra.Command, format string, arguments ...any) {
	printMessage(command.ErrOrStderr(), fmt.Sprintf(format, arguments...))
}

// printMessage prints an error or a notice, which can quote a server, a file or an argument. It escapes control
// characters, and indents each further line, so that none imitates other output.
func printMessage(output io.Writer, message string) {
	lines := strings.FieldsFunc(message, func(character rune) bool { return character == '\n' })
	for index, line := range lines {
		lines[index] = terminal.EscapeControls(strings.TrimLeft(line, "\t"))
	}
	fmt.Fprintln(output, "quorate:", strings.Join(lines, "\n  "))
}
