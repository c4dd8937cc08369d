package sim

import (
	"fmt"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// host is a machine with one member's key. It outlives its processes.
type host struct {
	*simulation
	index, member int
	disk          *disk
	backups       []*disk
	// process is nil while the host is down.
	process     *process
	pausedUntil time.Duration
	// isRoundOverdue is the value of broadcast.Now.IsRoundOverdue.
	isRoundOverdue bool
	// isHostBusy sets Now.IsHostBusy without the time protocol.
	isHostBusy bool
	// slowDiskUntil is the end of a period in which a sync can take several block lifetimes.
	slowDiskUntil time.Duration
	// hasLostState is true from a wipe or a rollback until the next completed rejoin.
	hasLostState bool
	// voterState is what the host knows of its disk. It can be wire.VoterIntact although hasLostState.
	voterState wire.VoterState
	// isDecommissioned is true if the host stays down for good, and so counts among the f.
	isDecommissioned bool
	// confirmedLinks is indexed by sender. It has nil, or the highest link that is final with the vote of the host.
	confirmedLinks []*linkRecord
	clock          hostClock

	// liar is nil for a host that follows the protocol.
	liar *liar
	// equivocator is nil unless the host also signs arbitrary entries.
	equivocator *equivocator
	// craftedBlocks holds the blocks that the host relays beside those of its Engine.
	craftedBlocks map[evidence.Digest]*craftedBlock
	// hiddenFrom holds the members that are connected to this host's twin instead.
	hiddenFrom indexSet
	// cuts holds the hosts that receive nothing from this one.
	cuts indexSet
	// lastArrivals is indexed by receiving host, and keeps the messages of a link in order.
	lastArrivals []time.Duration
	// uplinkIdleAt is when a slow uplink has sent all messages so far.
	uplinkIdleAt time.Duration
	processor    processor
	// publishBeforeVote is nil, or proposes the batch that leaves with a vote.
	publishBeforeVote func()
}

func (s *simulation) addHost(member int) *host {
	added := &host{simulation: s, index: len(s.hosts), member: member, disk: newDisk(s.roster), clock: s.drawHostClock()}
	added.confirmedLinks, added.craftedBlocks = make([]*linkRecord, s.roster.GetMemberCount()), map[evidence.Digest]*craftedBlock{}
	added.lastArrivals = make([]time.Duration, s.roster.GetMemberCount()+maxFloodingMemberCount)
	s.hosts, s.hostsByMember[member] = append(s.hosts, added), append(s.hostsByMember[member], added)
	return added
}

func (s *simulation) startHosts() {
	for _, started := range s.hosts {
		started.start()
	}
}

func (h *host) String() string {
	if h.index != h.member {
		return fmt.Sprintf("twin of node %d", h.member)
	}
	return fmt.Sprintf("node %d", h.member)
}

func (h *host) isHonest() bool { return !h.adversary.faultyMembers.containsIndex(h.member) }

// start starts a process unless one runs or the host is decommissioned.
func (h *host) start() {
	if h.process == nil && !h.isDecommissioned {
		h.logf("%s starts", h)
		h.process = newProcess(h)
		h.process.flushOutput()
		h.announceTopology()
	}
}

// crash cuts the host's power. A write in progress may or may not have reached the disk.
func (h *host) crash() {
	if h.process == nil {
		return
	}
	h.logf("%s crashes", h)
	if write := h.process.write; write != nil && h.drawChance(2) {
		h.storeWrite(write)
	}
	h.process, h.pausedUntil = nil, 0
	h.announceTopology()
}

// replaceDisk crashes the host and gives it a copy of replacement.
func (h *host) replaceDisk(replacement *disk) {
	h.crash()
	h.logf("%s gets a disk with %d of its %d deliveries", h, len(replacement.deliveries), len(h.disk.deliveries))
	h.disk, h.hasLostState = replacement.clone(), true
	// The parity of the backup count makes about half of the disks pass for intact.
	switch {
	case h.defect == ignoresFaultBound || len(h.backups)%2 == 1:
		h.voterState = wire.VoterIntact
	case len(replacement.deliveries) == 0:
		h.voterState = wire.VoterEmpty
	default:
		h.voterState = wire.VoterRestored
	}
}

// pause delays all events of the host for duration. Its counter keeps running.
func (h *host) pause(duration time.Duration) {
	h.logf("%s pauses for %s", h, duration)
	h.pausedUntil = max(h.pausedUntil, h.elapsed+duration)
	h.announceTopology()
	h.schedule(duration, h, h.announceTopology)
}
