package byzantine

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/transport"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// falsifyLosses states the missing links of an honest member as its own, each range with a false digest or without a bulletin.
func falsifyLosses(m *member) {
	var honestLosses atomic.Pointer[[]evidence.Loss]
	m.actionKinds = []wire.Kind{}
	observeClosing(m, func(peer int, message epoch.Message) {
		status, isStatus := message.(*epoch.Status)
		if isStatus && !status.IsSearching && status.Heights != nil && slices.Contains(m.honest, peer) {
			honestLosses.Store(&status.MissingLinks)
		}
	})
	filterSentClosing(m, func(peer int, message epoch.Message) bool {
		status, isStatus := message.(*epoch.Status)
		if losses := honestLosses.Load(); isStatus && losses != nil {
			status.MissingLinks = slices.Clone(*losses)
			for index := range status.MissingLinks {
				if loss := &status.MissingLinks[index]; (m.seed+uint64(m.position))%2 == 0 {
					loss.LastSequence = loss.After.LastSequence
				} else {
					loss.After.Digest = evidence.Digest(bytes.Repeat([]byte{0xff}, len(evidence.Digest{})))
				}
				m.actionCount.Add(1)
			}
			m.transmit(peer, status.Append(nil))
		}
		return !isStatus
	})
}

// sendOversizedReport seals the honest members with the first f+1 loss statements, and with as many invented losses as a message holds.
func sendOversizedReport(m *member) {
	sendLossStatements(m, 0, func(statements []epoch.Statement) []byte {
		emptySize := len(m.encodeRecoveryReport(statements, 0))
		lossSize := len(m.encodeRecoveryReport(statements, 1)) - emptySize
		return m.encodeRecoveryReport(statements, (transport.MaxMessageSize-emptySize)/lossSize)
	})
}

// replayLossStatements seals the honest members with f+1 loss statements once no honest member has sent one for four block lifetimes.
func replayLossStatements(m *member) {
	sendLossStatements(m, 4*m.roster.Limits.BlockLifetime, func(statements []epoch.Statement) []byte {
		report := m.encodeRecoveryReport(statements, 0)
		for _, statement := range statements {
			m.sendBytes((*epoch.LossStatement)(&statement).Append(nil), m.honest...)
		}
		return report
	})
}

// sendLossStatements answers only the rejoin of one victim, as a restored member, until it has f+1 loss statements. The node gets none.
// From delay after the last honest one on, it sends each honest member the result of encode, every two seconds.
func sendLossStatements(m *member, delay time.Duration, encode func([]epoch.Statement) []byte) {
	const interval, repetitionInterval = 50 * time.Millisecond, 2 * time.Second
	var (
		mutex   sync.Mutex
		dueAt   time.Time
		hasSent atomic.Bool
	)
	own := epoch.Statement{Member: m.self, Signature: m.key.Sign(m.roster.AppendPrefix(nil, evidence.TagLossStatement))}
	statements := map[int]epoch.Statement{m.self: own}
	listStatements := func() (sorted []epoch.Statement, isDue bool) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, member := range slices.Sorted(maps.Keys(statements)) {
			sorted = append(sorted, statements[member])
		}
		return sorted, time.Now().After(dueAt)
	}
	m.actionKinds = []wire.Kind{}
	m.incoming = append(m.incoming, filterClosing(m, false, func(peer int, message epoch.Message) bool {
		statement, isStatement := message.(*epoch.LossStatement)
		if isStatement {
			mutex.Lock()
			defer mutex.Unlock()
			if statements[statement.Member] = epoch.Statement(*statement); slices.Contains(m.honest, peer) {
				dueAt = time.Now().Add(delay)
			}
		}
		return !isStatement
	}))
	filterSent(m, func(peer int, answer *wire.Answer) bool {
		if m.roster.IsRecovery() && answer.State != wire.VoterRestored {
			return true // A member that has missed the recovery still counts as restored, so f false answers would exceed the fault bound.
		}
		sorted, _ := listStatements()
		hasStatements := len(sorted) > m.roster.GetFaultBound()
		if falsified := *answer; !hasStatements && peer == m.victims[0] {
			falsified.State = wire.VoterRestored
			m.sendMessage(&falsified, peer)
		}
		return hasStatements && (delay > 0 || hasSent.Load())
	})
	var sentAt time.Time
	m.runPeriodically(interval, func(int) {
		m.sendBytes((*epoch.LossStatement)(&own).Append(nil), m.listFaultyPeers()...)
		if sorted, isDue := listStatements(); isDue && len(sorted) > m.roster.GetFaultBound() && time.Since(sentAt) > repetitionInterval {
			m.sendBytes(encode(sorted[:m.roster.GetFaultBound()+1]), m.honest...)
			m.actionCount.Add(1)
			sentAt = time.Now()
			hasSent.Store(true)
		}
	})
}

// encodeRecoveryReport returns a report whose self-successor has lossCount losses of one link each.
func (m *member) encodeRecoveryReport(statements []epoch.Statement, lossCount int) []byte {
	var recovery evidence.Recovery
	for height := range uint64(lossCount) {
		recovery.Losses = append(recovery.Losses, evidence.Loss{
			Epoch: m.roster.Epoch, Sender: m.roster.Members[m.self].Name, After: evidence.Position{Height: height}, LastHeight: height + 1,
		})
	}
	successor, err := m.settings.RosterFile.FindEpoch(m.roster.Epoch).NewSelfSuccessor(recovery)
	if err != nil {
		panic("byzantine: " + err.Error())
	}
	return (&epoch.Report{Successor: successor, Statements: statements}).Append(nil)
}
