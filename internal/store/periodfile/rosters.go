package periodfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// rostersName is an export without links. It shows a restore the epoch, which may have no period file for a long time.
const rostersName = "ROSTERS"

// RecordRosters creates the directory and durably writes its rosters, unless it has them intact or is of the first epoch.
func (d *Directory) RecordRosters() error {
	if d.roster.Epoch == 1 || d.hasRosters.Load() {
		return nil
	}
	path, err := d.findRostersPath()
	if err == nil {
		err = d.verifyExport(context.Background(), path)
	}
	if writeOnce, isWriteOnce := d.fs.(disk.WriteOnceFS); isWriteOnce && errors.Is(err, ErrInvalid) {
		if err = writeOnce.SupersedeFile(path); err == nil {
			path, err = d.findRostersPath()
		}
		err = cmp.Or(err, fs.ErrNotExist)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrInvalid) {
		temporaryPath := filepath.Join(d.path, temporaryName)
		plan := &Plan{Ranges: make([]evidence.SequenceRange, d.roster.GetMemberCount())}
		if err = d.Create(); err == nil {
			err = d.writeExport(temporaryPath, plan, func(func(evidence.Delivery) error) error { return nil })
		}
		if err == nil {
			err = d.fs.Rename(temporaryPath, path)
		}
	}
	if err == nil {
		err = disk.SyncDirectory(d.fs, d.path)
	}
	if err != nil {
		return fmt.Errorf("write archive file %s: %w", path, err)
	}
	d.hasRosters.Store(true)
	return nil
}

// findRostersPath returns the first revision of rostersName that has no tombstone. It may not exist yet.
func (d *Directory) findRostersPath() (string, error) {
	firstPath := filepath.Join(d.path, rostersName)
	if _, isWriteOnce := d.fs.(disk.WriteOnceFS); !isWriteOnce {
		return firstPath, nil
	}
	for path, revision := firstPath, 1; ; path, revision = fmt.Sprint(firstPath, revisionSeparator, revision), revision+1 {
		if _, err := d.fs.Stat(path + disk.SupersededSuffix); err != nil {
			return path, ignoreAbsence(err)
		}
	}
}

// RecheckRosters makes the next RecordRosters read the file again.
func (d *Directory) RecheckRosters() { d.hasRosters.Store(false) }

// readLaterRosters is RosterFile.ReadLaterRosters for the file at path.
func (d *Directory) readLaterRosters(path string) (rosters *evidence.RosterFile, _ error) {
	err := parseFile(context.Background(), d.fs, path, func(input *fileInput) (err error) {
		rosters, err = d.rosters.ReadLaterRosters(input)
		return err
	})
	return rosters, err
}
