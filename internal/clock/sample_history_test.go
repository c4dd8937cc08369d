package clock

import (
	"fmt"
	"testing"
	"time"
)

// Source 0 is repaired at the start of an outage of all nodes, and source 3 jumps at its end.
func TestOldRepairAndNewJumpAreNoCommonFault(t *testing.T) {
	for seed := range uint64(4) {
		s := startGroupWithSources(t, 4, seed, narrowSource)
		for _, host := range s.hosts {
			host.setRateError(0)
		}
		s.expectService(30 * time.Second)
		setSourceOffsets(s.hosts[:1], 37*time.Second)
		s.expectService(4 * time.Second)
		var states [][]byte
		for _, host := range s.hosts {
			states = append(states, host.node.ExportState())
			// The changed rate hides the repair from the member's own evidence.
			host.setRateError(170e-6)
		}
		s.stopHosts(s.hosts)
		setSourceOffsets(s.hosts[:1], 0)
		s.runForDuration(45 * time.Second)
		setSourceOffsets(s.hosts[3:], -18*time.Second)
		for _, host := range s.hosts {
			host.setRateError(0)
			host.startWithState(states[host.index], false)
		}
		s.runForDuration(2 * repairDelay)
		s.expectService(10 * time.Second)
		s.expectVerdicts(s.hosts[3:])
	}
}

// chronyAnswers are those of chronyd 4.3 whose reference jumps by 1 s, and steps back 12 s later.
// Each has the delay since the jump, the offset and the claimed error, in milliseconds.
var chronyAnswers = [][3]float64{
	{3500, 441, 299}, {4000, 440, 323}, {4500, 828, 304}, {5000, 828, 351}, {5500, 984, 193}, {6000, 984, 244},
	{6500, 1142, 217}, {7000, 1142, 286}, {7500, 1165, 157}, {8000, 1165, 219}, {8500, 1000, 0.25},
	{12500, 479, 378}, {13000, 479, 444}, {13500, 138, 431}, {14000, 138, 538}, {14500, -134, 514}, {15000, -134, 633},
	{15500, -76, 355}, {16000, -76, 445}, {16500, -189, 292}, {17000, -189, 370}, {17500, 0, 0.25},
}

func TestTimeResumesAfterChronyHasFollowedAJumpAndItsRepair(t *testing.T) {
	for _, memberCount := range []int{1, 4} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprintf("%d members/seed=%d", memberCount, seed), func(t *testing.T) {
				t.Parallel()
				s := startGroupWithSources(t, memberCount, seed, narrowSource)
				s.expectService(50 * time.Second)
				convertMilliseconds := func(value float64) time.Duration { return time.Duration(value * float64(time.Millisecond)) }
				for _, answer := range chronyAnswers {
					state := sourceState{offset: convertMilliseconds(answer[1]), claimedError: convertMilliseconds(answer[2])}
					s.scheduleEvent(convertMilliseconds(answer[0]), func() { setSources(s.hosts, state) })
				}
				s.runForDuration(18 * time.Second)
				s.expectRecovery(10 * time.Second)
				s.runForDuration(repairDelay)
				s.expectService(10 * time.Second)
			})
		}
	}
}
