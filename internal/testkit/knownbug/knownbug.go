// Package knownbug marks the tests of open bugs as expected to fail. docs/known-issues.md lists
// each label.
//
// Such a test runs its scenario, and passes the violated promise as an error, or nil if the promise
// holds. A failure of the set-up is reported to testing.TB as usual.
package knownbug

import "testing"

// ExpectFailure logs violation, and fails the test if violation is nil.
func ExpectFailure(tb testing.TB, label string, violation error) {
	tb.Helper()
	if violation == nil {
		tb.Errorf("known bug %s no longer occurs: make this a regular test, and remove %[1]s from docs/known-issues.md", label)
		return
	}
	tb.Logf("known bug %s occurred as expected: %v", label, violation)
}
