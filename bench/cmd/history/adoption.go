package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/datadir"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// measureAdoption starts the last node with an empty data directory and an archive directory that has the history.
func (m *measurement) measureAdoption(ctx context.Context) error {
	if !m.isSelected("adoption") {
		return nil
	}
	measured := m.nodes[filledNodeCount]
	root := filepath.Join(filepath.Dir(measured.configPath), "archive")
	measured.killProcess()
	measured.extraArguments = []string{"--archive-dir", root, "--local-retention", "1h"}
	if err := errors.Join(periodfile.MarkRoot(disk.OS, root), m.fillArchive(ctx, measured, root)); err != nil {
		return err
	}
	measured.killProcess()
	if err := os.RemoveAll(measured.settings.DataDirectory); err != nil {
		return err
	}
	untilRead, untilReady, err := m.measureStart(ctx, measured)
	if err != nil {
		return err
	}
	m.results.addCell("adoption, until it serves the last record", formatDurations(untilRead))
	m.results.addCell("adoption, until it is ready", formatDurations(untilReady))
	m.results.addCell("adoption, data directory", fmt.Sprintf("%d MiB", datadir.MeasureSize(measured.settings.DataDirectory)>>20))
	m.results.addCell("adoption, archive directory", fmt.Sprintf("%d MiB", datadir.MeasureSize(root)>>20))
	return m.addPeakRSS("adoption, peak RSS", measured)
}

// fillArchive runs archiving until root has the file of the last link of the dataset, unless an earlier run has written that.
func (m *measurement) fillArchive(ctx context.Context, archiving *node, root string) error {
	hasLastFile := func() bool {
		// The pattern is valid.
		paths, _ := filepath.Glob(fmt.Sprintf("%s/*/*/*-%012d.export", root, nodeCount*(m.data.blockCount+1)))
		return len(paths) > 0
	}
	if hasLastFile() {
		return nil
	} else if err := archiving.startProcess(); err != nil {
		return err
	}
	wait.ForCondition(ctx, time.Second, func() bool { return hasLastFile() || archiving.process.HasExited() })
	return archiving.waitForPath(ctx, "/readyz")
}
