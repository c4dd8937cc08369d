package fanout

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// fault is the behavior of the faulty members. A delay of Never drops the message.
type fault struct {
	name                    string
	forwardDelay, voteDelay time.Duration
	// servesMost limits forwardDelay to a third of the leaves.
	servesMost bool
}

// simulation runs the Tree of member 0 against a group in which f random members have one fault.
type simulation struct {
	fault
	tree     *Tree
	isFaulty []bool
	hopTime  time.Duration
	now      time.Duration
	// votes are on their way to the relay, earliest first.
	votes  []pendingVote
	blocks []sentBlock
}

type pendingVote struct {
	arrivesAt         time.Duration
	voter, blockIndex int
}

type sentBlock struct {
	sentAt time.Duration
	// receivedAt is indexed by member: when its first copy arrives.
	receivedAt []time.Duration
	// copyCount counts the copies that the relay itself sends.
	copyCount int
}

func newSimulation(roster *evidence.Roster, fault fault, seed uint64) *simulation {
	random, memberCount := rand.New(rand.NewPCG(seed, 0)), roster.GetMemberCount()
	s := &simulation{fault: fault, tree: NewTree(roster, 0, random), isFaulty: make([]bool, memberCount)}
	s.now, s.hopTime = time.Second, s.tree.slack/4
	for rank, index := range random.Perm(memberCount - 1) {
		s.isFaulty[1+index] = rank < roster.GetFaultBound()
		s.tree.SetReachable(1+index, true)
	}
	return s
}

func encodeBlockIndex(index int) (digest evidence.Digest) {
	binary.BigEndian.PutUint32(digest[:], uint32(index))
	return digest
}

func buildBlockEnvelope(index int) *Envelope {
	message := []byte{byte(wire.KindBlock)}
	return &Envelope{SentAt: evidence.Time(1 + index), Digest: encodeBlockIndex(index), Message: message}
}

// deliverCopy makes member receive and vote on a block after delay.
func (s *simulation) deliverCopy(blockIndex, member int, delay time.Duration) {
	receivedAt := &s.blocks[blockIndex].receivedAt[member]
	*receivedAt = min(*receivedAt, s.now+delay)
	if s.isFaulty[member] && s.voteDelay == Never {
		return
	} else if s.isFaulty[member] {
		delay += s.voteDelay
	}
	s.votes = append(s.votes, pendingVote{arrivesAt: s.now + delay + s.hopTime, voter: member, blockIndex: blockIndex})
}

func (s *simulation) sendBlock() {
	index := len(s.blocks)
	routes := s.tree.PlanRoutes(s.now, buildBlockEnvelope(index))
	receivedAt := slices.Repeat([]time.Duration{Never}, len(s.isFaulty))
	s.blocks = append(s.blocks, sentBlock{sentAt: s.now, receivedAt: receivedAt})
	s.followRoutes(index, routes)
}

func (s *simulation) followRoutes(index int, routes []Route) {
	if leaf, found := findRepeatedLeaf(routes, len(s.isFaulty)); found {
		panic(fmt.Sprintf("leaf %d occurs twice in the routes of block %d", leaf, index))
	}
	forward := &Forward{Routes: routes}
	serveLeaves := func(forwarder int, delay time.Duration) {
		if leaves, isForwarder := forward.GetLeaves(forwarder); isForwarder {
			s.deliverCopy(index, forwarder, delay)
			receive := func(leaf int, delay time.Duration) { s.deliverCopy(index, leaf, delay) }
			s.sendCopies(forwarder, leaves, delay, receive)
		}
	}
	for _, recipient := range ListRecipients(routes) {
		s.blocks[index].copyCount++
		serveLeaves(recipient, s.hopTime)
		s.sendCopies(recipient, forward.GetForwarders(recipient), s.hopTime, serveLeaves)
	}
}

// sendCopies calls receive for each of members that parent serves. delay is that of parent's own copy.
func (s *simulation) sendCopies(parent int, members []int, delay time.Duration, receive func(int, time.Duration)) {
	for _, member := range members {
		if !s.isFaulty[parent] || s.servesMost && member%3 != 0 {
			receive(member, delay+s.hopTime)
		} else if s.forwardDelay != Never {
			receive(member, delay+s.hopTime+s.forwardDelay)
		}
	}
}

// advanceHop passes one hopTime, in which votes arrive and overdue blocks are resent.
func (s *simulation) advanceHop() {
	s.now += s.hopTime
	slices.SortStableFunc(s.votes, func(a, b pendingVote) int { return cmp.Compare(a.arrivesAt, b.arrivesAt) })
	for ; len(s.votes) > 0 && s.votes[0].arrivesAt <= s.now; s.votes = s.votes[1:] {
		s.tree.RecordReply(s.now, s.votes[0].voter, encodeBlockIndex(s.votes[0].blockIndex))
	}
	if s.tree.GetDeadline() > s.now {
		return
	}
	for _, repair := range s.tree.TakeRepairs(s.now) {
		s.followRoutes(int(binary.BigEndian.Uint32(repair.Envelope.Digest[:])), repair.Routes)
	}
}

func (s *simulation) runBlocks(blockCount int) {
	const hopsPerBlock = 4
	for range blockCount {
		s.sendBlock()
		for range hopsPerBlock {
			s.advanceHop()
		}
	}
}

// getWorstDelay returns the longest time that block took to an honest member.
func (s *simulation) getWorstDelay(block sentBlock) (worst time.Duration) {
	for member := 1; member < len(s.isFaulty); member++ {
		if !s.isFaulty[member] {
			worst = max(worst, block.receivedAt[member]-block.sentAt)
		}
	}
	return worst
}

// checkConvergence requires that no honest member misses a block, and that in the end each
// gets its blocks without a repair while the relay sends at most maxCopyCount copies on average.
func (s *simulation) checkConvergence(t *testing.T, maxCopyCount int) {
	t.Helper()
	const blockCount, settledCount = 400, 2 * probeInterval
	s.runBlocks(blockCount)
	copyCount, treeDelay := 0, 2*s.hopTime
	if s.tree.distributors != nil {
		treeDelay += s.hopTime
	}
	for index, block := range s.blocks {
		maxDelay := time.Second
		if index >= blockCount-settledCount {
			maxDelay, copyCount = treeDelay, copyCount+block.copyCount
		}
		if delay := s.getWorstDelay(block); delay > maxDelay {
			t.Fatalf("block %d takes %s to an honest member, expected at most %s", index, delay, maxDelay)
		}
	}
	if mean := copyCount / settledCount; mean > maxCopyCount {
		t.Errorf("the relay sends %d copies of a block, expected at most %d", mean, maxCopyCount)
	}
}

func TestTreeConvergesDespiteFaultyThird(t *testing.T) {
	for _, memberCount := range []int{61, 301, 1000} {
		roster := testroster.NewGroup(memberCount).Roster
		tree := NewTree(roster, 0, rand.NewPCG(0, 0))
		lateDelay := 6 * tree.slack
		treeCopyCount := 2 * ComputeGroupSize(memberCount)
		for _, test := range []struct {
			fault
			maxCopyCount int
		}{
			{fault{"none", 0, 0, false}, tree.groupSize},
			{fault{"drop", Never, 0, false}, treeCopyCount},
			{fault{"drop for some", Never, 0, true}, treeCopyCount},
			{fault{"delay", lateDelay, 0, false}, treeCopyCount},
			{fault{"silence", Never, Never, false}, treeCopyCount},
			{fault{"late votes", 0, lateDelay, false}, treeCopyCount},
			{fault{"drop and late votes", Never, lateDelay, false}, treeCopyCount},
		} {
			for seed := range uint64(min(5, 1000/memberCount)) {
				t.Run(fmt.Sprintf("%d members/%s/seed %d", memberCount, test.name, seed), func(t *testing.T) {
					newSimulation(roster, test.fault, seed).checkConvergence(t, test.maxCopyCount)
				})
			}
		}
	}
}

func TestPlanReachesEachReachableMemberOnce(t *testing.T) {
	for _, memberCount := range []int{MinTreeMemberCount, 61, 1000} {
		tree := NewTree(testroster.NewGroup(memberCount).Roster, 0, rand.NewPCG(0, 0))
		var expected, actual []int
		for member := 1; member < memberCount; member += 2 {
			tree.SetReachable(member, true)
			expected = append(expected, member)
		}
		routes := tree.PlanRoutes(0, buildBlockEnvelope(0))
		for _, route := range routes {
			if !route.IsDistribution {
				actual = append(append(actual, route.Member), route.Leaves...)
			}
		}
		if slices.Sort(actual); !slices.Equal(actual, expected) {
			t.Errorf("routes of %d members reach %v, expected %v", memberCount, actual, expected)
		}
		if count := len(ListRecipients(routes)); count > tree.groupSize {
			t.Errorf("the relay of %d members sends %d copies, expected at most %d", memberCount, count, tree.groupSize)
		}
	}
}
