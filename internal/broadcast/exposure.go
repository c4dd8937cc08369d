package broadcast

// IsExposed reports whether this node knows that member is faulty: it holds a proof that member signed conflicting
// entries, or two live processes use member's key. Exposure affects only speed, and never a vote.
func (e *Engine) IsExposed(member int) bool {
	return e.streams[member].equivocation != nil || e.terms.hasDuplicateKey[member]
}

// SetDuplicateKey records whether two live processes use peer's key. They seldom leave a proof,
// since each opens a higher incarnation, but as the relay both would send every entry in a block.
func (e *Engine) SetDuplicateKey(now Now, peer int, hasDuplicateKey bool) {
	e.now = now
	e.terms.hasDuplicateKey[peer] = hasDuplicateKey
	e.reviewRelay()
	e.runRelay()
}
