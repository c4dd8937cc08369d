package node

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// superblockRenewalInterval bounds the age of the commits that the superblock does not list.
const superblockRenewalInterval = time.Second

// AdmitDataDirectory must precede every write of a process to the data directory. It refuses an incompatible one without a change,
// and otherwise returns the result of superblock.MarkIfRestored. fileSystem is nil for the operating system's.
func AdmitDataDirectory(settings *config.Node, fileSystem disk.FS) (isCopy bool, err error) {
	options := store.Options{Directory: settings.DataDirectory, FS: fileSystem}
	err = history.CheckCompatibility(options, settings.Roster.Members[settings.Self].Name, settings.RosterFile.GetAdopted())
	if err != nil || fileSystem != nil {
		return false, err
	} else if err := checkNestedBackup(settings.DataDirectory); err != nil {
		return false, err
	}
	return superblock.MarkIfRestored(settings.DataDirectory, store.HasManifest(options)), nil
}

// openSuperblock precedes the first commit to the stores of opened, so that a new directory is not later taken for an intact one.
func openSuperblock(fileSystem disk.FS, opened *history.History, isCopy bool) *superblock.Superblock {
	parts := opened.ListParts()
	isUsed := func(part *history.Part) bool { return !part.Store.IsEmpty() || part.Store.HasQuarantinedFiles() }
	listed := superblock.Open(superblock.Options{
		FS: fileSystem, Directory: parts[0].Directory, LastEpoch: uint64(len(parts)),
		IsEmpty: !slices.ContainsFunc(parts, isUsed), IsCopy: isCopy,
		FindStore: func(epoch uint64) (superblock.StoreVersion, bool) {
			if current := opened.ListParts(); epoch <= uint64(len(current)) {
				return current[epoch-1].Store.GetVersion(), true
			}
			return superblock.StoreVersion{}, false
		},
	})
	lastUsed := parts[0]
	for _, part := range parts {
		if !part.Store.IsEmpty() {
			lastUsed = part
		}
	}
	if listed.GetState().HasAllVotes() && lastUsed.Store.HasLaterArchiveFiles() {
		listed.RecordLoss()
	}
	return listed
}

// runSuperblockRenewals keeps their syncs off the path of the votes. The last one follows the end of ctx.
func runSuperblockRenewals(ctx context.Context, renewed *superblock.Superblock, logger *slog.Logger) {
	for isRunning := true; isRunning; {
		isRunning = wait.ForPeriod(ctx, superblockRenewalInterval)
		if err := renewed.Renew(); err != nil {
			logger.Debug("cannot renew the superblock of data_dir", "error", err) // The commits report a failed disk.
		}
	}
}
