package node

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// The group votes in one recovery of epoch 1. Its last members then serve another, which has a higher floor.
func TestReplayedRecoveryRollsNoLiveEpochBack(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		floorOffset time.Duration
		peerCount   int
	}{
		"f members":                         {time.Hour, 1},
		"f+1 members, and a later bulletin": {-time.Hour, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, now := newCluster(t, 4), evidence.Time(time.Now().UnixNano())
			first := testroster.Epoch{Group: c.Group, File: c.hosts[0].settings.RosterFile}
			startInRecovery := func(floorOffset time.Duration, hosts []*host) {
				recovery := evidence.Recovery{SequenceFloor: evidence.ComputeSequenceLimit(now.Add(floorOffset))}
				file := first.Recover(recovery, first.GetStartHeads(), now.Add(-time.Minute)).File
				for _, host := range hosts {
					host.settings.RosterFile, host.settings.Roster = file, file.Roster
					(&closedCluster{cluster: c}).restoreDisk(host, 0)
					c.startNode(host)
				}
			}
			honest, replaying := c.hosts[0], c.hosts[4-test.peerCount:]
			startInRecovery(-2*time.Hour, c.hosts)
			c.publishBulletins(honest, "halt")
			for _, host := range replaying {
				host.stop()
			}
			startInRecovery(test.floorOffset, replaying)
			for _, host := range replaying {
				c.waitUntil("that the member has judged the recovery", func() bool {
					honest.successors.hasReportedRival.Store(false)
					honest.successors.fetchLaterRecovery(t.Context(), host.self, host.settings.PeerListen)
					return honest.service.rival.Load() != nil || honest.successors.hasReportedRival.Load()
				})
			}
			if honest.service.rival.Load() != nil {
				t.Error("the member gives up its epoch, expected it to keep its bulletin")
			}
		})
	}
}
