package evidence

import (
	"io"
)

// IsArchiveOfGroup reports whether input starts like an archive file of any epoch of f's group. It verifies nothing.
func (f *RosterFile) IsArchiveOfGroup(input io.Reader) bool {
	buffered := newExportInput(input)
	_, rosterDigest := peekStart(buffered)
	forms, _, _ := readArchiveRosters(buffered) // Damaged rosters name no group.
	return rosterDigest == f.ListEpochs()[0].Roster.GetDigest() || len(forms) > 0 && forms[0].ClusterID == f.Roster.ClusterID
}

// IsArchiveOfLaterEpoch reports whether input starts with valid rosters that extend f by an epoch or more. It verifies no link.
func (f *RosterFile) IsArchiveOfLaterEpoch(input io.Reader) bool {
	buffered := newExportInput(input)
	_, rosterDigest := peekStart(buffered)
	forms, _, _ := readArchiveRosters(buffered) // Damaged rosters name no epoch.
	merged, err := f.mergeEvidenceRosters(forms, rosterDigest)
	return err == nil && merged.Roster.Epoch > f.Roster.Epoch && merged.FindRoster(f.Roster.GetDigest()) != nil
}
