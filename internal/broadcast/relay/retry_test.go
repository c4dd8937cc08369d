package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestBlockCarriesTheCertificateAndTheConfirmationOfItsPredecessor(t *testing.T) {
	r := startRelay(t, 4)
	batches := r.buildBatches(roletest.Sender, 2, 1)
	r.submit(batches[0])
	first := r.takeBlock()
	r.submit(batches[1])
	r.certify(first)
	second := r.takeBlock()
	roletest.RequireElements(t, "confirmations", second.Confirmations,
		wire.Confirmation{Sender: roletest.Sender, Ready: first.Proposed[0].Ready.Digest, Round: first.Round})
	roletest.RequireEqual(t, "count of locks and repetitions", len(second.Locks)+len(second.Repetitions), 0)
	r.certify(second)
	roletest.RequireElements(t, "confirmed links", listConfirmed(r.drainBlocks()...), second.Proposed[0].Ready.Digest)
	roletest.RequireEqual(t, "delivered height", r.state.GetDeliveredHeight(roletest.Sender), 3)
}

func TestFailedItemsAreRetriedWithTheirLocksAndAnotherEchoAtABoundedRate(t *testing.T) {
	r := startRelay(t, 4)
	links := r.buildLinks(roletest.Sender, 2)
	r.lock(links[0])
	r.submit(links[1].Subject)
	blocks := r.rejectBlocks(2 * time.Second)
	roletest.RequireBetween(t, "block count", len(blocks), 2, 20)
	roletest.RequireElements(t, "first repetitions", blocks[0].Repetitions)
	roletest.RequireLinks(t, "locks of the retry", blocks[1].Locks, links[0])
	roletest.RequireElements(t, "entries of the retry", listEntries(blocks[1]), links[1].Subject)
	roletest.RequireElements(t, "confirmations of the retry", listConfirmed(blocks[1]), links[0].Ready.Digest)
	roletest.RequireElements(t, "repetitions", blocks[1].Repetitions,
		wire.Repetition{Sender: roletest.Sender, Ready: links[0].Ready.Digest})
}

func TestOnlyFailedItemsThatAreStillOutstandingAreRetried(t *testing.T) {
	r := startRelay(t, 7)
	const failed, exposed, settled, confirmed = 1, 2, 3, 4
	r.exposed = []int{exposed}
	own, overtaken, locked := r.buildBatches(failed, 3, 1), r.buildLinks(settled, 1)[0], r.lock(r.buildLinks(confirmed, 1)...)
	r.submit(append(own, overtaken.Subject, r.buildBatches(exposed, 1, 1)[0])...)
	block := r.takeBlock()
	r.ledger.AbsorbLinks(slices.Concat(r.ConfirmChain(overtaken), r.ConfirmChain(locked)))
	r.rejectItems(block, func(index int) bool { return index > 0 })
	blocks := r.drainBlocks()
	roletest.RequireElements(t, "entries", listEntries(blocks...), own[1:]...)
	roletest.RequireEqual(t, "confirmation count", len(listConfirmed(blocks...)), 2)
	roletest.RequireEqual(t, "delivered height", r.state.GetDeliveredHeight(failed), 4)
}

func TestSenderThatKeepsRepeatingIsLimitedAndDelaysNobody(t *testing.T) {
	r := startRelay(t, 4)
	repeated := r.buildBatches(roletest.Sender, 1, evidence.MaxBodySize)[0]
	blockCount := 0
	for range 20 {
		r.submit(repeated)
		blockCount += len(r.rejectBlocks(2 * r.Member.Timing.TickInterval))
	}
	roletest.RequireBetween(t, "block count", blockCount, 2, 5)
	r.submit(r.BuildOpening(roletest.Sender, 2, r.roots[roletest.Sender]), r.buildBatches(roletest.Other, 1, 1)[0])
	block := r.takeBlock()
	roletest.RequireEqual(t, "item count", block.CountItems(), 2)
	r.vote(block, 1)
	r.vote(block, 2, 0)
	r.takeUnverified(1)
}

func TestLockIsEchoedAgainIfItsRoundHasExpiredOrARivalHasHadAnEcho(t *testing.T) {
	for name, prepare := range map[string]func(*testedRelay){
		"expired": func(r *testedRelay) { r.AdvanceTime(r.Limits.BlockLifetime) },
		"rival": func(r *testedRelay) {
			r.submit(r.buildBatches(roletest.Sender, 1, 1)...)
			r.takeBlock()
			r.StartTerm(false)
			r.StartTerm(true)
		},
	} {
		r := startRelay(t, 4)
		locks := r.CertifyChain(r.buildLinks(roletest.Sender, 1)...)
		r.AdvanceTime(time.Second / 2)
		prepare(r)
		r.ledger.AbsorbLinks(locks)
		blocks := r.drainBlocks()
		roletest.RequireElements(t, name+": counts of repetitions and confirmations",
			[]int{len(blocks[0].Repetitions), len(blocks[0].Confirmations)}, 1, 0)
		roletest.RequireEqual(t, name+": confirmed round", blocks[1].Confirmations[0].Round, blocks[0].Round)
	}
}

// The faulty sender has shown the last link to this member alone.
func TestOverdueLinkIsConfirmedDespiteAHeadThatVotersLack(t *testing.T) {
	for _, age := range []time.Duration{0, time.Minute} {
		r := newSuccessor(t, 4)
		links := r.buildLinks(roletest.Sender, 3)
		r.lock(links...)
		r.AdvanceTime(age)
		r.QueueLinkConfirmation(roletest.Sender, links[1].Ready.Height)
		hidden, hasHiddenItem := links[2].Ready.Digest, false
		r.RunTicks(time.Second, func() {
			r.runFor(0)
			for _, sent := range roletest.TakeSent[*wire.Block](r.Fixture) {
				isHidden := func(index int) bool {
					digest := sent.Message.Header.Entries[index]
					return digest == hidden || digest == r.ComputeConfirmationDigest(hidden)
				}
				hasHiddenItem = hasHiddenItem || isHidden(0)
				r.rejectItems(sent.Message, isHidden)
			}
		})
		roletest.RequireEqual(t, "delivered height", r.state.GetDeliveredHeight(roletest.Sender), links[1].Ready.Height)
		roletest.RequireEqual(t, "attempt for the last link", hasHiddenItem, true)
	}
}

func TestMemberThatRelaysForItselfPublishesNoVotesThatLackItsEcho(t *testing.T) {
	r := newSuccessor(t, 4)
	r.submit(r.buildBatches(roletest.Self, 1, 1)...)
	block := r.takeBlock()
	r.vote(block, 1)
	r.vote(block, 2, 0)
	r.runFor(r.Member.RelayTimeout)
	roletest.RequireElements(t, "entries of the retry", listEntries(r.takeBlock()), listEntries(block)...)
	r.takeUnverified(0)
}

func TestBlockWithoutAQuorumOfVotesGetsNoCertificateWhateverTheRelayTimeout(t *testing.T) {
	r := startRelay(t, 4)
	r.Member.RelayTimeout = 2 * r.Limits.BlockLifetime
	r.submit(r.buildBatches(roletest.Sender, 1, 1)...)
	r.vote(r.takeBlock(), 1)
	r.runFor(3 * r.Limits.BlockLifetime)
	r.takeUnverified(0)
}

// A faulty voter rejects first, and an honest one is paused.
func TestRejectedItemWaitsOneRelayTimeoutForTheMissingVote(t *testing.T) {
	r := startRelay(t, 4)
	r.Member.RelayTimeout = 10 * r.Member.Timing.TickInterval
	r.submit(r.buildBatches(roletest.Sender, 1, 1)...)
	block := r.takeBlock()
	r.vote(block, 1, 0)
	r.vote(block, 2)
	r.runFor(r.Member.RelayTimeout / 4)
	r.HandleVerdict(r.takeUnverified(1)[0], nil)
	r.runFor(r.Member.RelayTimeout / 2)
	roletest.RequireSent[*wire.Block](r.Fixture, 0)
	r.vote(block, 3)
	roletest.RequireEqual(t, "echo", r.Certifies(r.takeUnverified(1)[0], block.Proposed[0].Ready.Digest), true)
}

// An honest voter rejects, and the faulty one has not voted on the last blocks.
func TestRejectedItemWaitsForNoSilentVoter(t *testing.T) {
	r := startRelay(t, 4)
	r.Member.RelayTimeout = 10 * r.Member.Timing.TickInterval
	for _, batch := range r.buildBatches(roletest.Other, 3, 1) {
		r.submit(batch)
		r.certify(r.takeBlock())
	}
	r.submit(r.buildBatches(roletest.Sender, 1, 1)...)
	block := r.takeBlock()
	r.vote(block, 1, 0)
	r.vote(block, 2)
	r.runFor(r.Member.RelayTimeout / 4)
	r.HandleVerdict(r.takeUnverified(1)[0], nil)
	r.runFor(r.Member.RelayTimeout / 2)
	retries := roletest.RequireSent[*wire.Block](r.Fixture, 1)
	roletest.RequireEqual(t, "entry", retries[0].Message.Proposed[0].Subject, block.Proposed[0].Subject)
}

// A voter rejects every echo of a sender for one step timeout after the replacement of a lock.
func TestRetriesOutlastThePauseOfAVoter(t *testing.T) {
	r := startRelay(t, 4)
	r.Member.RelayTimeout = 10 * r.Member.Timing.TickInterval
	link := r.lock(r.buildLinks(roletest.Sender, 1)...)
	roletest.RequireBetween(t, "count of blocks in the pause", len(r.rejectBlocks(r.Member.GetStepTimeout())), 1, 3)
	roletest.RequireLinks(t, "locks after the pause", r.rejectBlocks(r.Member.GetStepTimeout())[0].Locks, link)
}

func TestFirstRetryOfThisRelaysLockIsNotCharged(t *testing.T) {
	r := startRelay(t, 4)
	r.submit(r.buildBatches(roletest.Sender, 1, 1)...)
	r.certify(r.takeBlock())
	for _, expectedLockCount := range []int{0, 0, 1} {
		block := r.takeBlock()
		roletest.RequireEqual(t, "count of attached locks", len(block.Locks), expectedLockCount)
		isCharged := r.queue.repeatRates[roletest.Sender].GetDebt(r.Member.Now.Counter) > 0
		roletest.RequireEqual(t, "charge", isCharged, expectedLockCount > 0)
		r.rejectItems(block, func(int) bool { return true })
	}
}
