package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/idlookup"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/publish"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

var errIDsUnchecked = fmt.Errorf(
	"%w: it started from a checkpoint, and fewer than f+1 members that have its earlier bulletins answer whether the ids are new",
	nodeerror.ErrCatchingUp)

// idFinder has one query at the peers at a time. The ids that arrive meanwhile share the next one.
type idFinder struct {
	node    *Node
	signal  chan struct{}
	stopped chan struct{}

	mutex sync.Mutex
	// queue starts with the query that is in progress, if tally is not nil.
	queue []*idQuery
	tally *idlookup.Tally
}

// idSubject is the links that a query is about.
type idSubject struct {
	part  *history.Part
	scope store.IDScope
}

// idQuery is one query for all its waiters.
type idQuery struct {
	idlookup.Query
	idSubject
	// abandoned is closed once waiterCount has fallen to 0, and answered once matches is set.
	waiterCount         int
	abandoned, answered chan struct{}
	matches             []idlookup.Match
}

func newIDFinder(node *Node) *idFinder {
	return &idFinder{node: node, signal: make(chan struct{}, 1), stopped: make(chan struct{})}
}

// askPeers fails after half of the time that ctx has left, so that the request ends with a refusal.
func (f *idFinder) askPeers(ctx context.Context, subject idSubject, ids []string) (own []idlookup.Match, _ error) {
	if len(ids) == 0 || subject.scope.MinHeight >= subject.scope.MaxHeight {
		return nil, nil
	} else if !f.node.driver.state.Load().hasQuorum {
		return nil, nodeerror.ErrNoQuorum
	}
	ctx, cancel := context.WithTimeout(ctx, publish.ComputeSendTimeout(ctx))
	defer cancel()
	for chunk := range slices.Chunk(ids, idlookup.MaxIDCount) {
		query := f.enqueueIDs(subject, chunk)
		matches, err := f.waitForAnswer(ctx, query)
		if err != nil {
			return nil, err
		}
		own = append(own, slices.DeleteFunc(slices.Clone(matches), func(match idlookup.Match) bool {
			return !slices.Contains(chunk, match.ID)
		})...)
	}
	return own, nil
}

func (f *idFinder) enqueueIDs(subject idSubject, ids []string) *idQuery {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, query := range f.queue {
		isOpen := (index > 0 || f.tally == nil) && query.waiterCount > 0 && len(query.IDs)+len(ids) <= idlookup.MaxIDCount
		if isOpen && query.idSubject == subject {
			query.IDs, query.waiterCount = append(query.IDs, ids...), query.waiterCount+1
			return query
		}
	}
	query := &idQuery{
		Query: idlookup.Query{
			Nonce: rand.Uint64(), MinHeight: subject.scope.MinHeight, MaxHeight: subject.scope.MaxHeight, IDs: slices.Clone(ids),
		},
		idSubject: subject, waiterCount: 1, abandoned: make(chan struct{}), answered: make(chan struct{}),
	}
	f.queue = append(f.queue, query)
	wait.SendSignal(f.signal)
	return query
}

func (f *idFinder) waitForAnswer(ctx context.Context, query *idQuery) ([]idlookup.Match, error) {
	select {
	case <-query.answered:
		return query.matches, nil
	case <-f.stopped:
		return nil, nodeerror.ErrEpochClosing
	case <-ctx.Done():
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if query.waiterCount--; query.waiterCount == 0 {
		close(query.abandoned)
	}
	return nil, errIDsUnchecked
}

func (f *idFinder) runQueries(ctx context.Context) {
	defer close(f.stopped)
	for query := (*idQuery)(nil); ctx.Err() == nil; {
		if query = f.startNextQuery(query); query == nil {
			wait.ForValue(ctx, f.signal)
		} else {
			f.sendUntilAnswered(ctx, query)
		}
	}
}

// startNextQuery ends previous, which may be nil, and returns the next query or nil.
func (f *idFinder) startNextQuery(previous *idQuery) *idQuery {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.queue = slices.DeleteFunc(f.queue, func(query *idQuery) bool { return query == previous || query.waiterCount == 0 })
	if f.tally = nil; len(f.queue) == 0 {
		return nil
	}
	f.tally = idlookup.NewTally(f.node.roster, &f.queue[0].Query)
	return f.queue[0]
}

// sendUntilAnswered asks all peers, so that no faulty one can add a timeout.
func (f *idFinder) sendUntilAnswered(ctx context.Context, query *idQuery) {
	message := query.Append(encodeBackfillPrefix(query.part))
	for delay := minBackfillTimeout; ctx.Err() == nil; delay = min(2*delay, time.Second) {
		for peer := range f.node.roster.Members {
			if f.node.network.IsReachable(peer) && !f.hasReplied(peer) {
				f.node.send(peer, message)
			}
		}
		select {
		case <-query.answered:
			return
		case <-query.abandoned:
			return
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
}

func (f *idFinder) hasReplied(peer int) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.tally == nil || f.tally.HasReplied(peer)
}

func (f *idFinder) handleReply(peer int, data []byte) error {
	reply, err := idlookup.ParseReply(data)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err != nil || f.tally == nil {
		return err
	}
	if query := f.queue[0]; f.tally.AddReply(peer, reply) {
		f.queue, f.tally, query.matches = f.queue[1:], nil, reply.Matches
		close(query.answered)
	}
	return nil
}
