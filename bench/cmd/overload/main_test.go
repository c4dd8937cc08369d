package main

import (
	"bytes"
	"regexp"
	"testing"
)

func TestEachTableHasItsRows(t *testing.T) {
	for expected, arguments := range map[string][]string{
		`(?s)without +0 of \d+ .*with +0 of \d+ `: {"readers", "--only=500 replays", "--bulletins=5000", "--duration=1s", "--rate=20"},
		`(?s)first try .*retry .*4 exports `:      {"limits", "--only", "short bodies"},
	} {
		var output bytes.Buffer
		command := newRootCommand()
		command.SetArgs(arguments)
		command.SetOut(&output)
		if err := command.ExecuteContext(t.Context()); err != nil || !regexp.MustCompile(expected).Match(output.Bytes()) {
			t.Errorf("error is %v, expected none and a table that matches %s:\n%s", err, expected, &output)
		}
	}
}
