//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// checkCensorOfFewSenders forces changeCount changes of relay. The relay then ignores the entries of the f/2 busiest senders.
func checkCensorOfFewSenders(t *testing.T, changeCount int) error {
	t.Helper()
	const timeout = 2 * time.Second
	c := startChangeTrial(t)
	c.observeTraffic = c.recordMessage
	c.failed[c.getRelayHost().member] = true
	c.runFor(200 * time.Millisecond)
	clear(c.failed)
	initialCount := c.hosts[0].getCounters().TermChanges
	for range changeCount {
		c.changeRelay()
		c.runFor(100 * time.Millisecond)
	}
	if count := int(c.hosts[0].getCounters().TermChanges - initialCount); count < changeCount {
		t.Fatalf("%d changes of relay, expected at least %d", count, changeCount)
	}
	censor, omittedCount := c.getRelayHost(), 0
	c.dropsMessage = func(from *host, to int, message wire.Message) bool {
		submit, isSubmit := message.(*wire.Submit)
		isOmitted := isSubmit && to == censor.member && submit.GetSender(from.member) < c.roster.GetFaultBound()/2
		if isOmitted {
			omittedCount++
		}
		return isOmitted
	}
	isReplaced := c.runUntil(timeout, func() bool { return c.getRelayHost() != censor })
	if omittedCount == 0 {
		t.Fatal("the relay has omitted no submission, expected some")
	} else if !isReplaced {
		return fmt.Errorf("the relay is still the censor %s after %s, expected another member", censor, timeout)
	}
	return nil
}

func TestCensorOfFewSendersIsReplacedAfterChangesWithoutACause(t *testing.T) {
	t.Parallel()
	if err := checkCensorOfFewSenders(t, 0); err != nil {
		t.Fatalf("without earlier changes: %v", err)
	}
	knownbug.ExpectFailure(t, "K326", checkCensorOfFewSenders(t, 5))
}
