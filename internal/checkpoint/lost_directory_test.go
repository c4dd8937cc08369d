package checkpoint

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testroster"
)

func TestLogDoesNotCreateAMovedDataDirectoryAgain(t *testing.T) {
	group, dataDirectory := testroster.NewGroup(4), filepath.Join(t.TempDir(), "data")
	log := NewLog(group.Roster, filepath.Join(dataDirectory, "checkpoints"))
	signed := group.SignCheckpoint(evidence.Interval{Earliest: startTime, Latest: startTime.Add(time.Second)}, make([]evidence.Head, 4))
	if err := os.Mkdir(dataDirectory, 0o700); err != nil {
		t.Fatal(err)
	} else if err := log.Append(signed); err != nil {
		t.Fatal(err)
	} else if err := os.Rename(dataDirectory, dataDirectory+".moved"); err != nil {
		t.Fatal(err)
	}
	var violation error
	_ = log.Append(signed) // It may fail.
	if _, err := os.Stat(dataDirectory); err == nil {
		violation = fmt.Errorf("%s exists after Append, expected that it stays absent", dataDirectory)
	}
	knownbug.ExpectFailure(t, "F158", violation)
}
