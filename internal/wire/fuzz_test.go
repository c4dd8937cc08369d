package wire_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/election"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// newFixtures returns a map whose key is the result of IsTwoPhase.
func newFixtures() map[bool]*fixture {
	return map[bool]*fixture{true: newFixture(), false: newThreePhaseFixture()}
}

func FuzzDecode(f *testing.F) {
	groups := newFixtures()
	for isTwoPhase, group := range groups {
		for _, message := range group.listMessages() {
			f.Add(wire.Append(nil, message), isTwoPhase)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte, isTwoPhase bool) {
		group := groups[isTwoPhase]
		message, err := wire.Decode(group.Roster, 0, data)
		if err != nil {
			return
		}
		_ = wire.NewVerifier(group.Roster).Prepare(message).Run() // Either verdict is correct; a panic is not.
		encoded := wire.Append(nil, message)
		decoded, err := wire.Decode(group.Roster, 0, encoded)
		if err != nil || !bytes.Equal(wire.Append(nil, decoded), encoded) {
			t.Errorf("%x does not survive encoding and decoding (error %v)", data, err)
		}
	})
}

// FuzzStep gives an engine two messages of member 0, during or after its rejoin. It skips the
// verification, which no mutated signature would pass, and so plays a member that holds all keys.
func FuzzStep(f *testing.F) {
	groups := newFixtures()
	for isTwoPhase, group := range groups {
		messages := group.listMessages()
		for index, first := range messages {
			for _, second := range messages {
				f.Add(wire.Append(nil, first), wire.Append(nil, second), index%2 == 1, isTwoPhase)
			}
		}
	}
	f.Fuzz(func(t *testing.T, first, second []byte, isRejoined, isTwoPhase bool) {
		group := groups[isTwoPhase]
		member := startMember(t, group, isRejoined)
		for _, data := range [][]byte{first, second} {
			if message, err := wire.Decode(group.Roster, 0, data); err == nil {
				if answer, isAnswer := message.(*wire.Answer); isAnswer {
					answer.Nonce = member.nonce
				} else if reply, isReply := message.(*wire.LockReply); isReply {
					reply.Nonce = member.nonce
				}
				member.engine.Step(member.now, 0, message)
			}
			member.advanceTime(group.Limits.BlockLifetime / 8)
		}
	})
}

// The seeds of FuzzStep thus reach the voting rules.
func TestRejoinedEngineVotesOnlyInATwoPhaseEpoch(t *testing.T) {
	for isTwoPhase, group := range newFixtures() {
		member := startMember(t, group, true)
		for _, message := range group.listMessages() {
			member.engine.Step(member.now, 0, message)
		}
		if member.advanceTime(group.Limits.BlockLifetime / 8); (member.voteCount > 0) != isTwoPhase {
			t.Errorf("vote count is %d, and IsTwoPhase is %t", member.voteCount, isTwoPhase)
		}
	}
}

// member runs the engine of member 1, and requires every message that it sends to be decodable.
type member struct {
	t      *testing.T
	roster *evidence.Roster
	engine *broadcast.Engine
	now    broadcast.Now
	// nonce is that of the engine's last rejoin query.
	nonce     evidence.Digest
	voteCount int
}

func startMember(t *testing.T, group *fixture, isRejoined bool) *member {
	t.Helper()
	startTime := testTime.Add(-2 * group.Limits.BlockLifetime)
	now := broadcast.Now{Time: evidence.Interval{Earliest: startTime, Latest: startTime}, HasTime: true}
	config := broadcast.Config{
		Roster: group.Roster, Self: 1, Signer: group.NodeKeys[1], Lottery: election.NewLottery(group.Roster, 1, group.NodeKeys[1]),
	}
	m := &member{t: t, roster: group.Roster, now: now}
	m.engine = broadcast.NewEngine(config, make([]evidence.Head, 4), durable.Locks{}, now)
	peers := []int{0, 2, 3}
	for _, peer := range peers {
		m.engine.SetReachable(now, peer, true)
	}
	m.advanceTime(2 * group.Limits.BlockLifetime)
	if isRejoined {
		for _, peer := range peers {
			m.engine.Step(m.now, peer, &wire.Answer{Nonce: m.nonce, Report: wire.Report{Heights: make([]uint64, 4)}})
		}
	}
	if m.engine.IsRejoined() != isRejoined {
		t.Fatalf("IsRejoined is %t, expected %t", !isRejoined, isRejoined)
	}
	return m
}

func (m *member) advanceTime(duration time.Duration) {
	m.now.Counter += duration
	m.now.Time = evidence.Interval{Earliest: m.now.Time.Earliest.Add(duration), Latest: m.now.Time.Latest.Add(duration)}
	m.engine.Tick(m.now)
	for m.engine.HasWrite() {
		m.engine.TakeWrite(m.now, true)
		m.engine.ConfirmSync(m.now)
	}
	for _, envelope := range m.engine.TakeOutput().Messages {
		if _, isVote := envelope.Message.(*wire.Vote); isVote {
			m.voteCount++
		}
		if query, isQuery := envelope.Message.(*wire.Query); isQuery {
			m.nonce = query.Nonce
		}
		if _, err := wire.Decode(m.roster, 1, wire.Append(nil, envelope.Message)); err != nil {
			m.t.Errorf("the engine sends an invalid message: %v", err)
		}
	}
}
