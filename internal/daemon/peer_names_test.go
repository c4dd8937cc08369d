package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestUnknownPeerNameIsRefusedUnlessTheDirectoryMayLackItsEpoch(t *testing.T) {
	settings := &config.Node{RosterFile: testroster.NewFirstEpoch(4).File, Settings: config.Settings{DataDirectory: t.TempDir()}}
	settings.Roster = settings.RosterFile.Roster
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
			if err := os.WriteFile(filepath.Join(settings.DataDirectory, superblock.FileName), []byte(step.originLine), 0o600); err != nil {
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
		os.WriteFile(filepath.Join(directory, superblock.FileName), []byte("empty\n"), 0o600),
		os.Mkdir(filepath.Join(directory, "epoch-2"), 0o700),
		AdmitPeerNames(&config.Node{
			RosterFile: testroster.NewFirstEpoch(4).File,
			Settings:   config.Settings{DataDirectory: directory, PeerOverrides: []string{"elm=host:1"}},
		}),
	); err != nil {
		t.Error(err)
	}
}

func TestRestoreWithoutMayNameAMemberOfAnUnknownEpochOnlyOnARestoredDirectory(t *testing.T) {
	member := writeCluster(t)[0]
	path := localcluster.GetConfigPath(filepath.Dir(filepath.Dir(member.DataDirectory)), 0)
	text, err := os.ReadFile(path)
	requireNoError(t, errors.Join(err, os.WriteFile(path, append(text, `restore_without = ["elm"]`...), 0o600)))
	member, err = config.LoadNode(path, nil)
	requireNoError(t, errors.Join(err, os.Mkdir(filepath.Join(filepath.Dir(path), "data"), 0o700)))
	requireNoError(t, os.WriteFile(filepath.Join(member.DataDirectory, superblock.FileName), []byte("restored\n"), 0o600))
	requireNoError(t, AdmitPeerNames(member))
	findStore := func(uint64) (superblock.StoreVersion, bool) { return superblock.StoreVersion{}, true }
	requireNoError(t, superblock.Open(superblock.Options{Directory: member.DataDirectory, FindStore: findStore}).PrepareCommit(1, true))
	const expected = `restore_without has "elm", expected a member of the rosters up to epoch 1`
	if err := AdmitPeerNames(member); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error on an intact directory is %v, expected %s", err, expected)
	}
}
