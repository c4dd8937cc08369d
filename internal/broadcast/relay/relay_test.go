package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/voter"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// testedRelay is a Relay with this member's real chains and voter, and a disk that syncs at once.
type testedRelay struct {
	*roletest.Fixture
	*Relay
	state   *voter.State
	ledger  *voter.Ledger
	voter   *voter.Voter
	exposed []int
	// roots is indexed by sender. It has the delivered opening links.
	roots []*evidence.Link
}

func (*testedRelay) HandleConfirmed(*evidence.Link) {}
func (*testedRelay) HandleDelivered(*evidence.Link) {}

// newSuccessor returns a Relay that is not the group's yet.
func newSuccessor(t *testing.T, memberCount int) *testedRelay {
	t.Helper()
	r := &testedRelay{Fixture: roletest.New(t, memberCount)}
	r.state = voter.NewState(r.Member, r.Writes, make([]evidence.Head, memberCount), nil)
	r.ledger = voter.NewLedger(r.state, r)
	r.voter = voter.NewVoter(r.state, voter.Ports{
		IsVoting:     func() bool { return true },
		IsGroupRelay: func(member int) bool { return member == roletest.Self && r.isGroupRelay },
		PassVote:     func(_ int, vote *wire.Vote) { r.HandleVote(vote) },

		HasMissingDependency: r.ledger.HasMissingDependency,
	})
	r.Relay = New(r.Member, Ports{
		Chains: r.state, Voter: r.voter, AbsorbLinks: r.ledger.AbsorbLinks, ReleaseStream: r.ledger.ReleaseStream,
		HandleBlock: func(block *wire.Block) {
			r.ledger.HandleBlock(block, true)
			r.voter.HandleBlock(block)
		},
		IsExposed: func(member int) bool { return slices.Contains(r.exposed, member) },
	})
	for sender := range memberCount {
		root := r.BuildOpeningLink(sender, 1, nil)
		r.roots = append(r.roots, root)
		r.ledger.AbsorbLinks(r.ConfirmChain(root))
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
	for end := r.Member.Now.Counter + duration; ; {
		r.Run()
		r.SyncWrite()
		if r.voter.Run(); r.Member.Now.Counter >= end {
			return
		}
		r.AdvanceTime(max(1, min(end, r.GetDeadline(), r.voter.GetDeadline())-r.Member.Now.Counter))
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

// vote is that of a member that has held block since its round.
func (r *testedRelay) vote(block *wire.Block, member int, rejected ...int) {
	r.voteAt(block.Round, block, member, rejected...)
}

func (r *testedRelay) voteAt(arrival evidence.Time, block *wire.Block, member int, rejected ...int) {
	vote := evidence.Vote{Voter: member, Interval: evidence.Interval{Earliest: arrival, Latest: arrival}}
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
	for member := range r.GetQuorumSize() {
		r.vote(block, member)
	}
	return r.verifyCertificate()
}

// verifyCertificate requires one new certificate, finds it valid, and applies it.
func (r *testedRelay) verifyCertificate() *evidence.Certificate {
	r.T.Helper()
	certificate := r.takeUnverified(1)[0]
	r.HandleVerdict(certificate, nil)
	r.ledger.HandleCertificate(certificate, true)
	return certificate
}

// lock gives the member links with another relay's echo certificate, and returns the last.
func (r *testedRelay) lock(links ...*evidence.Link) *evidence.Link {
	r.AdvanceTime(r.Limits.StampWindow)
	r.ledger.AbsorbLinks(r.CertifyChain(links...))
	return links[len(links)-1]
}

func (r *testedRelay) buildLinks(sender, count int) []*evidence.Link {
	return r.BuildBatchLinks(r.roots[sender], count, 1)
}

// listEntries returns the subjects of the fresh links of blocks.
func listEntries(blocks ...*wire.Block) (entries []evidence.Entry) {
	for _, block := range blocks {
		for _, link := range block.Proposed {
			entries = append(entries, link.Subject)
		}
	}
	return entries
}

func listConfirmed(blocks ...*wire.Block) (digests []evidence.Digest) {
	for _, block := range blocks {
		for _, confirmation := range block.Confirmations {
			digests = append(digests, confirmation.Ready)
		}
	}
	return digests
}

// rejectBlocks runs for duration, while a quorum's peers reject all items.
func (r *testedRelay) rejectBlocks(duration time.Duration) (blocks []*wire.Block) {
	r.RunTicks(duration, func() {
		r.runFor(0)
		for _, sent := range roletest.TakeSent[*wire.Block](r.Fixture) {
			blocks = append(blocks, sent.Message)
			r.rejectItems(sent.Message, func(int) bool { return true })
		}
	})
	return blocks
}

func (r *testedRelay) rejectItems(block *wire.Block, isRejected func(index int) bool) {
	r.T.Helper()
	var rejected []int
	for index := range block.CountItems() {
		if isRejected(index) {
			rejected = append(rejected, index)
		}
	}
	for member := 1; member <= r.GetQuorumSize(); member++ {
		r.vote(block, member, rejected...)
	}
	r.verifyCertificate()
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
	roletest.RequireEqual(t, "entry count", len(r.takeBlock().Proposed), 1)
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
	r.submit(r.buildBatches(roletest.Sender, 1, 1)...)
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
	r.submit(r.buildBatches(roletest.Other, 1, 1)...)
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
		if r.vote(block, 2, 0); !isExposed {
			r.takeUnverified(0)
			r.runFor(r.Member.Timing.TickInterval)
		}
		roletest.RequireEqual(t, "certification", r.Certifies(r.takeUnverified(1)[0], block.Header.Entries[1]), true)
		if r.vote(block, 3); isExposed {
			r.takeUnverified(0)
		} else {
			roletest.RequireEqual(t, "later certification", r.Certifies(r.takeUnverified(1)[0], block.Header.Entries[0]), true)
		}
	}
}

func TestRelayRequestsAndAttachesAMissingLink(t *testing.T) {
	r := startRelay(t, 4)
	links := r.buildLinks(roletest.Sender, 9)
	for _, entries := range [][]evidence.Entry{
		listEntries(&wire.Block{Items: wire.Items{Proposed: links[1:]}}), {r.BuildOpening(roletest.Sender, 2, links[0])},
	} {
		r.submit(entries...)
		r.requireNoBlock(time.Second)
		roletest.RequireEqual(t, "asked member", roletest.RequireSent[*wire.LinkRequest](r.Fixture, 1)[0].To, roletest.Sender)
	}
	r.HandleSubmit(roletest.Sender, &wire.Submit{Entries: []evidence.Entry{links[1].Subject}, Locks: r.CertifyChain(links[0])})
	block := r.takeBlock()
	roletest.RequireLinks(t, "attached links", block.Locks, links[0])
	roletest.RequireElements(t, "entries", listEntries(block), links[1].Subject)
}

// Without a limit, the links of ten senders could make a block larger than the transport's largest message.
func TestLinksBeyondTheLimitWaitForTheNextBlock(t *testing.T) {
	const memberCount = 21
	r := startRelay(t, memberCount)
	for sender := 1; sender < memberCount; sender++ {
		links := r.BuildBatchLinks(r.roots[sender], 6, evidence.MaxBodySize)
		for _, link := range links {
			r.HandleSubmit(sender, &wire.Submit{Locks: r.CertifyChain(link)})
		}
	}
	entryCount := 0
	for _, block := range r.drainBlocks() {
		roletest.RequireBetween(t, "block size", len(wire.Append(nil, block)), 0, 1<<20)
		roletest.RequireEqual(t, "link count", len(block.Locks), len(block.Confirmations))
		entryCount += len(block.Confirmations)
	}
	roletest.RequireEqual(t, "confirmation count", entryCount, memberCount-1)
}

func TestWindowUnderOneCertificateIsNotAttached(t *testing.T) {
	r := startRelay(t, 4)
	links := r.BuildBatchLinks(r.roots[roletest.Sender], 6, evidence.MaxBodySize)
	r.HandleSubmit(roletest.Sender, &wire.Submit{Locks: r.CertifyChain(links...)})
	block := r.takeBlock()
	roletest.RequireBetween(t, "block size", len(wire.Append(nil, block)), 0, 1<<20)
	roletest.RequireElements(t, "confirmed links", listConfirmed(block), chain.GetTip(links).Digest)
}

func TestBulkSendersTakeTurnsAndSmallEntriesGoFirst(t *testing.T) {
	roletest.RequireEqual(t, "lead of a bulk sender", measureBulkLead(t, local.Never), 1)
}

// A sender whose link is in flight misses its turn, so the others take several.
func TestBulkSendersGetEqualSharesOfOverlappingBlocks(t *testing.T) {
	var violation error
	if lead := measureBulkLead(t, 0); lead > 1 {
		violation = fmt.Errorf("a bulk sender leads by %d batches, expected at most 1", lead)
	}
	knownbug.ExpectFailure(t, "K141", violation)
}

// measureBulkLead returns the most batches by which one sender is ahead of another. It requires that the small batch
// is in the first block, and that no sender takes more than one block between two batches of another.
func measureBulkLead(t *testing.T, congestedUntil time.Duration) (maxLead int) {
	t.Helper()
	const bulkSenderCount, batchCount = 3, 7
	r := startRelay(t, 5)
	r.pacer.congestedUntil = congestedUntil
	for sender := range bulkSenderCount {
		r.submit(r.buildBatches(sender+1, batchCount, evidence.MaxBodySize)...)
	}
	small := r.buildBatches(bulkSenderCount+1, 1, 1)[0]
	r.submit(small)
	// passedCounts[waiting][other] is the number of blocks with a batch of other since the last with one of waiting.
	counts, passedCounts := make([]int, bulkSenderCount+1), [bulkSenderCount][bulkSenderCount]int{}
	for _, block := range r.drainBlocks() {
		roletest.RequireBetween(t, "block size", len(wire.Append(nil, block)), 0, 1<<20)
		previous := slices.Clone(counts)
		for _, link := range block.Proposed {
			counts[link.Ready.Sender-1]++
		}
		for waiting := range bulkSenderCount {
			for other := range bulkSenderCount {
				if passed := &passedCounts[waiting][other]; counts[waiting] > previous[waiting] || counts[waiting] == batchCount {
					*passed = 0
				} else if counts[other] > previous[other] {
					*passed++
					roletest.RequireEqual(t, "count of blocks of another sender during a wait", *passed, 1)
				}
			}
		}
		roletest.RequireEqual(t, "small batch count", counts[bulkSenderCount], 1)
		maxLead = max(maxLead, slices.Max(counts[:bulkSenderCount])-slices.Min(counts[:bulkSenderCount]))
	}
	roletest.RequireElements(t, "batch counts", counts, batchCount, batchCount, batchCount, 1)
	return maxLead
}

func TestOneSendersQueueAndShareOfABlockAreBounded(t *testing.T) {
	r := startRelay(t, 4)
	r.submit(r.buildBatches(roletest.Sender, 2*wire.MaxSubmitEntryCount, 1)...)
	r.submit(r.buildBatches(roletest.Other, 20, evidence.MaxBodySize)...)
	roletest.RequireEqual(t, "count of queued entries", len(r.queue.senders[roletest.Sender].entries), wire.MaxSubmitEntryCount)
	roletest.RequireBetween(t, "queued bytes", r.queue.senders[roletest.Other].bytes, 1, r.Limits.WindowBytes)
	r.runFor(0)
	block := roletest.TakeSent[*wire.Block](r.Fixture)[0].Message
	roletest.RequireBetween(t, "entry count", len(block.Proposed), 1, chain.MaxBatchCount/2)
}

func TestBlockHasAtMostTheLargestNumberOfEntries(t *testing.T) {
	const batchCount = 4
	memberCount := evidence.MaxBlockEntryCount/batchCount + 1
	r := startRelay(t, memberCount)
	r.pacer.byteLimit = maxBlockBytes
	for sender, root := range r.roots {
		for head := root.GetHead(); head.LastSequence < batchCount; head.LastSequence++ {
			r.submit(r.SignBatch(sender, head, r.GetTime(), evidence.Content{}))
		}
	}
	blocks := r.drainBlocks()
	for _, block := range blocks {
		roletest.RequireEqual(t, "IsWellFormed", block.Header.IsWellFormed(), true)
	}
	roletest.RequireBetween(t, "item count of the first block", blocks[0].CountItems(), wire.MaxBlockItemCount-2, wire.MaxBlockItemCount)
	roletest.RequireEqual(t, "entry count", len(listEntries(blocks...)), memberCount*batchCount)
}

func TestSuccessorKeepsSubmissionsForItsTermAndConfirmsWhatIsLeft(t *testing.T) {
	r := newSuccessor(t, 4)
	batches := slices.Concat(r.buildBatches(roletest.Relay, 1, 1), r.buildBatches(roletest.Sender, 2, 1))
	r.submit(batches[0])
	r.StartTerm(false)
	r.submit(batches[1])
	r.ledger.AbsorbLinks(r.CertifyChain(r.BuildBatchLinks(r.roots[roletest.Other], 1, 1)...))
	r.requireNoBlock(time.Second)
	r.StartTerm(true)
	block := r.takeBlock()
	roletest.RequireElements(t, "entries", listEntries(block), batches[1])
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
			r.ObserveBlock(wire.NewBlock(r.Roster, relay, 0, wire.Items{}), false)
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
	r.submit(r.buildBatches(roletest.Sender, 1, 1)...)
	r.takeBlock()
	r.submit(r.buildBatches(roletest.Other, 1, 1)...)
	r.runFor(r.Member.Distance / 2)
	roletest.RequireSent[*wire.Block](r.Fixture, 1)
}

func TestBlockSizeFollowsTheTransferTime(t *testing.T) {
	r := startRelay(t, 31)
	for sender := 1; sender < len(r.roots); sender++ {
		r.submit(r.buildBatches(sender, 32, 8<<10)...)
	}
	r.runFor(0)
	runCycles := func(transferTime, syncTime time.Duration) (entryCount int) {
		for range 4 {
			block, arrival := roletest.TakeSent[*wire.Block](r.Fixture)[0].Message, r.GetTime().Add(transferTime)
			r.AdvanceTime(transferTime + syncTime)
			r.SetRetiring(true)
			for member := range r.GetQuorumSize() {
				r.voteAt(arrival, block, member)
			}
			r.runFor(r.Member.Timing.AnswerWindow / 4)
			r.verifyCertificate()
			r.SetRetiring(false)
			r.runFor(0)
			entryCount = len(block.Proposed)
		}
		return entryCount
	}
	slow := r.Limits.BlockLifetime / 2
	roletest.RequireBetween(t, "entry count with slow links", runCycles(slow, 0), 1, 2)
	roletest.RequireBetween(t, "entry count with fast links", runCycles(10*time.Millisecond, 0), 3, 100)
	roletest.RequireBetween(t, "entry count with slow disks", runCycles(10*time.Millisecond, slow), 10, 100)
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
		link = r.drainBlocks()[0].Proposed[0]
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
	roletest.RequireEqual(t, "bulk batch in the first block", slices.Contains(listEntries(blocks[0]), bulk), true)
	for index, block := range blocks {
		hasRepeatedSender := false
		for _, link := range block.Proposed {
			previous, isServed := lastBlocks[link.Ready.Sender]
			hasRepeatedSender, lastBlocks[link.Ready.Sender] = hasRepeatedSender || isServed && previous != index, index
		}
		if hasRepeatedSender {
			roletest.RequireEqual(t, "count of served senders", len(lastBlocks), memberCount)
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
	for member := range r.GetQuorumSize() {
		r.voteAt(r.GetTime(), block, member)
	}
	r.runFor(r.Limits.BlockLifetime / 8)
	r.verifyCertificate()
	r.submit(batches[1])
	r.requireNoBlock(r.Limits.BlockLifetime / 4)
	r.Member.Now.IsRoundOverdue = false
	r.takeBlock()
}

func TestFirstBlockIsSizedByThePredecessors(t *testing.T) {
	countEntries := func(observedCount int) int {
		r := newSuccessor(t, 4)
		items := wire.Items{Proposed: r.BuildBatchLinks(r.roots[roletest.Other], observedCount, chain.BulkBatchSize)}
		r.ObserveBlock(wire.NewBlock(r.Roster, roletest.Relay, 0, items), true)
		r.submit(r.buildBatches(roletest.Sender, 7, chain.BulkBatchSize)...)
		r.StartTerm(true)
		return len(listEntries(r.takeBlock()))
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

// No quorum accepts both items, and the votes arrive in descending order.
func TestCertificateCombinesVotesThatRejectDifferentItems(t *testing.T) {
	r := startRelay(t, 4)
	r.lock(r.buildLinks(roletest.Other, 1)...)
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
	roletest.RequireElements(t, "entries of the retry", listEntries(r.takeBlock()), listEntries(block)...)
}

func TestLockedBulkBatchesTakeNoSpaceInABlock(t *testing.T) {
	r := startRelay(t, 4)
	r.submit(r.buildBatches(roletest.Sender, 1, evidence.MaxBodySize)...)
	block := r.takeBlock()
	r.certify(block)
	r.submit(listEntries(block)...)
	roletest.RequireElements(t, "later entries", listEntries(r.drainBlocks()...))
}

func TestNewTermDoesNotWaitForTheLostBlockOfAnEarlierOne(t *testing.T) {
	r := startRelay(t, 4)
	batches := r.buildBatches(roletest.Sender, 1, 1)
	r.submit(batches...)
	r.takeBlock()
	r.StartTerm(false)
	r.StartTerm(true)
	r.submit(batches...)
	roletest.RequireElements(t, "entries", listEntries(r.takeBlock()), batches...)
}

func TestBlockWithoutVotesIsRetriedOnceItHasExpired(t *testing.T) {
	r := startRelay(t, 4)
	batches := r.buildBatches(roletest.Sender, 1, 1)
	r.submit(batches...)
	r.takeBlock()
	r.requireNoBlock(r.Member.Timing.RejoinWait - r.Member.Timing.TickInterval - time.Millisecond)
	roletest.RequireElements(t, "entries", listEntries(r.takeBlock()), batches...)
}
