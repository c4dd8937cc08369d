package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
)

// During each write of an honest member, member 3 shows it a certificate of a higher round, so a further write is always pending.
func TestEpochClosesWhileAFaultySenderKeepsEachDiskBusy(t *testing.T) {
	t.Parallel()
	c, now := newCluster(t, 4), evidence.Time(time.Now().Add(-time.Hour).UnixNano())
	hidden, err := c.BuildLink(evidence.Head{}, c.SignOpening(3, 1, evidence.Head{}), now)
	c.requireNoError(err)
	var round atomic.Int64
	var attackedNodes [3]atomic.Pointer[Node]
	showCertificate := func(member int) {
		if attacked := attackedNodes[member].Load(); attacked != nil {
			lock := evidence.Delivery{Link: hidden, Certificate: c.Certify(now+evidence.Time(round.Add(1)), hidden.Ready)}
			attacked.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) {
				engine.AbsorbLinks(now, []evidence.Delivery{lock})
			})
		}
	}
	for member, host := range c.hosts[:3] {
		host.disk = errorfs.Wrap(host.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync {
				showCertificate(member)
			}
			return nil
		}))
		c.startNode(host)
	}
	for _, host := range c.hosts[:3] {
		c.waitUntilReady(host)
	}
	successor := c.signSuccessor(c.hosts[0].settings.RosterFile, c.Limits, len(c.hosts))
	for member, host := range c.hosts[:3] {
		attackedNodes[member].Store(host.Node)
		showCertificate(member)
	}
	c.hosts[0].closer.applyInput(func(closer *epoch.Closer, now epoch.Now) { err = closer.ProposeSuccessor(now, successor) })
	c.requireNoError(err)
	c.waitUntil("the adoption", func() bool { return c.hosts[0].service.getAdopted().Roster.Epoch == 2 })
}
