package timefile

import (
	"os"
	"testing"
)

func TestRestartReplacesAPartlyTruncatedFile(t *testing.T) {
	machine := newFakeMachine(false)
	for _, size := range []int{0, len(formatName) - 1, 100, fileSize - 1} {
		previous, _ := openPair(t, &machine.Machine, machine.confirmTime)
		requireNoError(t, os.Truncate(previous.path, int64(size)))
		if CheckPath(previous.path, false) == nil {
			t.Errorf("CheckPath accepts a file of %d bytes that has a writer, expected an error", size)
		}
		previous.Close()
		writer, err := OpenWriter(previous.path, "", testDrift, &machine.Machine)
		requireNoError(t, err)
		writer.Close()
		if content, err := os.ReadFile(previous.path); len(content) != fileSize {
			t.Errorf("the file has %d bytes (error %v) after a truncation to %d, expected %d", len(content), err, size, fileSize)
		}
	}
}
