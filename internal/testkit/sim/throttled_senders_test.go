//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The relay takes the entries of the f busiest senders only from the other honest members, which thus have no cause to complain.
func TestRelayThatServesSendersOnlyThroughSomeWitnessesStarvesNone(t *testing.T) {
	t.Parallel()
	const maxP99, maxLaterP99 = 150 * time.Millisecond, 90 * time.Millisecond
	f, recorder := startFailoverTrial(t)
	recorder.measureFor(200 * time.Millisecond)
	usual, relay, victims := recorder.getPercentile(99), f.getRelayHost(), f.senders[:f.roster.GetFaultBound()]
	f.dropsMessage = func(from *host, to int, message wire.Message) bool {
		isFaulty := !slices.Contains(f.senders, from)
		if submit, isSubmit := message.(*wire.Submit); isSubmit && to == relay.member {
			return slices.Contains(victims, f.hosts[submit.GetSender(from.member)]) && (isFaulty || slices.Contains(victims, from))
		}
		return isFaulty && isComplaint(message)
	}
	if recorder.measureFor(2 * time.Second); recorder.getPercentile(99) > maxP99 {
		t.Errorf("%s, expected a p99 of at most %s", recorder, maxP99)
	}
	var violation error
	if recorder.getPercentile(99) > usual*3/2 {
		violation = fmt.Errorf("%s, expected a p99 of at most %s", recorder, usual*3/2)
	}
	if recorder.measureFor(time.Second); recorder.getPercentile(99) > maxLaterP99 {
		t.Errorf("in the third second: %s, expected a p99 of at most %s", recorder, maxLaterP99)
	}
	knownbug.ExpectFailure(t, "K200", violation)
}
