package observer

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	nodehistory "github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
)

// ListArchivedRecords returns the records of each file below archiveDirectory that is not superseded, and verifies with the first roster.
func (s *Session) ListArchivedRecords(archiveDirectory string) (history.Deliveries, error) {
	var records history.Deliveries
	err := filepath.WalkDir(archiveDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "superseded" {
			return fs.SkipDir
		} else if err != nil || filepath.Ext(path) != ".export" {
			return err
		}
		data, err := os.ReadFile(path)
		var fileRecords history.Deliveries
		if _, verifyErr := (&evidence.RosterFile{Roster: s.Roster}).VerifyExport(bytes.NewReader(data),
			func(_ *evidence.Roster, exported *evidence.ExportedBulletin) error {
				return s.appendStoredRecord(&fileRecords, &exported.Record)
			}); verifyErr == nil {
			records = append(records, fileRecords...)
		}
		return err
	})
	return records, err
}

// ListStoredRecords returns the records that the archive, the log and the head files of owner's dataDirectory have.
// It opens the stores without a node, so it changes dataDirectory.
func (s *Session) ListStoredRecords(dataDirectory, owner string) (records history.Deliveries, err error) {
	rosters, err := config.ReadSignedRoster((&config.Settings{DataDirectory: dataDirectory}).GetAdoptedRosterPath())
	if errors.Is(err, fs.ErrNotExist) {
		rosters = &evidence.RosterFile{Roster: s.Roster}
	} else if err != nil {
		return nil, err
	}
	stores, err := nodehistory.Open(store.Options{Directory: dataDirectory, IsCopy: true}, owner, rosters.GetAdopted())
	if err != nil {
		return nil, err
	}
	for _, part := range stores.ListParts() {
		startSequences := part.File.ComputeStartSequences()
		for sender, head := range part.Store.GetHeads() {
			for sequence := startSequences[sender] + 1; sequence <= head.LastSequence; sequence++ {
				// A failed read is of a record that is skipped, lost, damaged or only in archive_dir.
				if stored, readErr := part.Store.GetRecord(sender, sequence); readErr == nil && !part.IsInGap(sender, sequence) {
					err = cmp.Or(err, s.appendStoredRecord(&records, &stored.Record))
				}
			}
		}
	}
	return records, errors.Join(err, stores.Close())
}

func (s *Session) appendStoredRecord(records *history.Deliveries, record *evidence.Record) error {
	delivery, err := s.scanRecord(record.AppendJSONMembers([]byte("{")))
	*records = append(*records, delivery)
	return err
}
