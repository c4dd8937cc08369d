package fanout

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testroster"
)

// The members of these tests. buildBlockEnvelope's relay is member 0.
const (
	branchRelay, branchSelf = 0, 1
	firstPeer, secondPeer   = 2, 3
)

func newTestBranch() *Branch { return NewBranch(testroster.NewGroup(9).Roster, branchSelf) }

// requireTransfers compares the due transfers with expected: for each, its destination and then its replies' members.
func requireTransfers(t *testing.T, transfers []Transfer, expected ...[]int) {
	t.Helper()
	var actual [][]int
	for _, transfer := range transfers {
		members := []int{transfer.To}
		for _, reply := range transfer.Replies {
			members = append(members, reply.Member)
		}
		actual = append(actual, members)
	}
	if !slices.EqualFunc(actual, expected, slices.Equal) {
		t.Errorf("transfers are %v, expected %v", actual, expected)
	}
}

func TestForwarderSendsCompleteBundleAtOnce(t *testing.T) {
	branch, envelope := newTestBranch(), buildBlockEnvelope(0)
	branch.RecordEnvelope(0, branchRelay, envelope, []int{firstPeer, secondPeer})
	branch.SendReply(0, branchRelay, Reply{Member: branchSelf, Digest: envelope.Digest})
	branch.PassReply(0, firstPeer, branchRelay, Reply{Member: firstPeer, Digest: envelope.Digest})
	requireTransfers(t, branch.TakeTransfers(0))
	branch.PassReply(0, secondPeer, branchRelay, Reply{Member: secondPeer, Digest: envelope.Digest})
	requireTransfers(t, branch.TakeTransfers(0), []int{branchRelay, branchSelf, firstPeer, secondPeer})
}

func TestForwarderPassesOneReplyOfEachLeafWithoutWaitingForSilentOnes(t *testing.T) {
	const stranger = 4
	branch, envelope := newTestBranch(), buildBlockEnvelope(0)
	branch.RecordEnvelope(0, branchRelay, envelope, []int{firstPeer, secondPeer})
	// Each pair is a sender and the member that its reply names.
	pairs := [][2]int{{firstPeer, secondPeer}, {firstPeer, firstPeer}, {firstPeer, firstPeer}, {stranger, stranger}}
	for _, pair := range pairs {
		branch.PassReply(0, pair[0], branchRelay, Reply{Member: pair[1], Digest: envelope.Digest})
	}
	requireTransfers(t, branch.TakeTransfers(branch.GetDeadline()), []int{branchRelay, firstPeer})
}

func TestLeafRepliesThroughEachForwarderAndFinallyDirectly(t *testing.T) {
	branch, envelope := newTestBranch(), buildBlockEnvelope(0)
	if !branch.RecordEnvelope(0, firstPeer, envelope, nil) || branch.RecordEnvelope(0, secondPeer, envelope, nil) {
		t.Error("expected that only the first copy is new")
	}
	branch.SendReply(0, branchRelay, Reply{Member: branchSelf, Digest: envelope.Digest})
	requireTransfers(t, branch.TakeTransfers(0), []int{firstPeer, branchSelf}, []int{secondPeer, branchSelf})
	for replayer := firstPeer; replayer < 9; replayer++ {
		branch.RecordEnvelope(0, replayer, envelope, nil)
	}
	requireTransfers(t, branch.TakeTransfers(0), []int{secondPeer + 1, branchSelf}, []int{branchRelay, branchSelf})
}

func TestForgottenEnvelopeIsNotNew(t *testing.T) {
	branch := newTestBranch()
	for index := range maxFlightCount + 1 {
		branch.RecordEnvelope(0, firstPeer, buildBlockEnvelope(index), nil)
	}
	forgotten := buildBlockEnvelope(0)
	if branch.RecordEnvelope(0, firstPeer, forgotten, nil) {
		t.Error("a replayed envelope is new")
	}
	if branch.SendReply(0, branchRelay, Reply{Member: branchSelf, Digest: forgotten.Digest}) {
		t.Error("a reply has a route, expected that it must go directly")
	}
}

func TestDistributedRequestIsFollowedExactlyOnce(t *testing.T) {
	routes := []Route{{branchSelf, []int{firstPeer}, false}, {secondPeer, []int{branchSelf}, true}}
	branch, forward := newTestBranch(), &Forward{Routes: routes, Envelope: buildBlockEnvelope(0)}
	requireLeaves := func(expected ...int) {
		t.Helper()
		if leaves, _ := branch.RecordForward(0, forward); !slices.Equal(leaves, expected) {
			t.Fatalf("leaves are %v, expected %v", leaves, expected)
		}
	}
	// An earlier copy without routes must not suppress the request.
	branch.RecordEnvelope(0, secondPeer, forward.Envelope, nil)
	requireLeaves(firstPeer)
	for index := range 2 * maxFlightCount {
		branch.RecordEnvelope(0, secondPeer, buildBlockEnvelope(1+index), nil)
		requireLeaves()
	}
}
