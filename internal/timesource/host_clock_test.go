package timesource

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOpenHostClockRefusesOtherFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ptp0")
	if _, err := OpenHostClock(path); err == nil || !strings.Contains(err.Error(), "host_clock_device: open") {
		t.Errorf("error for a missing file is %v, expected one that names host_clock_device", err)
	}
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := OpenHostClock(path); err == nil || !strings.Contains(err.Error(), "expected a readable PTP clock") {
		t.Errorf("error for a regular file is %v, expected one that asks for a PTP clock", err)
	}
}
