package reconfig

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// FindCommonEpoch returns the last epoch of own that rival has too. It requires IsRolledBackBy.
func FindCommonEpoch(own, rival *evidence.RosterFile) *evidence.RosterFile {
	for rival.FindRoster(own.Roster.GetDigest()).GetDigest() != own.Roster.GetDigest() {
		own = own.Predecessor
	}
	return own
}

// ReplaceEpochs makes rival the adopted rosters of the data directory with parts, for which IsRolledBackBy holds.
func ReplaceEpochs(settings *config.Node, parts []*history.Part, rival *evidence.RosterFile, logger *slog.Logger) error {
	common := FindCommonEpoch(parts[len(parts)-1].File, rival)
	adopted, err := config.ExtendRoster(common, rival)
	if err != nil {
		return err
	}
	text, err := adopted.Encode()
	if err != nil {
		return err
	}
	unretained := Unretained{DataDirectory: settings.DataDirectory, NodeKey: settings.NodeKey}
	if err := unretained.setEpochsAside(parts[common.Roster.Epoch:], logger); err != nil {
		return err
	}
	return textfile.Store(settings.GetAdoptedRosterPath(), text)
}

// setEpochsAside exports parts, which a restore has rolled back, and moves their directories out of the history.
// Nothing writes to their stores any more. After a crash the node finds the remaining ones rolled back again.
func (u Unretained) setEpochsAside(parts []*history.Part, logger *slog.Logger) error {
	// The superblock lists a store that leaves.
	if err := textfile.Store(filepath.Join(u.DataDirectory, superblock.FileName), []byte("restored\n")); err != nil {
		return err
	}
	for _, part := range slices.Backward(parts) {
		roster := part.File.Roster
		var starts []evidence.Position
		for _, sequence := range part.File.ComputeStartSequences() {
			starts = append(starts, evidence.Position{LastSequence: sequence})
		}
		if _, err := u.ExportTail(part, starts); err != nil {
			logger.Error("cannot export a rolled-back epoch: only its directory has its bulletins", "epoch", roster.Epoch, "error", err)
		}
		if err := moveIntoNewDirectory(part.Directory, u.getPath(roster)); err != nil {
			return err
		}
		logger.Warn("a restore of the group has rolled back an epoch: the node keeps it outside its history",
			"epoch", roster.Epoch, "path", u.getPath(roster)+"-*")
	}
	return nil
}

// moveIntoNewDirectory moves source, if it exists, into a new directory whose path starts with prefix.
func moveIntoNewDirectory(source, prefix string) error {
	if _, err := os.Stat(source); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := textfile.CreateDirectory(filepath.Dir(prefix), textfile.PrivateDirectoryMode); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(filepath.Dir(prefix), filepath.Base(prefix)+"-store-")
	if err != nil {
		return err
	}
	target := filepath.Join(directory, filepath.Base(source))
	if err := os.Rename(source, target); err != nil {
		return err
	}
	return errors.Join(textfile.SyncParent(directory), textfile.SyncParent(target), textfile.SyncParent(source))
}
