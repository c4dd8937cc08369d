package store

import (
	"context"
	"errors"
	"maps"
	"sort"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/index"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// deriveRowFromPeer adds to derivedRows the first local row that deriveRows has left damaged, and reports whether it did.
// The index names its sender and height, a peer supplies the link, and this node's chain must have that link's digest.
// The link then counts as one whose record alone is damaged.
func (r *archiver) deriveRowFromPeer(ctx context.Context) (isDerived bool) {
	a, covered := r.writer.archive, &r.writer.manifest.progress
	ordinal := max(covered.base.linkCount, covered.removed.linkCount)
	// The record's offset is unknown. A split cut needs only a lower bound, at which a read finds damage.
	offset := max(covered.removed.computeNextStart(a.tuning.segmentSize), uncheckedOffset)
	err := r.visitRows(ctx, periodfile.Span{First: ordinal, End: covered.linkCount}, func(previous *row) (bool, error) {
		if ordinal++; previous.offset > uncheckedOffset {
			offset = previous.offset
		}
		return true, nil
	})
	_, isRepeated := a.damage.getDerivedRows()[ordinal] // A read error hides a derived row.
	if isRepeated || !errors.Is(err, ErrDamaged) {
		return false
	}
	needed, isIndexed := a.findIndexedLink(ordinal)
	previous, err := a.findCursor(ordinal)
	source := r.newLinkSource()
	if !isIndexed || err != nil || source.fetchLinks(ctx, &needed) != nil {
		return false
	}
	link := source.fetched[needed.sender][0]
	if !a.isOnOwnChain(link.Ready) {
		return false
	}
	fetched, derived := a.indexLink(index.NewMemtable(), newLinkRecord(ordinal, link), offset+1), map[uint64]row{}
	fetched.extendHistory(previous.history, covered.salts)
	maps.Copy(derived, a.damage.getDerivedRows())
	derived[ordinal] = fetched
	a.damage.derivedRows.Store(&derived)
	return true
}

// findIndexedLink returns a lost row with the sender and height that the index lists at ordinal, which is not below the base.
func (a *archive) findIndexedLink(ordinal uint64) (found row, isFound bool) {
	for sender, head := range a.getProgress().heads {
		first := a.progress.base.getLength(sender).Height + 1
		sort.Search(int(head.Height+1-first), func(distance int) bool {
			height := first + uint64(distance)
			listed, err := a.findOrdinals(sender, height, 1)
			if err == nil && listed[0] == ordinal {
				found, isFound = newLostRow(ordinal, sender, height), true
			}
			return err != nil || listed[0] >= ordinal
		})
	}
	return found, isFound
}

// isOnOwnChain reports whether ready is its sender's head, or the predecessor of a readable link.
func (a *archive) isOnOwnChain(ready *evidence.Ready) bool {
	if head := a.getHead(ready.Sender); head.Height == ready.Height {
		return head.Digest == ready.Digest
	}
	next, err := a.findRowByHeight(ready.Sender, ready.Height+1)
	if err != nil {
		return false
	}
	successor, err := a.readDelivery(next, a.newReadCache())
	return err == nil && successor.Ready.Predecessor == ready.Digest
}
