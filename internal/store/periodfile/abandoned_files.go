package periodfile

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// An operator gives up a file by replacing it with an empty one. That also holds for a file that a tombstone hides.

var errAbandoned = MarkInvalid(errors.New("an empty file has replaced it"))

// findAbandonedFile returns an empty file with a tombstone whose name has ordinal, or else one without a Name.
func (d *Directory) findAbandonedFile(ordinal uint64) (File, error) {
	writeOnce, isWriteOnce := d.fs.(disk.WriteOnceFS)
	if !isWriteOnce {
		return File{}, nil
	}
	names, listError := d.fs.List(d.getGroupPath(ordinal))
	emptyNames, emptyError := writeOnce.ListEmptySuperseded(d.getGroupPath(ordinal))
	if err := errors.Join(ignoreAbsence(listError), emptyError); err != nil {
		return File{}, err
	}
	// A reference is always empty. The file that it stands for has the tombstone.
	emptyNames = slices.DeleteFunc(emptyNames, func(name string) bool { return strings.Contains(name, referenceSeparator) })
	for _, file := range parseFileNames(slices.Concat(emptyNames, names)) {
		if !file.Contains(ordinal) || file.IsLoss() {
			continue
		} else if info, err := d.fs.Stat(d.getFilePath(file)); err == nil && info.Size() == 0 {
			return file, nil
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return File{}, err
		}
	}
	return File{}, nil
}
