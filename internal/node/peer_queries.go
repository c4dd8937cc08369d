package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/admission"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/repair"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The messages of a single question to a connected peer. Each starts: kind u8 | nonce u64.
const (
	kindPeerReply       wire.Kind = 150 // the answer
	kindHostReportQuery wire.Kind = 151 // The answer is a hostReport.
	kindPossessionQuery wire.Kind = 152 // See repair.Query.
	kindAddressQuery    wire.Kind = 153 // See package addressbook.
	kindUpgradeQuery    wire.Kind = 154 // The answer is a reconfig.UpgradeReport.
)

func isPeerQueryKind(kind wire.Kind) bool { return kindPeerReply <= kind && kind <= kindUpgradeQuery }

// peerQueries matches the replies of peers with the calls that wait for them.
type peerQueries struct {
	node *Node
	// pending maps a queryKey to a chan []byte of capacity 1.
	pending sync.Map
	// supplier answers the queries that need the disk.
	supplier *supplier
}

type queryKey struct {
	peer  int
	nonce uint64
}

// fetchAnswer returns nil if peer is not connected, or does not reply within a block lifetime.
func (q *peerQueries) fetchAnswer(ctx context.Context, peer int, kind wire.Kind, arguments []byte) []byte {
	ctx, cancel := context.WithTimeout(ctx, q.node.roster.Limits.BlockLifetime)
	defer cancel()
	key, answers := queryKey{peer: peer, nonce: rand.Uint64()}, make(chan []byte, 1)
	q.pending.Store(key, answers)
	defer q.pending.Delete(key)
	if !q.node.network.IsReachable(peer) || !q.node.send(peer, encodePeerQuery(kind, key.nonce, arguments)) {
		return nil
	}
	answer, _ := wait.ForValue(ctx, answers)
	return answer
}

func encodePeerQuery(kind wire.Kind, nonce uint64, content []byte) []byte {
	return append(codec.AppendUint64([]byte{byte(kind)}, nonce), content...)
}

func (q *peerQueries) handleMessage(peer int, data []byte) (err error) {
	kind, reader := wire.Kind(data[0]), codec.NewReader(data[1:])
	var work admission.Work
	defer q.node.inboxes.updateBudgets(func(budgets *admission.Controller, now time.Duration) {
		work.IsInvalid = err != nil
		budgets.ChargeMessage(now, peer, kind, len(data), work)
	})
	nonce := reader.ReadUint64()
	var answer []byte
	switch kind {
	case kindPeerReply:
		if answers, isPending := q.pending.LoadAndDelete(queryKey{peer: peer, nonce: nonce}); isPending {
			answers.(chan []byte) <- slices.Clone(reader.GetRemaining())
		}
		return nil
	case kindHostReportQuery:
		if err = reader.Finish(); err == nil {
			answer, work.SignatureCount = new(q.node.buildHostReport()).encode(), hostReportSignatureCount
		}
	case kindUpgradeQuery:
		if err = reader.Finish(); err == nil {
			answer, work.SignatureCount = q.node.buildUpgradeReport().Encode(), hostReportSignatureCount
		}
	case kindAddressQuery:
		answer, err = q.node.addresses.BuildAnswer(reader, q.node.network.IsReachable)
	default:
		request := possessionRequest{nonce: nonce, node: q.node}
		if request.Query, err = repair.ParseQuery(reader, q.node.history.ListParts()); err == nil {
			q.supplier.enqueueFetch(peer, request)
		}
		return err
	}
	if err == nil {
		q.node.send(peer, encodePeerQuery(kindPeerReply, nonce, answer))
	}
	return err
}
