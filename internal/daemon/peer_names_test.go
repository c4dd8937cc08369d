package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/origin"
	"github.com/hillcrest-clearing/quorate/internal/testroster"
)

func TestUnknownPeerNameIsRefusedUnlessTheDirectoryMayLackItsEpoch(t *testing.T) {
	settings := &config.Node{RosterFile: testroster.NewFirstEpoch(4).File, Settings: config.Settings{DataDirectory: t.TempDir()}}
	for _, step := range []struct {
		description, originLine, name string
		isAdmitted                    bool
	}{
		{"a new directory", "", "elm", true},
		{"its second start", "empty\n", "elm", true},
		{"a changed setting", "empty\n", "fir", false},
		{"a restored backup", "restored\n", "fir", true},
	} {
		if step.originLine != "" {
			if err := os.WriteFile(filepath.Join(settings.DataDirectory, origin.FileName), []byte(step.originLine), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		settings.PeerOverrides = []string{step.name + "=host:1"}
		if err := AdmitPeerNames(settings); (err == nil) != step.isAdmitted {
			t.Errorf("%s: error is %v, expected admission: %t", step.description, err, step.isAdmitted)
		}
	}
}

func TestUnknownPeerNameIsAdmittedAfterTheLossOfTheAdoptedRosters(t *testing.T) {
	directory := t.TempDir()
	if err := errors.Join(
		os.WriteFile(filepath.Join(directory, origin.FileName), []byte("empty\n"), 0o600),
		os.Mkdir(filepath.Join(directory, "epoch-2"), 0o700),
		AdmitPeerNames(&config.Node{
			RosterFile: testroster.NewFirstEpoch(4).File,
			Settings:   config.Settings{DataDirectory: directory, PeerOverrides: []string{"elm=host:1"}},
		}),
	); err != nil {
		t.Error(err)
	}
}
