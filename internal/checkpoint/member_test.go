package checkpoint

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

var startTime = evidence.Time(time.Date(2027, time.January, 6, 0, 0, 0, 0, time.UTC).UnixNano())

const (
	stepDuration = 10 * time.Millisecond
	clockError   = 3 * time.Millisecond
	// maxLag bounds the delay of a message, and how long after the first honest member another delivers a link.
	maxLag = 40 * time.Millisecond
)

// simulation runs a group whose first f members are faulty: they sign any statement or none, and run no protocol.
// Sender 0 adds a link of two bulletins at each step up to loadEnd.
type simulation struct {
	*testroster.Group
	t       *testing.T
	random  *rand.Rand
	members []*Member
	lags    []time.Duration
	// signsAnything selects what the faulty members do.
	signsAnything bool
	now, loadEnd  time.Duration
	// Until outrankedAt, each member holds a lock of the last sender that is never delivered. It has taken that at lockedAt.
	outrankedAt, lockedAt time.Duration
	inFlight              []flight
	messageCount          int
	// kept is indexed by member.
	kept [][]*evidence.Checkpoint
}

type flight struct {
	Transfer
	from      int
	arrivalAt time.Duration
}

func newSimulation(t *testing.T, memberCount int, seed uint64) *simulation {
	t.Helper()
	s := &simulation{
		Group: testroster.NewGroup(memberCount), t: t, random: rand.New(rand.NewPCG(seed, 0)), signsAnything: seed%2 == 0,
		now: time.Second, loadEnd: time.Hour, kept: make([][]*evidence.Checkpoint, memberCount),
	}
	for member := range memberCount {
		s.members = append(s.members, NewMember(s.Roster, member, s.NodeKeys[member], [32]byte{byte(seed), byte(member)}, nil))
		s.lags = append(s.lags, time.Duration(s.random.Int64N(int64(maxLag))))
	}
	return s
}

// computeLengths returns what the first honest member has delivered at instant.
func (s *simulation) computeLengths(instant time.Duration) []evidence.ChainLength {
	lengths, height := make([]evidence.ChainLength, len(s.members)), uint64(max(0, min(instant, s.loadEnd))/stepDuration)
	lengths[0] = evidence.ChainLength{Height: height, LastSequence: 2 * height}
	return lengths
}

func computeDigests(lengths []evidence.ChainLength) (digests []evidence.Digest) {
	for _, length := range lengths {
		digests = append(digests, evidence.Digest{byte(length.Height), byte(length.Height >> 8)})
	}
	return digests
}

// headsBelow has the simulated heads below its lengths.
type headsBelow []evidence.ChainLength

func (b headsBelow) Contains(sender int, head evidence.Position) bool {
	return head.Height < b[sender].Height && head.LastSequence == 2*head.Height &&
		head.Digest == computeDigests([]evidence.ChainLength{{Height: head.Height}})[0]
}

// getView gives locks as late as the protocol allows: only f+1 honest members have confirmed a delivered link.
func (s *simulation) getView(member int) *View {
	view := &View{
		Delivered: s.computeLengths(s.now - s.lags[member]),
		Time:      evidence.Interval{Earliest: startTime.Add(s.now - clockError), Latest: startTime.Add(s.now + clockError)},
	}
	view.Digests, view.PastHeads = computeDigests(view.Delivered), headsBelow(view.Delivered)
	view.ListLockedHeights = func(lockedBy evidence.Time) []uint64 {
		heights := make([]uint64, len(s.members))
		if heights[0] = view.Delivered[0].Height; member < s.GetQuorumSize() {
			heights[0] = max(heights[0], s.computeLengths(min(s.now, time.Duration(lockedBy-startTime)))[0].Height)
		}
		if s.now < s.outrankedAt && lockedBy >= startTime.Add(s.lockedAt) {
			heights[len(heights)-1] = 1
		}
		return heights
	}
	return view
}

func (s *simulation) sendTransfer(from int, transfer Transfer) {
	s.messageCount++
	s.inFlight = append(
		s.inFlight,
		flight{Transfer: transfer, from: from, arrivalAt: s.now + time.Duration(s.random.Int64N(int64(maxLag)))},
	)
}

func (s *simulation) receiveFlight(arrived flight) {
	if arrived.To >= s.GetFaultBound() {
		if _, err := s.members[arrived.To].HandleMessage(s.now, arrived.from, arrived.Data); err != nil {
			s.t.Fatalf("member %d rejects a message of member %d: %v", arrived.To, arrived.from, err)
		}
	} else if s.signsAnything && arrived.Data[0] == kindRequest {
		statement := s.ReadCheckpointStatement(evidence.NewReader(arrived.Data[1:]), true)
		signature := s.NodeKeys[arrived.To].Sign(s.BuildCheckpointMessage(&statement))
		s.sendTransfer(arrived.To, Transfer{To: arrived.from, Data: encodeSignature(&statement, signature)})
	}
}

func (s *simulation) runFor(duration time.Duration) {
	for end := s.now + duration; s.now < end; s.now += stepDuration {
		flights := s.inFlight
		s.inFlight = nil
		for _, next := range flights {
			if next.arrivalAt > s.now {
				s.inFlight = append(s.inFlight, next)
			} else {
				s.receiveFlight(next)
			}
		}
		for member := s.GetFaultBound(); member < len(s.members); member++ {
			s.members[member].Tick(s.now, s.getView(member))
			output := s.members[member].TakeOutput()
			for _, transfer := range output.Transfers {
				s.sendTransfer(member, transfer)
			}
			if output.Kept != nil {
				s.kept[member] = append(s.kept[member], output.Kept)
			}
		}
	}
}

func (s *simulation) isTrue(statement *evidence.CheckpointStatement) bool {
	return coversLengths(statement.Lengths, s.computeLengths(time.Duration(statement.Earliest-startTime))) &&
		coversLengths(s.computeLengths(time.Duration(statement.Latest-startTime)), statement.Lengths) &&
		slices.Equal(statement.Digests, computeDigests(statement.Lengths)) &&
		statement.Lengths[0].LastSequence == 2*statement.Lengths[0].Height
}

func (s *simulation) requireTrue(checkpoint *evidence.Checkpoint) {
	s.t.Helper()
	if checkpoint == nil || s.VerifyCheckpoint(checkpoint) != nil || !s.isTrue(&checkpoint.CheckpointStatement) {
		s.t.Fatalf("checkpoint is %+v, expected a true one with valid signatures", checkpoint)
	}
}

func TestDemandGivesTrueCheckpointUnderLoad(t *testing.T) {
	for seed := range uint64(12) {
		s := newSimulation(t, []int{1, 4, 6, 13}[seed/2%4], seed)
		collector := s.members[len(s.members)-1]
		for range 3 {
			demanded := startTime.Add(s.now + clockError)
			collector.Demand(demanded)
			s.runFor(time.Second)
			if s.requireTrue(collector.GetLatest()); collector.GetLatest().Earliest < demanded {
				t.Errorf("seed %d: Earliest is %s, expected at least %s", seed, collector.GetLatest().Earliest, demanded)
			}
		}
	}
}

func TestLockDelaysACheckpointOnlyUntilItIsOutranked(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.outrankedAt = s.now + time.Second
	collector := s.members[len(s.members)-1]
	collector.Demand(startTime.Add(s.now))
	if s.runFor(time.Second); collector.GetLatest() != nil {
		t.Fatalf("checkpoint is %+v, expected none that omits the lock", collector.GetLatest())
	}
	s.runFor(2 * time.Second) // The same collection is still in progress.
	s.requireTrue(collector.GetLatest())
}

func TestEachActivePeriodGetsOneCheckpointInLinearMessages(t *testing.T) {
	const memberCount, periodCount = 61, 3
	s := newSimulation(t, memberCount, 1)
	s.loadEnd = (periodCount-1)*Period - time.Second
	s.runFor((periodCount + 1) * Period)
	for member, kept := range s.kept[s.GetFaultBound():] {
		if len(kept) != periodCount {
			t.Fatalf("honest member %d keeps %d checkpoints, expected %d", member, len(kept), periodCount)
		}
		for _, checkpoint := range kept {
			s.requireTrue(checkpoint)
		}
	}
	if limit := 20 * memberCount * periodCount; s.messageCount > limit {
		t.Errorf("message count is %d, expected at most %d", s.messageCount, limit)
	}
}

// A faulty collector has f signatures, and proposes random statements near the truth.
func TestFalseStatementGetsNoQuorum(t *testing.T) {
	s, trueCount := newSimulation(t, 7, 1), 0
	drawInstant := func(base time.Duration) time.Duration {
		return base + time.Duration(s.random.IntN(30)-10)*stepDuration/2
	}
	for attempt := range 2000 {
		instants := []time.Duration{drawInstant(s.now), drawInstant(s.now + maxLag)}
		statement := &evidence.CheckpointStatement{
			Interval: evidence.Interval{Earliest: startTime.Add(slices.Min(instants)), Latest: startTime.Add(slices.Max(instants))},
			Lengths:  s.computeLengths(drawInstant(s.now)),
		}
		statement.Lengths[0].LastSequence += uint64(s.random.IntN(3)) - 1
		statement.Digests = computeDigests(statement.Lengths)
		statement.Digests[attempt%2][9] = byte(attempt % 5 / 4)
		for member := s.GetFaultBound(); member < len(s.members); member++ {
			s.receiveFlight(flight{Transfer: Transfer{To: member, Data: encodeRequest(statement)}})
		}
		signatureCount := s.GetFaultBound()
		for range 20 {
			s.runFor(stepDuration)
			s.inFlight = slices.DeleteFunc(s.inFlight, func(sent flight) bool {
				if sent.To == 0 && sent.Data[0] == kindSignature {
					signatureCount++
				}
				return sent.To == 0
			})
		}
		if signatureCount >= s.GetQuorumSize() {
			if trueCount++; !s.isTrue(statement) {
				t.Fatalf("false statement %+v has %d signatures", statement, signatureCount)
			}
		}
	}
	if trueCount == 0 {
		t.Error("no statement has a quorum, expected some")
	}
}

func TestMemberThatIsNotLiveSignsNothing(t *testing.T) {
	s := newSimulation(t, 4, 1)
	statement := &evidence.CheckpointStatement{Interval: evidence.Interval{Earliest: startTime, Latest: startTime.Add(time.Hour)}}
	statement.Lengths, statement.Digests = make([]evidence.ChainLength, 4), make([]evidence.Digest, 4)
	s.receiveFlight(flight{Transfer: Transfer{To: 1, Data: encodeRequest(statement)}})
	if s.members[1].Tick(s.now, nil); len(s.members[1].TakeOutput().Transfers) > 0 {
		t.Error("the member sends a message, expected none")
	}
}

func TestSurveyTakesTheLatestValidAnswer(t *testing.T) {
	group := testroster.NewGroup(7)
	sign := func(offset time.Duration, bulletinCount uint64) *evidence.Checkpoint {
		heads := make([]evidence.Head, 7)
		heads[0].LastSequence = bulletinCount
		return group.SignCheckpoint(evidence.Interval{Earliest: startTime.Add(offset), Latest: startTime.Add(offset)}, heads)
	}
	short, old, recent, forged := sign(0, 99), sign(0, 100), sign(time.Hour, 200), sign(2*time.Hour, 300)
	forged.Lengths[1].Height++
	for name, test := range map[string]struct {
		offered  []*evidence.Checkpoint
		wait     time.Duration
		expected *evidence.Checkpoint
		// largeCount peers have the threshold's bytes.
		largeCount int
	}{
		"few large bulletins":     {[]*evidence.Checkpoint{short, nil, short, nil}, 0, short, 3},
		"f claim a large history": {[]*evidence.Checkpoint{short, short, short, short}, 0, nil, 2},
		"quorum":                  {[]*evidence.Checkpoint{forged, recent, old, nil}, 0, recent, 0},
		"short history":           {[]*evidence.Checkpoint{short, nil, nil, nil}, 0, nil, 0},
		"one peer":                {[]*evidence.Checkpoint{old}, group.Limits.BlockLifetime, old, 0},
	} {
		asker := NewMember(group.Roster, 6, group.NodeKeys[6], [32]byte{}, nil)
		asker.StartSurvey(Threshold{BulletinCount: 100, HistoryBytes: 1 << 20})
		for peer, offered := range test.offered {
			if _, isComplete := asker.FinishSurvey(0); isComplete {
				t.Fatalf("%s: the survey is complete after %d answers", name, peer)
			}
			answerer := NewMember(group.Roster, peer, group.NodeKeys[peer], [32]byte{}, offered)
			if peer < test.largeCount {
				answerer.SetHistoryBytes(1 << 20)
			}
			asker.HandleConnection(peer)
			_, queryError := answerer.HandleMessage(0, 6, asker.TakeOutput().Transfers[0].Data)
			if _, err := asker.HandleMessage(
				0,
				peer,
				answerer.TakeOutput().Transfers[0].Data,
			); queryError != nil ||
				(err != nil) != (offered == forged) {
				t.Errorf("%s: errors of peer %d are %v and %v, expected one only for the forged answer", name, peer, queryError, err)
			}
		}
		if result, isComplete := asker.FinishSurvey(test.wait); !isComplete || fmt.Sprint(result.Checkpoint) != fmt.Sprint(test.expected) {
			t.Errorf("%s: result is %v and isComplete is %t, expected %v", name, result, isComplete, test.expected)
		}
	}
}

func FuzzHandleMessage(f *testing.F) {
	group := testroster.NewGroup(4)
	instant := evidence.Interval{Earliest: startTime, Latest: startTime}
	checkpoint := group.SignStatement(evidence.NewCheckpointStatement(instant, make([]evidence.Head, 4)))
	statement := &checkpoint.CheckpointStatement
	for _, data := range [][]byte{
		encodeRequest(statement), encodeSignature(statement, evidence.Signature{}),
		encodeAnnouncement(checkpoint), encodeQuery(Threshold{}), encodeAnswer(false, checkpoint),
	} {
		f.Add(data)
		f.Add(data[:len(data)-1])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		member := NewMember(group.Roster, 0, group.NodeKeys[0], [32]byte{}, nil)
		view := &View{Delivered: statement.Lengths, Time: statement.Interval}
		view.ListLockedHeights = func(evidence.Time) []uint64 { return make([]uint64, len(view.Delivered)) }
		view.Digests, view.PastHeads = statement.Digests, headsBelow(view.Delivered)
		member.StartSurvey(Threshold{})
		member.Demand(startTime)
		member.Tick(1, view)
		if len(data) > 0 {
			_, _ = member.HandleMessage(1, 1, data) // Most inputs are invalid.
		}
		if member.Tick(2, view); member.GetLatest() != nil && group.VerifyCheckpoint(member.GetLatest()) != nil {
			t.Error("the member has adopted an invalid checkpoint")
		}
	})
}
