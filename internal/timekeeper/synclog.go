package timekeeper

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/pinlog"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// The synchronization log is a directory of segments, each named by the Earliest of its first round
// in decimal nanoseconds. A segment is a series of: size u32 | round | CRC-32 of the round u32.
// Every start and every failed write begins a new segment, so only a segment's last record can be torn.
const (
	segmentSuffix = ".rounds"
	// maxSegmentSpan bounds the distance of a segment's rounds from its name, and so their disorder in an export.
	maxSegmentSpan = evidence.MaxSyncLogDisorder
	// The period of the archived rounds grows with n as their size does: at most about 160 MB a day.
	minArchivePeriod, archivePeriodPerMember = 10 * time.Second, 100 * time.Millisecond
)

func computeArchivePeriod(roster *evidence.Roster) time.Duration {
	return max(minArchivePeriod, time.Duration(roster.GetMemberCount())*archivePeriodPerMember)
}

// archiveRounds appends one adopted round to the log once each period. A failure costs only that entry.
func (k *Keeper) archiveRounds(ctx context.Context) {
	period := computeArchivePeriod(k.config.Roster)
	writer := segmentWriter{directory: k.config.LogDirectory}
	for {
		round := k.logRounds.takeRound()
		if round == nil {
			select {
			case <-k.logRounds.offered:
				continue
			case <-ctx.Done():
				return
			}
		}
		err := errors.Join(k.config.PinLog.AddEntries(pinlog.NewRoundEntries(round)...), writer.appendRound(round))
		k.config.WriteFailures.RecordResult(k.config.Logger, "the synchronization log", err)
		if !wait.ForDuration(ctx, period) {
			return
		}
	}
}

type segmentWriter struct {
	directory string
	// start names the segment to append to, or is 0 if the next round begins one.
	start evidence.Time
	// size is the number of bytes written to that segment.
	size int64
}

func (w *segmentWriter) appendRound(round Round) error {
	// An append to a segment that was cut or deleted would hide where its rounds are missing.
	if !getSegmentSpan(w.start).Overlaps(round.Interval) || measureSegment(getSegmentPath(w.directory, w.start)) != w.size {
		w.start, w.size = round.Interval.Earliest, 0
	}
	path, record := getSegmentPath(w.directory, w.start), appendRecord(nil, round)
	if err := appendToFile(path, record); err != nil {
		w.start = 0
		return err
	}
	w.size += int64(len(record))
	return storeSegmentSize(path, w.size)
}

func appendRecord(buffer []byte, round Round) []byte {
	encoded := evidence.AppendRound(nil, round)
	if round.PinProof != nil { // Only a copy has one.
		encoded = evidence.AppendPinProof(encoded, round.PinProof)
	}
	return codec.AppendUint32(codec.AppendBytes32(buffer, encoded), crc32.ChecksumIEEE(encoded))
}

func getSegmentPath(directory string, start evidence.Time) string {
	return filepath.Join(directory, fmt.Sprintf("%019d%s", start, segmentSuffix))
}

// listSegments returns the segments of directory in the order of their names.
func listSegments(directory string) ([]logSegment, error) { return listFiles(directory, segmentSuffix) }

// listFiles is listSegments for the files that are named by a time and suffix.
func listFiles(directory, suffix string) (segments []logSegment, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		name, hasSuffix := strings.CutSuffix(entry.Name(), suffix)
		if start, err := strconv.ParseInt(name, 10, 64); hasSuffix && err == nil {
			segments = append(segments, logSegment{path: filepath.Join(directory, entry.Name()), start: evidence.Time(start)})
		}
	}
	return segments, nil
}

// getSegmentSpan returns an interval that every round of the segment named start overlaps.
func getSegmentSpan(start evidence.Time) evidence.Interval {
	return evidence.Interval{Earliest: start, Latest: start.Add(maxSegmentSpan)}
}

func appendToFile(path string, data []byte) error {
	if err := textfile.CreateDirectory(filepath.Dir(path), textfile.PrivateDirectoryMode); err != nil {
		return err
	}
	file, err := openAndWrite(path, data)
	if file == nil {
		return err
	}
	return errors.Join(err, file.Sync(), file.Close(), textfile.SyncParent(path))
}

// segmentMutex hides a record that is being written, which a reader would take for a torn one. Exports read the logs of
// all epochs, and outlive their keepers, so it belongs to the process.
var segmentMutex sync.RWMutex

// openAndWrite returns the open file also if the write fails. It reverts a failed write, which an export would state as damage.
func openAndWrite(path string, data []byte) (*os.File, error) {
	segmentMutex.Lock()
	defer segmentMutex.Unlock()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	original, err := file.Stat()
	if err != nil {
		return file, err
	}
	if _, err = file.Write(data); err == nil {
		return file, nil
	}
	if original.Size() == 0 {
		return file, errors.Join(err, os.Remove(path))
	}
	return file, errors.Join(err, file.Truncate(original.Size()))
}

func readSegment(path string) ([]byte, error) {
	segmentMutex.RLock()
	defer segmentMutex.RUnlock()
	return os.ReadFile(path)
}
