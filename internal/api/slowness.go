package api

import (
	"fmt"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/latency"
)

// describeDelays adds the measurements of report to status, whose Peers omit the member self.
func describeDelays(status *client.Status, report *latency.Report, self int) {
	status.ProcessorDelaySeconds, status.Storage.SyncSeconds = report.ProcessorDelay.Seconds(), report.SyncTime.Seconds()
	for member, delays := range report.Peers {
		index := member
		if member == self {
			continue
		} else if member > self {
			index--
		}
		if peer := &status.Peers[index]; peer.Reachable {
			peer.RoundTripSeconds, peer.HostDelaySeconds, peer.Slow = delays.RoundTrip.Seconds(), delays.HostDelay.Seconds(), delays.IsSlow
		}
	}
}

func (d *diagnoser) diagnoseSlowness() {
	report := &d.state.broadcast.Latency
	if report.IsStarved {
		d.addWarning("host_starved",
			fmt.Sprintf("This node waits up to %s for a processor.", report.ProcessorDelay.Round(time.Millisecond)),
			"Check this host's load, its steal time, swapping, and the CPU quota of the service.")
	}
	if report.HasSlowDisk && d.state.broadcast.Storage.StalledFor == 0 {
		d.addWarning("disk_slow", fmt.Sprintf("A synced write takes %s, and delays each of this node's votes.",
			report.SyncTime.Round(time.Millisecond)), "Move other work off the disk of data_dir, or use a faster disk.")
	}
	var slowPeers []string
	for _, peer := range d.status.Peers {
		if peer.Slow {
			slowPeers = append(slowPeers, peer.Member)
		}
	}
	action := "Ask its operator to run `quorate status`, and check the network in between."
	if len(slowPeers) > d.status.MemberCount-d.status.QuorumSize {
		action = "Every quorum includes a slow member, so all bulletins are delayed. " + action
	}
	d.addMemberWarning("peer_slow", slowPeers, "The node of %s responds slowly.", action)
}
