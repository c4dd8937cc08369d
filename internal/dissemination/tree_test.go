package dissemination

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// combineFaults applies envelopeFault to the envelopes for honest members, and receiptFault to receipts.
func combineFaults(envelopeFault, receiptFault fault) fault {
	return func(s *simulation, from, to int, data []byte) ([]byte, time.Duration) {
		switch kind := wire.Kind(data[0]); {
		case kind == KindEnvelope && !s.isFaulty(to):
			return envelopeFault(s, from, to, data)
		case kind == KindReceipt:
			return receiptFault(s, from, to, data)
		case kind == KindBundle && to != root:
			// A faulty member does not vote, so only the receipt of its reply matters.
			bundle, _ := DecodeBundle(s.roster, data)
			s.sendMessage(from, root, bundle.Replies[0].EncodeReceipt())
			return nil, 0
		}
		return data, 0
	}
}

func passMessage(_ *simulation, _, _ int, data []byte) ([]byte, time.Duration) { return data, 0 }

func dropMessage(*simulation, int, int, []byte) ([]byte, time.Duration) { return nil, 0 }

func delayMessage(s *simulation, _, _ int, data []byte) ([]byte, time.Duration) {
	return data, s.drawDuration(4 * voteTime)
}

func corruptMessage(s *simulation, _, _ int, data []byte) ([]byte, time.Duration) {
	data = bytes.Clone(data)
	data[len(data)-1-s.random.IntN(s.blockSize)] ^= 1 << s.random.IntN(8)
	return data, 0
}

func starveSomeMembers(_ *simulation, _, to int, data []byte) ([]byte, time.Duration) {
	if to%2 == 0 {
		return nil, 0
	}
	return data, 0
}

func dropRarely(s *simulation, _, _ int, data []byte) ([]byte, time.Duration) {
	if s.random.IntN(50) == 0 {
		return nil, 0
	}
	return data, 0
}

// confirmAtOnce has every faulty member confirm a message as soon as one of them has it.
func confirmAtOnce(s *simulation, _, to int, data []byte) ([]byte, time.Duration) {
	for member := range s.hosts {
		if s.isFaulty(member) {
			s.schedule(s.now+minDelay, func() { s.receiveMessage(member, to, data) })
		}
	}
	return nil, 0
}

// dropUnwatched passes the envelopes whose loss the root would notice at once.
func dropUnwatched(s *simulation, _, _ int, data []byte) ([]byte, time.Duration) {
	if envelope, _ := DecodeEnvelope(s.roster, data); envelope.DefersReceipt {
		return nil, 0
	}
	return data, 0
}

// affectBundles applies bundleFault to the votes that a faulty member has collected. It forwards every envelope in time.
func affectBundles(bundleFault fault) fault {
	return func(s *simulation, from, to int, data []byte) ([]byte, time.Duration) {
		if wire.Kind(data[0]) == KindBundle && to == root {
			return bundleFault(s, from, to, data)
		}
		return data, 0
	}
}

var faults = map[string]fault{
	"drop bundles":                 affectBundles(dropMessage),
	"delay bundles":                affectBundles(delayMessage),
	"drop":                         combineFaults(dropMessage, passMessage),
	"drop, with no receipts":       combineFaults(dropMessage, dropMessage),
	"delay":                        combineFaults(delayMessage, passMessage),
	"delay, with late receipts":    combineFaults(delayMessage, delayMessage),
	"corrupt, with early receipts": combineFaults(corruptMessage, confirmAtOnce),
	"drop if receipts wait":        combineFaults(dropUnwatched, passMessage),
	"starve some":                  combineFaults(starveSomeMembers, passMessage),
	"only frame the parents":       combineFaults(passMessage, dropMessage),
}

// The faulty members never vote, so a quorum needs every honest member. The tree starts without any knowledge.
func TestFaultyThirdDelaysOnlyAFewBlocks(t *testing.T) {
	const blockCount = 60
	for memberCount, seedCount := range map[int]uint64{61: 10, 301: 1, 1000: 1} {
		limit := newSimulation(t, memberCount, 0).sendBlocks(20).getQuantile(0.5) * 3 / 2
		shape := ComputeShape(memberCount)
		maxSlowCount, maxCopies := min(memberCount/6, blockCount/2), 3*float64(shape.Fanout)
		for name, applied := range faults {
			t.Run(fmt.Sprintf("%d/%s", memberCount, name), func(t *testing.T) {
				t.Parallel()
				for seed := range seedCount {
					s := newSimulation(t, memberCount, seed)
					s.corruptMembers(applied, 0)
					result := s.sendBlocks(blockCount)
					slowCount := result.countSlowBlocks(limit)
					t.Logf("seed %d: median %s, maximum %s, %d slow blocks, %.1f copies",
						seed, result.getQuantile(0.5), result.getQuantile(1), slowCount, result.rootCopies)
					if slowCount > maxSlowCount || result.rootCopies > maxCopies {
						t.Errorf("seed %d: %d blocks take over %s, with %.1f copies each, expected at most %d, with %.0f",
							seed, slowCount, limit, result.rootCopies, maxSlowCount, maxCopies)
					}
				}
			})
		}
	}
}

// Each loss moves an honest member for good, so forwarders that have earned trust can use it only once for each.
func TestRareLossesEnd(t *testing.T) {
	const blockCount, maxSlowCount = 1000, 50
	limit := newSimulation(t, 61, 0).sendBlocks(20).getQuantile(0.5) * 3 / 2
	for seed := range uint64(3) {
		s := newSimulation(t, 61, seed)
		s.corruptMembers(combineFaults(dropRarely, passMessage), 0)
		count := s.sendBlocks(blockCount).countSlowBlocks(limit)
		if t.Logf("seed %d: %d of %d blocks take over %s", seed, count, blockCount, limit); count > maxSlowCount {
			t.Errorf("seed %d: expected at most %d slow blocks", seed, maxSlowCount)
		}
	}
}

func TestTreeRecoversWhenAllItsForwardersAreFaulty(t *testing.T) {
	limit := newSimulation(t, 61, 0).sendBlocks(20).getQuantile(0.5) * 3 / 2
	// With late receipts the faulty members also compete to become children of the root.
	for index, receiptFault := range []fault{passMessage, delayMessage} {
		for seed := range uint64(5) {
			s := newSimulation(t, 61, seed)
			s.corruptMembers(combineFaults(dropMessage, receiptFault), 8)
			longest, slowCount := s.sendBlocks(100).getQuantile(1), s.sendBlocks(100).countSlowBlocks(limit)
			if longest > s.roster.Limits.BlockLifetime/3 || slowCount > 10 {
				t.Errorf("fault %d, seed %d: a block takes %s, and %d later ones over %s", index, seed, longest, slowCount, limit)
			}
		}
	}
}

func TestJitterAndOneEarlyReceiptCauseFewRepairs(t *testing.T) {
	const blockCount = 100
	s := newSimulation(t, 61, 1)
	s.meanJitter = 2 * time.Millisecond
	tree := s.hosts[root].tree
	for range blockCount {
		s.schedule(s.now, func() { s.receiveMessage(1, root, EncodeReceipt(tree.sequence, 0, root)) })
		s.sendBlocks(1)
	}
	if count := tree.GetRepairCount(); count > 5*blockCount {
		t.Errorf("%d blocks need %d repairs, expected at most 5 each", blockCount, count)
	}
}

func TestRootWithoutReceiptsRepairsOneMember(t *testing.T) {
	s := newSimulation(t, 61, 1)
	tree := s.hosts[root].tree
	tree.Broadcast(s.now, s.buildBlock(1))
	if tree.HandleTimer(tree.GetDeadline()); tree.GetRepairCount() != 1 {
		t.Errorf("the root sends %d repairs, expected 1", tree.GetRepairCount())
	}
}

func TestReceiptsLeaveWithTheVotesInSteadyState(t *testing.T) {
	const blockCount = 500
	// Members that confirm late keep moving, and so keep asking for receipts on arrival.
	for name, maxCount := range map[string]int{"": 60, "delay, with late receipts": 60 * blockCount / 10} {
		s := newSimulation(t, 61, 1)
		if name != "" {
			s.corruptMembers(faults[name], 0)
		}
		if s.sendBlocks(blockCount); s.promptCount > maxCount {
			t.Errorf("fault %q: %d receipts leave on arrival, expected at most %d", name, s.promptCount, maxCount)
		}
	}
}

func TestMemberThatDoesNotVoteStillConfirms(t *testing.T) {
	roster := getRoster(61)
	tree := NewTree(roster, 1, [32]byte{})
	for sequence, expected := range []int{0, 0, 0, 0, 0, 0, 0, maxDeferredCount} {
		data := EncodeEnvelope(&Envelope{Sequence: uint64(sequence), DefersReceipt: true, Message: []byte{byte(wire.KindBlock)}})
		if _, err := handleData(roster, tree, 0, root, data); err != nil || len(tree.TakeTransfers()) != expected {
			t.Fatalf("block %d causes error %v, or another number of receipts than %d", sequence, err, expected)
		}
	}
}

func TestHealthyRootSendsOnlyToItsChildren(t *testing.T) {
	for memberCount, expected := range map[int]Shape{24: {2, 5}, 61: {2, 8}, 485: {2, 22}, 486: {3, 8}, 1001: {3, 10}} {
		if shape := ComputeShape(memberCount); shape != expected {
			t.Errorf("shape of %d members is %+v, expected %+v", memberCount, shape, expected)
		}
		s := newSimulation(t, memberCount, 1)
		if copies := s.sendBlocks(10).rootCopies; copies != float64(expected.Fanout) {
			t.Errorf("the root of %d members sends %.1f copies, expected %d", memberCount, copies, expected.Fanout)
		}
		s.runFor(time.Second)
		for member, h := range s.hosts[1:] {
			if len(h.hasBlockByNumber) != 10 || h.copyCount > 10*expected.getMaxChildCount() {
				t.Fatalf("member %d has %d blocks and sends %d copies", member+1, len(h.hasBlockByNumber), h.copyCount)
			}
		}
	}
}

func TestSmallGroupSendsPlainMessages(t *testing.T) {
	s := newSimulation(t, 23, 1)
	if copies := s.sendBlocks(3).rootCopies; copies != 0 || s.hosts[root].tree.GetDeadline() != Never {
		t.Errorf("the root sends %.1f envelopes a block or has a deadline, expected neither", copies)
	}
}

func TestMembersMoveToAForwarderOnTheirWay(t *testing.T) {
	// In a random tree 12 members get blocks through a third site.
	const seedCount, maxDetourCount, maxMoveCount = 10, 30, 150
	detourCount, moveCount := 0, 0
	for seed := range uint64(seedCount) {
		s := newSimulation(t, 61, seed)
		s.siteDelay = 7500 * time.Microsecond
		s.sendBlocks(400)
		before := slices.Clone(s.hosts[root].tree.topology.vertices)
		s.sendBlocks(20)
		for member, vertex := range s.hosts[root].tree.topology.vertices {
			if vertex.parent != before[member].parent {
				moveCount++
			}
			if member%3 != root && vertex.parent > root && vertex.parent%3 != root && vertex.parent%3 != member%3 {
				detourCount++
			}
		}
	}
	if t.Logf("%d detours, %d recent moves", detourCount, moveCount); detourCount > maxDetourCount || moveCount > maxMoveCount {
		t.Errorf("expected at most %d detours and %d recent moves in %d trees", maxDetourCount, maxMoveCount, seedCount)
	}
}

func TestSlowUplinksCauseFewRepairs(t *testing.T) {
	s := newSimulation(t, 61, 1)
	s.sendBlocks(20)
	s.byteTime = time.Microsecond
	// The root's copies of the first block take longer than the greatest timeout.
	s.blockSize = 128 << 10
	s.sendBlocks(1)
	s.runFor(time.Minute)
	firstCount := s.hosts[root].tree.GetRepairCount()
	s.blockSize = 32 << 10
	if copies := s.sendBlocks(30).rootCopies; firstCount > 8 || copies > 14 {
		t.Errorf("the root sends %d repairs and then %.1f copies of a block, expected at most 8 and 14", firstCount, copies)
	}
}

func TestBlocksArriveWhenNoForwarderWorks(t *testing.T) {
	s := newSimulation(t, 61, 1)
	s.sendBlocks(1)
	for _, h := range s.hosts[1:] {
		// Without the key every forwarded copy is invalid.
		h.tree.peers[root].key = nil
	}
	s.sendBlocks(20)
}

func TestRestartedMembersGetNewKeys(t *testing.T) {
	s := newSimulation(t, 61, 1)
	s.sendBlocks(5)
	s.runFor(time.Second)
	for member, h := range s.hosts {
		h.tree = NewTree(s.roster, member, [32]byte{31: byte(member)})
		for peer := 1; peer < len(s.hosts); peer++ {
			if member == root || member == peer {
				s.connectToRoot(peer)
			}
		}
		s.runFor(time.Second)
		if copies := s.sendBlocks(1).rootCopies; copies != 8 {
			t.Fatalf("the root sends %.0f copies after the restart of member %d, expected 8", copies, member)
		}
		s.runFor(time.Second)
	}
}

// captureEnvelope returns a new envelope of the root that has routes, and the first of them.
func (s *simulation) captureEnvelope() ([]byte, Route) {
	s.t.Helper()
	s.hosts[root].tree.Broadcast(s.now, s.buildBlock(1))
	copies := s.hosts[root].tree.TakeTransfers()[:s.hosts[root].tree.shape.Fanout]
	data := slices.MaxFunc(copies, func(a, b Transfer) int { return len(a.Data) - len(b.Data) }).Data
	envelope, err := DecodeEnvelope(s.roster, data)
	if err != nil {
		s.t.Fatal(err)
	}
	return data, envelope.Routes[0]
}

func TestLeafTakesOnlyAuthenticEnvelopeFromItsParentOnce(t *testing.T) {
	s := newSimulation(t, 61, 1)
	data, route := s.captureEnvelope()
	leaf := s.hosts[route.Member].tree
	isTaken := func(from int, data []byte) bool {
		arrival, _ := handleData(s.roster, leaf, s.now, from, data)
		return arrival != nil
	}
	envelope, _ := DecodeEnvelope(s.roster, data)
	otherTagsEnd := len(data) - len(envelope.Message)
	for index := 1; index < len(data); index++ {
		altered := bytes.Clone(data)
		altered[index] ^= 1
		isOtherTag := index < otherTagsEnd && index >= otherTagsEnd-(len(envelope.Routes)-1)*len(route.Tag)
		// An envelope that names its sender as the root counts against that sender.
		if parsed, err := DecodeEnvelope(s.roster, altered); !isOtherTag && (err != nil || parsed.Root != route.Parent) &&
			isTaken(route.Parent, altered) {
			t.Fatalf("the leaf takes an envelope that is altered at byte %d", index)
		}
	}
	if isTaken(envelope.Routes[1].Member, data) || !isTaken(route.Parent, data) || isTaken(route.Parent, data) {
		t.Error("the leaf takes the envelope from another member, not from its parent, or twice")
	}
	for _, member := range []int{root, route.Member} {
		s.hosts[member].tree = NewTree(s.roster, member, [32]byte{31: 1})
		s.connectToRoot(route.Member)
		s.runFor(time.Second)
		if leaf = s.hosts[route.Member].tree; isTaken(route.Parent, data) {
			t.Errorf("the leaf takes a recorded envelope after the restart of member %d", member)
		}
	}
}

func TestReplayWindow(t *testing.T) {
	var window replayWindow
	for _, step := range []struct {
		sequence        uint64
		isUnused, isNew bool
	}{
		{1000, true, true}, {1002, true, true}, {1001, true, true}, {1001, false, false}, {1065, true, true},
		{1002, false, false}, {1003, true, true}, {1001, false, true}, {1002, true, true},
	} {
		isUnused, isNew := window.isUnused(step.sequence), window.markUsed(step.sequence)
		if isUnused != step.isUnused || isNew != step.isNew {
			t.Errorf("isUnused is %t and markUsed is %t, expected %+v", isUnused, isNew, step)
		}
	}
}

func TestDecodeEnvelopeRejectsAmplification(t *testing.T) {
	roster, block := getRoster(61), []byte{byte(wire.KindBlock)}
	var wide []Route
	for member := range ComputeShape(61).getMaxChildCount() + 1 {
		wide = append(wide, Route{Member: 2 + member, Parent: 1})
	}
	for name, envelope := range map[string]*Envelope{
		"too many children": {Routes: wide, Message: block},
		"repeated member":   {Routes: slices.Repeat(wide[:1], 2), Message: block},
		"own parent":        {Routes: []Route{{Member: 1, Parent: 1}}, Message: block},
		"unknown member":    {Routes: []Route{{Member: 61}}, Message: block},
		"no message":        {},
		"nested envelope":   {Message: EncodeEnvelope(&Envelope{Message: block})},
		"vote":              {Message: []byte{byte(wire.KindVote)}},
	} {
		if _, err := DecodeEnvelope(roster, EncodeEnvelope(envelope)); err == nil {
			t.Errorf("%s: DecodeEnvelope returns no error", name)
		}
	}
}

// The message is handled on the forwarder's connection, even while its root is paused. Only these kinds have their own budgets.
func TestEnvelopeHasOnlyBlocksCertificatesAndTimeMessages(t *testing.T) {
	const firstTimeKind, lastTimeKind = 32, 63
	for value := range 256 {
		kind := wire.Kind(value)
		isExpected := kind == wire.KindBlock || kind == wire.KindCertificate || kind == wire.KindPollCertificate ||
			kind == wire.KindTermCertificate || firstTimeKind <= kind && kind <= lastTimeKind
		if _, err := DecodeEnvelope(getRoster(61), EncodeEnvelope(&Envelope{Message: []byte{byte(kind)}})); (err == nil) != isExpected {
			t.Errorf("kind %d gives error %v, expected validity %t", kind, err, isExpected)
		}
	}
}

func FuzzHandleMessage(f *testing.F) {
	roster := getRoster(25)
	f.Add(EncodeEnvelope(&Envelope{Root: 1, Routes: []Route{{Member: 2}}, Message: []byte{byte(wire.KindBlock)}}))
	f.Add(EncodeReceipt(1, 0, 0))
	f.Add(appendKeyShare(nil, [32]byte{}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) == 0 {
			return
		}
		if arrival, err := handleData(roster, NewTree(roster, 0, [32]byte{}), 0, 1, data); arrival != nil &&
			(err != nil || arrival.Root != 1 || !bytes.Equal(EncodeEnvelope(arrival.Envelope), data)) {
			t.Errorf("the tree takes %+v with error %v from member 1", arrival.Envelope, err)
		}
	})
}

func TestReceiptsThatClaimNoTransitTimeDoNotUnsettleTheTree(t *testing.T) {
	claimNoTransitTime := func(s *simulation, from, _ int, data []byte) ([]byte, time.Duration) {
		message, err := ParseMessage(s.roster, from, data)
		if err != nil || message.kind != KindReceipt {
			return nil, 0
		}
		return EncodeReceipt(message.receipt.sequence, time.Hour, message.receipt.source), 0
	}
	const blockCount, maxMoveCount = 20, 250
	s := newSimulation(t, 101, 1)
	s.blockSize, s.byteTime = 200<<10, 5*time.Nanosecond
	s.corruptMembers(claimNoTransitTime, 0)
	s.sendBlocks(10)
	vertices, moveCount := s.hosts[root].tree.topology.vertices, 0
	for range blockCount {
		previous := slices.Clone(vertices)
		s.sendBlocks(1)
		for member := range vertices {
			if !s.isFaulty(member) && vertices[member].parent != previous[member].parent {
				moveCount++
			}
		}
	}
	if moveCount > maxMoveCount {
		t.Errorf("honest members moved %d times in %d blocks, expected at most %d", moveCount, blockCount, maxMoveCount)
	}
}
