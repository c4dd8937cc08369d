package checkpoint

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

const slotsPerDay = int64(24 * time.Hour / Period)

// digestsSuffix follows the date in the name of a file whose checkpoints have digests.
const digestsSuffix = ".v2"

// Log keeps one checkpoint for each Period, in a sparse file for each UTC day. The period's index in the day selects
// a slot of the roster's checkpoint size. A reader verifies the signatures, and takes a damaged or missing
// slot for empty, which only makes the enclosing checkpoints of a time more distant. It is safe for concurrent use.
type Log struct {
	roster    *evidence.Roster
	directory string
	// slotSize is that of a checkpoint without digests.
	slotSize int64
}

// NewLog returns the log in directory, which the first Append creates.
func NewLog(roster *evidence.Roster, directory string) *Log {
	empty := &evidence.Checkpoint{Signatures: make([]evidence.MemberSignature, roster.GetQuorumSize())}
	empty.Lengths = make([]evidence.ChainLength, roster.GetMemberCount())
	return &Log{roster: roster, directory: directory, slotSize: int64(len(evidence.AppendCheckpoint(nil, empty)))}
}

func formatDay(instant evidence.Time) string { return instant.ToTime().Format(time.DateOnly) }

// Append durably stores checkpoint as that of its period.
func (l *Log) Append(checkpoint *evidence.Checkpoint) error {
	return l.writeSlot(checkpoint.Earliest, evidence.AppendCheckpoint(nil, checkpoint))
}

// Remove durably empties the slot of checkpoint's period.
func (l *Log) Remove(checkpoint *evidence.Checkpoint) error {
	return l.writeSlot(checkpoint.Earliest, make([]byte, l.getSlotSize(checkpoint.Digests != nil)))
}

func (l *Log) getSlotSize(hasDigests bool) int64 {
	if hasDigests {
		return l.slotSize + int64(l.roster.GetMemberCount()*len(evidence.Digest{}))
	}
	return l.slotSize
}

func (l *Log) getPath(day string, hasDigests bool) string {
	if hasDigests {
		day += digestsSuffix
	}
	return filepath.Join(l.directory, day)
}

// writeSlot selects the file by the size of data.
func (l *Log) writeSlot(instant evidence.Time, data []byte) error {
	slotSize := int64(len(data))
	if err := textfile.CreateDirectory(l.directory, textfile.PrivateDirectoryMode); err != nil {
		return err
	}
	file, err := os.OpenFile(l.getPath(formatDay(instant), slotSize != l.slotSize), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, computePeriodIndex(instant)%slotsPerDay*slotSize)
	err = errors.Join(err, file.Sync(), file.Close(), textfile.SyncParent(file.Name()))
	if err != nil {
		return fmt.Errorf("write the slot of the checkpoint at %s: %w", instant, err)
	}
	return nil
}

// Find returns the result of search, or nil.
func (l *Log) Find(search Search) *evidence.Checkpoint {
	return l.FindAccepted(search, func(*evidence.Checkpoint) bool { return true })
}

// FindAccepted is Find among the checkpoints for which isAccepted holds.
func (l *Log) FindAccepted(search Search, isAccepted func(*evidence.Checkpoint) bool) *evidence.Checkpoint {
	days, limitDay := l.listDays(), formatDay(search.Limit)
	if !search.IsForward {
		slices.Reverse(days)
	}
	for _, day := range days {
		if day == limitDay || day > limitDay == search.IsForward {
			found, other := l.searchDay(day, true, search, isAccepted), l.searchDay(day, false, search, isAccepted)
			if found == nil || search.IsImprovement(l.roster, other, found) {
				found = other
			}
			if found != nil {
				return found
			}
		}
	}
	return nil
}

// listDays returns the dates of the files in ascending order.
func (l *Log) listDays() (days []string) {
	entries, _ := os.ReadDir(l.directory) // An unreadable directory is empty.
	for _, entry := range entries {
		days = append(days, strings.TrimSuffix(entry.Name(), digestsSuffix))
	}
	return slices.Compact(days)
}

// countSkippedSlots returns how many slots of day precede that of search.Limit, in the direction of search. None of them can match.
func countSkippedSlots(day string, search Search) int64 {
	if search.Limit < 0 || day != formatDay(search.Limit) {
		return 0
	}
	limitSlot := computePeriodIndex(search.Limit) % slotsPerDay
	if search.IsForward {
		return limitSlot
	}
	return slotsPerDay - 1 - limitSlot
}

// searchDay is FindAccepted for one file.
func (l *Log) searchDay(day string, hasDigests bool, search Search, isAccepted func(*evidence.Checkpoint) bool) *evidence.Checkpoint {
	const intervalSize = 16
	file, err := os.Open(l.getPath(day, hasDigests))
	if err != nil {
		return nil
	}
	defer file.Close()
	slotSize := l.getSlotSize(hasDigests)
	data := make([]byte, slotSize)
	for index := countSkippedSlots(day, search); index < slotsPerDay; index++ {
		slot := index
		if !search.IsForward {
			slot = slotsPerDay - 1 - index
		}
		_, err := file.ReadAt(data[:intervalSize], slot*slotSize)
		if interval := evidence.ReadInterval(codec.NewReader(data)); err != nil || interval.Latest == 0 || !search.isMatch(interval) {
			continue
		}
		_, err = file.ReadAt(data, slot*slotSize)
		reader := codec.NewReader(data)
		checkpoint := l.roster.ReadCheckpoint(reader, hasDigests)
		if err == nil && reader.Finish() == nil && isAccepted(checkpoint) && l.roster.VerifyCheckpoint(checkpoint) == nil {
			return checkpoint
		}
	}
	return nil
}
