package evidence

import (
	"bufio"
	"io"
)

// IsArchiveOfGroup reports whether input starts like an archive file of any epoch of f's group. It verifies nothing.
func (f *RosterFile) IsArchiveOfGroup(input io.Reader) bool {
	buffered := bufio.NewReader(input)
	_, rosterDigest := peekStart(buffered)
	forms, _, _ := readArchiveRosters(buffered) // Damaged rosters name no group.
	return rosterDigest == f.ListEpochs()[0].Roster.GetDigest() || len(forms) > 0 && forms[0].ClusterID == f.Roster.ClusterID
}
