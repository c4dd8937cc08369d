package dissemination

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestRootOfALargeGroupGetsVotesInBundles(t *testing.T) {
	t.Parallel()
	const memberCount, blockCount = 1000, 10
	s := newSimulation(t, memberCount, 0)
	s.hosts[root].receivedCount = 0
	s.sendBlocks(blockCount)
	if count := s.hosts[root].receivedCount / blockCount; count > memberCount/5 {
		t.Errorf("the root gets %d messages for each block, expected at most %d", count, memberCount/5)
	}
	s.hosts[root].receivedCount = 0
	s.hosts[root].tree.Broadcast(s.now, []byte{byte(wire.KindCertificate), 0})
	s.applyEffects(root)
	s.runFor(time.Second)
	if count, tree := s.hosts[root].receivedCount, s.hosts[root].tree; count > memberCount/5 || tree.GetRepairCount() > 0 {
		t.Errorf("a certificate causes %d messages and %d repairs, expected up to %d and 0", count, tree.GetRepairCount(), memberCount/5)
	}
}

// The faulty collectors alter one reply of each bundle, which moves only that member. The faulty members never vote.
func TestLossesOfSingleRepliesAreShortAndEnd(t *testing.T) {
	t.Parallel()
	const memberCount = 1000
	usual := newSimulation(t, memberCount, 0).sendBlocks(20).getQuantile(0.5)
	s := newSimulation(t, memberCount, 0)
	s.corruptMembers(affectBundles(corruptMessage), 0)
	longest, slowCount := s.sendBlocks(80).getQuantile(1), s.sendBlocks(20).countSlowBlocks(usual*3/2)
	if longest > 3*usual || slowCount > 1 {
		t.Errorf("a block takes %s, and %d later ones are slow, expected at most %s and 1", longest, slowCount, 3*usual)
	}
}

// voteFixture has one block under way, which leaf has from collector. reply is the message with which leaf has voted.
type voteFixture struct {
	*simulation
	collector, leaf int
	reply           []byte
}

var testVote = []byte{byte(wire.KindVote), 1, 2, 3}

func newVoteFixture(t *testing.T) *voteFixture {
	t.Helper()
	f := &voteFixture{simulation: newSimulation(t, evidence.MaxSmallGroupSize+1, 0)}
	f.hosts[root].tree.Broadcast(f.now, f.buildBlock(1))
	sent := f.hosts[root].tree.TakeTransfers()[0]
	f.collector, f.leaf = sent.To, f.passData(root, sent.To, sent.Data).Children[0]
	f.passData(f.collector, f.leaf, sent.Data)
	f.hosts[f.leaf].tree.SendVote(f.now, root, testVote)
	transfers := f.hosts[f.leaf].tree.TakeTransfers()
	if len(transfers) != 1 || transfers[0].To != f.collector {
		t.Fatalf("the leaf sends %v, expected one message to member %d", transfers, f.collector)
	}
	f.reply = transfers[0].Data
	return f
}

func (f *voteFixture) passData(from, to int, data []byte) *Arrival {
	arrival, _ := handleData(f.roster, f.hosts[to].tree, f.now, from, data)
	return arrival
}

func (f *voteFixture) passBundle(data []byte) []Reply {
	f.passData(f.collector, root, data)
	replies, _ := f.hosts[root].tree.TakeReplies()
	return replies
}

func TestRootTakesOnlyAnAuthenticReplyOnce(t *testing.T) {
	t.Parallel()
	f := newVoteFixture(t)
	for index := range f.reply {
		altered := bytes.Clone(f.reply)
		if altered[index] ^= 1; index > 0 && len(f.passBundle(altered)) > 0 {
			t.Errorf("the root takes a reply whose byte %d is altered", index)
		}
	}
	if replies := f.passBundle(f.reply); len(replies) != 1 || replies[0].Member != f.leaf || !bytes.Equal(replies[0].Vote, testVote) {
		t.Fatalf("the root takes %+v, expected the vote of member %d", replies, f.leaf)
	}
	if replies := f.passBundle(f.reply); len(replies) > 0 {
		t.Errorf("the root takes %+v again", replies)
	}
}

func TestCollectorPassesOnOneReplyOfEachMemberBelowIt(t *testing.T) {
	t.Parallel()
	f := newVoteFixture(t)
	tree := f.hosts[f.collector].tree
	foreign, _ := DecodeBundle(f.roster, f.reply)
	foreign.Replies[0].Member = f.hosts[root].tree.topology.listBranches()[1].member
	f.now += 160 * time.Millisecond
	f.passData(foreign.Replies[0].Member, f.collector, f.reply)
	f.passData(foreign.Replies[0].Member, f.collector, EncodeBundle(foreign))
	if deadline := tree.GetDeadline(); deadline != Never {
		t.Fatalf("deadline is %s after the replies of another branch, expected none", deadline)
	}
	f.passData(f.leaf, f.collector, f.reply)
	f.passData(f.leaf, f.collector, f.reply)
	if delay := tree.GetDeadline() - f.now; delay != 10*time.Millisecond {
		t.Fatalf("the reply waits for %s, expected 10ms", delay)
	}
	tree.HandleTimer(tree.GetDeadline())
	if transfers := tree.TakeTransfers(); len(transfers) != 1 || transfers[0].To != root || !bytes.Equal(transfers[0].Data, f.reply) {
		t.Errorf("the collector sends %v, expected one bundle with the reply", transfers)
	}
}

func TestRepairMakesAMemberRepeatItsVoteDirectly(t *testing.T) {
	t.Parallel()
	f := newVoteFixture(t)
	repair := EncodeEnvelope(&Envelope{Root: root, Sequence: f.hosts[root].tree.sequence, Message: f.buildBlock(1)})
	expected := [][]byte{EncodeReceipt(f.hosts[root].tree.sequence, 0, root), testVote}
	for range 2 {
		f.passData(root, f.leaf, repair)
		transfers := f.hosts[f.leaf].tree.TakeTransfers()
		isExpected := func(sent Transfer, data []byte) bool { return sent.To == root && bytes.Equal(sent.Data, data) }
		if !slices.EqualFunc(transfers, expected, isExpected) {
			t.Fatalf("the leaf sends %v, expected %v to the root", transfers, expected)
		}
		expected = nil
	}
}

func TestBundleHasOnlyVotes(t *testing.T) {
	t.Parallel()
	roster := getRoster(evidence.MaxSmallGroupSize + 1)
	longest := &wire.Vote{}
	longest.Vote.Reject(evidence.MaxBlockEntryCount - 1)
	for vote, isValid := range map[*[]byte]bool{
		new(wire.Append(nil, longest)): true, {}: true, {byte(wire.KindSubmit)}: false, new(bytes.Repeat(testVote, maxVoteSize)): false,
	} {
		data := EncodeBundle(&Bundle{Replies: []Reply{{Member: 1, Vote: *vote}}})
		if _, err := DecodeBundle(roster, data); (err == nil) != isValid || len(data) != 7+ReplyOverhead+len(*vote) {
			t.Errorf("a bundle of %d bytes with the vote %x gives the error %v", len(data), *vote, err)
		}
	}
}
