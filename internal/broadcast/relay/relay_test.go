package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/pool"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/voter"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// testedRelay is a Relay with this member's real chains and voter, and a disk that syncs at once.
type testedRelay struct {
	*roletest.Fixture
	*Relay
	ledger  *voter.Ledger
	exposed []int
	// roots is indexed by sender. It has the delivered opening links.
	roots []*evidence.Link
}

func (*testedRelay) HandleCertified(*evidence.Link) {}
func (*testedRelay) HandleDelivered(*evidence.Link) {}

// newSuccessor returns a Relay that is not the group's yet.
func newSuccessor(t *testing.T, memberCount int) *testedRelay {
	t.Helper()
	r := &testedRelay{Fixture: roletest.New(t, memberCount)}
	candidates := pool.New(r.Member)
	state := voter.NewState(r.Member, r.Writes, candidates, make([]evidence.Head, memberCount))
	r.ledger = voter.NewLedger(state, nil, r, nil)
	r.Relay = New(r.Member, Ports{
		Chains: state, Pool: candidates, AbsorbLinks: r.ledger.AbsorbLinks,
		Voter:     voter.NewVoter(state, func() bool { return true }, func(_ int, vote *wire.Vote) { r.HandleVote(vote) }),
		IsExposed: func(member int) bool { return slices.Contains(r.exposed, member) },
	})
	for sender := range memberCount {
		root := r.BuildOpeningLink(sender, 1, nil)
		r.roots = append(r.roots, root)
		r.ledger.AbsorbLinks([]evidence.Delivery{{Link: root, Certificate: r.Confirm(r.GetTime(), root.Ready)}})
	}
	return r
}

func startRelay(t *testing.T, memberCount int) *testedRelay {
	t.Helper()
	r := newSuccessor(t, memberCount)
	r.StartTerm(true)
	r.runFor(time.Second)
	return r
}

// runFor calls Run now, and at each deadline within duration.
func (r *testedRelay) runFor(duration time.Duration) {
	for end := r.Member.Now.Counter + duration; ; r.AdvanceTime(max(1, min(end, r.GetDeadline())-r.Member.Now.Counter)) {
		r.Run()
		if r.SyncWrite(); r.Member.Now.Counter >= end {
			return
		}
	}
}

func (r *testedRelay) submit(entries ...evidence.Entry) {
	for _, entry := range entries {
		r.HandleSubmit(entry.GetHeader().Sender, &wire.Submit{Entries: []evidence.Entry{entry}})
	}
}

func (r *testedRelay) buildBatches(sender, count, bodySize int) (batches []evidence.Entry) {
	for _, link := range r.BuildBatchLinks(r.roots[sender], count, bodySize) {
		batches = append(batches, link.Subject)
	}
	return batches
}

// takeBlock requires exactly one block within a tick.
func (r *testedRelay) takeBlock() *wire.Block {
	r.T.Helper()
	r.runFor(r.Member.Timing.TickInterval)
	return roletest.RequireSent[*wire.Block](r.Fixture, 1)[0].Message
}

func (r *testedRelay) requireNoBlock(duration time.Duration) {
	r.T.Helper()
	r.runFor(duration)
	roletest.RequireSent[*wire.Block](r.Fixture, 0)
}

func (r *testedRelay) vote(block *wire.Block, member int, rejected ...int) {
	vote := evidence.Vote{Voter: member, Interval: r.Member.Now.Time}
	for _, index := range rejected {
		vote.Reject(index)
	}
	r.HandleVote(&wire.Vote{BlockDigest: block.Digest, Vote: vote})
	r.Run()
}

func (r *testedRelay) takeUnverified(expectedCount int) []*evidence.Certificate {
	r.T.Helper()
	certificates := r.TakeUnverified()
	roletest.RequireEqual(r.T, "count of new certificates", len(certificates), expectedCount)
	return certificates
}

// certify has a quorum accept all of block.
func (r *testedRelay) certify(block *wire.Block) *evidence.Certificate {
	r.T.Helper()
	for member := 1; member < r.GetQuorumSize(); member++ {
		r.vote(block, member)
	}
	certificate := r.takeUnverified(1)[0]
	r.HandleVerdict(certificate, nil)
	return certificate
}

// drainBlocks certifies each block at once, until the queue is empty.
func (r *testedRelay) drainBlocks() (blocks []*wire.Block) {
	for {
		r.runFor(r.Member.Timing.TickInterval)
		sent := roletest.TakeSent[*wire.Block](r.Fixture)
		for _, block := range sent {
			blocks = append(blocks, block.Message)
			r.certify(block.Message)
		}
		if len(sent) == 0 {
			return blocks
		}
	}
}

func TestBlockHasOnlyDistinctEntriesThatTheRelayAccepts(t *testing.T) {
	r := startRelay(t, 4)
	batch, conflicting := r.buildBatches(roletest.Sender, 1, 1)[0], r.buildBatches(roletest.Sender, 1, 1)[0]
	r.submit(r.roots[roletest.Other].Subject)
	r.requireNoBlock(time.Second)
	r.submit(batch, batch, conflicting)
	roletest.RequireElements(t, "entries", r.takeBlock().Entries, batch)
	roletest.RequireSent[*wire.LinkRequest](r.Fixture, 0)
	r.submit(batch)
	r.requireNoBlock(r.Limits.BlockLifetime / 2)
}

func TestRelayWithoutTrustedTimeSendsNoBlock(t *testing.T) {
	r := startRelay(t, 4)
	r.Member.Now.HasTime = false
	r.submit(r.buildBatches(roletest.Sender, 1, 1)...)
	r.requireNoBlock(time.Second)
	r.Member.Now.HasTime = true
	r.takeBlock()
}

func TestCertificateLeavesOnlyWithValidVotesOfAQuorum(t *testing.T) {
	r := startRelay(t, 4)
	batches := r.buildBatches(roletest.Sender, 2, 1)
	r.submit(batches[0])
	block := r.takeBlock()
	r.vote(block, 1)
	r.vote(block, 1)
	r.takeUnverified(0)
	r.vote(block, 2)
	invalid := r.takeUnverified(1)[0]
	r.runFor(100 * time.Millisecond)
	r.HandleVerdict(invalid, []int{2})
	r.runFor(100 * time.Millisecond)
	roletest.RequireSent[*wire.Certificate](r.Fixture, 0)
	r.vote(block, 3)
	valid := r.takeUnverified(1)[0]
	roletest.RequireElements(t, "voters", []int{valid.Votes[0].Voter, valid.Votes[1].Voter, valid.Votes[2].Voter}, 0, 1, 3)
	r.HandleVerdict(valid, nil)
	r.Run()
	roletest.RequireEqual(t, "certificate", roletest.RequireSent[*wire.Certificate](r.Fixture, 1)[0].Message.Certificate, valid)

	// The voter's next vote costs no second check.
	r.submit(batches[1])
	block = r.takeBlock()
	r.vote(block, 1)
	r.vote(block, 2)
	r.takeUnverified(0)
}

func TestNextBlockWaitsForTheCertificateAndCarriesIt(t *testing.T) {
	r := startRelay(t, 4)
	batches := r.buildBatches(roletest.Sender, 2, 1)
	r.submit(batches[0])
	first := r.takeBlock()
	r.submit(batches[1])
	r.requireNoBlock(r.Member.Timing.TickInterval)
	certificate := r.certify(first)
	roletest.RequireEqual(t, "previous certificate", r.takeBlock().Previous, certificate)
	roletest.RequireSent[*wire.Certificate](r.Fixture, 0)
}

func TestRejectedEntryDelaysTheOthersOnlyBrieflyAndGetsItsOwnCertificate(t *testing.T) {
	for _, isExposed := range []bool{false, true} {
		r := startRelay(t, 4)
		disputed, accepted := r.buildBatches(roletest.Sender, 1, 1)[0], r.buildBatches(roletest.Other, 1, 1)[0]
		if isExposed {
			r.exposed = []int{roletest.Sender}
		}
		r.submit(disputed, accepted)
		block := r.takeBlock()
		r.vote(block, 1)
		if r.vote(block, 2, slices.Index(block.Entries, disputed)); !isExposed {
			r.takeUnverified(0)
			r.runFor(r.Member.Timing.TickInterval)
		}
		roletest.RequireEqual(t, "certification", r.Certifies(r.takeUnverified(1)[0], accepted.GetHeader().Digest), true)
		if r.vote(block, 3); isExposed {
			r.takeUnverified(0)
		} else {
			roletest.RequireEqual(t, "later certification", r.Certifies(r.takeUnverified(1)[0], disputed.GetHeader().Digest), true)
		}
	}
}

func TestFailedItemIsRetriedWithItsLinksAtABoundedRate(t *testing.T) {
	r := startRelay(t, 4)
	links := r.BuildBatchLinks(r.roots[roletest.Sender], 2, 1)
	r.ledger.AbsorbLinks(append(r.CertifyChain(links[0]), evidence.Delivery{Link: links[1]}))
	r.QueueConfirmation(roletest.Sender)
	r.QueueConfirmation(roletest.Other)
	r.submit(links[1].Ready)
	var blocks []*wire.Block
	r.RunTicks(2*time.Second, func() {
		r.runFor(0)
		for _, sent := range roletest.TakeSent[*wire.Block](r.Fixture) {
			blocks = append(blocks, sent.Message)
			r.vote(sent.Message, 1, 0, 1)
			r.vote(sent.Message, 2, 0, 1)
			r.HandleVerdict(r.takeUnverified(1)[0], nil)
		}
	})
	roletest.RequireBetween(t, "block count", len(blocks), 2, 20)
	roletest.RequireLinks(t, "links of the retry", blocks[1].Links, links...)
	roletest.RequireElements(t, "entries of the retry", blocks[1].Entries, evidence.Entry(links[1].Ready))
	roletest.RequireElements(t, "confirmations of the retry", blocks[1].Confirmations,
		wire.Confirmation{Sender: roletest.Sender, Ready: links[0].Ready.Digest})
}

func TestRelayRequestsAndAttachesAMissingLink(t *testing.T) {
	r := startRelay(t, 4)
	link := r.BuildBatchLinks(r.roots[roletest.Sender], 1, 1)[0]
	for _, entry := range []evidence.Entry{link.Ready, r.BuildOpening(roletest.Sender, 2, link)} {
		r.submit(entry)
		r.requireNoBlock(time.Second)
		roletest.RequireEqual(t, "asked member", roletest.RequireSent[*wire.LinkRequest](r.Fixture, 1)[0].To, roletest.Sender)
	}
	r.HandleSubmit(roletest.Sender, &wire.Submit{Entries: []evidence.Entry{link.Ready}, Links: []evidence.Delivery{{Link: link}}})
	roletest.RequireLinks(t, "attached links", r.takeBlock().Links, link)
}

// Without a limit, the links of ten senders could make a block larger than the transport's largest message.
func TestLinksBeyondTheLimitWaitForTheNextBlock(t *testing.T) {
	const memberCount = 21
	r := startRelay(t, memberCount)
	for sender := 1; sender < memberCount; sender++ {
		links := r.BuildBatchLinks(r.roots[sender], 6, evidence.MaxBodySize)
		r.HandleSubmit(sender, &wire.Submit{Entries: []evidence.Entry{links[0].Ready}, Links: chain.WrapLinks(links)})
	}
	entryCount := 0
	for _, block := range r.drainBlocks() {
		roletest.RequireBetween(t, "block size", len(wire.Append(nil, block)), 0, 1<<20)
		roletest.RequireEqual(t, "link count", len(block.Links), len(block.Entries))
		entryCount += len(block.Entries)
	}
	roletest.RequireEqual(t, "entry count", entryCount, memberCount-1)
}

func TestBulkSendersTakeTurnsAndSmallEntriesGoFirst(t *testing.T) {
	const bulkSenderCount, batchCount = 3, 4
	r := startRelay(t, 5)
	for sender := range bulkSenderCount {
		r.submit(r.buildBatches(sender+1, batchCount, evidence.MaxBodySize)...)
	}
	small := r.buildBatches(bulkSenderCount+1, 1, 1)[0]
	r.submit(small)
	var senders []int
	for _, block := range r.drainBlocks() {
		roletest.RequireBetween(t, "block size", len(wire.Append(nil, block)), 0, 1<<20)
		for _, entry := range block.Entries {
			senders = append(senders, entry.GetHeader().Sender)
		}
	}
	roletest.RequireEqual(t, "first sender", senders[0], bulkSenderCount+1)
	roletest.RequireEqual(t, "bulk batch count", len(senders)-1, bulkSenderCount*batchCount)
	for round := range slices.Chunk(senders[1:], bulkSenderCount) {
		roletest.RequireElements(t, "senders of a round", slices.Sorted(slices.Values(round)), 1, 2, 3)
	}
}

func TestOneSendersQueueAndShareOfABlockAreBounded(t *testing.T) {
	r := startRelay(t, 4)
	r.submit(r.buildBatches(roletest.Sender, 2*wire.MaxSubmitEntryCount, 1)...)
	r.submit(r.buildBatches(roletest.Other, 20, evidence.MaxBodySize)...)
	roletest.RequireEqual(t, "count of queued entries", len(r.queue.senders[roletest.Sender].entries), wire.MaxSubmitEntryCount)
	roletest.RequireBetween(t, "queued bytes", r.queue.senders[roletest.Other].bytes, 1, r.Limits.WindowBytes)
	r.runFor(0)
	block := roletest.TakeSent[*wire.Block](r.Fixture)[0].Message
	roletest.RequireBetween(t, "entry count", len(block.Entries), 1, chain.MaxBatchCount/2)
}

func TestBlockHasAtMostTheLargestNumberOfEntries(t *testing.T) {
	const memberCount, linkCount = 21, chain.MaxLength
	r := startRelay(t, memberCount)
	for sender, root := range r.roots {
		links := r.BuildOpeningLinks(sender, root, 1)
		r.ledger.AbsorbLinks(r.CertifyChain(links...))
		r.QueueConfirmation(sender)
		links = r.BuildOpeningLinks(sender, links[0], linkCount)
		r.ledger.AbsorbLinks(chain.WrapLinks(links))
		for _, link := range links {
			r.submit(link.Ready)
		}
	}
	itemCount := 0
	for _, block := range r.drainBlocks() {
		roletest.RequireEqual(t, "IsWellFormed", block.Header.IsWellFormed(), true)
		itemCount += len(block.Header.Entries)
	}
	roletest.RequireEqual(t, "item count", itemCount, memberCount*(linkCount+1))
}

func TestSuccessorKeepsSubmissionsForItsTermAndConfirmsWhatIsLeft(t *testing.T) {
	r := newSuccessor(t, 4)
	batches := r.buildBatches(roletest.Sender, 3, 1)
	r.submit(batches[0])
	r.StartTerm(false)
	r.submit(batches[1])
	r.ledger.AbsorbLinks(r.CertifyChain(r.BuildBatchLinks(r.roots[roletest.Other], 1, 1)...))
	r.requireNoBlock(time.Second)
	r.StartTerm(true)
	block := r.takeBlock()
	roletest.RequireElements(t, "entries", block.Entries, batches[1])
	roletest.RequireEqual(t, "confirmation count", len(block.Confirmations), 1)
	r.submit(batches[2])
	r.StartTerm(false)
	r.requireNoBlock(time.Minute)
}

func TestMembersThatRelayForThemselvesShareOneRate(t *testing.T) {
	measureInterval := func(otherRelays ...int) time.Duration {
		r := newSuccessor(t, 7)
		r.Member.CycleTime = 50 * time.Millisecond
		for _, relay := range otherRelays {
			r.ObserveBlock(wire.NewBlock(r.Roster, relay, 0, nil), false)
		}
		batches, startedAt := r.buildBatches(roletest.Self, 2, 1), r.Member.Now.Counter
		r.submit(batches[0])
		r.certify(r.takeBlock())
		for r.submit(batches[1]); len(roletest.TakeSent[*wire.Block](r.Fixture)) == 0; {
			r.runFor(time.Millisecond)
		}
		return r.Member.Now.Counter - startedAt
	}
	alone := measureInterval()
	roletest.RequireBetween(t, "interval of a single relay", alone, 50*time.Millisecond, time.Second)
	roletest.RequireBetween(t, "interval of four", measureInterval(1, 2, 3), 3*alone, 5*alone)
}

func TestBlocksOverlapOnlyOverADistance(t *testing.T) {
	r := startRelay(t, 4)
	r.Member.Distance = 100 * time.Millisecond
	batches := r.buildBatches(roletest.Sender, 2, 1)
	r.submit(batches[0])
	r.takeBlock()
	r.submit(batches[1])
	r.runFor(r.Member.Distance / 2)
	roletest.RequireSent[*wire.Block](r.Fixture, 1)
}

func TestBlockSizeFollowsTheTimeToAQuorum(t *testing.T) {
	r := startRelay(t, 31)
	for sender := 1; sender < len(r.roots); sender++ {
		r.submit(r.buildBatches(sender, 16, 8<<10)...)
	}
	r.runFor(0)
	runCycles := func(length time.Duration) (entryCount int) {
		for range 4 {
			block := roletest.TakeSent[*wire.Block](r.Fixture)[0].Message
			r.AdvanceTime(length)
			r.Member.Now.HasTime = false
			r.certify(block)
			r.Member.Now.HasTime = true
			r.runFor(0)
			entryCount = len(block.Entries)
		}
		return entryCount
	}
	roletest.RequireBetween(t, "entry count with slow votes", runCycles(r.Limits.BlockLifetime/2), 1, 2)
	roletest.RequireBetween(t, "entry count with fast votes", runCycles(10*time.Millisecond), 3, 100)
}

func TestQueueHasSpaceAgainAfterABlockButKeepsToTheSendersRate(t *testing.T) {
	r := startRelay(t, 4)
	r.Limits.SenderBytesPerSecond = 1 << 10
	link, size := r.roots[roletest.Sender], int64(0)
	for range 40 {
		link = r.BuildBatchLinks(link, 1, evidence.MaxBodySize)[0]
		if r.submit(link.Subject); r.queue.bytes == 0 {
			break
		}
		r.certify(r.takeBlock())
		r.ledger.AbsorbLinks(r.CertifyChain(link))
		roletest.RequireEqual(t, "queued bytes", r.queue.bytes, 0)
		size += evidence.MaxBodySize
	}
	roletest.RequireBetween(t, "relayed bytes", size, r.Limits.WindowBytes+1, 3*r.Limits.WindowBytes)
	roletest.RequireEqual(t, "item count", r.queue.itemCount, 0)
}

func TestEverySmallSenderIsServedBeforeAnyIsServedAgain(t *testing.T) {
	const memberCount, batchCount = 21, 8
	r := startRelay(t, memberCount)
	for sender := 1; sender < memberCount; sender++ {
		r.submit(r.buildBatches(sender, batchCount, chain.BulkBatchSize/2)...)
	}
	bulk := r.buildBatches(roletest.Self, 1, chain.BulkBatchSize)[0]
	r.submit(bulk)
	blocks, lastBlocks := r.drainBlocks(), map[int]int{}
	roletest.RequireEqual(t, "bulk batch in the first block", slices.Contains(blocks[0].Entries, bulk), true)
	for index, block := range blocks {
		for _, entry := range block.Entries {
			sender := entry.GetHeader().Sender
			if previous, isServed := lastBlocks[sender]; isServed && previous != index {
				roletest.RequireEqual(t, "count of served senders", len(lastBlocks), memberCount)
			}
			lastBlocks[sender] = index
		}
	}
}

func TestInstantVotesDoNotRaiseTheBlockRateBeyondItsLimit(t *testing.T) {
	r := startRelay(t, 4)
	blockCount := 0
	for _, batch := range r.buildBatches(roletest.Sender, 20, 1) {
		r.submit(batch)
		r.runFor(0)
		for _, sent := range roletest.TakeSent[*wire.Block](r.Fixture) {
			r.certify(sent.Message)
			blockCount++
		}
	}
	roletest.RequireBetween(t, "count of blocks at one instant", blockCount, 1, 5)
}

func TestOverlappingBlocksAreBounded(t *testing.T) {
	for name, distance := range map[string]time.Duration{"full": 0, "distant": 10 * time.Millisecond} {
		r := startRelay(t, 7)
		r.Member.Distance = distance
		for sender := range r.roots {
			r.submit(r.buildBatches(sender, 7, evidence.MaxBodySize)...)
		}
		r.runFor(r.Member.RelayTimeout)
		roletest.RequireBetween(t, "count of "+name+" blocks without votes", len(roletest.TakeSent[*wire.Block](r.Fixture)), 2, 8)
	}
}

func TestCongestedRelayWaitsForAnOverdueTimeRound(t *testing.T) {
	r := startRelay(t, 4)
	batches := r.buildBatches(roletest.Sender, 2, 1)
	r.Member.Now.IsRoundOverdue = true
	r.submit(batches[0])
	block := r.takeBlock()
	r.AdvanceTime(r.Limits.BlockLifetime / 4)
	r.certify(block)
	r.submit(batches[1])
	r.requireNoBlock(r.Limits.BlockLifetime / 4)
	r.Member.Now.IsRoundOverdue = false
	r.takeBlock()
}

func TestFirstBlockIsSizedByThePredecessors(t *testing.T) {
	countEntries := func(observedCount int) int {
		r := newSuccessor(t, 4)
		r.ObserveBlock(wire.NewBlock(r.Roster, roletest.Relay, 0, r.buildBatches(roletest.Other, observedCount, chain.BulkBatchSize)), true)
		r.submit(r.buildBatches(roletest.Sender, 7, chain.BulkBatchSize)...)
		r.StartTerm(true)
		return len(r.takeBlock().Entries)
	}
	roletest.RequireBetween(t, "entry count after a small block", countEntries(1), 1, 4)
	roletest.RequireEqual(t, "entry count after a large block", countEntries(8), 7)
}

func TestEveryVerifiedCertificateLeavesOnceAndDeadlinesWakeTheRelay(t *testing.T) {
	r := startRelay(t, 4)
	r.submit(r.buildBatches(roletest.Sender, 1, 1)[0], r.buildBatches(roletest.Other, 1, 1)[0])
	block := r.takeBlock()
	r.vote(block, 1)
	r.vote(block, 2, 0)
	r.runFor(r.Member.Timing.TickInterval)
	r.vote(block, 3)
	for _, certificate := range r.takeUnverified(2) {
		r.HandleVerdict(certificate, nil)
	}
	r.runFor(time.Second)
	r.runFor(time.Second)
	roletest.RequireSent[*wire.Certificate](r.Fixture, 2)
	roletest.RequireEqual(t, "deadline of an idle relay", r.GetDeadline(), local.Never)

	r.submit(r.buildBatches(roletest.Relay, 1, 1)...)
	r.takeBlock()
	r.submit(r.buildBatches(roletest.Self, 1, 1)...)
	r.Run()
	roletest.RequireBetween(t, "time to the next block", r.GetDeadline()-r.Member.Now.Counter, 1, r.Limits.BlockLifetime/2)
}

func TestSenderThatKeepsRepeatingIsLimitedAndDelaysNobody(t *testing.T) {
	r := startRelay(t, 4)
	repeated := r.buildBatches(roletest.Sender, 1, evidence.MaxBodySize)[0]
	blockCount := 0
	for range 20 {
		r.submit(repeated)
		blockCount += len(r.drainBlocks())
	}
	roletest.RequireBetween(t, "block count", blockCount, 2, 5)
	disputed := r.BuildOpening(roletest.Sender, 2, r.roots[roletest.Sender])
	r.submit(disputed, r.buildBatches(roletest.Other, 1, 1)[0])
	block := r.takeBlock()
	r.vote(block, 1)
	r.vote(block, 2, slices.Index(block.Entries, evidence.Entry(disputed)))
	r.takeUnverified(1)
}

// No quorum accepts both items, and the votes arrive in descending order.
func TestCertificateCombinesVotesThatRejectDifferentItems(t *testing.T) {
	r := startRelay(t, 4)
	r.ledger.AbsorbLinks(r.CertifyChain(r.BuildBatchLinks(r.roots[roletest.Other], 1, 1)...))
	r.QueueConfirmation(roletest.Other)
	r.submit(r.buildBatches(roletest.Sender, 1, 1)...)
	block := r.takeBlock()
	r.vote(block, 3, 0)
	r.vote(block, 2, 1)
	r.vote(block, 1)
	certificate := r.takeUnverified(1)[0]
	roletest.RequireElements(t, "certifications", []bool{r.CertifiesIndex(certificate, 0), r.CertifiesIndex(certificate, 1)}, true, true)
	_, err := wire.Decode(r.Roster, roletest.Self, wire.Append(nil, &wire.Certificate{Certificate: certificate}))
	roletest.RequireEqual(t, "error of Decode", err, nil)
}

func TestOnlyFailedItemsThatAreStillOutstandingAreRetried(t *testing.T) {
	r := startRelay(t, 7)
	const failed, exposed, settled, confirmed = 1, 2, 3, 4
	r.exposed = []int{exposed}
	own, overtaken := r.buildBatches(failed, 3, 1), r.BuildBatchLinks(r.roots[settled], 1, 1)[0]
	certified := r.BuildBatchLinks(r.roots[confirmed], 2, 1)
	r.ledger.AbsorbLinks(r.CertifyChain(certified[0]))
	r.QueueConfirmation(confirmed)
	r.submit(append(own, overtaken.Subject, r.buildBatches(exposed, 1, 1)[0])...)
	block := r.takeBlock()
	r.ledger.AbsorbLinks(r.CertifyChain(overtaken))
	r.ledger.AbsorbLinks(r.CertifyChain(certified[1]))
	var rejected []int
	for index, digest := range block.Header.Entries {
		if digest != own[0].GetHeader().Digest {
			rejected = append(rejected, index)
		}
	}
	for member := 1; member < r.GetQuorumSize(); member++ {
		r.vote(block, member, rejected...)
	}
	r.HandleVerdict(r.takeUnverified(1)[0], nil)
	r.runFor(4 * r.Member.Timing.TickInterval)
	retry := roletest.RequireSent[*wire.Block](r.Fixture, 1)[0].Message
	roletest.RequireElements(t, "entries", retry.Entries, own[1:]...)
	roletest.RequireEqual(t, "confirmation count", len(retry.Confirmations), 0)
}

func TestRemovedVoteDoesNotCountForAnItem(t *testing.T) {
	r := startRelay(t, 4)
	r.submit(r.buildBatches(roletest.Sender, 1, 1)...)
	block := r.takeBlock()
	r.vote(block, 1)
	r.vote(block, 2)
	r.HandleVerdict(r.takeUnverified(1)[0], []int{2})
	r.vote(block, 3, 0)
	r.runFor(time.Second)
	r.HandleVerdict(r.takeUnverified(1)[0], nil)
	roletest.RequireElements(t, "entries of the retry", r.takeBlock().Entries, block.Entries...)
}

func TestCertifiedBulkBatchesWaitForOtherItems(t *testing.T) {
	const repeaterCount = 3
	r := startRelay(t, 5)
	for sender := 1; sender <= repeaterCount; sender++ {
		batch := r.buildBatches(sender, 1, evidence.MaxBodySize)[0]
		r.ports.Pool.AddCertificate(r.ports.Chains.AddEntry(batch), r.Certify(r.GetTime(), batch), pool.RelayClass)
		r.submit(batch)
	}
	r.submit(r.buildBatches(repeaterCount+1, 3, chain.BulkBatchSize)...)
	var senders []int
	for _, block := range r.drainBlocks() {
		for _, entry := range block.Entries {
			senders = append(senders, entry.GetHeader().Sender)
		}
	}
	roletest.RequireElements(t, "senders", senders, 4, 4, 1, 4, 2, 3)
}

func TestOverdueLinkIsConfirmedBeforeAHeadThatVotersMayLack(t *testing.T) {
	r := newSuccessor(t, 4)
	links := r.BuildBatchLinks(r.roots[roletest.Sender], 3, 1)
	r.ledger.AbsorbLinks(r.CertifyChain(links...))
	r.QueueLinkConfirmation(roletest.Sender, links[1].Ready.Height)
	var confirmed []evidence.Digest
	for _, block := range r.drainBlocks() {
		confirmed = append(confirmed, block.Confirmations[0].Ready)
	}
	roletest.RequireElements(t, "confirmed links", confirmed, links[1].Ready.Digest, links[2].Ready.Digest)
}

func TestNewTermDoesNotWaitForTheLostBlockOfAnEarlierOne(t *testing.T) {
	r := startRelay(t, 4)
	batches := r.buildBatches(roletest.Sender, 1, 1)
	r.submit(batches...)
	r.takeBlock()
	r.StartTerm(false)
	r.StartTerm(true)
	r.submit(batches...)
	roletest.RequireElements(t, "entries", r.takeBlock().Entries, batches...)
}

func TestBlockWithoutVotesIsRetriedOnceItHasExpired(t *testing.T) {
	r := startRelay(t, 4)
	batches := r.buildBatches(roletest.Sender, 1, 1)
	r.submit(batches...)
	r.takeBlock()
	r.requireNoBlock(r.Member.Timing.RejoinWait - r.Member.Timing.TickInterval - time.Millisecond)
	roletest.RequireElements(t, "entries", r.takeBlock().Entries, batches...)
}
