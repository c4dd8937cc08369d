package main

import (
	"bytes"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestSmallHistoryPassesEveryCheck(t *testing.T) {
	var output bytes.Buffer
	command := newRootCommand()
	command.SetArgs([]string{"--bulletins", "7000"})
	command.SetOut(&output)
	command.SetErr(t.Output())
	if err := command.ExecuteContext(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"7008 bulletins", "restart, until it is ready", "proof: HTTP", "stream all: CLI", "catch-up from empty",
	} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the table lacks %q:\n%s", expected, &output)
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
