package timefile

import (
	"os"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

func TestRestartReplacesAPartlyTruncatedFile(t *testing.T) {
	machine := newFakeMachine(false)
	previous, _ := openPair(t, &machine.Machine, machine.confirmTime)
	previous.Close()
	requireNoError(t, os.Truncate(previous.path, 100))
	writer, err := OpenWriter(previous.path, "", testDrift, &machine.Machine)
	if err == nil {
		writer.Close()
	}
	knownbug.ExpectFailure(t, "F516", err)
}
