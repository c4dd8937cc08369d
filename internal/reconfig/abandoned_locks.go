package reconfig

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// WriteLocks writes the bulletins of locks, a chain that a recovery gives up, as lines of JSON. No export can have them, since
// nothing proves that they were delivered. It returns the path, or "" if locks have no bulletin.
func (u Unretained) WriteLocks(roster *evidence.Roster, locks []evidence.Delivery) (string, error) {
	batches := slices.DeleteFunc(slices.Clone(locks), func(lock evidence.Delivery) bool { return lock.GetBatch() == nil })
	if len(batches) == 0 {
		return "", nil
	}
	path := fmt.Sprintf("%s-unconfirmed-%.16s.jsonl", u.getPath(roster), batches[len(batches)-1].Ready.Digest.String())
	return path, textfile.StoreFrom(path, func(output io.Writer) (writeError error) {
		for _, lock := range batches {
			scanError := evidence.ScanPayload(lock.GetBatch().Payload, func(index int, bulletin evidence.Bulletin) bool {
				record := roster.BuildRecord(lock.Link, index, &bulletin)
				_, writeError = output.Write(append(record.AppendJSONMembers([]byte("{")), "}\n"...))
				return writeError == nil
			})
			if err := cmp.Or(scanError, writeError); err != nil {
				return err
			}
		}
		return nil
	})
}
