package store

import (
	"context"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// findByID returns the first bulletin of sender that has id, through FindOwnIDs if sender is the store's member.
func findByID(store *Store, sender int, id string) (StoredRecord, error) {
	var records []StoredRecord
	var err error
	if ctx := context.Background(); sender == store.self {
		err = store.FindOwnIDs(ctx, []string{id}, func(record *evidence.Record) {
			records = append(records, StoredRecord{Record: *record})
		})
	} else {
		records, err = store.collectRecords(ctx, Filter{Sender: &sender, ID: id}, "", &recordList{maxCount: 1, maxSize: maxPageSize})
	}
	switch {
	case len(records) > 0:
		return records[0], nil
	case err != nil:
		return StoredRecord{}, err
	}
	return StoredRecord{}, ErrNotFound
}
