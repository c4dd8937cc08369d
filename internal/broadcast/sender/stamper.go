package sender

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
)

// estimator bounds a series of durations as TCP bounds its round trips (RFC 6298).
type estimator struct {
	mean, deviation time.Duration
}

func (e *estimator) addSample(sample time.Duration) {
	if e.mean == 0 {
		e.mean, e.deviation = sample, sample.Abs()/4
		return
	}
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 4
	e.mean += (sample - e.mean) / 8
}

func (e *estimator) computeBound() time.Duration {
	return e.mean + 4*e.deviation
}

// stamper chooses the stamp of each batch from the echo certificates of the earlier ones.
type stamper struct {
	member *local.Member
	// smallDelay and bulkDelay estimate how far a certificate's Latest is after the Latest at the signing.
	smallDelay, bulkDelay estimator
	// lead estimates how far a certificate's Earliest is before the Earliest at the signing. It is usually negative.
	lead estimator
}

func (s *stamper) selectDelay(batch *evidence.Batch) *estimator {
	if batch.Size >= chain.BulkBatchSize {
		return &s.bulkDelay
	}
	return &s.smallDelay
}

// computeAllowance returns the time that batch may take to its (f+1)-th vote. A batch waits for up
// to two cycles, and this member sees every cycle of the group, however rarely it publishes.
func (s *stamper) computeAllowance(batch *evidence.Batch) time.Duration {
	const allowedCycleCount = 3
	allowance := max(s.smallDelay.computeBound(), allowedCycleCount*s.member.CycleTime, s.member.Timing.TickInterval/2)
	if batch.Size >= chain.BulkBatchSize {
		return max(s.bulkDelay.computeBound(), 2*allowance)
	}
	return allowance
}

// chooseStamp returns the stamp of batch, which was first signed age ago. A renewal allows
// at least that age, so a batch misses a logarithmic number of deadlines.
func (s *stamper) chooseStamp(batch *evidence.Batch, age time.Duration, notAfter evidence.Time) evidence.Stamp {
	now, allowance := s.member.Now.Time, s.computeAllowance(batch)
	if age > 0 {
		allowance = max(2*allowance, age)
	}
	earliest := now.Earliest.Add(-max(s.lead.computeBound(), now.GetWidth(), s.member.Timing.TickInterval/100, age))
	limit := min(earliest, batch.MinAccepted).Add(s.member.Roster.Limits.MaxStampWidth)
	latest := min(now.Latest.Add(allowance), limit, notAfter)
	return evidence.Stamp{Earliest: min(earliest, latest), Latest: latest}
}

// recordEcho takes the stamp of the first certificate of batch, which was signed at signedAt. One stall has a bounded effect.
func (s *stamper) recordEcho(batch *evidence.Batch, signedAt evidence.Interval, stamp evidence.Stamp) {
	limit := 2 * s.computeAllowance(batch)
	s.selectDelay(batch).addSample(min(max(time.Duration(stamp.Latest-signedAt.Latest), 1), limit))
	s.lead.addSample(min(max(time.Duration(signedAt.Earliest-stamp.Earliest), 0), limit))
}

// isUnreachable reports whether batch would probably miss its deadline if it were submitted now.
func (s *stamper) isUnreachable(batch *evidence.Batch) bool {
	return batch.Stamp.Latest < s.member.Now.Time.Latest.Add(s.computeAllowance(batch))
}
