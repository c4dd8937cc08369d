package voter

import (
	"iter"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Listener learns of each link, in chain order for each sender. It must not call the Ledger.
type Listener interface {
	// HandleLocked follows each certificate that locks link and its ancestors, or raises their round.
	HandleLocked(link *evidence.Link, certificate *evidence.Certificate)
	// HandleConfirmed precedes HandleDelivered, which can wait for the order across senders.
	HandleConfirmed(link *evidence.Link)
	HandleDelivered(link *evidence.Link)
}

// Ledger applies certificates. An echo certificate locks a chain, unless a conflicting link is delivered or
// is locked at the same or a higher round. A confirmation certificate delivers a chain, whatever is locked.
type Ledger struct {
	state    *State
	listener Listener
	// locked has each locked link under its digest, and under that of its confirmation.
	locked    map[evidence.Digest]*evidence.Link
	blocks    recentBlocks
	isHolding bool
	longRuns  longRuns
	residency residency
	// chain is scratch space.
	chain []*evidence.Link
}

// NewLedger returns a Ledger without locks.
func NewLedger(state *State, listener Listener) *Ledger {
	return &Ledger{
		state: state, listener: listener, locked: map[evidence.Digest]*evidence.Link{}, longRuns: longRuns{refusedPeers: map[int]bool{}},
	}
}

// RestoreLocks precedes all other calls. It takes the chains that the disk has above the delivered heads, and holds their confirmed links.
func (l *Ledger) RestoreLocks(stored []evidence.Delivery) {
	l.isHolding = true
	for _, lock := range stored {
		stream := l.state.streams[lock.Ready.Sender]
		if !lock.Extends(stream.getHead(len(stream.locks))) {
			continue
		}
		l.residency.recordLocks([]*evidence.Link{lock.Link}, lock.Certificate)
		if l.appendLock(stream, lock.Link); lock.Certificate != nil {
			stream.raiseRound(len(stream.locks), lock.Certificate, l.computeRound(lock.Certificate))
		}
		if l.state.member.Roster.IsConfirmed(lock) {
			l.deliverLocks(stream, len(stream.locks), lock.Certificate)
		}
	}
}

// HandleBlock keeps the fresh links of block for its certificates, and reports whether one of those has come first.
func (l *Ledger) HandleBlock(block *wire.Block, isOfGroupRelay bool) (hasCertificate bool) {
	l.blocks.removeSettled(l.state, l.locked)
	record := l.blocks.addBlock(block, isOfGroupRelay)
	if len(record.certificates) > 0 {
		l.replayAfterBlock(isOfGroupRelay)
	}
	return len(record.certificates) > 0
}

// HandleCertificate applies a verified certificate, and reports whether it has locked a link that now awaits its confirmation.
func (l *Ledger) HandleCertificate(certificate *evidence.Certificate, isOfGroupRelay bool) (isConfirmationDue bool) {
	record, isNewest := l.blocks.addCertificate(certificate, isOfGroupRelay)
	if isConfirmationDue = l.applyCertificate(record.proposed, certificate); isConfirmationDue && !isNewest {
		l.replayAfterBlock(isOfGroupRelay)
	}
	return isConfirmationDue
}

// replayBlocks applies the recent certificates again, since the member may now have the ancestors that they lacked.
func (l *Ledger) replayBlocks() { l.replayRecords(l.blocks.iterateRecords) }

// replayAfterBlock keeps the certificates of other members out of the group's cycle. One member can make them cost 14 ms.
func (l *Ledger) replayAfterBlock(isOfGroupRelay bool) {
	if isOfGroupRelay {
		l.replayRecords(slices.Values(l.blocks.ofGroupRelays.records))
	} else {
		l.replayBlocks()
	}
}

func (l *Ledger) replayRecords(records iter.Seq[*blockRecord]) {
	for record := range records {
		for _, certificate := range record.certificates {
			l.applyCertificate(record.proposed, certificate)
		}
	}
}

// applyCertificate takes the fresh links of certificate's block, if the member has them.
func (l *Ledger) applyCertificate(proposed []*evidence.Link, certificate *evidence.Certificate) (hasLocked bool) {
	roster, runStart := l.state.member.Roster, 0
	for index, link := range proposed {
		if index > 0 && !chain.IsChild(link, proposed[index-1]) {
			runStart = index
		}
		if link.Ready.Height > l.state.GetDeliveredHeight(link.Ready.Sender) && roster.EchoesIndex(certificate, index, link) {
			hasLocked = l.lockOrDeferChain(proposed[runStart:index+1], certificate) || hasLocked
		}
	}
	var repeated []*evidence.Link
	for index := len(proposed); index < len(certificate.Entries); index++ {
		switch link := l.locked[certificate.Entries[index]]; {
		case link == nil:
		case link.Ready.Digest != certificate.Entries[index]:
			if roster.CertifiesIndex(certificate, index) {
				l.deliverChain([]*evidence.Link{link}, certificate)
			}
		case roster.EchoesIndex(certificate, index, link):
			if l.lockChain([]*evidence.Link{link}, certificate) {
				repeated = append(repeated, link)
			}
		}
	}
	// A block can ask for both the echo and the confirmation of a link.
	return hasLocked || slices.ContainsFunc(repeated, func(link *evidence.Link) bool { return l.locked[link.Ready.Digest] != nil })
}

// AbsorbLinks applies the certificates of verified links, in which a parent precedes
// its child. It reports whether a link was delivered or locked, or has got a higher round.
func (l *Ledger) AbsorbLinks(supplied []evidence.Delivery) (hasAdvanced bool) {
	if hasAdvanced = l.absorbRuns(supplied, l.lockOrDeferChain); hasAdvanced {
		l.replayBlocks()
	}
	return hasAdvanced
}

// absorbRuns passes each run of supplied that ends with an echo certificate to lockRun.
func (l *Ledger) absorbRuns(supplied []evidence.Delivery, lockRun func([]*evidence.Link, *evidence.Certificate) bool) (hasAdvanced bool) {
	// runs has, by sender, the links since the last certificate that took effect. A descendant's may be of a higher round.
	runs := map[int][]*evidence.Link{}
	l.longRuns.hasRefusedRun = false
	for _, link := range supplied {
		run, apply := runs[link.Ready.Sender], lockRun
		if len(run) > 0 && !chain.IsChild(link.Link, run[len(run)-1]) {
			run = run[:0]
		}
		run = append(run, link.Link)
		if l.state.member.Roster.IsConfirmed(link) {
			apply = l.deliverChain
		}
		if link.Certificate != nil && apply(run, link.Certificate) {
			run, hasAdvanced = run[:0], true
		}
		runs[link.Ready.Sender] = run
	}
	return hasAdvanced
}

// attachChain compares links, a chain, with their sender's. They continue with added after its first sharedCount
// locks. isAttached is false if they are all delivered, or leave a gap, or conflict with a delivered link.
func (l *Ledger) attachChain(links []*evidence.Link) (sharedCount int, added []*evidence.Link, isAttached bool) {
	stream, firstHeight := l.state.streams[links[0].Ready.Sender], links[0].Ready.Height
	if chain.GetTip(links).Height <= stream.delivered.Height {
		return 0, nil, false
	}
	added = links[max(firstHeight, stream.delivered.Height+1)-firstHeight:]
	if sharedCount = stream.getIndex(added[0].Ready.Height); sharedCount > len(stream.locks) {
		return 0, nil, false
	}
	for len(added) > 0 && sharedCount < len(stream.locks) && stream.locks[sharedCount].Ready.Digest == added[0].Ready.Digest {
		sharedCount, added = sharedCount+1, added[1:]
	}
	return sharedCount, added, len(added) == 0 || added[0].Extends(stream.getHead(sharedCount)) && !l.state.held.IsFull(stream.sender)
}

func (l *Ledger) computeRound(certificate *evidence.Certificate) evidence.Time {
	if roster := l.state.member.Roster; roster.IsTwoPhase() {
		return roster.ComputeRound(&certificate.BlockHeader)
	}
	return finalRound
}

// lockChain applies the echo certificate of the last of links, and reports whether that is a change.
func (l *Ledger) lockChain(links []*evidence.Link, certificate *evidence.Certificate) bool {
	roster, stream, round := l.state.member.Roster, l.state.streams[links[0].Ready.Sender], l.computeRound(certificate)
	sharedCount, added, isAttached := l.attachChain(links)
	hasRival := len(added) > 0 && sharedCount < len(stream.locks)
	switch {
	case !isAttached, len(added) == 0 && stream.lockStates[sharedCount-1].round >= round:
		return false
	case hasRival && stream.lockStates[sharedCount].round >= round:
		stream.recordRivalRound(sharedCount, round)
		return false
	case len(added) > 0 && !l.admitsLocks(stream, sharedCount, added):
		return false
	case hasRival:
		stream.recordReplacement(l.state, added[0].Ready.Height)
		l.state.replacements = append(l.state.replacements, replacement{stream, added[0].Ready.Height})
	}
	count := l.replaceLocks(stream, sharedCount, added)
	stream.raiseRound(count, certificate, round)
	l.residency.recordLocks(added, certificate)
	l.storeLocks(stream.locks[min(sharedCount, count-1):count])
	l.listener.HandleLocked(stream.locks[count-1].Link, certificate)
	if !roster.IsTwoPhase() {
		l.confirmImplicitly(stream)
	}
	return true
}

// admitsLocks bounds the locks of one sender.
func (l *Ledger) admitsLocks(stream *stream, sharedCount int, added []*evidence.Link) bool {
	if !l.state.member.Roster.IsTwoPhase() {
		return l.admitsRun(stream, added)
	}
	if len(added) > chain.MaxLength {
		return false
	}
	l.chain = append(stream.appendLinks(l.chain, sharedCount), added...)
	defer func() { l.chain = slices.Delete(l.chain, 0, len(l.chain)) }()
	return chain.FitsWindow(l.state.member.Roster, l.chain)
}

// replaceLocks puts added, unless it is empty, in place of the locks after the first sharedCount.
// It returns the number of locks up to there.
func (l *Ledger) replaceLocks(stream *stream, sharedCount int, added []*evidence.Link) (count int) {
	if len(added) > 0 {
		l.removeLocks(stream, sharedCount, len(stream.locks))
	}
	for _, link := range added {
		l.state.Equivocations.RecordEntry(link.Subject)
		l.appendLock(stream, link)
	}
	return sharedCount + len(added)
}

func (l *Ledger) appendLock(stream *stream, link *evidence.Link) {
	member := l.state.member
	added := lockState{
		round: unknownTime, lockedBy: unknownTime, lockedAt: member.Now.Counter,
		confirmationDigest: member.Roster.ComputeConfirmationDigest(link.Ready.Digest),
	}
	// Before its rejoin ends, a member may be restoring a lock of any age.
	if member.VoterState == wire.VoterRejoined && member.Now.HasTime {
		added.lockedBy = member.Now.Time.Earliest
	}
	stream.locks, stream.lockStates = append(stream.locks, evidence.Delivery{Link: link}), append(stream.lockStates, added)
	l.locked[link.Ready.Digest], l.locked[added.confirmationDigest] = link, link
}

func (l *Ledger) removeLocks(stream *stream, start, end int) {
	for index := start; index < end; index++ {
		delete(l.locked, stream.locks[index].Ready.Digest)
		delete(l.locked, stream.lockStates[index].confirmationDigest)
	}
	stream.locks, stream.lockStates = slices.Delete(stream.locks, start, end), slices.Delete(stream.lockStates, start, end)
}

func (l *Ledger) storeLocks(locks []evidence.Delivery) {
	for _, lock := range locks {
		write := l.state.writes.EditWrite(chain.GetPayloadSize(lock.Subject), lock.Echo, lock.Certificate)
		write.Certified = append(write.Certified, lock)
	}
}

// deliverChain applies the confirmation certificate of the last of links, and reports whether it has delivered them.
func (l *Ledger) deliverChain(links []*evidence.Link, certificate *evidence.Certificate) bool {
	stream := l.state.streams[links[0].Ready.Sender]
	sharedCount, added, isAttached := l.attachChain(links)
	if !isAttached {
		return false
	}
	count := l.replaceLocks(stream, sharedCount, added)
	if stream.locks[count-1].Certificate = certificate; l.isHolding {
		l.storeLocks(stream.locks[min(sharedCount, count-1):count])
	}
	l.deliverLocks(stream, count, certificate)
	return true
}

// deliverLocks delivers the first count locks of stream, of which the last has certificate.
func (l *Ledger) deliverLocks(stream *stream, count int, certificate *evidence.Certificate) {
	// An echo certificate is no evidence. Those of a three-phase epoch bound
	// the size of a proof, and of the shortest reply to a fetch, to one window.
	roster := l.state.member.Roster
	keepsCertificates := !roster.IsTwoPhase() && !chain.FitsWindow(roster, stream.appendLinks(nil, count))
	for index, link := range stream.locks[:count] {
		if index == count-1 {
			link.Certificate = certificate
		} else if !keepsCertificates {
			link.Certificate = nil
		}
		stream.delivered = link.GetHead()
		stream.echoes.advanceHead(link.Ready.Digest)
		l.listener.HandleConfirmed(link.Link)
		l.deliverOrHold(link)
	}
	l.removeLocks(stream, 0, count)
	l.state.Equivocations.removeObsolete(stream.sender)
}
