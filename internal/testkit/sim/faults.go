package sim

import "time"

// faultInjectors lists the faults of the environment. Each acts on or around one host.
var faultInjectors = []func(*host){
	(*host).injectCrash, (*host).injectWipe, (*host).injectRollback, (*host).injectPowerLoss, (*host).injectPause,
	(*host).injectSlowDisk, (*host).injectPartition, (*host).injectMessageFaults, (*host).injectClockFault, (*host).injectSuspend,
}

// injectFaults injects faults until the repair. Each schedule enables a random subset of
// faultInjectors, because a rare sequence of one kind hides among the others.
func (s *simulation) injectFaults() {
	enabled := []func(*host){drawElement(s.random, faultInjectors...)}
	for _, inject := range faultInjectors {
		if s.drawChance(3) {
			enabled = append(enabled, inject)
		}
	}
	s.scheduleRepeatedly(s.roster.Limits.BlockLifetime>>s.random.IntN(3), func() bool {
		if !s.isRepaired {
			drawElement(s.random, enabled...)(drawElement(s.random, s.hosts...))
		}
		return !s.isRepaired
	})
}

func (h *host) injectCrash() {
	h.crash()
	h.schedule(h.drawLongDelay()/2, nil, h.start)
}

// canBecomeFaulty reports whether the fault bound allows h to lose its disk or to get a false source now.
func (h *host) canBecomeFaulty() bool {
	var faulty indexSet
	for _, other := range h.hosts {
		if other.hasLostState || other.isDecommissioned || other.clock.hasFaultySource || other == h {
			faulty.addIndex(other.member)
		}
	}
	return faulty.countUnion(&h.adversary.faultyMembers) <= h.roster.GetFaultBound() || h.defect == ignoresFaultBound
}

func (h *host) injectWipe() {
	if h.canBecomeFaulty() {
		h.replaceDisk(newDisk(h.roster))
		h.injectCrash()
	}
}

// injectRollback backs up all disks, and restores one of the backups of h.
func (h *host) injectRollback() {
	for _, other := range h.hosts {
		other.backups = append(other.backups, other.disk.clone())
	}
	if h.canBecomeFaulty() {
		h.replaceDisk(drawElement(h.random, h.backups...))
		h.injectCrash()
	}
}

func (h *host) injectPowerLoss() {
	if h.drawChance(4) {
		for _, other := range h.hosts {
			other.injectCrash()
		}
	}
}

func (h *host) injectPause() { h.pause(h.drawLongDelay()) }

// injectSuspend pauses h, whose counter then overstates the pause. Only package node resets the clock protocol after that.
func (h *host) injectSuspend() {
	const overstatement = 2 * time.Second
	if h.injectPause(); !h.runsClockProtocol {
		h.clock.counterOffset += overstatement
		h.clock.suspendCount++
	}
}

func (h *host) injectSlowDisk() {
	h.logf("%s has a slow disk", h)
	h.slowDiskUntil = h.elapsed + h.drawLongDelay()
}

// injectPartition isolates h or a random side, or cuts one link, for up to twice MaxStampWidth.
func (h *host) injectPartition() {
	switch h.random.IntN(3) {
	case 0:
		h.partitionHosts(buildSet(h.index), h.drawChance(2))
	case 1:
		h.partitionHosts(h.drawHostSet(), h.drawChance(2))
	default:
		peer := h.random.IntN(len(h.hosts))
		h.logf("%s cannot send to host %d", h, peer)
		h.cuts.addIndex(peer)
		h.announceTopology()
	}
	h.schedule(h.drawDuration(2*h.roster.Limits.MaxStampWidth>>h.random.IntN(4)), nil, h.healPartitions)
}

func (h *host) injectMessageFaults() {
	network := &h.network
	for _, odds := range []*int{&network.lossOdds, &network.duplicationOdds, &network.reorderOdds} {
		*odds = drawElement(h.random, 0, 0, 3, 10, 50)
	}
	h.logf("odds of loss %d, duplication %d, reordering %d", network.lossOdds, network.duplicationOdds, network.reorderOdds)
}

// repairEnvironment ends all faults of hosts and links. Faulty members either go on or fall silent.
func (s *simulation) repairEnvironment() {
	s.isRepaired, s.adversary.isStopped = true, s.drawChance(2)
	s.logf("repair; the faulty members are silent: %t", s.adversary.isStopped)
	s.network.lossOdds, s.network.duplicationOdds, s.network.reorderOdds = 0, 0, 0
	for _, repaired := range s.hosts {
		repaired.slowDiskUntil = 0
		if repaired.isHonest() {
			repaired.repairClock()
		} else if s.adversary.isStopped {
			repaired.hiddenFrom = computeComplement(indexSet{})
		}
	}
	s.startHosts()
	s.healPartitions()
}
