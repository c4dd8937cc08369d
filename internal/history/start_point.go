package history

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// StartPoint is a proven state of one epoch, near which an empty store can start.
type StartPoint struct {
	Part *Part
	// Heights has, by member, a height that the group has delivered.
	Heights []uint64
	// Latest is a time by which every link up to Heights was stamped, unless a restored group has reused them.
	Latest evidence.Time
}

// GetClosingStart returns the end of a closed part.
func (h *History) GetClosingStart(part *Part) *StartPoint {
	closing := h.ListParts()[part.File.Roster.Epoch].File.PreviousClosing
	// The closing's votes confirm its heads, and a verified closing certifies each of its entries.
	stamp, _ := part.File.Roster.ComputeStamp(closing.Certificate, closing.Certificate.Entries[0])
	point := &StartPoint{Part: part, Latest: stamp.Latest}
	for _, head := range part.GetRetainedHeads() {
		point.Heights = append(point.Heights, head.Height)
	}
	return point
}

// StartStore starts the empty store of p's part with the result of an AnchorSearch.
func (p *StartPoint) StartStore(anchors []evidence.Delivery) (store.State, error) {
	roster, latest := p.Part.File.Roster, p.Latest
	// A checkpoint names no digests, so it may be of a lost history. The votes for an anchor follow the stamps of its own ancestors.
	for _, anchor := range anchors {
		if stamp, isCertified := chain.ComputeCertificateStamp(roster, anchor); isCertified {
			latest = max(latest, stamp.Latest)
		}
	}
	// A stamp's latest is at most that of an honest vote, and so ahead of that vote's instant by less than its width.
	return p.Part.Store.StartAbove(anchors, latest.Add(roster.Limits.MaxStampWidth))
}
