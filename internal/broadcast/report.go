package broadcast

import (
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxReportsPerTick bounds the queries that get a report of their own between two maintenance ticks.
// The others share one, because each report reads all n streams.
const maxReportsPerTick = 4

// queries is the state of the peers' rejoin queries since the last maintenance tick.
type queries struct {
	reportCount int
	// waitingNonces holds the nonce of each peer's last query without an answer. It may be nil.
	waitingNonces map[int]evidence.Digest
}

// hasWaited reports whether every block that this member voted on before its start has
// expired. Only then does the node report its state to others, or ask for theirs.
func (e *Engine) hasWaited() bool { return e.now.Counter >= e.rejoin.waitEnd }

func (s *stream) summarize() wire.Summary {
	summary := wire.Summary{Height: s.head.Height, Fork: s.fork}
	if s.promise > s.head.Incarnation {
		summary.Promises = s.promisedOpenings
	}
	for _, tip := range s.getTips() {
		summary.Tips = append(summary.Tips, wire.Tip{Height: tip.Ready.Height, Digest: tip.Ready.Digest})
	}
	for _, lock := range s.echoLocks {
		summary.EchoLocks = append(summary.EchoLocks, lock.StripPayload())
	}
	return summary
}

func (e *Engine) handleQuery(peer int, query *wire.Query) {
	queries := &e.queries
	if e.hasWaited() && queries.reportCount < maxReportsPerTick {
		queries.reportCount++
		e.sendAnswer(peer, query.Nonce, e.buildReport())
		return
	}
	if queries.waitingNonces == nil {
		queries.waitingNonces = map[int]evidence.Digest{}
	}
	queries.waitingNonces[peer] = query.Nonce
}

// maintainQueries answers the waiting queries with the present state, as if the network had delayed them.
func (e *Engine) maintainQueries() {
	if !e.hasWaited() {
		return
	}
	if nonces := e.queries.waitingNonces; nonces != nil {
		report := e.buildReport()
		for _, peer := range slices.Sorted(maps.Keys(nonces)) {
			e.sendAnswer(peer, nonces[peer], report)
		}
	}
	e.queries = queries{}
}

func (e *Engine) sendAnswer(peer int, nonce evidence.Digest, report wire.Report) {
	e.send(peer, &wire.Answer{Nonce: nonce, ProcessID: e.processID, Report: report})
}

func (e *Engine) buildReport() wire.Report {
	return wire.BuildReport(len(e.streams), func(sender int) wire.Summary { return e.streams[sender].summarize() })
}

func (e *Engine) handleLockRequest(peer int, request *wire.LockRequest) {
	if isFromRejoin := (request.Nonce != evidence.Digest{}); !isFromRejoin && request.Sender != peer {
		return
	}
	if hasStrippedLink(e.streams[request.Sender].getRequestedChain(request)) {
		e.offload.deferLockRequest(peer, *request)
	} else {
		e.send(peer, e.buildLockReply(request))
	}
}

func (s *stream) getRequestedChain(request *wire.LockRequest) []*evidence.Link {
	if chain := s.getLockedChain(request.Tip); chain != nil {
		return chain
	}
	return s.getHighestChain()
}

func (e *Engine) buildLockReply(request *wire.LockRequest) *wire.LockReply {
	stream := e.streams[request.Sender]
	return &wire.LockReply{
		Nonce:     request.Nonce,
		ProcessID: e.processID,
		Sender:    request.Sender,
		Summary:   stream.summarize(),
		Chain:     wrapLinks(stream.getRequestedChain(request)),
	}
}
