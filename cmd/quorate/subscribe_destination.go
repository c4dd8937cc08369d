package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

var errLossyOutput = errors.New("--cursor-file would pass lines that a pipe, socket, terminal or other device can lose: " +
	"use --output FILE (or >> FILE) or --exec COMMAND, or accept that risk with --allow-loss")

// openDestination returns the writer that --exec, --output or standard output selects.
func (s *subscribeCommand) openDestination(ctx context.Context) (_ io.Writer, closeDestination func(), _ error) {
	if s.command.Flags().Changed("exec-batch") && (s.execCommand == "" || s.maxBatchCount == 0) {
		return nil, nil, fmt.Errorf("--exec-batch is %d, expected at least 1, together with --exec", s.maxBatchCount)
	}
	output := s.command.OutOrStdout()
	if strings.TrimSpace(s.execCommand) != "" {
		return &execWriter{ctx: ctx, command: s.command, script: s.execCommand, cursorPath: s.cursorPath}, func() {}, nil
	} else if s.execCommand != "" {
		return nil, nil, fmt.Errorf("--exec is %q, expected a command", s.execCommand)
	}
	if s.maxBatchCount = 0; s.outputPath != "" {
		file, err := s.openOutputFile()
		if err != nil {
			return nil, nil, fmt.Errorf("--output: %w", err)
		}
		return file, func() { file.Close() }, nil
	}
	if s.cursorPath != "" && !s.allowsLoss && hasFileType(output, os.ModeNamedPipe|os.ModeSocket|os.ModeDevice) {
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
