package admission

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The node has lost its time, and f faulty members that are no relay keep asking it to forward time messages.
func TestCopiesForFaultyOpenersFitASlowUplink(t *testing.T) {
	const duration, uplinkBytesPerSecond = time.Minute, 50_000_000 / 8
	c, envelope := newTestController(61), &dissemination.Envelope{Message: buildMessage(wire.MaxKind+1, 15_000)}
	c.SetCopyLimits(limitsWithoutTime)
	data := dissemination.EncodeEnvelope(envelope)
	arrival := &dissemination.Arrival{Envelope: envelope, IsNew: true, Children: make([]int, 16)}
	var copiedBytes int64
	for now := time.Duration(0); now < duration; now += PollInterval {
		for envelope.Root = 41; envelope.Root < 61; envelope.Root++ {
			if c.AdmitArrival(now, envelope.Root, data, arrival, nil) {
				copiedBytes += int64(len(data) * len(arrival.Children))
			}
		}
	}
	if rate := copiedBytes / int64(duration/time.Second); rate > uplinkBytesPerSecond {
		t.Errorf("the copies take %d bytes a second, expected at most %d", rate, uplinkBytesPerSecond)
	}
}
