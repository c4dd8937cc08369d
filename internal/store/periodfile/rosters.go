package periodfile

import (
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
	path, temporaryPath := filepath.Join(d.path, rostersName), filepath.Join(d.path, temporaryName)
	err := d.verifyExport(context.Background(), path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrInvalid) {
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
