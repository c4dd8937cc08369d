package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/node"
)

// The kinds of package checkpoint.
const (
	kindRequest = iota + 112
	kindSignature
	kindAnnouncement
	kindQuery
	kindAnswer
)

// answerCheckpointMessage signs every statement, and offers the member's own checkpoint. It reports whether it has handled data.
func (m *member) answerCheckpointMessage(n *node.Node, peer int, data []byte) bool {
	switch reader := codec.NewReader(data[1:]); data[0] {
	case kindRequest:
		statement := n.GetRoster().ReadCheckpointStatement(reader, true)
		signature := n.GetSigner().Sign(n.GetRoster().BuildCheckpointMessage(&statement))
		m.sendData(append(codec.AppendUint64([]byte{kindSignature}, uint64(statement.Latest)), signature[:]...), peer)
		return true
	case kindSignature:
		latest, signed := evidence.Time(reader.ReadUint64()), evidence.MemberSignature{Member: peer}
		reader.ReadInto(signed.Signature[:])
		return offerValue(&m.signatures, latest, signed)
	case kindQuery:
		offered := m.offered.Load()
		if offered != nil {
			m.sendData(evidence.AppendCheckpoint([]byte{kindAnswer, 1, 1}, offered), peer)
		}
		return offered != nil
	}
	return false
}

// runCollector asks for statements that are true with the largest Latest, or that omit all links of a sender.
func (m *member) runCollector() {
	for range time.Tick(replyTimeout) {
		n := m.service.GetNode()
		now, hasTime := n.GetTimekeeper().GetInterval()
		// A witness fixes its heads at the first request, so a later one with the same Earliest covers them.
		for attempt, isFalse := 0, drawChance(3); hasTime && attempt < 2; attempt++ {
			interval := evidence.Interval{Earliest: now.Earliest, Latest: math.MaxInt64 - rand.N[evidence.Time](1e6)}
			statement := evidence.NewCheckpointStatement(interval, n.GetHistory().GetLastPart().Store.GetHeads())
			if isFalse {
				statement.Latest = now.Latest.Add(time.Second + rand.N(time.Second))
				sender := rand.IntN(len(statement.Lengths))
				statement.Lengths[sender], statement.Digests[sender] = evidence.ChainLength{}, evidence.Digest{}
			}
			m.collectCheckpoint(n, statement)
		}
	}
}

func (m *member) collectCheckpoint(n *node.Node, statement evidence.CheckpointStatement) {
	roster, peers := n.GetRoster(), listPeers(n)
	signatures := collectValues[evidence.MemberSignature](&m.signatures, statement.Latest, roster.GetQuorumSize()-1, func() {
		m.sendData(evidence.AppendCheckpointStatement([]byte{kindRequest}, &statement), peers...)
	})
	own := evidence.MemberSignature{Member: n.GetSelf(), Signature: n.GetSigner().Sign(roster.BuildCheckpointMessage(&statement))}
	if signatures = append(signatures, own); len(signatures) == roster.GetQuorumSize() {
		slices.SortFunc(signatures, func(a, b evidence.MemberSignature) int { return a.Member - b.Member })
		checkpoint := &evidence.Checkpoint{CheckpointStatement: statement, Signatures: signatures}
		m.offered.Store(checkpoint)
		m.sendData(evidence.AppendCheckpoint([]byte{kindAnnouncement}, checkpoint), peers...)
	}
}
