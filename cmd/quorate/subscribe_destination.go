package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"

	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

var errLossyOutput = errors.New("--cursor-file would pass lines that the reader of a pipe, socket or terminal loses in a crash: " +
	"use --output FILE (or >> FILE) or --exec COMMAND, or accept that risk with --allow-loss")

// openDestination returns the writer that --exec, --output or standard output selects.
func (s *subscribeCommand) openDestination(ctx context.Context) (_ io.Writer, closeDestination func(), _ error) {
	if s.command.Flags().Changed("exec-batch") && (s.execCommand == "" || s.maxBatchCount == 0) {
		return nil, nil, fmt.Errorf("--exec-batch is %d, expected at least 1, together with --exec", s.maxBatchCount)
	}
	output := s.command.OutOrStdout()
	if s.execCommand != "" {
		return &execWriter{ctx: ctx, script: s.execCommand, output: output}, func() {}, nil
	}
	if s.maxBatchCount = 0; s.outputPath != "" {
		file, err := s.openOutputFile()
		if err != nil {
			return nil, nil, fmt.Errorf("--output: %w", err)
		}
		return file, func() { file.Close() }, nil
	}
	if s.cursorPath != "" && !s.allowsLoss && (hasFileType(output, os.ModeNamedPipe|os.ModeSocket) || isTerminal(output)) {
		return nil, nil, errLossyOutput
	}
	return output, func() {}, nil
}

// openOutputFile durably creates the file of --output if it is missing.
func (s *subscribeCommand) openOutputFile() (*os.File, error) {
	if err := textfile.Create(s.outputPath, nil, 0o666); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	info, err := os.Stat(s.outputPath)
	if err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file", s.outputPath)
	} else if cursorInfo, err := os.Stat(s.cursorPath); err == nil && os.SameFile(info, cursorInfo) {
		return nil, fmt.Errorf("%s is also the --cursor-file, expected two files", s.outputPath)
	}
	return os.OpenFile(s.outputPath, os.O_WRONLY|os.O_APPEND, 0)
}

// execWriter runs script once for each write, with the written lines as its standard input.
type execWriter struct {
	ctx    context.Context
	script string
	output io.Writer
}

// Write succeeds only if the script exits with 0. Once ctx has ended, a running script has readerTimeout to do so.
func (w *execWriter) Write(lines []byte) (int, error) {
	shell := exec.CommandContext(w.ctx, "/bin/sh", "-c", w.script)
	shell.Stdin, shell.Stdout, shell.Stderr = bytes.NewReader(lines), w.output, os.Stderr
	shell.Cancel, shell.WaitDelay = nil, readerTimeout
	if err := shell.Run(); err != nil && w.ctx.Err() != nil {
		return 0, errReaderStalled
	} else if err != nil {
		return 0, fmt.Errorf("--exec %q: %w, so the bulletins from %.80s on are not acknowledged", w.script, err, lines)
	}
	return len(lines), nil
}
