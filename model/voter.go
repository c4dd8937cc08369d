package model

// disk is the durable state of a voter.
type disk struct {
	// promises holds the known opening entries of the promised number. It is never empty.
	promises set
	// echoLocks holds batches of the promised incarnation.
	echoLocks set
	// readyLocks holds links above the head, and with each link its ancestors above the head.
	readyLocks set
	// releasedLocks are still on disk, because a release is not persisted. A restart restores them.
	releasedLocks set
	// certified is the chain of the head: the highest link whose ready certificate the voter holds.
	certified set
	// forkIncarnation is 0, or the incarnation of two conflicting ready entries that a rejoin found. Until
	// a later one is certified, the voter echoes no opening, and accepts and merges no ready entry up to it.
	forkIncarnation uint16
}

var emptyDisk = disk{promises: newSet(root), certified: newSet(root)}

// rules applies the voter's table of a configuration to the links of a history.
type rules struct {
	*Config
	*history
}

func (r rules) getPromise(d *disk) uint8 { return r.links[d.promises.getLast()].incarnation }

// fitsWindow reports whether chain and extraCount more links are within the window above the head.
func (r rules) fitsWindow(d *disk, chain set, extraCount int) bool {
	return r.WindowSize == 0 || (chain&^d.certified).getSize()+extraCount <= r.WindowSize
}

func (r rules) raisePromise(d *disk, opening uint8) {
	switch incarnation := r.links[opening].incarnation; {
	case incarnation > r.getPromise(d):
		d.promises, d.echoLocks = newSet(opening), 0
	case incarnation == r.getPromise(d):
		d.promises |= newSet(opening)
	}
}

// applyCertificates applies the echo certificate of every opening entry in chain.
func (r rules) applyCertificates(d *disk, chain set) {
	for index := range chain.iterateIndexes() {
		if index != root && r.isOpening(index) {
			r.raisePromise(d, r.links[index].subject)
			r.releaseLocks(d, index)
		}
	}
}

// releaseLocks releases the locks that the echo certificate of opening proves uncertifiable.
func (r rules) releaseLocks(d *disk, opening uint8) {
	var released, kept set
	for index := range d.readyLocks.iterateIndexes() {
		isOffChain := !r.links[opening].chain.containsIndex(index) || r.Mutation == ReleaseOnChain
		isBelow := r.links[index].incarnation < r.links[opening].incarnation ||
			(r.Mutation == ReleaseAnyIncarnation && r.links[index].incarnation > r.links[opening].incarnation)
		if (isOffChain && isBelow) || (r.Mutation == ReleaseDescendants && r.links[index].chain&released != 0) {
			released |= newSet(index)
		} else {
			kept |= r.links[index].chain
		}
	}
	if r.Mutation != NeverRelease {
		d.readyLocks, d.releasedLocks = d.readyLocks&kept, d.releasedLocks|d.readyLocks&^kept
	}
}

// echoOpening reports whether the voter echoes opening. isChainValid says whether
// all ancestors of opening have echo certificates, which the voter then sees.
func (r rules) echoOpening(d *disk, opening uint8, isChainValid bool) bool {
	chain := r.links[r.links[opening].parent].chain
	if !r.fitsWindow(d, chain, 1) && r.Mutation != IgnoreWindow {
		return false
	}
	if isChainValid && r.Mutation != SkipChainCertificates {
		r.applyCertificates(d, chain)
	}
	if r.Mutation == ReleaseWithoutCertificate {
		r.releaseLocks(d, opening)
	}
	incarnation, promise := r.links[opening].incarnation, r.getPromise(d)
	isPromisable := incarnation > promise || d.promises == newSet(opening) || (r.Mutation == EchoOpeningAtPromise && incarnation == promise)
	if !isPromisable || d.forkIncarnation != 0 ||
		(d.readyLocks&^chain != 0 && r.Mutation != EchoOpeningIgnoringLocks) ||
		(d.certified&^chain != 0 && r.Mutation != EchoOpeningIgnoringHead) {
		return false
	}
	r.raisePromise(d, opening)
	return true
}

func (r rules) echoBatch(d *disk, index uint8) bool {
	batch, head := &r.links[index], &r.links[d.certified.getLast()]
	if batch.opening != head.opening ||
		(batch.incarnation < r.getPromise(d) && r.Mutation != EchoBatchBelowPromise) ||
		(batch.firstSequence <= head.lastSequence && r.Mutation != EchoCertifiedSequence) {
		return false
	}
	for locked := range d.echoLocks.iterateIndexes() {
		conflicts := r.hasBatchConflict(locked, index)
		if r.Mutation == CompareEchoLocksByNumber {
			conflicts = locked != index && r.links[locked].overlapsLink(batch)
		}
		if conflicts && r.Mutation != EchoBatchIgnoringLocks {
			return false
		}
	}
	d.echoLocks |= newSet(index)
	return true
}

// acceptReady reports whether the voter accepts a ready entry that arrives with its whole chain.
func (r rules) acceptReady(d *disk, index uint8) bool {
	if !r.fitsWindow(d, r.links[index].chain, 0) && r.Mutation != IgnoreWindow {
		return false
	}
	r.applyCertificates(d, r.links[index].chain)
	if r.isForked(d, index) || (r.links[index].incarnation < r.getPromise(d) && r.Mutation != AcceptReadyBelowPromise) {
		return false
	}
	for locked := range (d.readyLocks | d.certified).iterateIndexes() {
		if !r.shareChain(locked, index) && r.Mutation != AcceptReadyIgnoringLocks {
			return false
		}
	}
	r.addLocks(d, r.links[index].chain)
	return true
}

func (r rules) isForked(d *disk, index uint8) bool {
	return uint16(r.links[index].incarnation) <= d.forkIncarnation
}

func (r rules) addLocks(d *disk, links set) {
	d.readyLocks, d.releasedLocks = d.readyLocks|links&^d.certified, d.releasedLocks&^links
}

// certifyLink advances the head to a link that has a ready certificate.
func (r rules) certifyLink(d *disk, index uint8) {
	if d.certified.containsIndex(index) {
		return
	}
	d.certified = r.links[index].chain
	r.applyCertificates(d, d.certified)
	r.dropObsoleteLocks(d)
}

// dropObsoleteLocks drops the locks that the head includes or contradicts.
func (r rules) dropObsoleteLocks(d *disk) {
	head, obsolete := d.certified.getLast(), d.certified
	if !r.isForked(d, head) {
		d.forkIncarnation = 0
	}
	for index := range (d.readyLocks | d.releasedLocks).iterateIndexes() {
		if !r.shareChain(index, head) && r.Mutation != KeepContradictedLocks {
			obsolete |= newSet(index)
		}
	}
	d.readyLocks, d.releasedLocks = d.readyLocks&^obsolete, d.releasedLocks&^obsolete
	for index := range d.echoLocks.iterateIndexes() {
		if r.links[index].firstSequence <= r.links[head].lastSequence {
			d.echoLocks &^= newSet(index)
		}
	}
}

// mergeAnswer merges a peer's answer to a rejoin query into d.
func (r rules) mergeAnswer(d, answer *disk) {
	if r.Mutation == MergeHeadAsLock {
		r.mergeReadyLock(d, answer.certified.getLast())
	} else if r.Mutation != MergeNoHead {
		r.certifyLink(d, answer.certified.getLast())
	}
	for opening := range answer.promises.iterateIndexes() {
		if r.Mutation != MergeNoPromise && (r.Mutation != MergeOnePromise || r.links[opening].incarnation > r.getPromise(d)) {
			r.raisePromise(d, opening)
		}
	}
	d.forkIncarnation = max(d.forkIncarnation, answer.forkIncarnation)
	for index := range r.selectTips(answer.readyLocks).iterateIndexes() {
		r.mergeReadyLock(d, index)
	}
	for index := range answer.echoLocks.iterateIndexes() {
		if r.links[index].incarnation == r.getPromise(d) && r.Mutation != MergeNoEchoLocks {
			d.echoLocks |= newSet(index)
		}
	}
	r.dropObsoleteLocks(d)
}

func (r rules) mergeReadyLock(d *disk, index uint8) {
	chain := r.links[index].chain
	if r.isForked(d, index) || !r.fitsWindow(d, chain, 0) || r.Mutation == MergeNoReadyLocks ||
		(r.Mutation == MergeOneReadyLock && containsPair(d.readyLocks|chain, r.hasReadyConflict)) {
		return
	}
	r.addLocks(d, chain)
	r.applyCertificates(d, d.readyLocks)
	r.dropObsoleteLocks(d)
	for locked := range d.readyLocks.iterateIndexes() {
		for other := range (d.readyLocks & chain).iterateIndexes() {
			if r.hasReadyConflict(locked, other) {
				d.forkIncarnation = max(d.forkIncarnation, uint16(r.links[other].incarnation))
			}
		}
	}
}
