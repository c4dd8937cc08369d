package reconfig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// WriteLocks writes the bulletins of locks, a chain that a recovery gives up, as lines of JSON. No export can have them, since
// nothing proves that they were delivered. It returns the path, or "" if locks have no bulletin.
func (u Unretained) WriteLocks(roster *evidence.Roster, locks []evidence.Delivery) (string, error) {
	batches := slices.DeleteFunc(slices.Clone(locks), func(lock evidence.Delivery) bool { return lock.GetBatch() == nil })
	if len(batches) == 0 {
		return "", nil
	}
	// Both ends identify the content, so a shorter chain never replaces a file.
	first, last := batches[0].GetBatch(), batches[len(batches)-1].Ready
	path := fmt.Sprintf("%s-unconfirmed-%d-%.16s.jsonl", u.getPath(roster), first.FirstSequence, last.Digest.String())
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

// writeUnprovenLinks applies WriteLocks to the intact links of runs whose certificate part has lost with a later link.
func (u Unretained) writeUnprovenLinks(part *history.Part, runs [][]linkRun) (paths []string, failure error) {
	reader := part.Store.NewLinkReader()
	var unproven []evidence.Delivery
	writeChain := func() {
		path, err := u.WriteLocks(part.File.Roster, unproven)
		if unproven, failure = nil, errors.Join(failure, err); err == nil && path != "" {
			paths = append(paths, path)
		}
	}
	for member := range runs {
		for _, run := range runs[member] {
			for height := run.afterHeight; height < run.lastHeight; {
				switch link, err := reader.ReadLink(context.Background(), member, height+1); {
				case err != nil:
					writeChain()
					height, _ = skipUnreadLinks(part.Store, member, height) // findStoredRuns has reported the error.
				case link.Certificate == nil:
					unproven, height = append(unproven, link), height+1
				default:
					unproven, height = nil, height+1
				}
			}
			writeChain()
		}
	}
	return paths, failure
}
