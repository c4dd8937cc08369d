package checkpoint

import "github.com/hillcrest-clearing/quorate/evidence"

// IsCovered reports whether delivered, the heads of a member, include every link of checkpoint. Until they do, the member must neither
// store nor offer it: a group that restores its backups reuses the heights that none of them has, which makes checkpoint false.
func IsCovered(checkpoint *evidence.Checkpoint, delivered []evidence.ChainLength) bool {
	return coversLengths(delivered, checkpoint.Lengths)
}

// SetDelivered takes the heads on disk. Before the first call, every checkpoint counts as covered.
func (m *Member) SetDelivered(delivered []evidence.ChainLength) {
	if m.delivered = delivered; m.isUncovered(m.offered) {
		m.offered = nil
	}
	m.updateOffered()
}

// DiscardUncovered forgets the checkpoints that the heads of SetDelivered do not cover.
func (m *Member) DiscardUncovered() {
	if m.isUncovered(m.kept) {
		m.kept = nil
	}
	if m.isUncovered(m.latest) {
		m.latest = m.offered
	}
}

// isUncovered takes a checkpoint or nil.
func (m *Member) isUncovered(checkpoint *evidence.Checkpoint) bool {
	return checkpoint != nil && m.delivered != nil && !IsCovered(checkpoint, m.delivered)
}

func (m *Member) updateOffered() {
	if !m.isUncovered(m.latest) {
		m.offered = m.latest
	}
}
