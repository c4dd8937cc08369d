package checkpoint

import (
	"testing"
	"time"
)

// The simulation fails if the collector rejects a signature, here one that arrives during its next collection.
func TestLateSignatureIsNotInvalidBeforeTheEpochStart(t *testing.T) {
	const collector = 3
	epochStart := startTime.Add(24 * time.Hour)
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 4, 0)
			s.loadEnd = 0
			for range 20 {
				if isRestarted {
					s.members[collector] = NewMember(s.Roster, collector, s.NodeKeys[collector], [32]byte{}, nil)
				}
				member, deadline := s.members[collector], s.now+time.Second
				member.SetEpochStart(epochStart)
				member.Demand(startTime.Add(s.now + clockError))
				for previous := member.GetLatest(); member.GetLatest() == previous; s.runFor(stepDuration) {
					if s.now > deadline {
						t.Fatal("the collection has no checkpoint after one simulated second")
					}
				}
				if s.requireTrue(member.GetLatest()); member.GetLatest().Latest < epochStart {
					t.Fatalf("Latest is %s, expected at least %s", member.GetLatest().Latest, epochStart)
				}
			}
		})
	}
}
