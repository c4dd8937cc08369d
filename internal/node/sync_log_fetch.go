package node

import (
	"context"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/timekeeper"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// The messages about an epoch's synchronization log, within KindBackfill.
const (
	kindRoundQuery = 122 // after i64 | limit i64
	kindRoundCopy  = 123 // after i64 | limit i64 | a result of timekeeper.LogCopier.ReadCopy
)

// fetchedLogName is that of a file in a log's directory, with a time in decimal nanoseconds. The gaps before it are filled,
// as far as the peers have rounds. A restored backup has the time of its own last segment.
const fetchedLogName = "fetched"

// syncLogFetcher fetches the rounds that the node's logs lack, as after the loss of its disk or a restore.
type syncLogFetcher struct {
	node   *Node
	active atomic.Pointer[roundQuery]
}

// logGap is the rounds of the LogCopier that end before limit.
type logGap struct {
	timekeeper.LogCopier
	limit evidence.Time
}

// roundQuery asks peer for the last rounds of gap.
type roundQuery struct {
	peer  int
	gap   logGap
	reply chan []byte
}

func newSyncLogFetcher(node *Node) *syncLogFetcher { return &syncLogFetcher{node: node} }

func (f *syncLogFetcher) getLog(part *history.Part) timekeeper.LogCopier {
	epoch := part.File.Roster.Epoch
	return timekeeper.LogCopier{Roster: part.File.Roster, Directory: f.node.getEpochPath(epoch, syncLogName), PinLog: f.node.pinLogs[epoch]}
}

func (f *syncLogFetcher) encodeMessage(kind byte, gap logGap) []byte {
	prefix := append(encodeBackfillPrefix(f.node.history.ListParts()[gap.Roster.Epoch-1]), kind)
	return codec.AppendUint64(codec.AppendUint64(prefix, uint64(gap.After)), uint64(gap.limit))
}

func (f *syncLogFetcher) runFetches(ctx context.Context) {
	const maxIdleInterval = time.Hour
	if f.node.settings.IsIdle {
		return
	}
	parts := f.node.history.ListParts()[:f.node.roster.Epoch]
	for _, part := range parts {
		_ = timekeeper.StoreMissingSizes(ctx, f.getLog(part).Directory) // The node's own next round reports the disk.
	}
	// A complete pass may precede the first segment of this process, and so miss the gap before it.
	for delay := maintenanceInterval; f.node.settings.FetchesHistory && wait.ForDuration(ctx, delay); {
		isComplete := f.node.GetHealth().Live
		for _, part := range parts {
			isComplete = f.node.GetHealth().Live && f.fillLog(ctx, part) && isComplete
		}
		if delay = min(2*delay, maxIdleInterval); !isComplete {
			delay = maintenanceInterval
		}
	}
}

// fillLog fills the gaps before the segments of part's log, and after the last one of a closed epoch. It reports whether none is left.
func (f *syncLogFetcher) fillLog(ctx context.Context, part *history.Part) (isComplete bool) {
	log := f.getLog(part)
	_, isMember := log.Roster.FindMember(f.node.roster.Members[f.node.self].Name)
	if !isMember || log.PinLog.RequiresProofs() && !log.PinLog.HasPins() {
		return true
	}
	starts, err := log.ListStarts()
	now, hasTime := f.node.timekeeper.GetInterval()
	if err != nil || !hasTime {
		return false
	}
	path := filepath.Join(log.Directory, fetchedLogName)
	text, _ := os.ReadFile(path) // Without a valid time, the search starts again.
	progress, _ := strconv.ParseInt(string(text), 10, 64)
	if log.Roster.Epoch < f.node.roster.Epoch {
		starts = append(starts, math.MaxInt64)
	} else {
		// Segments and progress that were stored under a time in the future do not count.
		starts = slices.DeleteFunc(starts, func(start evidence.Time) bool { return start > now.Latest })
		if evidence.Time(progress) > now.Latest {
			progress = 0
		}
	}
	for index, start := range starts {
		if start <= evidence.Time(progress) {
			continue
		}
		gap := logGap{LogCopier: log, limit: start}
		if gap.After = log.FindEnd(starts[max(index-1, 0):index]); !gap.IsAdjacent(gap.After, start) {
			gap.After = log.FindEnd(starts[:index]) // Segments can overlap.
		}
		if !f.fillGap(ctx, part, gap) || textfile.Store(path, strconv.AppendInt(nil, int64(start), 10)) != nil {
			return false
		}
	}
	return true
}

// fillGap fetches backward, and reports whether gap is closed, or n-f members have no further round in it.
func (f *syncLogFetcher) fillGap(ctx context.Context, part *history.Part, gap logGap) bool {
	epochStart, _ := part.File.GetStartTime()
	if gap.limit == math.MaxInt64 && gap.After > 0 {
		if epochEnd, _ := f.node.history.ListParts()[gap.Roster.Epoch].File.GetStartTime(); gap.IsAdjacent(gap.After, epochEnd) {
			return true
		}
	}
	for !gap.IsAdjacent(max(gap.After, epochStart), gap.limit) {
		rounds, isFinal := f.askPeers(ctx, gap)
		if !isFinal || len(rounds) == 0 {
			return isFinal
		} else if gap.StoreRounds(rounds) != nil { // The node's own next round reports the disk.
			return false
		}
		gap.limit = rounds[0].Interval.Earliest
	}
	return ctx.Err() == nil
}

// askPeers returns the latest rounds of gap. isFinal is true if they are adjacent to its limit, or the best of n-f members.
func (f *syncLogFetcher) askPeers(ctx context.Context, gap logGap) (best []timekeeper.Round, isFinal bool) {
	const queryInterval, groupInterval = 100 * time.Millisecond, 2 * time.Millisecond
	getEnd := func(rounds []timekeeper.Round) evidence.Time { return rounds[len(rounds)-1].Interval.Earliest }
	memberCount, answeredCount := f.node.roster.GetMemberCount(), 1
	for _, peer := range rand.Perm(memberCount) {
		if peer == f.node.self || !f.node.network.IsReachable(peer) || !wait.ForDuration(ctx, queryInterval) ||
			!f.node.getBackgroundPacer().waitForTurn(ctx, groupInterval) {
			continue
		}
		rounds, hasAnswered := f.askPeer(ctx, peer, gap)
		if hasAnswered {
			answeredCount++
		}
		if len(rounds) > 0 && (best == nil || getEnd(rounds) > getEnd(best)) {
			if best = rounds; gap.IsAdjacent(getEnd(best), gap.limit) {
				return best, true
			}
		}
	}
	return best, ctx.Err() == nil && answeredCount >= memberCount-f.node.roster.GetFaultBound()
}

func (f *syncLogFetcher) askPeer(ctx context.Context, peer int, gap logGap) (rounds []timekeeper.Round, hasAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, maxBackfillTimeout)
	defer cancel()
	query := &roundQuery{peer: peer, gap: gap, reply: make(chan []byte, 1)}
	f.active.Store(query)
	defer f.active.Store(nil)
	f.node.send(peer, f.encodeMessage(kindRoundQuery, gap))
	copied, hasAnswered := wait.ForValue(ctx, query.reply)
	rounds, err := gap.VerifyCopy(copied, gap.limit)
	return rounds, hasAnswered && err == nil
}

// handleMessage reports whether content is the reply that the node awaits.
func (f *syncLogFetcher) handleMessage(peer int, epoch uint64, content []byte) (isAwaited bool, err error) {
	reader := codec.NewReader(content[1:])
	gap := logGap{LogCopier: f.getLog(f.node.history.ListParts()[epoch-1])}
	gap.After, gap.limit = evidence.Time(reader.ReadUint64()), evidence.Time(reader.ReadUint64())
	if err := reader.Err(); err != nil {
		return false, err
	}
	if content[0] == kindRoundQuery {
		f.node.backfiller.roundSupplier.enqueueFetch(peer, roundRequest{fetcher: f, gap: gap})
		return false, reader.Finish()
	}
	query := f.active.Load()
	if isAwaited = query != nil && query.peer == peer && query.gap == gap && f.active.CompareAndSwap(query, nil); isAwaited {
		query.reply <- append([]byte(nil), reader.GetRemaining()...)
	}
	return isAwaited, nil
}

// roundRequest is a peer's roundQuery.
type roundRequest struct {
	fetcher *syncLogFetcher
	gap     logGap
}

func (r roundRequest) buildReply(context.Context) ([]byte, error) {
	copied, err := r.gap.ReadCopy(r.gap.limit)
	return append(r.fetcher.encodeMessage(kindRoundCopy, r.gap), copied...), err
}

func (roundRequest) getProgress() uint64 { return 1 }

func (roundRequest) computeMinCharge(buildTime time.Duration) int {
	return storeFetch{}.computeMinCharge(buildTime)
}
