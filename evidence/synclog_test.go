package evidence_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

const syncLogStart = evidence.Time(1_900_000_000 * time.Second)

// signRound returns member 0's round at instant, with a reading of plus or minus 1 ms from each source, which is ahead by its offset.
func signRound(group *testroster.Group, instant evidence.Time, offsets ...time.Duration) *evidence.Round {
	root := evidence.Digest(append(codec.AppendUint64(nil, uint64(instant)), make([]byte, 24)...))
	readings := make([]evidence.Reading, len(offsets))
	for member, offset := range offsets {
		interval := evidence.Interval{Earliest: instant.Add(offset - time.Millisecond), Latest: instant.Add(offset + time.Millisecond)}
		readings[member] = evidence.Reading{Member: member, Interval: interval, Anchor: evidence.Anchor{Interval: interval}}
		readings[member].Signature = group.NodeKeys[member].Sign(
			group.GetReadingCheck(group.ComputeRoundID(0, root), &readings[member]).Message)
	}
	return certifyBundle(group, group.SignBundle(0, root, readings, group.NodeKeys[0]))
}

func certifyBundle(group *testroster.Group, bundle *evidence.Bundle) *evidence.Round {
	round := &evidence.Round{Bundle: bundle}
	for member := range group.GetQuorumSize() {
		signature := group.NodeKeys[member].Sign(group.GetBundleMessage(evidence.TagBundleReady, round.Bundle))
		round.ReadyVotes = append(round.ReadyVotes, evidence.BundleVote{Member: member, Signature: signature})
	}
	return round
}

func writeSyncLog(tb testing.TB, group *testroster.Group, rounds ...*evidence.Round) []byte {
	tb.Helper()
	var file bytes.Buffer
	writer, err := group.NewSyncLogWriter(&file, 1, group.NodeKeys[1],
		evidence.Interval{Earliest: syncLogStart, Latest: syncLogStart.Add(time.Hour)})
	if err != nil {
		tb.Fatal(err)
	}
	for _, round := range rounds {
		err = errors.Join(err, writer.WriteRound(round))
	}
	if err = errors.Join(err, writer.Close()); err != nil {
		tb.Fatal(err)
	}
	return file.Bytes()
}

func TestSyncLogReportsOffsets(t *testing.T) {
	group := testroster.NewGroup(4)
	file := writeSyncLog(t, group, signRound(group, syncLogStart, 0, 0, 0, 0),
		signRound(group, syncLogStart.Add(time.Minute), 0, 0, 0, -time.Hour), signRound(group, syncLogStart.Add(2*time.Minute), 0, 0, 0))
	summary, err := group.VerifySyncLog(bytes.NewReader(file), nil)
	if err != nil {
		t.Fatal(err)
	}
	honest := evidence.SourceSummary{AgreeingCount: 3, WorstUncertainty: 2 * time.Millisecond}
	liar := evidence.SourceSummary{AgreeingCount: 1, DisagreeingCount: 1, WorstOffset: -time.Hour, WorstUncertainty: 2 * time.Millisecond}
	if expected := []evidence.SourceSummary{honest, honest, honest, liar}; !slices.Equal(summary.Sources, expected) {
		t.Errorf("sources are %+v, expected %+v", summary.Sources, expected)
	}
	if summary.Exporter != 1 || summary.RoundCount != 3 || summary.Covered.GetWidth() != 2*time.Minute+2*time.Millisecond {
		t.Errorf("summary is %+v, expected 3 rounds over 2 minutes by member 1", summary)
	}
}

func TestSyncLogDoesNotAttributeBadCounterToSource(t *testing.T) {
	group := testroster.NewGroup(4)
	for _, test := range []struct {
		hasBadCounter bool
		offset        time.Duration
		expectedCount int
	}{{true, 0, 0}, {true, time.Second, 1}, {false, 0, 1}} {
		bundle := signRound(group, syncLogStart, 0, 0, 0, test.offset).Bundle
		reading := &bundle.Readings[3]
		reading.State, reading.HasBadCounter = evidence.SourceSuspect, test.hasBadCounter
		reading.Signature = group.NodeKeys[3].Sign(group.GetReadingCheck(bundle.ID, reading).Message)
		round := certifyBundle(group, group.SignBundle(0, bundle.NonceRoot, bundle.Readings, group.NodeKeys[0]))
		summary, err := group.VerifySyncLog(bytes.NewReader(writeSyncLog(t, group, round)), nil)
		if err != nil {
			t.Fatal(err)
		}
		if count := summary.Sources[3].DisagreeingCount; count != test.expectedCount {
			t.Errorf("%+v: DisagreeingCount is %d, expected %d", test, count, test.expectedCount)
		}
	}
}

func TestSyncLogRejectsEveryAlteredByteAndLength(t *testing.T) {
	group := testroster.NewGroup(4)
	file := writeSyncLog(t, group, signRound(group, syncLogStart, 0, 0, 0))
	for index := range file {
		altered := slices.Clone(file)
		altered[index] ^= 1
		_, err := group.VerifySyncLog(bytes.NewReader(altered), nil)
		if isVersion := index == len(evidence.SyncLogMagic); err == nil || errors.Is(err, evidence.ErrUnknownFormatVersion) != isVersion {
			t.Errorf("with byte %d altered, the error is %v", index, err)
		}
		if _, err := group.VerifySyncLog(bytes.NewReader(file[:index]), nil); err == nil {
			t.Errorf("the log verifies when truncated to %d bytes", index)
		}
	}
	if _, err := group.VerifySyncLog(bytes.NewReader(append(file, 0)), nil); err == nil {
		t.Error("the log verifies with a trailing byte")
	}
}

func TestReadErrorDoesNotMakeSyncLogInvalid(t *testing.T) {
	group := testroster.NewGroup(4)
	file := writeSyncLog(t, group, signRound(group, syncLogStart, 0, 0, 0))
	for size := range len(file) + 1 {
		input := io.MultiReader(bytes.NewReader(file[:size]), iotest.ErrReader(syscall.EIO))
		if _, err := group.VerifySyncLog(input, nil); !errors.Is(err, evidence.ErrUnreadable) {
			t.Fatalf("with a read error after %d bytes, the error is %v, expected ErrUnreadable", size, err)
		}
	}
}

// The exporter's signature is valid in all of these logs.
func TestSyncLogRejectsInvalidRounds(t *testing.T) {
	group := testroster.NewGroup(4)
	alterRound := func(alter func(*evidence.Round)) *evidence.Round {
		round := signRound(group, syncLogStart, 0, 0, 0, 0)
		alter(round)
		return round
	}
	for expected, round := range map[string]*evidence.Round{
		"reading count is 2":         signRound(group, syncLogStart, 0, 0),
		"has no point that 3":        signRound(group, syncLogStart, 0, 0, time.Second, time.Second),
		"time is":                    signRound(group, syncLogStart.Add(-time.Minute), 0, 0, 0),
		"vote count is 2":            alterRound(func(round *evidence.Round) { round.ReadyVotes = round.ReadyVotes[1:] }),
		"vote of member 0 follows":   alterRound(func(round *evidence.Round) { round.ReadyVotes[1] = round.ReadyVotes[0] }),
		"reading of member 0 follow": alterRound(func(round *evidence.Round) { round.Readings[1] = round.Readings[0] }),
		"source state is 4":          alterRound(func(round *evidence.Round) { round.Readings[0].State = 4 }),
		"counter is": alterRound(func(round *evidence.Round) {
			round.Readings[0].Anchor.Counter = evidence.MaxCounter + 1
		}),
		"expected a range within": alterRound(func(round *evidence.Round) { round.Readings[0].Interval.Earliest = -1 }),
		"invalid signature":       alterRound(func(round *evidence.Round) { round.Readings = round.Readings[1:] }),
	} {
		_, err := group.VerifySyncLog(bytes.NewReader(writeSyncLog(t, group, round)), nil)
		if err == nil || !strings.Contains(err.Error(), "round 1: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q in round 1", err, expected)
		}
	}
}

func TestSyncLogRejectsARepeatedRound(t *testing.T) {
	group := testroster.NewGroup(4)
	verifyRounds := func(offsets ...time.Duration) error {
		var file bytes.Buffer
		writer := requireValue(group.NewSyncLogWriter(&file, 1, group.NodeKeys[1], evidence.Interval{Latest: evidence.MaxReadingTime}))
		for _, offset := range offsets {
			requireSuccess(writer.WriteRound(signRound(group, syncLogStart.Add(offset), 0, 0, 0)))
		}
		requireSuccess(writer.Close())
		_, err := group.VerifySyncLog(&file, nil)
		return err
	}
	// Segments overlap after the group's time was set back.
	requireSuccess(verifyRounds(0, time.Hour, time.Second, 3*time.Hour, 2*time.Hour))
	checkErrorContains(t, verifyRounds(0, 0), "is repeated")
	checkErrorContains(t, verifyRounds(0, 30*time.Minute, 61*time.Minute, 30*time.Minute), "is repeated")
	checkErrorContains(t, verifyRounds(0, 2*time.Hour, 4*time.Hour, 0), "repeated or out of order")
}

func TestSyncLogJudgesTheWidthOfASourceByItsAnchor(t *testing.T) {
	group := testroster.NewGroup(4)
	for _, isSourceWide := range []bool{false, true} {
		round := signRound(group, syncLogStart, 0, 0, 0, 0)
		readings := slices.Clone(round.Readings)
		delayed := &readings[3]
		if delayed.Interval.Earliest = syncLogStart.Add(-2 * group.Limits.MaxReadingWidth); isSourceWide {
			delayed.Anchor.Interval = delayed.Interval
		}
		delayed.Signature = group.NodeKeys[3].Sign(group.GetReadingCheck(round.ID, delayed).Message)
		round = certifyBundle(group, group.SignBundle(0, round.NonceRoot, readings, group.NodeKeys[0]))
		source := requireValue(group.VerifySyncLog(bytes.NewReader(writeSyncLog(t, group, round)), nil)).Sources[3]
		if (source.TooWideCount == 1) != isSourceWide || source.TooWideCount+source.AgreeingCount != 1 {
			t.Errorf("isSourceWide is %t, and the summary is %+v", isSourceWide, source)
		}
	}
}

// node-2 has a new key from epoch 2 on.
func TestRosterOfAnyEpochVerifiesTheSyncLogOfEach(t *testing.T) {
	epochs := newEpochs()
	last := epochs[2]
	exporter, _ := last.FindMember("node-2")
	for _, logged := range epochs {
		var file bytes.Buffer
		span := evidence.Interval{Earliest: logged.now, Latest: logged.now.Add(time.Hour)}
		scope := evidence.SyncLogScope{Epoch: logged.Epoch, Span: span, Gaps: []evidence.Interval{span}}
		writer := requireValue(last.epoch.File.NewSyncLogWriter(&file, exporter, last.NodeKeys[exporter], scope))
		round := signRound(logged.Group, logged.now, make([]time.Duration, logged.GetMemberCount())...)
		requireSuccess(errors.Join(writer.WriteRound(round), writer.Close()))
		for _, trusted := range epochs {
			summary := requireValue(trusted.epoch.File.VerifySyncLog(bytes.NewReader(file.Bytes()), ignoreRound))
			if summary.Roster.GetDigest() != logged.GetDigest() || summary.RoundCount != 1 || !slices.Equal(summary.Gaps, scope.Gaps) ||
				summary.ExporterRoster.Members[summary.Exporter].Name != "node-2" {
				t.Errorf("log of epoch %d under the roster of epoch %d: summary is %+v", logged.Epoch, trusted.Epoch, summary)
			}
		}
		_, err := testroster.NewGroup(5).NewRosterFile().VerifySyncLog(bytes.NewReader(file.Bytes()), ignoreRound)
		checkErrorContains(t, err, "of another cluster")
		for offset := 0; offset < file.Len(); offset += 1 + offset/16 {
			altered := slices.Clone(file.Bytes())
			altered[offset] ^= 1
			if _, err := epochs[0].VerifySyncLog(bytes.NewReader(altered), nil); err == nil {
				t.Errorf("log of epoch %d verifies with byte %d altered", logged.Epoch, offset)
			}
		}
	}
}

func ignoreRound(*evidence.Roster, *evidence.Round) error { return nil }

func FuzzVerifySyncLog(f *testing.F) {
	group := testroster.NewGroup(4)
	valid := writeSyncLog(f, group, signRound(group, syncLogStart, 0, 0, 0, time.Second))
	f.Add(valid)
	f.Fuzz(func(t *testing.T, file []byte) {
		if _, err := group.VerifySyncLog(bytes.NewReader(file), nil); (err == nil) != bytes.Equal(file, valid) {
			t.Fatalf("error is %v, expected only the signed log to verify", err)
		}
	})
}

func FuzzReadRound(f *testing.F) {
	group := testroster.NewGroup(4)
	f.Add(evidence.AppendRound(nil, signRound(group, syncLogStart, 0, 0, 0, time.Second)))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := codec.NewReader(data)
		if round := group.ReadRound(reader); reader.Finish() == nil && !bytes.Equal(evidence.AppendRound(nil, round), data) {
			t.Fatalf("round %x has a second encoding", data)
		}
	})
}
