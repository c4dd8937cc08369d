package epoch

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// rekeyedGroup has four members, of which the last three get a new key in successor.
type rekeyedGroup struct{ first, successor testroster.Epoch }

func newRekeyedGroup() rekeyedGroup {
	first := testroster.NewFirstEpoch(4)
	return rekeyedGroup{first, first.NewSuccessor(nil, []string{"node-1", "node-2", "node-3"})}
}

func (g rekeyedGroup) buildReport(members ...int) *Report {
	report := &Report{Successor: g.successor.File}
	for _, member := range members {
		message := BuildKeyStatementMessage(g.first.Roster, g.successor.Members[member].NodeKey)
		report.KeyStatements = append(report.KeyStatements, KeyStatement{Member: member, Signature: g.first.NodeKeys[member].Sign(message)})
	}
	return report
}

func (g rekeyedGroup) deliverMessage(t *testing.T, closer *Closer, from int, message Message) {
	t.Helper()
	decoded, err := NewDecoder(g.first.File).Decode(from, message.Append(nil))
	if err != nil {
		t.Fatal(err)
	}
	closer.Step(Now{}, from, decoded)
}

func TestMemberSealsOnlyIfEnoughHostsAreProvedToStay(t *testing.T) {
	g := newRekeyedGroup()
	terms := &evidence.ClosingTerms{Successor: g.successor.GetDigest(), Heads: make([]evidence.Position, 4)}
	for _, members := range [][]int{nil, {2}, {3, 1}} {
		report := g.buildReport(members...)
		proposal := &Proposal{Report: *report}
		proposal.Terms = terms
		for _, message := range []Message{report, proposal, &Answer{Report: report, Content: []byte{byte(wire.KindAnswer)}}} {
			closer := NewCloser(Config{RosterFile: g.first.File, Self: 1}, nil, Now{})
			next := NewCloser(Config{RosterFile: g.first.File}, nil, Now{})
			g.deliverMessage(t, closer, 0, message)
			g.deliverMessage(t, closer, 0, message)
			if closer.GetReport() != nil {
				g.deliverMessage(t, next, 1, closer.GetReport())
			}
			if expected := len(members) == 2; (closer.GetReport() != nil) != expected || (next.GetReport() != nil) != expected {
				t.Errorf("%T with the statements of %v gives the reports %v and %v, expected seals: %t",
					message, members, closer.GetReport(), next.GetReport(), expected)
			}
		}
	}
}

func TestKeyStatementsMustBeValidAndDistinct(t *testing.T) {
	g := newRekeyedGroup()
	forged := g.buildReport(1, 2)
	forged.KeyStatements[1].Signature = forged.KeyStatements[0].Signature
	for name, report := range map[string]*Report{"forged": forged, "repeated": g.buildReport(1, 1), "unchanged key": g.buildReport(0, 1)} {
		if _, err := NewDecoder(g.first.File).DecodeReport(report.Append(nil)); err == nil {
			t.Errorf("%s: the report is decoded, expected an error", name)
		}
	}
}

func TestSealsOfAnEarlierReleaseSpreadFromMoreThanFMembers(t *testing.T) {
	g := newRekeyedGroup()
	const countSize = 4
	data := g.buildReport().Append(nil)
	stored, err := NewDecoder(g.first.File).DecodeReport(data[:len(data)-countSize])
	if err != nil {
		t.Fatal(err)
	}
	closer := NewCloser(Config{RosterFile: g.first.File}, nil, Now{})
	g.deliverMessage(t, closer, 1, stored)
	if g.deliverMessage(t, closer, 2, stored); closer.GetReport() == nil {
		t.Error("the member is not sealed after the reports of f+1 members")
	}
	if !NewCloser(Config{RosterFile: g.first.File}, stored, Now{}).admitReport(1, stored) {
		t.Error("a sealed member refuses a report of its own successor")
	}
}

func TestSealOfAnEarlierReleaseSpreadsOnceItHasEnoughStatements(t *testing.T) {
	g := newRekeyedGroup()
	sealed := NewCloser(Config{RosterFile: g.first.File}, g.buildReport(), Now{})
	peer := NewCloser(Config{RosterFile: g.first.File, Self: 1}, nil, Now{})
	statements := g.buildReport(0, 1, 2).KeyStatements
	forged := KeyStatement{Member: 3, Signature: statements[1].Signature}
	for _, statement := range []KeyStatement{statements[0], statements[1], statements[1], forged} {
		sealed.AddKeyStatement(statement)
	}
	g.deliverMessage(t, peer, 0, sealed.GetReport())
	if nextKeys, _ := sealed.ListMissingKeys(); len(nextKeys) != 2 || peer.GetReport() != nil {
		t.Fatalf("one valid statement gives %d missing keys and the peer's report %v, expected 2 and nil", len(nextKeys), peer.GetReport())
	}
	sealed.AddKeyStatement(statements[2])
	g.deliverMessage(t, peer, 0, sealed.GetReport())
	if _, isProofMissing := sealed.ListMissingKeys(); isProofMissing || peer.GetReport() == nil {
		t.Errorf("two statements give isProofMissing %t and the peer's report %v, expected false and a seal",
			isProofMissing, peer.GetReport())
	}
}
