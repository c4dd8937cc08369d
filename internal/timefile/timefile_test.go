package timefile

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/counter"
)

const (
	testOrigin           = evidence.Time(70 * 365 * 24 * time.Hour)
	testRadius, lifetime = 200 * time.Microsecond, 2 * time.Second
	writerVariable       = "QUORATE_TEST_TIME_FILE"
)

var testDrift = clock.NewDrift(200)

// fakeMachine has clocks that only the test advances. True time is testOrigin plus elapsed.
type fakeMachine struct {
	Machine
	elapsed, hostClock time.Duration
	instant            counter.Instant
	hostClockError     error
}

func newFakeMachine(hasHostClock bool) *fakeMachine {
	m := &fakeMachine{hostClock: 1000 * time.Hour, instant: counter.Instant{Raw: time.Hour}}
	m.ReadInstant = func() counter.Instant { return m.instant }
	m.DescribeBoot = func() (string, error) { return "boot", nil }
	m.OpenHostClock = func(string) (readHostClock HostClock, _ error) {
		if hasHostClock {
			readHostClock = func() (time.Duration, error) { return m.hostClock, m.hostClockError }
		}
		return readHostClock, nil
	}
	return m
}

// advanceClocks lets duration pass, with the given rates of the counter and the host clock.
func (m *fakeMachine) advanceClocks(duration time.Duration, counterRate, hostClockRate float64) {
	m.elapsed += duration
	m.instant.Raw += time.Duration(float64(duration) * counterRate)
	m.hostClock += time.Duration(float64(duration) * hostClockRate)
}

func (m *fakeMachine) confirmTime() (evidence.Interval, evidence.Time) {
	return confirmInstant(testOrigin.Add(m.elapsed))
}

func confirmInstant(now evidence.Time) (evidence.Interval, evidence.Time) {
	return evidence.Interval{Earliest: now.Add(-testRadius), Latest: now.Add(testRadius)}, now.Add(lifetime)
}

// confirmFunc is a Source that no freeze affects.
type confirmFunc func() (evidence.Interval, evidence.Time)

func (f confirmFunc) ConfirmTimeWithExpiry(context.Context) (evidence.Interval, evidence.Time) {
	return f()
}

func (f confirmFunc) GetInterval() (evidence.Interval, bool) {
	interval, expiry := f()
	return interval, expiry != 0
}

func refreshRecord(writer *Writer, confirmTime confirmFunc) error {
	return writer.RefreshRecord(context.Background(), confirmTime)
}

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// openPair returns a writer that has published one record, and a reader of it.
func openPair(tb testing.TB, machine *Machine, confirmTime confirmFunc) (*Writer, *Reader) {
	tb.Helper()
	path := filepath.Join(tb.TempDir(), "time")
	writer, err := OpenWriter(path, "", testDrift, machine)
	requireNoError(tb, err)
	tb.Cleanup(writer.Close)
	requireNoError(tb, refreshRecord(writer, confirmTime))
	reader, err := OpenReader(path, machine)
	requireNoError(tb, err)
	return writer, reader
}

func requireRefusal(t *testing.T, reader *Reader, expected error) {
	t.Helper()
	interval, err := reader.GetTime()
	if !errors.Is(err, expected) || !errors.Is(err, ErrUnavailable) || interval != (evidence.Interval{}) {
		t.Fatalf("result is %v with the error %v, expected the refusal %q", interval, err, expected)
	}
}

func requireTrueTime(t *testing.T, reader *Reader, machine *fakeMachine) {
	t.Helper()
	interval, err := reader.GetTime()
	if now := testOrigin.Add(machine.elapsed); err != nil || interval.Earliest > now || interval.Latest < now {
		t.Fatalf("result is %v with the error %v, expected one that contains %s", interval, err, now)
	}
}

// One clock keeps its rate. The other may stop or run at any rate, also during the writer's check.
func TestReaderGivesTrueTimeOrRefuses(t *testing.T) {
	machine := newFakeMachine(true)
	writer, reader := openPair(t, &machine.Machine, machine.confirmTime)
	rapid.Check(t, func(t *rapid.T) {
		isHostClockFaulty, hasFault := rapid.Bool().Draw(t, "isHostClockFaulty"), false
		advanceClocks := func() {
			duration := time.Duration(rapid.Int64Range(0, int64(lifetime)).Draw(t, "duration"))
			correctRate := rapid.Float64Range(0.99981, 1.00019).Draw(t, "correctRate")
			otherRate := rapid.SampledFrom([]float64{correctRate, 0, 0.96, 1.04}).Draw(t, "otherRate")
			if hasFault = hasFault || otherRate != correctRate; isHostClockFaulty {
				correctRate, otherRate = otherRate, correctRate
			}
			machine.advanceClocks(duration, otherRate, correctRate)
		}
		var expiry evidence.Time
		startedAt := machine.elapsed
		if err := refreshRecord(writer, func() (interval evidence.Interval, _ evidence.Time) {
			advanceClocks()
			interval, expiry = machine.confirmTime()
			advanceClocks()
			return interval, expiry
		}); err != nil {
			t.Fatal(err)
		}
		advanceClocks()
		interval, err := reader.GetTime()
		if now := testOrigin.Add(machine.elapsed); err == nil && (interval.Earliest > now || interval.Latest < now || now > expiry) {
			t.Fatalf("interval is %v, expected one that contains %s, and a refusal after %s", interval, now, expiry)
		} else if err != nil && !hasFault && machine.elapsed-startedAt < lifetime/2 {
			t.Fatalf("error is %v, expected a time", err)
		}
	})
}

func TestReaderRefusesUntilNextRecord(t *testing.T) {
	errDevice := errors.New("device error")
	for expected, injectFault := range map[error]func(*fakeMachine, *Writer){
		errExpired:   func(m *fakeMachine, _ *Writer) { m.advanceClocks(lifetime, 1, 1) },
		errFrozen:    func(m *fakeMachine, _ *Writer) { m.advanceClocks(time.Millisecond, 0, 1) },
		errSuspended: func(m *fakeMachine, _ *Writer) { m.instant.BootOffset += time.Second },
		errDevice:    func(m *fakeMachine, _ *Writer) { m.hostClockError = errDevice },
		errNoWriter:  func(_ *fakeMachine, w *Writer) { w.Close() },
		errTruncated: func(_ *fakeMachine, w *Writer) { requireNoError(t, os.Truncate(w.path, 0)) },
		errNoTime: func(_ *fakeMachine, w *Writer) {
			requireNoError(t, refreshRecord(w, func() (evidence.Interval, evidence.Time) { return evidence.Interval{}, 0 }))
		},
	} {
		machine := newFakeMachine(true)
		writer, reader := openPair(t, &machine.Machine, machine.confirmTime)
		requireTrueTime(t, reader, machine)
		injectFault(machine, writer)
		requireRefusal(t, reader, expected)
		machine.hostClockError = nil
		requireNoError(t, refreshRecord(writer, machine.confirmTime))
		requireTrueTime(t, reader, machine)
	}
}

func TestSlowConfirmationDoesNotWidenPhysicalRecord(t *testing.T) {
	machine := newFakeMachine(false)
	writer, reader := openPair(t, &machine.Machine, machine.confirmTime)
	requireNoError(t, writer.RefreshRecord(t.Context(), slowSource{confirmFunc: machine.confirmTime, machine: machine}))
	requireTrueTime(t, reader, machine)
	if interval, _ := reader.GetTime(); interval.GetWidth() > 2*testRadius+time.Microsecond {
		t.Errorf("width is %s, expected the node's %s", interval.GetWidth(), 2*testRadius)
	}
	requireNoError(t, writer.RefreshRecord(t.Context(), slowSource{confirmFunc: machine.confirmTime, machine: machine, isRefused: true}))
	requireRefusal(t, reader, errNoTime)
}

// slowSource has a confirmation that takes 100 ms.
type slowSource struct {
	confirmFunc
	machine   *fakeMachine
	isRefused bool
}

func (s slowSource) ConfirmTimeWithExpiry(context.Context) (evidence.Interval, evidence.Time) {
	if s.machine.advanceClocks(100*time.Millisecond, 1, 1); s.isRefused {
		return evidence.Interval{}, 0
	}
	return s.confirmFunc()
}

func TestWriterSurvivesRemovalAndTruncation(t *testing.T) {
	machine := newFakeMachine(false)
	writer, reader := openPair(t, &machine.Machine, machine.confirmTime)
	for _, damageFile := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 0) }} {
		requireNoError(t, refreshRecord(writer, func() (evidence.Interval, evidence.Time) {
			_ = damageFile(writer.path) // The second removal fails.
			return machine.confirmTime()
		}))
		machine.advanceClocks(time.Minute, 1, 1)
		requireNoError(t, refreshRecord(writer, machine.confirmTime))
		requireTrueTime(t, reader, machine)
	}
	if entries, _ := os.ReadDir(filepath.Dir(writer.path)); len(entries) != 1 {
		t.Errorf("directory has %v, expected only the time file", entries)
	}
}

func TestWriterReplacesNoOtherFile(t *testing.T) {
	machine := newFakeMachine(false)
	writer, reader := openPair(t, &machine.Machine, machine.confirmTime)
	directory := filepath.Dir(writer.path)
	requireNoError(t, os.WriteFile(directory+"/roster.json", []byte("{}"), 0o600))
	requireNoError(t, os.Symlink("roster.json", directory+"/link"))
	for name, expected := range map[string]string{
		"time": "another node writes", "roster.json": "is not a time file", "link": "expected a regular file",
		".": "expected a regular file", "missing/time": "is not a writable directory",
	} {
		_, err := OpenWriter(filepath.Join(directory, name), "", testDrift, &machine.Machine)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %s is %v, expected %q", name, err, expected)
		}
	}
	if text, _ := os.ReadFile(directory + "/link"); string(text) != "{}" {
		t.Errorf("the other file has %q, expected its content", text)
	}
	requireTrueTime(t, reader, machine)
}

func TestOpenReaderRefusesOtherBootAndMissingHostClock(t *testing.T) {
	machine := newFakeMachine(false)
	writer, _ := openPair(t, &machine.Machine, machine.confirmTime)
	rebooted, virtual := machine.Machine, machine.Machine
	rebooted.DescribeBoot = func() (string, error) { return "next boot", nil }
	virtual.OpenHostClock = func(string) (HostClock, error) { return nil, ErrNoHostClock }
	for expected, other := range map[string]*Machine{"another boot": &rebooted, "host_clock_device": &virtual} {
		if _, err := OpenReader(writer.path, other); !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected a refusal with %q", err, expected)
		}
	}
}

func TestOnlyX86WithoutHypervisorIsPhysical(t *testing.T) {
	for cpuInfo, expected := range map[string]bool{
		"processor\t: 0\nflags\t\t: fpu tsc msr\nvmx flags\t: ept\n": true,
		"processor\t: 0\nflags\t\t: fpu tsc hypervisor msr\n":        false,
		"processor\t: 0\nFeatures\t: fp asimd\n":                     false,
		"flags\t:\n":                                                 false,
	} {
		if actual := isPhysicalMachine(cpuInfo); actual != expected {
			t.Errorf("isPhysicalMachine(%q) is %t, expected %t", cpuInfo, actual, expected)
		}
	}
}

// newPhysicalMachine returns the local machine as if it had no hypervisor, and a node whose true time follows its counter.
func newPhysicalMachine() (*Machine, confirmFunc) {
	machine := NewLocalMachine()
	machine.OpenHostClock = func(string) (none HostClock, _ error) { return none, nil }
	return machine, func() (evidence.Interval, evidence.Time) {
		interval, _ := confirmInstant(testOrigin.Add(machine.ReadInstant().Raw))
		return interval, interval.Latest.Add(time.Hour)
	}
}

func TestReaderNeverMixesRecords(t *testing.T) {
	var writeCount atomic.Int64
	var content layout
	ctx, cancel := context.WithCancel(t.Context())
	var writes sync.WaitGroup
	defer writes.Wait()
	defer cancel()
	writes.Go(func() {
		for ctx.Err() == nil {
			value := writeCount.Add(1)
			content.storeRecord(&record{
				interval: evidence.Interval{Earliest: evidence.Time(value)}, hostClockAfter: time.Duration(value),
			})
		}
	})
	for writeCount.Load() < 1_000_000 {
		var last record
		if content.loadRecord(&last); int64(last.interval.Earliest) != int64(last.hostClockAfter) {
			t.Fatalf("record is %+v, expected the fields of one write", last)
		}
	}
}

func TestWaitUntilAfterReturnsOnceInstantHasPassed(t *testing.T) {
	machine, confirmTime := newPhysicalMachine()
	writer, reader := openPair(t, machine, confirmTime)
	instant := testOrigin.Add(machine.ReadInstant().Raw + 20*time.Millisecond)
	requireNoError(t, reader.WaitUntilAfter(t.Context(), instant))
	if now := testOrigin.Add(machine.ReadInstant().Raw); now <= instant.Add(testRadius) {
		t.Errorf("true time is %s, expected more than %s after %s", now, testRadius, instant)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := reader.WaitUntilAfter(ctx, instant.Add(time.Hour)); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected that of the context", err)
	}
	writer.Close()
	if err := reader.WaitUntilAfter(t.Context(), instant); !errors.Is(err, ErrUnavailable) {
		t.Errorf("error without a writer is %v, expected a refusal", err)
	}
}

// TestMain runs a writer until standard input ends, if writerVariable has its path.
func TestMain(m *testing.M) {
	path := os.Getenv(writerVariable)
	if path == "" {
		os.Exit(m.Run())
	}
	machine, confirmTime := newPhysicalMachine()
	writer, err := OpenWriter(path, "", testDrift, machine)
	if err == nil {
		err = refreshRecord(writer, confirmTime)
	}
	fmt.Println(err)
	_, _ = io.Copy(io.Discard, os.Stdin)
}

// The records expire after an hour, so only the end of the process explains a refusal.
func TestReaderRefusesAfterKillAndContinuesAfterRestart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "time")
	machine, _ := newPhysicalMachine()
	var reader *Reader
	for range 2 {
		process := exec.CommandContext(t.Context(), os.Args[0])
		process.Env = append(os.Environ(), writerVariable+"="+path)
		_, inputError := process.StdinPipe()
		output, outputError := process.StdoutPipe()
		requireNoError(t, errors.Join(inputError, outputError, process.Start()))
		if line, _ := bufio.NewReader(output).ReadString('\n'); line != "<nil>\n" {
			t.Fatalf("the writer's error is %q, expected none", line)
		}
		if reader == nil {
			var err error
			reader, err = OpenReader(path, machine)
			requireNoError(t, err)
		}
		before := testOrigin.Add(machine.ReadInstant().Raw)
		interval, err := reader.GetTime()
		if call := (evidence.Interval{Earliest: before, Latest: testOrigin.Add(machine.ReadInstant().Raw)}); !interval.Overlaps(call) {
			t.Errorf("result is %v with the error %v, expected an overlap with %v", interval, err, call)
		}
		requireNoError(t, process.Process.Kill())
		_ = process.Wait()
		requireRefusal(t, reader, errNoWriter)
	}
}

func BenchmarkGetTime(b *testing.B) {
	machine, confirmTime := newPhysicalMachine()
	_, reader := openPair(b, machine, confirmTime)
	for b.Loop() {
		if _, err := reader.GetTime(); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkTimeNow(b *testing.B) {
	for b.Loop() {
		time.Now()
	}
}
