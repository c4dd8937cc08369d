package knownbug

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

type recorder struct {
	testing.TB
	output    string
	hasFailed bool
}

func (r *recorder) Logf(format string, arguments ...any) {
	r.output += fmt.Sprintf(format, arguments...)
}

func (r *recorder) Errorf(format string, arguments ...any) {
	r.hasFailed = true
	r.Logf(format, arguments...)
}

func TestOnlyAFixedDeterministicBugFailsItsTest(t *testing.T) {
	violation := errors.New("sequence 7 is missing")
	for _, testCase := range []struct {
		report            func(testing.TB, string, error)
		violation         error
		isFailureExpected bool
		expectedOutput    string
	}{
		{ExpectFailure, violation, false, "F0 occurred as expected: sequence 7 is missing"},
		{ExpectFailure, nil, true, "remove F0 from docs/known-issues.md"},
		{ReportRace, violation, false, "F0 occurred in this run: sequence 7 is missing"},
		{ReportRace, nil, false, "F0 did not occur"},
	} {
		result := &recorder{TB: t}
		testCase.report(result, "F0", testCase.violation)
		if result.hasFailed != testCase.isFailureExpected || !strings.Contains(result.output, testCase.expectedOutput) {
			t.Errorf("hasFailed is %t with output %q, expected %t with %q",
				result.hasFailed, result.output, testCase.isFailureExpected, testCase.expectedOutput)
		}
	}
}
