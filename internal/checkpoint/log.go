package checkpoint

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/disk"
)

const slotsPerDay = int64(24 * time.Hour / Period)

// Log keeps one checkpoint for each Period, in a sparse file for each UTC day. The period's index in the day selects
// a slot of the roster's checkpoint size. A reader verifies the signatures, and takes a damaged or missing
// slot for empty, which only makes the enclosing checkpoints of a time more distant. It is safe for concurrent use.
type Log struct {
	roster    *evidence.Roster
	directory string
	slotSize  int64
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
	return l.writeSlot(checkpoint.Earliest, make([]byte, l.slotSize))
}

func (l *Log) writeSlot(instant evidence.Time, data []byte) error {
	if err := disk.OS.MkdirAll(l.directory, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(l.directory, formatDay(instant)), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, computePeriodIndex(instant)%slotsPerDay*l.slotSize)
	if err := errors.Join(
		err,
		file.Sync(),
		file.Close(),
		syncDirectory(l.directory),
		syncDirectory(filepath.Dir(l.directory)),
	); err != nil {
		return fmt.Errorf("write the slot of the checkpoint at %s: %w", instant, err)
	}
	return nil
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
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
			if found := l.searchDay(day, search, isAccepted); found != nil {
				return found
			}
		}
	}
	return nil
}

// listDays returns the names of the files in ascending order.
func (l *Log) listDays() (days []string) {
	entries, _ := os.ReadDir(l.directory) // An unreadable directory is empty.
	for _, entry := range entries {
		days = append(days, entry.Name())
	}
	return days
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
func (l *Log) searchDay(day string, search Search, isAccepted func(*evidence.Checkpoint) bool) *evidence.Checkpoint {
	const intervalSize = 16
	file, err := os.Open(filepath.Join(l.directory, day))
	if err != nil {
		return nil
	}
	defer file.Close()
	data := make([]byte, l.slotSize)
	for index := countSkippedSlots(day, search); index < slotsPerDay; index++ {
		slot := index
		if !search.IsForward {
			slot = slotsPerDay - 1 - index
		}
		_, err := file.ReadAt(data[:intervalSize], slot*l.slotSize)
		if interval := evidence.ReadInterval(codec.NewReader(data)); err != nil || interval.Latest == 0 || !search.isMatch(interval) {
			continue
		}
		_, err = file.ReadAt(data, slot*l.slotSize)
		reader := codec.NewReader(data)
		checkpoint := l.roster.ReadCheckpoint(reader, false)
		if err == nil && reader.Finish() == nil && isAccepted(checkpoint) && l.roster.VerifyCheckpoint(checkpoint) == nil {
			return checkpoint
		}
	}
	return nil
}
