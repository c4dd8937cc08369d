package store

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// isInFuture reports whether instant is more than a period after now, which is 0 without trusted time.
// More than f time sources were then ahead when it was recorded.
func (r *Retention) isInFuture(instant, now evidence.Time) bool {
	return now > 0 && instant > now.Add(r.Period)
}

// limitCutTimes lowers the times of the cuts to now if any is in the future. Their links are older than now, whatever their stamps.
func (r *archiver) limitCutTimes(now evidence.Time) error {
	retention, current := &r.store.retention, r.writer.archive.getProgress()
	isInFuture := func(each cut) bool { return retention.isInFuture(max(each.madeAt, each.timeFloor), now) }
	if retention.LocalDuration == 0 || !isInFuture(current.removed) && !slices.ContainsFunc(current.cuts, isInFuture) {
		return nil
	}
	return r.updateProgress(func(p *removalProgress) {
		cuts := append([]cut{p.removed}, p.cuts...)
		for index, each := range cuts {
			cuts[index].madeAt, cuts[index].timeFloor = min(each.madeAt, now), min(each.timeFloor, now)
		}
		p.removed, p.cuts = cuts[0], cuts[1:]
	})
}

// hasOutdatedFutureStamp reports whether first has a stamp in the future, and the last of linkCount links has none.
// The end of its period would then delay the copies of all later ones.
func (r *archiver) hasOutdatedFutureStamp(first *row, linkCount uint64, now evidence.Time) bool {
	if !r.store.retention.isInFuture(first.interval.Earliest, now) {
		return false
	}
	last, err := readOwnArchive(r, func(a *archive) (*row, error) { return a.readRow(linkCount - 1) })
	return err == nil && !last.isLost() && !r.store.retention.isInFuture(last.interval.Earliest, now)
}
