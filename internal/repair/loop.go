// Package repair fills the holes in a node's history from its peers, in one loop and in any order: damaged links, the last links
// of closed epochs, and those that a start from a checkpoint has skipped. Where no member has the next links of a chain,
// it lets the chain continue at the lowest link that one has. A recovery then declares the hole lost.
package repair

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/health"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// A job that has nothing to do, or has failed, runs again after one of these. The short one is for jobs that reads wait for.
const shortInterval, longInterval = 250 * time.Millisecond, time.Second

// minIntervalPerPeer lengthens those in a large group, since a job that fails asks every peer.
const minIntervalPerPeer = 5 * time.Millisecond

// Config connects a Loop with its node.
type Config struct {
	// Parts ends with the current epoch.
	Parts []*history.Part
	// Peers are the members whose links a chain waits for.
	Peers []int
	// NewFetch returns a function that gets verified links of part from some peer.
	NewFetch func(part *history.Part) store.FetchFunc
	// NewAdoption returns one without Ends and Fetch.
	NewAdoption func(part *history.Part) store.Adoption
	// AskPeer returns the answer of peer to query, a result of Query.Append, or nil after a timeout.
	AskPeer     func(ctx context.Context, peer int, query []byte) []byte
	IsReachable func(peer int) bool
	GetHealth   func() health.State
	// HasEngine is false until the node has decided where its stores start, and while its disk fails.
	HasEngine func() bool
	// AbsorbLinks gives verified links to the engine, and returns its confirmed height of each sender, or nil without an engine.
	AbsorbLinks func(links []evidence.Delivery) (confirmedHeights []uint64)
	// ListPeersWithLostState is that of broadcast.View.
	ListPeersWithLostState func() []int
	// RestartEngine stops the engine, and starts another. It does not wait.
	RestartEngine func(Restart)
	// HasLostVotes is true until a member with a restored or empty data directory has rejoined.
	HasLostVotes func() bool
	// MayLowerHead reports whether the member has lost votes, and its engine has a link of sender above height.
	MayLowerHead func(sender int, height uint64) bool
	Closed       ClosedEpochs
	Logger       *slog.Logger
}

// Restart is how the next engine differs from the store.
type Restart struct {
	// LinksAboveHoles is empty, or an argument of Store.CommitAcrossHoles.
	LinksAboveHoles []evidence.Delivery
	// IntactHeads replaces, by sender, the heads that no member can supply. The member then acts as if its backup were older.
	IntactHeads map[int]evidence.Head
}

// ClosedEpochs writes to the stores of closed epochs. It logs its own errors.
type ClosedEpochs interface {
	// FindStart returns the point at which the empty store of part starts, or nil if it takes every link.
	FindStart(part *history.Part) *history.StartPoint
	StartStore(point *history.StartPoint, anchors []evidence.Delivery) error
	// DeliverLinks reports whether part has gained a link.
	DeliverLinks(part *history.Part, fetched []evidence.Delivery) bool
	// CommitLostTail is that of part. It returns its error.
	CommitLostTail(part *history.Part, member int, height uint64) (isCommitted bool, _ error)
}

// Loop repairs the stores of one node.
type Loop struct {
	Config
	epochs   []*epoch
	denials  *denialLog
	blockers blockerLog
	// polledHeights is the open epoch's heads as of the last pollOpenEpoch.
	polledHeights []uint64
	// hasFoundHole is true if the open epoch has needed one since the node was last live.
	hasFoundHole bool
	// isAdoptionRequested is true from the first RequestAdoption on.
	isAdoptionRequested atomic.Bool
	hasCheckedLinks     atomic.Bool
}

// epoch is the state of the jobs for one part.
type epoch struct {
	*history.Part
	fetch store.FetchFunc
	// start and search are nil unless the store waits for the links at which it starts.
	start  *history.StartPoint
	search *history.AnchorSearch
	// lacksAnchor is true once no member has had a link at start. The store then takes every link.
	lacksAnchor bool
	// failureCount counts the failed repairs of damage. It selects each sender's next hole.
	failureCount int
	// needsSurvey is true if no peer may have the first links of the damage.
	needsSurvey bool
	// isExhausted is true while the peers supply none of the last links that the closed part lacks.
	isExhausted atomic.Bool
	// unsuppliedDamage is the last result of findUnsuppliedDamage, or nil while archive_dir may have more links.
	unsuppliedDamage atomic.Pointer[[]store.Hole]
}

// job is one kind of hole.
type job struct {
	// runStep does about one fetch, and reports whether another should follow at once.
	runStep  func(context.Context, *epoch) (hasAdvanced bool, err error)
	interval time.Duration
	failure  string

	dueAt time.Time
	// index is that of the epoch at which the job continues.
	index int
	// lastMessages has the last logged error of each epoch.
	lastMessages map[*epoch]string
}

// NewLoop returns a Loop for members of roster.
func NewLoop(roster *evidence.Roster, config Config) *Loop {
	loop := &Loop{Config: config, denials: newDenialLog(roster, config.IsReachable)}
	for _, part := range config.Parts {
		loop.epochs = append(loop.epochs, &epoch{Part: part, fetch: loop.denials.wrapFetch(part.File.Roster.Epoch, config.NewFetch(part))})
	}
	return loop
}

// Run works until ctx ends. A fetch that no peer serves takes seconds, so a job that advances
// continues for as long as the failures of the previous round have taken.
func (l *Loop) Run(ctx context.Context) {
	var check sync.WaitGroup
	defer check.Wait()
	check.Go(func() { l.checkStoredLinks(ctx) })
	jobs := []*job{
		{runStep: l.adoptRemainingFiles, interval: shortInterval, failure: "the recovery waits for the adoption of archive_dir"},
		{runStep: l.pollImportedFiles, interval: longInterval},
		{runStep: l.fetchLastLinks, interval: shortInterval, failure: "a closed epoch lacks links: the node tries again"},
		{runStep: l.pollOpenEpoch, interval: longInterval, failure: "the node waits for a peer that has the links above a hole"},
		{runStep: l.repairDamage, interval: shortInterval, failure: "damaged links are not repaired: the node tries again"},
		{runStep: l.fetchSkippedLinks, interval: longInterval, failure: "the older history is not fetched: the node tries again"},
	}
	for stalledTime := time.Duration(0); ctx.Err() == nil; {
		quota := max(longInterval, stalledTime)
		stalledTime = 0
		for _, each := range jobs {
			stalledTime += l.runJob(ctx, each, time.Now().Add(quota))
		}
		first := slices.MinFunc(jobs, func(first, second *job) int { return first.dueAt.Compare(second.dueAt) })
		wait.ForDuration(ctx, time.Until(first.dueAt))
	}
}

// runJob visits each epoch once if due is due, and returns the time of the steps that have not advanced.
func (l *Loop) runJob(ctx context.Context, due *job, deadline time.Time) (stalledTime time.Duration) {
	if time.Now().Before(due.dueAt) {
		return 0
	}
	for visitCount := 0; visitCount < len(l.epochs) && ctx.Err() == nil; {
		current, startedAt := l.epochs[due.index], time.Now()
		hasAdvanced, err := due.runStep(ctx, current)
		if ctx.Err() == nil {
			due.logError(l.Logger, current, err)
		}
		if !hasAdvanced {
			stalledTime, deadline = stalledTime+time.Since(startedAt), deadline.Add(time.Since(startedAt))
			visitCount, due.index = visitCount+1, (due.index+1)%len(l.epochs)
		} else if time.Now().After(deadline) {
			return stalledTime
		}
	}
	due.dueAt = time.Now().Add(wait.ComputePeriodDelay(max(due.interval, time.Duration(len(l.Peers))*minIntervalPerPeer)))
	return stalledTime
}

// logError logs err if it differs from the previous result for failed.
func (j *job) logError(logger *slog.Logger, failed *epoch, err error) {
	if err == nil {
		delete(j.lastMessages, failed)
		return
	} else if j.lastMessages == nil {
		j.lastMessages = map[*epoch]string{}
	}
	if j.lastMessages[failed] != err.Error() {
		j.lastMessages[failed] = err.Error()
		logger.Warn(j.failure, "epoch", failed.File.Roster.Epoch, "error", err)
	}
}

// RequestAdoption has the stores adopt all that archive_dir has of their missing links, since a recovery may declare those lost.
// It reports whether that has not ended.
func (l *Loop) RequestAdoption() (isPending bool) {
	l.isAdoptionRequested.Store(true)
	return slices.ContainsFunc(l.epochs, (*epoch).mayFindLinks)
}

// HasTriedClosedEpochs reports whether each closed epoch is complete, or lacks only links that the peers have failed to supply.
// A recovery that follows declares those lost, since the attempts have shown each member its damage.
func (l *Loop) HasTriedClosedEpochs() bool {
	return !slices.ContainsFunc(l.epochs[:len(l.epochs)-1], func(each *epoch) bool { return each.NeedsLinks() && !each.isExhausted.Load() })
}
