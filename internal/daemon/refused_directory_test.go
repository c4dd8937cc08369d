package daemon

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
)

// createCopiedDirectory gives member a data directory without the file superblock.FileName, and with the file times of a copy by `cp -a`.
func createCopiedDirectory(t *testing.T, member *config.Node) {
	t.Helper()
	opened, err := store.Open(store.Options{Directory: member.DataDirectory, Roster: member.Roster, Self: member.Self})
	requireNoError(t, err)
	requireNoError(t, opened.Close())
	for _, path := range listFiles(t, member.DataDirectory) {
		requireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	}
}

func listFiles(t *testing.T, directory string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	requireNoError(t, err)
	return paths
}

func TestRefusedCopyOfADataDirectoryGainsNoFile(t *testing.T) {
	members := writeCluster(t)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for description, owner := range map[string]*config.Node{"another member": members[1], "another group": writeCluster(t)[0]} {
		createCopiedDirectory(t, owner)
		for _, overrides := range [][]string{nil, {"elm=host:1"}} {
			settings, expected := *members[0], listFiles(t, owner.DataDirectory)
			settings.DataDirectory, settings.PeerOverrides = owner.DataDirectory, overrides
			err := cmp.Or(AdmitPeerNames(&settings), Run(ended, &settings, quietEnvironment))
			if actual := listFiles(t, owner.DataDirectory); !errors.Is(err, store.ErrIncompatible) || len(actual) != len(expected) {
				t.Errorf("%s with peer_address %v: error is %v and files are %v, expected a refusal and %v",
					description, overrides, err, actual, expected)
			}
		}
	}
}

func TestUnknownPeerNameDoesNotEraseTheSignOfARestore(t *testing.T) {
	member := writeCluster(t)[0]
	createCopiedDirectory(t, member)
	expected := superblock.HasRestoreTimestamps(member.DataDirectory) // It is false on a file system without birth times.
	member.PeerOverrides = []string{"elm=host:1"}
	requireNoError(t, AdmitPeerNames(member))
	if actual := superblock.IsMarked(member.DataDirectory); actual != expected {
		t.Errorf("the directory counts as restored: %t, expected %t", actual, expected)
	}
}
