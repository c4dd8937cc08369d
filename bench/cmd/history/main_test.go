package main

import (
	"bytes"
	"flag"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

var adoptedBulletinCount = flag.String("adopted-bulletins", "7000", "size of the history that a test adopts")

// runBenchmark returns the table.
func runBenchmark(t *testing.T, arguments ...string) string {
	t.Helper()
	var output bytes.Buffer
	command := newRootCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(t.Output())
	if err := command.ExecuteContext(t.Context()); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

func TestAdoptionFitsTheMemoryLimit(t *testing.T) {
	output := runBenchmark(t, "--bulletins", *adoptedBulletinCount, "--only", "adoption")
	match := regexp.MustCompile(`adoption, peak RSS\D+(\d+) MiB`).FindStringSubmatch(output)
	if match == nil {
		t.Fatalf("the table lacks the peak RSS:\n%s", output)
	}
	if mebibyteCount, err := strconv.Atoi(match[1]); err != nil || mebibyteCount > 256 {
		t.Errorf("the peak RSS is %s MiB, expected at most 256", match[1])
	}
}

func TestSmallHistoryPassesEveryCheck(t *testing.T) {
	output := runBenchmark(t, "--bulletins", "7000")
	for _, expected := range []string{
		"7008 bulletins", "restart, until it is ready", "proof: HTTP", "stream all: CLI", "catch-up from empty",
	} {
		if !strings.Contains(output, expected) {
			t.Errorf("the table lacks %q:\n%s", expected, output)
		}
	}
}

func TestCheckersRejectWrongAnswers(t *testing.T) {
	data := dataset{blockCount: 100, bodySize: 10}
	record := evidence.Record{
		Sender: "node-1", Sequence: 4, Content: data.buildContent(18),
		Interval: evidence.Interval{Earliest: startTime, Latest: getBlockTime(1)},
	}
	line, err := record.MarshalJSON()
	if err != nil {
		t.Fatal(err)
	}
	if err := data.checkStream(bytes.NewReader(line), 18, 1); err != nil {
		t.Fatal(err)
	}
	record.Body[0]++
	for name, err := range map[string]error{
		"altered body":   data.checkRecord(&record, 18),
		"other record":   data.checkStream(bytes.NewReader(line), 19, 1),
		"short stream":   data.checkStream(bytes.NewReader(line), 18, 2),
		"missing record": data.newListChecker(18, 19)(bytes.NewReader(line)),
	} {
		if err == nil {
			t.Errorf("%s: error is nil, expected a rejection", name)
		}
	}
}
