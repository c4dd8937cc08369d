package periodfile

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
)

// HasLaterFile reports whether d has a file with an ordinal of at least linkCount, or its parent a file of an epoch that descends
// from that of d. An unreadable directory shows no file.
func (d *Directory) HasLaterFile(linkCount uint64) bool {
	groupNames, _ := d.fs.List(d.path)
	if slices.ContainsFunc(groupNames, func(name string) bool { return d.hasOrdinalFrom(name, linkCount) }) {
		return true
	}
	names, _ := d.fs.List(filepath.Dir(d.path))
	return slices.ContainsFunc(names, d.isLaterEpoch)
}

func (d *Directory) hasOrdinalFrom(groupName string, ordinal uint64) bool {
	group, err := strconv.ParseUint(groupName, 10, 64)
	if err != nil || group < ordinal/d.groupSize {
		return false
	}
	files, _ := d.listFiles(group * d.groupSize)
	return slices.ContainsFunc(files, func(file File) bool { return file.End > ordinal })
}

// isLaterEpoch takes a name in the parent of d. All files of a Directory have the same rosters, so it reads only one.
func (d *Directory) isLaterEpoch(name string) (isLater bool) {
	var epoch uint64
	if _, err := fmt.Sscanf(name, NamePrefix+"%d-", &epoch); err != nil || epoch <= d.roster.Epoch {
		return false
	}
	hasMatchingFile(d.fs, filepath.Join(filepath.Dir(d.path), name), func(input io.Reader) bool {
		isLater = d.rosters.IsArchiveOfLaterEpoch(input)
		return true
	}, "[0-9]*", "*.export")
	return isLater
}
