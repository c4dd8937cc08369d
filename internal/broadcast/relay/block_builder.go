package relay

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// blockBuilder turns the entries and steps that a draft selects into items. It adds only
// those that this member accepts, so a faulty sender cannot fill blocks with what no voter would.
type blockBuilder struct {
	draft
	relay *Relay
	// round is the earliest possible one until buildBlock.
	round evidence.Time
	// chains has, by sender, the locks and then the fresh links of the draft.
	chains map[int][]*evidence.Link
	// isWaiting is keyed by sender. A fresh link needs a parent that is locked, or in the same block.
	isWaiting map[int]bool
	// hasLinkRequest is keyed by sender.
	hasLinkRequest map[int]bool
}

func newBlockBuilder(relay *Relay) *blockBuilder {
	builder := &blockBuilder{
		relay: relay, round: relay.arrivals.getEarliestRound(),
		chains: map[int][]*evidence.Link{}, isWaiting: map[int]bool{}, hasLinkRequest: map[int]bool{},
	}
	builder.draft = draft{remainingBytes: relay.pacer.byteLimit, linkEntry: builder.tryLinkEntry, addStep: builder.addLockItems}
	builder.reservedBytes = relay.pacer.byteLimit - relay.pacer.getSmallLimit()
	relay.queue.removeObsoleteEntries(relay.ports.Chains)
	builder.maxEntryCounts = computeMaxEntryCounts(relay.member)
	for sender, isFresh := range relay.iterateOpenItems {
		builder.isWaiting[sender] = builder.isWaiting[sender] || isFresh
	}
	return builder
}

// buildBlock returns the block of the draft, or nil if that is empty. The round depends on the size, so it
// stamps the fresh links again, and omits those that are then past their deadline or too wide, with their descendants.
func (b *blockBuilder) buildBlock() *wire.Block {
	member, drafted := b.relay.member, b.Proposed
	if len(drafted) > 0 {
		b.round, b.Proposed = b.relay.arrivals.chooseRound(estimateBlockSize(&wire.Block{Items: b.Items, Locks: b.locks})), nil
	}
	var head evidence.Head
	for index, draftedLink := range drafted {
		if sender := draftedLink.Ready.Sender; index == 0 || drafted[index-1].Ready.Sender != sender {
			head = b.relay.ports.Chains.GetHead(sender)
		}
		if link, err := member.Roster.BuildLink(head, draftedLink.Subject, b.round); err == nil && link.Extends(head) {
			head, b.Proposed = link.GetHead(), append(b.Proposed, link)
		}
	}
	if b.CountItems() == 0 {
		return nil
	}
	return wire.NewBlock(member.Roster, member.Self, b.round, b.Items).SignSelfProposal(member.Roster, member.Signer)
}

// tryLinkEntry discards an entry that can get no link. It asks the sender for its locks, once for each block, if entry leaves a gap.
func (b *blockBuilder) tryLinkEntry(entry evidence.Entry) (isHandled bool) {
	member, ports, sender := b.relay.member, b.relay.ports, entry.GetHeader().Sender
	links, isKnown := b.chains[sender]
	if !isKnown {
		links = chain.UnwrapLinks(ports.Chains.GetCertified(sender))
	}
	head := chain.ComputeHead(ports.Chains.GetHead(sender), links)
	if chain.IsObsolete(head, entry) {
		return true
	}
	if b.isWaiting[sender] || !ports.Voter.CanPropose(sender) {
		return false
	}
	link, err := member.Roster.BuildLink(head, entry, b.round)
	if err != nil || !link.Extends(head) {
		if !isMissingParent(head, entry) || sender == member.Self || b.hasLinkRequest[sender] {
			return true
		}
		b.hasLinkRequest[sender] = true
		member.Send(sender, &wire.LinkRequest{})
		return true
	}
	if links = append(links, link); !chain.FitsWindow(member.Roster, links) {
		return false
	}
	// If the load fails, the sender repeats entry.
	if link.Subject, err = member.OffloadPool.LoadEntry(entry); err == nil && ports.Voter.AdmitsEntry(link.Subject) {
		b.chains[sender], b.Proposed = links, append(b.Proposed, link)
	}
	return true
}

// isMissingParent reports whether entry, which is not obsolete, continues a chain that does not end with head.
func isMissingParent(head evidence.Head, entry evidence.Entry) bool {
	if batch, isBatch := entry.(*evidence.Batch); isBatch {
		return batch.Opening != head.Opening || batch.FirstSequence != head.LastSequence+1
	}
	return entry.(*evidence.Opening).Predecessor != head.Position
}

// addLockItems confirms a lock of sender. It has the lock echoed again if its round has expired, or if a rival may have had an echo since.
func (b *blockBuilder) addLockItems(sender int) {
	relay := b.relay
	locks, queued := relay.ports.Chains.GetCertified(sender), &relay.queue.senders[sender]
	observed, height, needsLocks := queued.observed, queued.stepHeight, queued.needsLocks
	queued.observed, queued.stepHeight, queued.hasForeignLock, queued.needsLocks = nil, 0, false, false
	if len(locks) == 0 {
		if observed != nil && observed.Ready == relay.ports.Chains.GetHead(sender).Digest {
			b.Confirmations = append(b.Confirmations, *observed)
		}
		return
	}
	index := slices.IndexFunc(locks, func(lock evidence.Delivery) bool { return lock.Ready.Height == height })
	if index < 0 {
		index = len(locks) - 1
	} else if index < len(locks)-1 {
		relay.QueueConfirmation(sender)
	}
	confirmation, isAcceptable := relay.ports.Voter.BuildConfirmation(sender, index, b.round)
	if isAcceptable {
		b.Confirmations = append(b.Confirmations, confirmation)
	}
	if !isAcceptable || queued.needsRepetition {
		b.Repetitions = append(b.Repetitions, wire.Repetition{Sender: sender, Ready: confirmation.Ready})
	}
	if needsLocks && len(queued.locks) == 0 {
		relay.queue.tryAddLinks(sender, locks)
	}
}
