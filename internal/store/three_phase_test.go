package store

import (
	"flag"
	"os"
	"os/exec"
	"testing"
)

// TestThreePhaseStore runs all tests of the package again, on the links and certificates of the earlier releases.
func TestThreePhaseStore(t *testing.T) {
	if !testGroup.IsTwoPhase() {
		t.Skip("this is the second run")
	}
	t.Parallel()
	arguments := []string{"-test.timeout=" + flag.Lookup("test.timeout").Value.String(), "-seeds=" + flag.Lookup("seeds").Value.String()}
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Env = append(os.Environ(), threePhaseVariable+"=1")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("tests with %s=1: %v\n%s", threePhaseVariable, err, output)
	}
}

// requireThreePhases leaves a test of what only an earlier release stored to TestThreePhaseStore.
func requireThreePhases(t *testing.T) {
	t.Helper()
	if testGroup.IsTwoPhase() {
		t.Skip("TestThreePhaseStore runs this test")
	}
}
