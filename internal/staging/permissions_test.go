package staging

import (
	"errors"
	"log/slog"
	"os"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/version"
)

func TestMonitorRunsNoProgramFromADirectoryThatOthersCanWrite(t *testing.T) {
	directory := t.TempDir()
	stageScript(t, directory, "v1", version.GetProtocol()+1)
	refreshWithMode := func(mode os.FileMode) State {
		if err := os.Chmod(directory, mode); err != nil {
			t.Fatal(err)
		}
		return (&Monitor{Directory: directory, Logger: slog.New(slog.DiscardHandler)}).Refresh(t.Context(), version.GetProtocol())
	}
	if state := refreshWithMode(0o755); !state.IsUsable() {
		t.Fatalf("the state is %+v with mode 0755, expected a usable program", state)
	}
	var violation error
	if refreshWithMode(0o777).Release != "" {
		violation = errors.New("the monitor has run a program from a directory with mode 0777")
	}
	knownbug.ExpectFailure(t, "F488", violation)
}
