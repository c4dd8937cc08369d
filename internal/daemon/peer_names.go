package daemon

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// acceptedOverridesName is that of a file with the settings that name members at a new data directory's first start,
// if those had an unknown name.
const acceptedOverridesName = "peer-address"

// AdmitPeerNames refuses an unknown member's name in a setting, unless the data directory may have lost that member's epoch:
// it is a copy, or it is new, or it was new at a start with the same setting, or it has lost its adopted rosters.
func AdmitPeerNames(settings *config.Node) error {
	unknownError := settings.CheckPeerNames()
	if unknownError == nil || settings.IsFollower() || hasUnknownEpoch(settings) {
		return nil
	}
	names := slices.Concat(settings.PeerOverrides, settings.RestoreWithout, settings.RestoreTrusted)
	directory, overrides := settings.DataDirectory, strings.Join(names, "\n")
	path := filepath.Join(directory, acceptedOverridesName)
	if _, err := os.Stat(filepath.Join(directory, superblock.FileName)); err != nil {
		if _, err := node.AdmitDataDirectory(settings, nil); err != nil {
			return err
		}
		_ = textfile.Store(path, []byte(overrides)) // The store reports a directory that is not writable.
		return nil
	}
	if accepted, _ := os.ReadFile(path); string(accepted) == overrides || superblock.IsMarked(directory) {
		return nil
	}
	return unknownError
}

// hasUnknownEpoch reports whether the data directory has the store of an epoch after the last that is known to be adopted.
func hasUnknownEpoch(settings *config.Node) bool {
	_, err := os.Stat(history.GetEpochDirectory(settings.DataDirectory, settings.RosterFile.GetAdopted().Roster.Epoch+1))
	return err == nil
}
