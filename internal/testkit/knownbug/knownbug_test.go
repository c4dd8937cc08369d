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

func TestOnlyAFixedBugFailsItsTest(t *testing.T) {
	violation := errors.New("sequence 7 is missing")
	for _, testCase := range []struct {
		violation         error
		isFailureExpected bool
		expectedOutput    string
	}{
		{violation, false, "F0 occurred as expected: sequence 7 is missing"},
		{nil, true, "remove F0 from docs/known-issues.md"},
	} {
		result := &recorder{TB: t}
		ExpectFailure(result, "F0", testCase.violation)
		if result.hasFailed != testCase.isFailureExpected || !strings.Contains(result.output, testCase.expectedOutput) {
			t.Errorf("hasFailed is %t with output %q, expected %t with %q",
				result.hasFailed, result.output, testCase.isFailureExpected, testCase.expectedOutput)
		}
	}
}
