package load

import (
	"testing"
	"time"
)

func TestBystandersAreOtherSendersDuringBurst(t *testing.T) {
	summary := Summarize([]Sample{
		{Sender: 0, ShapeIndex: 1, Scheduled: time.Second, Latency: 100 * time.Millisecond},
		{Sender: 0, ShapeIndex: 1, Scheduled: time.Second, Latency: 300 * time.Millisecond},
		{Sender: 0, Scheduled: 1100 * time.Millisecond, Latency: 200 * time.Millisecond},
		{Sender: 1, Scheduled: 900 * time.Millisecond, Latency: 90 * time.Millisecond},
		{Sender: 1, Scheduled: 1200 * time.Millisecond, Latency: 70 * time.Millisecond},
		{Sender: 1, Scheduled: 1400 * time.Millisecond, Latency: 80 * time.Millisecond},
	})
	if actual := summary.BystanderLatency; actual.Count != 1 || actual.Max != Latency(70*time.Millisecond) {
		t.Fatalf("bystander latency is %s, expected one sample of 70 ms", actual)
	}
}
