package main

import (
	"bytes"
	"io"
	"os"
	"testing"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// SIGKILL can follow any write to a pipe, and any PIPE_BUF bytes of a longer one.
func TestEveryAtomicWriteToAPipeEndsALine(t *testing.T) {
	for _, isJSON := range []bool{false, true} {
		// With O_DIRECT, each read returns one such unit.
		var descriptors [2]int
		if err := unix.Pipe2(descriptors[:], unix.O_DIRECT|unix.O_CLOEXEC); err != nil {
			t.Fatal(err)
		}
		reader, writer := os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
		t.Cleanup(func() { reader.Close() })
		const recordCount = 2000
		go func() {
			defer writer.Close()
			command := &cobra.Command{}
			command.SetOut(writer)
			printer, record := newRecordPrinter(command.OutOrStdout(), isJSON), &evidence.Record{}
			for index := range recordCount {
				record.Body = bytes.Repeat([]byte("x"), index)
				_ = printer.printRecord(record, "") // The line count shows an error.
			}
			_ = printer.Flush()
		}()
		lineCount, buffer := 0, make([]byte, outputBufferSize)
		for {
			size, err := reader.Read(buffer)
			if err == io.EOF {
				break
			}
			if err != nil || buffer[size-1] != '\n' {
				t.Fatalf("JSON %t: read %d bytes with error %v, expected whole lines", isJSON, size, err)
			}
			lineCount += bytes.Count(buffer[:size], []byte("\n"))
		}
		if lineCount != recordCount {
			t.Errorf("JSON %t: read %d lines, expected %d", isJSON, lineCount, recordCount)
		}
	}
}
