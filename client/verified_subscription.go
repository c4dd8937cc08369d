package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// feedBatch is what the goroutine of a verifiedFeed passes to its subscription.
type feedBatch struct {
	lines []streamLine
	// proof is that of the last attestation that the lines so far cover.
	proof livenessProof
	// retryCause is nil, or has ended the use of a node.
	retryCause error
}

// livenessProof lasts for one maximal lag from the request of an attestation. The zero value has expired.
type livenessProof struct{ expiry time.Time }

// getRemainingTime also reads the wall clock, since the monotonic one stops while the host is suspended.
func (p livenessProof) getRemainingTime() time.Duration {
	now := time.Now()
	return min(p.expiry.Sub(now), p.expiry.Round(0).Sub(now))
}

func (p livenessProof) isValid() bool { return p.getRemainingTime() > 0 }

// invalidPositionError is verified, so no other node is asked.
type invalidPositionError struct{ *Problem }

func (e invalidPositionError) Unwrap() error { return e.Problem }

func isInvalidPosition(err error) bool {
	_, isInvalid := errors.AsType[invalidPositionError](err)
	return isInvalid
}

func newInvalidPositionError(format string, arguments ...any) error {
	return invalidPositionError{&Problem{Status: http.StatusGone, Code: CodePositionInvalid, Detail: fmt.Sprintf(format, arguments...)}}
}

// feedRun is the connection of a verified subscription: one run of its verifiedFeed.
type feedRun struct {
	cancel  context.CancelFunc
	batches chan feedBatch
	// proof is that of the last received batch.
	proof livenessProof
}

// Close returns once the goroutine has ended.
func (r *feedRun) Close() error {
	r.cancel()
	for range r.batches {
	}
	return nil
}

// startVerifiedFeed requires that one node has a roster of the cluster.
func (s *Subscription) startVerifiedFeed() error {
	if err := s.options.Roster.Verify(); err != nil {
		return fmt.Errorf("the subscription's roster: %w", err)
	}
	position, cluster := &s.options.Position, s.options.Roster.Roster.ClusterID.String()
	if position.After == nil {
		return errors.New("the position has only a cursor, which cannot be verified: start after sequences, or at a time")
	} else if position.Cluster != "" && position.Cluster != cluster {
		return newInvalidPositionError("the position is of cluster %.64s, but the roster is of cluster %s", position.Cluster, cluster)
	}
	position.Cluster, s.verified = cluster, newVerifiedFeed(&s.options, &s.nodes)
	if s.options.FromNow && len(s.options.Fallbacks) > 0 && s.attestAtAnyNode() {
		maps.Copy(position.After, s.verified.listAttestedSequences())
		return nil
	}
	err := s.verified.findNodeOfCluster(s.ctx)
	if err != nil || !s.options.FromNow {
		return err
	}
	for err := s.verified.attestEpoch(s.ctx); err != nil; err = s.verified.attestEpoch(s.ctx) {
		if err = s.nodes.recordFailure(err); s.nodes.hasFailed() || s.ctx.Err() != nil {
			return err
		}
		s.client.config.HandleRetry(err)
		s.nodes.waitForRetry(s.ctx)
	}
	maps.Copy(position.After, s.verified.listAttestedSequences())
	return nil
}

// findNodeOfCluster selects a node that has a roster of the cluster. It needs no quorum. If a download times out, it tries attestEpoch
// for as long as that doubles a timeout, which it does only for a node that answers.
func (f *verifiedFeed) findNodeOfCluster(ctx context.Context) error {
	err := f.nodes.tryEachNode(func(*Client) error {
		ctx, cancel := f.limitRequest(ctx, 0)
		defer cancel()
		_, err := f.getConnection().FetchEpochs(ctx)
		return err
	})
	for shifts := []int(nil); errors.Is(err, os.ErrDeadlineExceeded) && !slices.Equal(shifts, f.timeouts.ListShifts()); {
		shifts = f.timeouts.ListShifts()
		err = f.nodes.tryEachNode(func(*Client) error {
			if err := f.attestEpoch(ctx); !HasCode(err, CodeNoQuorum) && !HasCode(err, CodeCatchingUp) {
				return err
			}
			return nil
		})
	}
	return err
}

// attestAtAnyNode is attestEpoch at all nodes at once. It selects the first node that succeeds, and returns false if none does.
func (s *Subscription) attestAtAnyNode() bool {
	feeds, failures := askAllNodes(s.ctx, &s.nodes, func(ctx context.Context, node *Client) (*verifiedFeed, error) {
		return attestAtNode(ctx, node, s.options.Roster)
	})
	index := slices.Index(failures, nil)
	if index >= 0 {
		s.nodes.index, s.verified.file, s.verified.attested = index, feeds[index].file, feeds[index].attested
	}
	return index >= 0
}

// WaitForAttestedTime returns a time that a quorum of roster, or of a later epoch, attests to precede this call.
// It trusts neither a node nor the host's clock, so it suits the FromTime of a verified subscription.
func (c *Client) WaitForAttestedTime(ctx context.Context, roster *evidence.RosterFile, fallbacks ...*Client) (evidence.Time, error) {
	if roster == nil {
		return 0, errors.New("roster is nil, expected that of the cluster")
	}
	startTime := time.Now()
	s, err := c.Subscribe(ctx, SubscribeOptions{Roster: roster, Fallbacks: fallbacks, FromNow: true})
	if err != nil {
		return 0, err
	}
	return s.verified.attested.earliest.Add(startTime.Sub(s.verified.attested.receiptTime)), nil
}

// readVerifiedEvent is ReadEvent with a roster. Live is evaluated here, since an event may have waited for a slow consumer.
func (s *Subscription) readVerifiedEvent() (Event, error) {
	const queuedBatchCount = 2
	run, isRunning := s.connection.(*feedRun)
	if !isRunning {
		ctx, cancel := context.WithCancel(s.ctx)
		run = &feedRun{cancel: cancel, batches: make(chan feedBatch, queuedBatchCount)}
		s.connection = run
		go s.verified.run(ctx, s.GetPosition(), run.batches)
	}
	for {
		for len(s.pendingLines) == 0 {
			batch, _ := wait.ForValue(s.ctx, run.batches)
			if s.ctx.Err() != nil {
				return Event{}, s.ctx.Err()
			} else if batch.retryCause != nil {
				s.client.config.HandleRetry(batch.retryCause)
			}
			s.pendingLines, run.proof = batch.lines, batch.proof
		}
		line := &s.pendingLines[0]
		s.pendingLines = s.pendingLines[1:]
		if event, isNew, err := s.applyLine(line); err != nil {
			s.closeConnection()
			return Event{}, err
		} else if isNew {
			event.Live = run.proof.isValid()
			return event, nil
		}
	}
}
