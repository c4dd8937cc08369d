package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

// slowAnswerTimeout is how long askAllNodes waits for the other nodes once a fallback has answered.
const slowAnswerTimeout = time.Second

// failover takes the nodes of a subscription in turn.
type failover struct {
	nodes []*Client
	index int
	// failureCount is the number of failures since a node was live. refusalCount counts the last ones that were not transient.
	failureCount, refusalCount int
	delays                     backoff
	// hasAnswer is true once a node has answered. A foreign response is then an outage behind a proxy, and no wrong URL.
	hasAnswer bool
}

func newFailover(first *Client, fallbacks []*Client) failover {
	return failover{nodes: slices.Concat([]*Client{first}, fallbacks)}
}

func (f *failover) getNode() *Client { return f.nodes[f.index] }

func (f *failover) selectNextNode() { f.index = (f.index + 1) % len(f.nodes) }

// recordAnswer follows an answer of a node that need not be live.
func (f *failover) recordAnswer() { f.refusalCount, f.hasAnswer = 0, true }

// recordSuccess follows an answer of a live node.
func (f *failover) recordSuccess() {
	f.recordAnswer()
	f.failureCount, f.delays = 0, backoff{}
}

// endTurn selects the next node after one that has not refused.
func (f *failover) endTurn() {
	f.refusalCount = 0
	f.selectNextNode()
}

// recordFailure selects the next node. It returns cause, with the URL of the failed node if there are several.
func (f *failover) recordFailure(cause error) error {
	defer f.selectNextNode()
	if f.failureCount, f.refusalCount = f.failureCount+1, f.refusalCount+1; isTransient(cause) || f.hasAnswer && isForeign(cause) {
		f.refusalCount = 0
	}
	if len(f.nodes) == 1 {
		return cause
	}
	return fmt.Errorf("%s: %w", f.getNode().config.URL, cause)
}

// hasFailed reports whether every node has refused with an error that a retry cannot correct.
func (f *failover) hasFailed() bool { return f.refusalCount >= len(f.nodes) }

// waitForRetry sleeps once every node has failed again. It returns false if ctx ends first.
func (f *failover) waitForRetry(ctx context.Context) bool {
	return f.failureCount%len(f.nodes) != 0 || f.delays.waitForRetry(ctx)
}

// tryEachNode calls connect until it succeeds, at most once for each node.
func (f *failover) tryEachNode(connect func(*Client) error) (err error) {
	for range f.nodes {
		cause := connect(f.getNode())
		if cause == nil {
			f.failureCount, f.refusalCount = 0, 0
			return nil
		} else if cause = f.recordFailure(cause); err == nil {
			err = cause
		} else {
			err = fmt.Errorf("%w; %w", err, cause)
		}
	}
	return err
}

// askAllNodes calls ask for all nodes at once, so that no answer is the later for another node's silence. The results are by node index.
// A success of the current node cancels the other calls, and that of another node does so after slowAnswerTimeout.
func askAllNodes[T any](ctx context.Context, f *failover, ask func(context.Context, *Client) (T, error)) ([]T, []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, failures := make([]T, len(f.nodes)), make([]error, len(f.nodes))
	var calls sync.WaitGroup
	for index, node := range f.nodes {
		calls.Go(func() {
			if answers[index], failures[index] = ask(ctx, node); failures[index] != nil {
				return
			} else if index == f.index {
				cancel()
			} else {
				time.AfterFunc(slowAnswerTimeout, cancel)
			}
		})
	}
	calls.Wait()
	return answers, failures
}
