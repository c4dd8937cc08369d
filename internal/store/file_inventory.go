package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// An operator can add or replace an archive file at any time. So the result of an import or a search holds only for the
// fileInventory that it has read, and is compared with the archive again each time that a recovery may rely on it.

// fileInventory has the listed files of an epoch. The value is nil unless a read has found the file wrong.
type fileInventory map[periodfile.File]*periodfile.Version

func newFileInventory(files []periodfile.File) fileInventory {
	inventory := fileInventory{}
	for _, file := range files {
		inventory[file] = nil
	}
	return inventory
}

func (i fileInventory) lacksFile(file periodfile.File) bool {
	_, isListed := i[file]
	return !isListed
}

// recordInvalidFile follows a read of file whose outcome is ReadWrong. It does nothing for a nil inventory.
func (i fileInventory) recordInvalidFile(directory *periodfile.Directory, file periodfile.File) error {
	if i.lacksFile(file) || i[file] != nil {
		return nil
	}
	version, err := directory.ReadVersion(file)
	if err != nil {
		return fmt.Errorf("%s: %w", directory.DescribeFile(file), err)
	}
	i[file] = &version
	return nil
}

// isOutdated reports whether files has one that i lacks, or an invalid file has changed or is absent.
func (i fileInventory) isOutdated(directory *periodfile.Directory, files []periodfile.File) (bool, error) {
	if slices.ContainsFunc(files, i.lacksFile) {
		return true, nil
	}
	for file, recorded := range i {
		if recorded == nil {
			continue
		} else if version, err := directory.ReadVersion(file); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, fmt.Errorf("%s: %w", directory.DescribeFile(file), err)
		} else if err != nil || version != *recorded {
			return true, nil
		}
	}
	return false, nil
}

// compareImportedFiles returns the result of listAllFiles, and whether the last complete import does not hold for it.
func (d *adopter) compareImportedFiles() (files []periodfile.File, isOutdated bool, err error) {
	imported := d.store.retention.importedFiles.Load()
	if files, err = d.listAllFiles(); err != nil || imported == nil || len(*imported) == 0 && d.WaitsForAccess {
		return files, len(files) > 0, err
	}
	linkCount := d.writer.archive.getLinkCount()
	isStored := func(file periodfile.File) bool { return d.files.IsOfSameStore(file) && file.End <= linkCount }
	isOutdated, err = imported.isOutdated(d.files, slices.DeleteFunc(slices.Clone(files), isStored))
	return files, isOutdated, err
}

// HasImportedFiles reports whether AdoptFiles has completed an import since the opening of s.
func (s *Store) HasImportedFiles() bool { return s.retention.importedFiles.Load() != nil }

// IsImportOutdated reports whether the archive has changed since a complete import, so that AdoptFiles may find more links,
// or has a later epoch. An unreadable archive shows no change. It may run beside all other methods.
func (s *Store) IsImportOutdated() bool {
	lister, err := s.newAdopter(Adoption{})
	if err != nil || !s.HasImportedFiles() {
		return false
	}
	_, isOutdated, err := lister.compareImportedFiles()
	laterEpochs, _ := s.ListLaterEpochs()
	return isOutdated && err == nil || len(laterEpochs) > 0
}
