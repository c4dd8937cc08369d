package timekeeper

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// The synchronization log is a directory of segments, each named by the Earliest of its first round
// in decimal nanoseconds. A segment is a series of: size u32 | round | CRC-32 of the round u32.
// Every start and every failed write begins a new segment, so only a segment's last record can be torn.
const (
	segmentSuffix = ".rounds"
	// maxSegmentSpan bounds the distance of a segment's rounds from its name.
	maxSegmentSpan = time.Hour
	// The period of the archived rounds grows with n as their size does: at most about 160 MB a day.
	minArchivePeriod, archivePeriodPerMember = 10 * time.Second, 100 * time.Millisecond
)

// archiveRounds appends the newest round to the log once each period. A failure costs only that entry.
func (k *Keeper) archiveRounds(ctx context.Context) {
	period := max(minArchivePeriod, time.Duration(k.config.Roster.GetMemberCount())*archivePeriodPerMember)
	writer := segmentWriter{directory: k.config.LogDirectory}
	var archived Round
	for {
		current := k.snapshot.Load()
		if current.Round == nil || current.Round == archived {
			select {
			case <-current.replaced:
				continue
			case <-ctx.Done():
				return
			}
		}
		archived = current.Round
		if err := writer.appendRound(archived); err != nil {
			k.config.Logger.Warn("cannot write the synchronization log", "error", err)
		}
		if !wait.ForDuration(ctx, period) {
			return
		}
	}
}

type segmentWriter struct {
	directory string
	// start names the segment to append to, or is 0 if the next round begins one.
	start evidence.Time
}

func (w *segmentWriter) appendRound(round Round) error {
	if !getSegmentSpan(w.start).Overlaps(round.Interval) {
		w.start = round.Interval.Earliest
	}
	encoded := evidence.AppendRound(nil, round)
	record := codec.AppendUint32(codec.AppendBytes32(nil, encoded), crc32.ChecksumIEEE(encoded))
	err := appendToFile(filepath.Join(w.directory, fmt.Sprintf("%019d%s", w.start, segmentSuffix)), record)
	if err != nil {
		w.start = 0
	}
	return err
}

// getSegmentSpan returns an interval that every round of the segment named start overlaps.
func getSegmentSpan(start evidence.Time) evidence.Interval {
	return evidence.Interval{Earliest: start, Latest: start.Add(maxSegmentSpan)}
}

func appendToFile(path string, data []byte) error {
	if err := textfile.CreateDirectory(filepath.Dir(path), textfile.PrivateDirectoryMode); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close(), textfile.SyncParent(path))
}

// WriteSyncLog writes the archived rounds that overlap [from, to] in the format of evidence.SyncLogMagic.
// It omits, and logs, damaged records. After an error the output lacks the trailer and does not verify.
// It uses only Roster, Self, Signer, LogDirectory and Logger.
func (c *Config) WriteSyncLog(output io.Writer, from, to evidence.Time) error {
	span := evidence.Interval{Earliest: from, Latest: to}
	segments, err := os.ReadDir(c.LogDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read synchronization log: %w", err)
	}
	writer, err := c.Roster.NewSyncLogWriter(output, c.Self, c.Signer, span)
	if err != nil {
		return err
	}
	for _, segment := range segments {
		name, hasSuffix := strings.CutSuffix(segment.Name(), segmentSuffix)
		start, err := strconv.ParseInt(name, 10, 64)
		// A round may extend beyond the span that it overlaps, by far less than maxSegmentSpan.
		widened := evidence.Interval{
			Earliest: evidence.Time(start).Add(-maxSegmentSpan), Latest: evidence.Time(start).Add(2 * maxSegmentSpan),
		}
		if !hasSuffix || err != nil || !widened.Overlaps(span) {
			continue
		}
		if err := c.exportSegment(writer, filepath.Join(c.LogDirectory, segment.Name()), span); err != nil {
			return err
		}
	}
	return writer.Close()
}

func (c *Config) exportSegment(writer *evidence.SyncLogWriter, path string, span evidence.Interval) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read synchronization log: %w", err)
	}
	isDamaged := false
	for records := codec.NewReader(data); len(records.GetRemaining()) > 0; {
		encoded, checksum := records.ReadBytes32(), records.ReadUint32()
		reader := codec.NewReader(encoded)
		round := c.Roster.ReadRound(reader)
		if reader.Finish() != nil || checksum != crc32.ChecksumIEEE(encoded) {
			isDamaged = true
			continue
		}
		if round.Interval.Overlaps(span) {
			if err := writer.WriteRound(round); err != nil {
				return err
			}
		}
	}
	if isDamaged {
		c.Logger.Warn("omitted torn or damaged records of the synchronization log", "path", path)
	}
	return nil
}
