package node

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/timekeeper"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// The messages about the current epoch's synchronization log, within KindBackfill.
const (
	kindRoundQuery = 122 // limit i64
	kindRoundCopy  = 123 // limit i64 | a result of timekeeper.LogCopier.ReadCopy
)

// fetchedLogName is that of an empty file in the log's directory. It records that the peers have no earlier round.
const fetchedLogName = "fetched"

// syncLogFetcher fetches the rounds that precede the first of the node's own log, as after the loss of its disk.
// It fetches none of a closed epoch: retired keys can sign any, and the members archive different ones, so no peer confirms another's.
type syncLogFetcher struct {
	node   *Node
	log    timekeeper.LogCopier
	active atomic.Pointer[roundQuery]
}

// roundQuery asks peer for the last rounds before limit.
type roundQuery struct {
	peer  int
	limit evidence.Time
	reply chan []byte
}

func newSyncLogFetcher(node *Node) *syncLogFetcher {
	return &syncLogFetcher{
		node: node, log: timekeeper.LogCopier{Roster: node.roster, Directory: node.getEpochPath(node.roster.Epoch, syncLogName)},
	}
}

func (f *syncLogFetcher) encodeMessage(kind byte, limit evidence.Time) []byte {
	return codec.AppendUint64(append(encodeBackfillPrefix(f.node.history.ListParts()[f.node.roster.Epoch-1]), kind), uint64(limit))
}

func (f *syncLogFetcher) runFetches(ctx context.Context) {
	path := filepath.Join(f.log.Directory, fetchedLogName)
	if _, err := os.Stat(path); err == nil || f.node.settings.IsIdle || !f.node.settings.FetchesHistory {
		return
	}
	for wait.ForDuration(ctx, maintenanceInterval) {
		if f.node.GetHealth().Live && f.fetchEarlierRounds(ctx) && textfile.Store(path, nil) == nil {
			return
		}
	}
}

// fetchEarlierRounds reports whether the log now begins with its epoch, or as early as those of n-f members.
func (f *syncLogFetcher) fetchEarlierRounds(ctx context.Context) bool {
	epochStart, hasEpochStart := f.node.history.ListParts()[f.node.roster.Epoch-1].File.GetStartTime()
	for limit, isFound := f.log.FindStart(); isFound; {
		if hasEpochStart && f.log.IsAdjacent(epochStart, limit) {
			return true
		}
		rounds, isFinal := f.askPeers(ctx, limit)
		if !isFinal || len(rounds) == 0 {
			return isFinal
		} else if f.log.StoreRounds(rounds) != nil { // The node's own next round reports the disk.
			break
		}
		limit = rounds[0].Interval.Earliest
	}
	return false
}

// askPeers returns the latest rounds before limit. isFinal is true if they are adjacent to it, or the best of n-f members.
func (f *syncLogFetcher) askPeers(ctx context.Context, limit evidence.Time) (best []timekeeper.Round, isFinal bool) {
	const queryInterval = 100 * time.Millisecond
	getEnd := func(rounds []timekeeper.Round) evidence.Time { return rounds[len(rounds)-1].Interval.Earliest }
	memberCount, answeredCount := f.node.roster.GetMemberCount(), 1
	for _, peer := range rand.Perm(memberCount) {
		if peer == f.node.self || !f.node.network.IsReachable(peer) || !wait.ForDuration(ctx, queryInterval) {
			continue
		}
		rounds, hasAnswered := f.askPeer(ctx, peer, limit)
		if hasAnswered {
			answeredCount++
		}
		if len(rounds) > 0 && (best == nil || getEnd(rounds) > getEnd(best)) {
			if best = rounds; f.log.IsAdjacent(getEnd(best), limit) {
				return best, true
			}
		}
	}
	return best, ctx.Err() == nil && answeredCount >= memberCount-f.node.roster.GetFaultBound()
}

func (f *syncLogFetcher) askPeer(ctx context.Context, peer int, limit evidence.Time) (rounds []timekeeper.Round, hasAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, maxBackfillTimeout)
	defer cancel()
	query := &roundQuery{peer: peer, limit: limit, reply: make(chan []byte, 1)}
	f.active.Store(query)
	defer f.active.Store(nil)
	f.node.send(peer, f.encodeMessage(kindRoundQuery, limit))
	copied, hasAnswered := wait.ForValue(ctx, query.reply)
	rounds, err := f.log.VerifyCopy(copied, limit)
	return rounds, hasAnswered && err == nil
}

// handleMessage reports whether content is the reply that the node awaits.
func (f *syncLogFetcher) handleMessage(peer int, epoch uint64, content []byte) (isAwaited bool, err error) {
	reader := codec.NewReader(content[1:])
	limit := evidence.Time(reader.ReadUint64())
	if err := reader.Err(); err != nil || epoch != f.node.roster.Epoch {
		return false, err
	}
	if content[0] == kindRoundQuery {
		f.node.backfiller.roundSupplier.enqueueFetch(peer, roundRequest{fetcher: f, limit: limit})
		return false, reader.Finish()
	}
	query := f.active.Load()
	if isAwaited = query != nil && query.peer == peer && query.limit == limit && f.active.CompareAndSwap(query, nil); isAwaited {
		query.reply <- append([]byte(nil), reader.GetRemaining()...)
	}
	return isAwaited, nil
}

// roundRequest is a peer's roundQuery.
type roundRequest struct {
	fetcher *syncLogFetcher
	limit   evidence.Time
}

func (r roundRequest) buildReply(context.Context) ([]byte, error) {
	copied, err := r.fetcher.log.ReadCopy(r.limit)
	return append(r.fetcher.encodeMessage(kindRoundCopy, r.limit), copied...), err
}

func (roundRequest) getProgress() uint64 { return 1 }

func (roundRequest) computeMinCharge(buildTime time.Duration) int {
	return storeFetch{}.computeMinCharge(buildTime)
}
