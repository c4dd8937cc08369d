package evidence

import (
	"cmp"
	"errors"
	"io"
)

// IsArchiveOfGroup reports whether input starts like an archive file of any epoch of f's group. It verifies nothing.
func (f *RosterFile) IsArchiveOfGroup(input io.Reader) bool {
	buffered := newExportInput(input)
	_, rosterDigest := peekStart(buffered)
	forms, _, _ := readArchiveRosters(buffered) // Damaged rosters name no group.
	return rosterDigest == f.ListEpochs()[0].Roster.GetDigest() || len(forms) > 0 && forms[0].ClusterID == f.Roster.ClusterID
}

// ReadLaterRosters returns the rosters with which an archive file starts, merged into f, or nil unless they are valid and
// extend f by an epoch or more. It fails if they are unreadable or damaged, and verifies no link.
func (f *RosterFile) ReadLaterRosters(input io.Reader) (later *RosterFile, _ error) {
	buffered := newExportInput(input)
	_, rosterDigest := peekStart(buffered)
	forms, _, err := readArchiveRosters(buffered)
	if err != nil || forms == nil {
		return nil, cmp.Or(err, errors.New("the file does not start with rosters"))
	}
	merged, err := f.mergeEvidenceRosters(forms, rosterDigest)
	if err == nil && merged.Roster.Epoch > f.Roster.Epoch && merged.FindRoster(f.Roster.GetDigest()) != nil {
		later = merged
	}
	return later, nil
}
