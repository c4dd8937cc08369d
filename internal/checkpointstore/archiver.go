package checkpointstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// FileExtension ends the name of a checkpoint's file in an archive directory.
const FileExtension = ".checkpoint"

// passInterval is the time from the start of one pass over the whole history to that of the next.
const passInterval = 24 * time.Hour

// Archiver copies the checkpoints around each full hour to an archive directory, whose files then prove that they are complete:
//
//	checkpoints/DATE/TIME-epoch-N.checkpoint
//
// It stores no progress. A daily pass adds the checkpoints that the node has fetched since, and replaces lost or damaged files.
type Archiver struct {
	FS        disk.FS
	Directory string
	// Rosters is the file of the node's epoch.
	Rosters *evidence.RosterFile
	// Find is Store.FindCheckpoint.
	Find func(checkpoint.Search) (*evidence.Checkpoint, *history.Part)
	// recentHour follows the present, and pastHour is that of the pass. Each is the next hour to copy.
	recentHour, pastHour, nextPassTime evidence.Time
}

func truncateToHour(instant evidence.Time) evidence.Time {
	return instant - instant%evidence.Time(time.Hour)
}

// CopyNextHours copies the checkpoints of at most one recent hour, and one hour of the pass. now is the trusted time.
func (a *Archiver) CopyNextHours(now evidence.Time) error {
	if now >= a.nextPassTime || now.Add(2*passInterval) < a.nextPassTime {
		a.recentHour, a.nextPassTime = truncateToHour(now.Add(-passInterval)), now.Add(passInterval)
		if a.pastHour >= a.recentHour.Add(-passInterval) {
			a.pastHour = 0
		}
	}
	err := a.copyHour(&a.recentHour, now)
	if a.pastHour < a.nextPassTime.Add(-2*passInterval) {
		err = errors.Join(err, a.copyHour(&a.pastHour, now))
	}
	return err
}

// copyHour copies the first checkpoint after *hour, if there is one, and the last before it. It then advances *hour past them.
func (a *Archiver) copyHour(hour *evidence.Time, now evidence.Time) error {
	// As an export does, a period ends two block lifetimes later, so that it has the bulletins that were stamped before the hour.
	margin := 2 * a.Rosters.Roster.Limits.BlockLifetime
	if now < hour.Add(margin) {
		return nil
	}
	after, part := a.Find(checkpoint.Search{Limit: hour.Add(margin), IsForward: true})
	if after == nil {
		return nil
	}
	if before, earlierPart := a.Find(checkpoint.Search{Limit: *hour}); before != nil {
		if err := a.writeFile(earlierPart.File, before); err != nil {
			return err
		}
	}
	if err := a.writeFile(part.File, after); err != nil {
		return err
	}
	*hour = truncateToHour(after.Earliest.Add(-margin)).Add(time.Hour)
	return nil
}

func (a *Archiver) readFile(path string) ([]byte, error) {
	file, err := a.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, evidence.MaxDocumentSize))
}

// selectPath returns the path at which to write the checkpoint whose file is named after stem, or "" if that file is valid.
// Another node's copy can have other signatures, and a timestamp token may cover it.
func (a *Archiver) selectPath(rosters *evidence.RosterFile, stem string) (string, error) {
	writeOnce, isWriteOnce := a.FS.(disk.WriteOnceFS)
	for path, revision := stem+FileExtension, 1; ; path, revision = fmt.Sprint(stem, ".r", revision, FileExtension), revision+1 {
		if isWriteOnce {
			if _, err := a.FS.Stat(path + disk.SupersededSuffix); err == nil {
				continue
			} else if !errors.Is(err, fs.ErrNotExist) {
				return "", err
			}
		}
		existing, err := a.readFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			return path, nil
		} else if err != nil { // The file may be intact.
			return "", err
		} else if _, err := rosters.VerifyExport(bytes.NewReader(existing), nil); err == nil {
			return "", nil
		} else if !isWriteOnce {
			return path, nil
		} else if err := writeOnce.SupersedeFile(path); err != nil {
			return "", err
		}
	}
}

// writeFile durably writes signed, a checkpoint of the epoch of rosters, unless its file is valid.
func (a *Archiver) writeFile(rosters *evidence.RosterFile, signed *evidence.Checkpoint) error {
	if signed.Digests != nil && !rosters.Roster.IsTwoPhase() && rosters.Predecessor != nil {
		return nil // An archive file of that epoch has a format version without digests.
	}
	var content bytes.Buffer
	if err := rosters.WriteCheckpointFile(&content, signed); err != nil {
		return err
	}
	instant := signed.Earliest.ToTime()
	directory := filepath.Join(a.Directory, "checkpoints", instant.Format(time.DateOnly))
	stem := fmt.Sprintf("%s-epoch-%d", instant.Format("2006-01-02T150405.000000000Z"), rosters.Roster.Epoch)
	path, err := a.selectPath(rosters, filepath.Join(directory, stem))
	if path == "" {
		return err
	}
	temporaryPath := filepath.Join(directory, ".incomplete")
	if err := periodfile.CheckRoot(a.FS, a.Directory, a.Rosters); err != nil {
		return err
	} else if err := disk.CreateDirectory(a.FS, directory); err != nil {
		return err
	}
	file, err := a.FS.Create(temporaryPath)
	if err != nil {
		return err
	}
	_, err = file.Write(content.Bytes())
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	} else if err := a.FS.Rename(temporaryPath, path); err != nil {
		return err
	}
	return disk.SyncDirectory(a.FS, directory)
}
