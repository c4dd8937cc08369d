package latency

import (
	"testing"
	"time"
)

func TestReportNamesOnlyTheCause(t *testing.T) {
	const fast, slow = time.Millisecond, 90 * time.Millisecond
	type verdict struct{ isStarved, hasSlowDisk, isPeerSlow bool }
	for name, test := range map[string]struct {
		processorDelay, syncTime, distance, queueTime, peerHostDelay time.Duration
		sampleCount                                                  int
		expected                                                     verdict
	}{
		"healthy":       {sampleCount: windowSize},
		"distant peer":  {distance: slow, sampleCount: windowSize},
		"short episode": {processorDelay: slow, syncTime: time.Second, queueTime: slow, sampleCount: windowSize / 2},
		"starved host": {
			processorDelay: slow, syncTime: slow, queueTime: slow, sampleCount: windowSize, expected: verdict{isStarved: true},
		},
		"slow disk":      {syncTime: slow, sampleCount: windowSize, expected: verdict{hasSlowDisk: true}},
		"congested link": {queueTime: slow, sampleCount: windowSize - 1, expected: verdict{isPeerSlow: true}},
		"slow peer host": {peerHostDelay: slow, sampleCount: 1, expected: verdict{isPeerSlow: true}},
	} {
		monitor := NewMonitor(2, 20*time.Millisecond)
		checkAfterSamples := func(sampleCount int, factor time.Duration, expected verdict) {
			for range sampleCount {
				monitor.RecordHostDelays(fast+factor*test.processorDelay, fast+factor*test.syncTime)
				monitor.RecordPong(1, fast+test.distance+factor*test.queueTime, factor*test.peerHostDelay)
			}
			report := monitor.BuildReport()
			if actual := (verdict{report.IsStarved, report.HasSlowDisk, report.Peers[1].IsSlow}); actual != expected {
				t.Errorf("%s, factor %d: verdict is %+v, expected %+v", name, factor, actual, expected)
			}
		}
		checkAfterSamples(windowSize, 0, verdict{})
		checkAfterSamples(test.sampleCount, 1, test.expected)
		checkAfterSamples(windowSize/2, 0, verdict{})
	}
}
