package daemon

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
)

func TestStalledLogReaderLosesOnlyCountedWholeLines(t *testing.T) {
	const lineCount = 5000
	settings := writeCluster(t)[0]
	settings.LogFormat = "json"
	reader, output := io.Pipe()
	defer reader.Close()
	log := NewLogWriter(output)
	logger := log.NewLogger(settings)
	for range lineCount {
		logger.Info(strings.Repeat("x", 1000))
	}
	log.Flush()

	receivedCount, droppedCount := 0, 0
	for lines := bufio.NewScanner(reader); receivedCount+droppedCount < lineCount && lines.Scan(); {
		var line struct {
			DroppedCount int `json:"line_count"`
		}
		requireNoError(t, json.Unmarshal(lines.Bytes(), &line))
		if droppedCount += line.DroppedCount; line.DroppedCount == 0 {
			receivedCount++
		}
	}
	if droppedCount == 0 || receivedCount+droppedCount != lineCount {
		t.Errorf("%d lines arrive and %d are reported as dropped, expected some of each and %d in all",
			receivedCount, droppedCount, lineCount)
	}
}
