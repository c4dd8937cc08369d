package store

import (
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// After a restore of the data directory, a period file can have the only copy of links above the heads.

// mayGrow reports whether the store may still take links.
func (a *archive) mayGrow() bool {
	if a.parent != nil {
		return a.getLinkCount() < a.parent.base.linkCount
	}
	return !a.isFinished.Load()
}

// hasUpperBulletins reports whether the manifest of file states a sequence above the heads.
func (a *archive) hasUpperBulletins(file periodfile.File) (bool, error) {
	ranges, err := a.periodFiles.ReadRanges(file)
	for sender, sequences := range ranges {
		if sequences.Last > a.getHead(sender).LastSequence {
			return true, nil
		}
	}
	return false, err
}

// mustKeepFile is periodfile.Directory.MustKeep. It keeps a file that reaches above the store, while an import may need that.
func (a *archive) mustKeepFile(file periodfile.File) bool {
	if !a.mayGrow() || file.IsLoss() {
		return false
	}
	isUpper := file.End > a.getLinkCount()
	if !isUpper && a.retention.isImportDue.Load() { // Another delivery order can have upper links at lower ordinals.
		isUpper, _ = a.hasUpperBulletins(file) // An unreadable file is superseded only for verified files of its whole span.
	}
	if isUpper {
		a.retention.hasKeptFile.Store(true)
	}
	return isUpper
}

// recheckKeptFiles makes the next scrub visit the files that mustKeepFile has kept, once the store is complete.
func (a *archive) recheckKeptFiles() {
	if !a.mayGrow() && a.retention.hasKeptFile.Swap(false) {
		a.retention.isListed.Store(false)
	}
}
