package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"
)

// convergenceTimeout bounds the simulated time from the repair to convergence.
const convergenceTimeout = 90 * time.Second

// Result summarizes a schedule. It is a function of the seed.
type Result struct {
	EventCount uint64
	// DeliveredCount is the number of distinct links that honest nodes delivered.
	DeliveredCount uint64
	// TreeBroadcastCount is the number of messages that honest relays sent through a tree.
	TreeBroadcastCount uint64
	// ForwardedCount is the number of envelopes that forwarders passed on.
	ForwardedCount uint64
	// DroppedCount is the number of batches that their senders reported as dropped.
	DroppedCount uint64
	// ConvergenceTime is the simulated time from the repair to convergence.
	ConvergenceTime time.Duration
}

// RunSchedule runs the schedule of seed and logs it to trace, which may be nil.
// The error is a *ViolationError.
func RunSchedule(seed uint64, trace io.Writer) (Result, error) { return runSeed(seed, false, trace) }

func runSeed(seed uint64, hasDeadlines bool, trace io.Writer) (Result, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	settings := drawSettings(random)
	settings.selectPeerLayer(seed)
	settings.hasDeadlines, settings.forcesCollectors = hasDeadlines, seed%3 == 2
	if seed%7 >= 5 { // All locks are offloaded, or all but those of a few senders.
		settings.maxResidentBytes = 1 + int64(seed%7-5)<<12
	}
	return newSimulation(settings, random, trace).runSchedule()
}

func (s *simulation) runSchedule() (result Result, err error) {
	err = s.catchViolation(func() {
		s.logf("%d members, block lifetime %s, clock protocol %t", len(s.hosts), s.roster.Limits.BlockLifetime, s.runsClockProtocol)
		s.adversary.corruptMembers(s.random.IntN(s.roster.GetFaultBound() + 1))
		s.startHosts()
		duration := s.roster.Limits.BlockLifetime * time.Duration(3+s.random.IntN(2<<s.random.IntN(4)))
		s.injectFaults()
		s.generateLoad()
		s.runFor(duration)
		s.repairEnvironment()
		s.requireConvergence()
		result.ConvergenceTime = s.elapsed - duration
	})
	result.EventCount, result.ForwardedCount, result.DroppedCount = s.eventCount, s.forwardedCount, s.droppedCount
	result.TreeBroadcastCount = s.treeBroadcastCount
	for _, height := range s.checker.deliveredHeights {
		result.DeliveredCount += height
	}
	return result, err
}

// catchViolation returns the failed check or the panic of run as a *ViolationError.
func (s *simulation) catchViolation(run func()) (err error) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case *ViolationError:
			err = recovered
		default:
			err = &ViolationError{Property: "no panic", Elapsed: s.elapsed, Detail: fmt.Sprintf("%v\n%s", recovered, debug.Stack())}
		}
	}()
	run()
	return nil
}

// generateLoad publishes until the repair, with host 0 the busiest, and sometimes in bursts that fill a window.
// It also demands completeness, as an export does.
func (s *simulation) generateLoad() {
	const burstOdds, burstLength, demandOdds = 100, 40, 4
	s.scheduleRepeatedly(drawElement(s.random, 15*time.Millisecond, 60*time.Millisecond, 200*time.Millisecond), func() bool {
		if asked := drawElement(s.random, s.hosts...).process; asked != nil && s.drawChance(demandOdds) {
			asked.engine.DemandCompleteness(s.getTrueTime())
		}
		sender, batchCount := s.hosts[s.random.IntN(1+s.random.IntN(len(s.hosts)))], 1
		if s.drawChance(burstOdds) {
			batchCount = burstLength
		}
		for range batchCount {
			sender.publishBy(s.drawDeadline(), s.drawBodies()...)
		}
		return !s.isRepaired
	})
}

func (s *simulation) listHonestHosts() []*host {
	return slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return !h.isHonest() || h.isDecommissioned })
}

// requireConvergence requires that every honest node rejoins and publishes, and that all of
// them then deliver whatever an honest node has ever delivered, even on a disk that is lost.
// Each must then count as current, whatever the faulty members claim.
func (s *simulation) requireConvergence() {
	honest := s.listHonestHosts()
	repairedAt, deadline := s.getTrueTime(), s.elapsed+convergenceTimeout
	require := func(goal string, isReached func(*host) bool) {
		var lagging *host
		if !s.runUntil(deadline-s.elapsed, func() bool {
			lagging = nil
			for _, current := range honest {
				if !isReached(current) {
					lagging = current
				}
			}
			return lagging == nil
		}) {
			s.failf("convergence", "%s does not %s within %s", lagging, goal, convergenceTimeout)
		}
	}
	require("rejoin", func(h *host) bool { return h.process.engine.IsRejoined() })
	require("publish", func(h *host) bool {
		publisher := &h.process.publisher
		if len(publisher.pending) == 0 && publisher.lastDeliveredAt < repairedAt {
			h.publish([]byte("final"))
		}
		return !s.adversary.isHonestSender(h.member) || (len(publisher.pending) == 0 && publisher.lastDeliveredAt >= repairedAt)
	})
	for sender, height := range slices.Clone(s.checker.deliveredHeights) {
		require(fmt.Sprintf("deliver link %d of sender %d", height, sender), func(h *host) bool {
			return h.disk.heads[sender].Height >= height
		})
	}
	require("become current", (*host).isCurrent)
	require("become complete", func(h *host) bool {
		h.process.engine.DemandCompleteness(repairedAt)
		return h.process.engine.GetCompleteThrough() >= repairedAt
	})
}

func (h *host) isCurrent() bool { return h.readCounter() < h.process.engine.GetCurrentUntil() }
