package epoch

import (
	"maps"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
)

// statusRecord accumulates what the statuses of one ballot have shown. A faulty member could otherwise fail
// each ballot with one status, and replace that status before it is inspected.
type statusRecord struct {
	// ranges are the links that this member lacked at the start of the record.
	ranges []commonRange
	// claimants has, for each of ranges, the first f+1 peers that have claimed a link in it.
	claimants []map[int]bool
	// isBlocking has the peers that have kept this member from computing a recovery, or from giving up a lock.
	isBlocking map[int]bool
}

// recoveryDiagnosis tells the operator why a recovery does not end, or leaves links missing.
type recoveryDiagnosis struct {
	// record is nil until the first ballot of a recovery.
	record                  *statusRecord
	blockers, lossClaimants []int
	formerHolders           []string
	awaitsOtherRelease      bool
}

// ListRecoveryBlockers returns the peers that have sent no valid status for a recovery, still search their files, or claim links
// that this member lacks. It returns nil until the recovery has lasted longer than such states usually do.
func (c *Closer) ListRecoveryBlockers() []int { return c.diagnosis.blockers }

// ListLossClaimants returns the peers whose claims have kept links that this member lacks out of the last recovery that it has prepared.
func (c *Closer) ListLossClaimants() []int { return c.diagnosis.lossClaimants }

// ListFormerHolders returns the names of the removed members that the recovery awaits, since they may have links that all members lack.
func (c *Closer) ListFormerHolders() []string { return c.diagnosis.formerHolders }

// MayAwaitOtherRelease reports whether a recovery without blockers lasts, and gives up a lock or a prepared closing.
// The previous release insists on both.
func (c *Closer) MayAwaitOtherRelease() bool { return c.diagnosis.awaitsOtherRelease }

// GetEarliestRecovery returns 0, or the time that a recovery awaits because the last sequence floor was in the future.
func (c *Closer) GetEarliestRecovery() evidence.Time {
	isPostdated := c.isFloorPostdated || c.hasPostdatedLinks
	if !isPostdated || !c.isRecovering() || !c.now.HasTime || !c.isNearLastFloor(evidence.ComputeSequenceLimit(c.now.Time.Earliest)) {
		return 0
	}
	return evidence.Time(c.GetSequenceFloor()+chain.PostdatedSequenceCount) * evidence.Time(time.Microsecond)
}

// diagnoseRecovery evaluates the record of the last ballot, and starts the next.
func (c *Closer) diagnoseRecovery(hasFloor bool) {
	diagnosis, record := &c.diagnosis, c.diagnosis.record
	diagnosis.blockers, diagnosis.awaitsOtherRelease = nil, false
	if record != nil && c.isRecovering() && c.now.Counter-c.sealedAt >= lossStatementLifetimes*c.Roster.Limits.BlockLifetime {
		blockers := slices.AppendSeq(c.listClaimants(), maps.Keys(record.isBlocking))
		slices.Sort(blockers)
		diagnosis.blockers = slices.Compact(blockers)
		hasLocks := slices.ContainsFunc(c.senders, func(own senderLocks) bool { return len(own.Locks) > 0 })
		abandonsState := hasLocks || c.report.Certificate != nil
		hasOtherCause := blockers != nil || diagnosis.formerHolders != nil || !hasFloor
		diagnosis.awaitsOtherRelease = !hasOtherCause && abandonsState && !c.report.hasPreparedRecovery()
	}
	ranges := listRanges(c.peers[c.Self].status.MissingLinks)
	diagnosis.record = &statusRecord{ranges: ranges, claimants: make([]map[int]bool, len(ranges)), isBlocking: map[int]bool{}}
	for peer := range c.peers {
		c.recordStatus(peer)
	}
}

// recordStatus follows each change of the status of peer.
func (c *Closer) recordStatus(peer int) {
	record, status := c.diagnosis.record, c.peers[peer].status
	if record == nil || peer == c.Self || c.isSkipped(peer) {
		return
	}
	// While this member searches too, a faulty one may withhold its denial from all. The repair loop names that one.
	awaitsSearch := record.ranges != nil && !c.peers[c.Self].status.IsSearching
	if status == nil || status.Reason != ReasonRecovery {
		record.isBlocking[peer] = true
		return
	} else if status.IsSearching && awaitsSearch || c.mayHaveDeliveredLock(peer) {
		record.isBlocking[peer] = true
	}
	common := narrowRanges(record.ranges, status.MissingLinks)
	for index, own := range record.ranges {
		isLacked := len(common) > 0 && common[0] == own
		for len(common) > 0 && common[0].own == own.own {
			common = common[1:]
		}
		if !isLacked && len(record.claimants[index]) <= c.Roster.GetFaultBound() {
			if record.claimants[index] == nil {
				record.claimants[index] = map[int]bool{}
			}
			record.claimants[index][peer] = true
		}
	}
}

// listClaimants returns, in ascending order, the peers that claim links of a range in which at most f do. Any more include an honest one.
func (c *Closer) listClaimants() []int {
	peers := map[int]bool{}
	if record := c.diagnosis.record; record != nil {
		for _, claimants := range record.claimants {
			if len(claimants) <= c.Roster.GetFaultBound() {
				maps.Copy(peers, claimants)
			}
		}
	}
	return slices.Sorted(maps.Keys(peers))
}
