package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/chainproof"
	"github.com/hillcrest-clearing/quorate/internal/upstream"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// attestationsPerLag is the number of attestations that a live feed requests in one maximal lag.
const attestationsPerLag = 5

// attestedHeads are the heads of a verified attestation.
type attestedHeads struct {
	heads []evidence.Position
	proof livenessProof
	// earliest is at most the true time of the signatures, which precede the host's receiptTime.
	earliest    evidence.Time
	receiptTime time.Time
}

// verifiedFeed reads evidence like a follower, and keeps none. It uses one node at a time, for as long as that keeps it live.
type verifiedFeed struct {
	nodes    *failover
	timeouts *upstream.Timeouts
	// file has the last epoch that a quorum has attested, or else the subscription's roster.
	file     *evidence.RosterFile
	attested attestedHeads
	records  recordBuilder
	tracer   chainproof.Tracer
	// chains is nil before the first epoch of file is entered.
	chains *epochChains
	// proof is that of the last attestation that the sent lines cover.
	proof   livenessProof
	batches chan<- feedBatch
}

func newVerifiedFeed(options *SubscribeOptions, nodes *failover) *verifiedFeed {
	f := &verifiedFeed{
		nodes: nodes, timeouts: upstream.NewTimeouts(len(nodes.nodes)),
		file: options.Roster.GetAdopted(), records: newRecordBuilder(*options),
	}
	f.tracer.GetRosterFile = func() *evidence.RosterFile { return f.file }
	return f
}

// attestAtNode returns a feed of node alone, after its attestEpoch from the epochs of file.
func attestAtNode(ctx context.Context, node *Client, file *evidence.RosterFile) (*verifiedFeed, error) {
	feed := newVerifiedFeed(&SubscribeOptions{Roster: file}, new(newFailover(node, nil)))
	return feed, feed.attestEpoch(ctx)
}

func (f *verifiedFeed) getConnection() *upstream.Connection {
	node := f.nodes.getNode()
	openResponse := func(ctx context.Context, path string, parameters url.Values) (io.ReadCloser, error) {
		return node.openDownload(ctx, path, parameters, nil, scanTimeouts)
	}
	return &upstream.Connection{OpenResponse: openResponse, DropsCoveredCertificates: true, Tracer: &f.tracer}
}

// limitRequest bounds a whole request, since a faulty node can send a little at a time.
func (f *verifiedFeed) limitRequest(ctx context.Context, shift int) (context.Context, context.CancelFunc) {
	timeout := f.file.Roster.ComputeMaxLag() << shift
	cause := fmt.Errorf("the node has supplied no evidence within %s: %w", timeout, os.ErrDeadlineExceeded)
	return context.WithTimeoutCause(ctx, timeout, cause)
}

// run sends the lines after position to batches until ctx ends or it has sent an error, and then closes batches.
func (f *verifiedFeed) run(ctx context.Context, position Position, batches chan<- feedBatch) {
	defer close(batches)
	f.records.resetPosition(position)
	f.chains, f.proof, f.batches = nil, livenessProof{}, batches
	f.nodes.recordSuccess()
	for {
		err := f.followNode(ctx)
		f.timeouts.EndTurn(f.nodes.index)
		if f.proof = (livenessProof{}); ctx.Err() != nil {
			return
		} else if err == nil {
			f.nodes.endTurn()
			f.sendProgress(ctx, nil)
			continue
		}
		if err = f.nodes.recordFailure(err); isInvalidPosition(err) || f.nodes.hasFailed() {
			f.records.lines = append(f.records.lines, streamLine{err: err})
			f.sendLines(ctx, nil)
			return
		}
		f.sendProgress(ctx, err)
		f.nodes.waitForRetry(ctx)
	}
}

func (f *verifiedFeed) sendLines(ctx context.Context, retryCause error) {
	select {
	case f.batches <- feedBatch{lines: f.records.lines, proof: f.proof, retryCause: retryCause}:
	case <-ctx.Done():
	}
	f.records.lines = nil
}

func (f *verifiedFeed) sendProgress(ctx context.Context, retryCause error) {
	f.records.addProgress()
	f.sendLines(ctx, retryCause)
}

// runTransfer calls transfer with the timeout of the current node, which it doubles if that ends the call.
func (f *verifiedFeed) runTransfer(ctx context.Context, transfer func(context.Context, *upstream.Connection) error) error {
	limited, cancel := f.limitRequest(ctx, f.timeouts.GetShift(f.nodes.index))
	defer cancel()
	err := transfer(limited, f.getConnection())
	if limited.Err() != nil && ctx.Err() == nil { // An unfinished trace counts too, since each further fetch repeats its frame.
		f.timeouts.DoubleTimeout(f.nodes.index)
	}
	return err
}

// attestEpoch sets f.attested, and adopts the node's last epoch if a quorum runs it. An epoch that a restore has rolled back
// verifies too, and can declare retained links lost. It downloads the epochs only if the node refuses to attest that of f.file.
func (f *verifiedFeed) attestEpoch(ctx context.Context) error {
	file := f.file
	attested, err := f.fetchAttestation(ctx, file)
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		refusal := err
		err = f.runTransfer(ctx, func(ctx context.Context, node *upstream.Connection) (err error) {
			file, err = node.FetchEpochs(ctx)
			return err
		})
		if err != nil || file.Roster.GetDigest() == f.file.Roster.GetDigest() {
			return cmp.Or(err, refusal)
		}
		attested, err = f.fetchAttestation(ctx, file)
	}
	if err != nil {
		return err
	}
	f.timeouts.RecordAttestation(f.nodes.index)
	if f.attested = attested; file != f.file {
		f.file, f.chains = file, nil
	}
	return nil
}

func (f *verifiedFeed) fetchAttestation(ctx context.Context, file *evidence.RosterFile) (attestedHeads, error) {
	roster := file.Roster
	attested := attestedHeads{proof: livenessProof{expiry: time.Now().Add(roster.ComputeMaxLag())}}
	ctx, cancel := f.limitRequest(ctx, 0)
	defer cancel()
	signed, err := f.getConnection().FetchFreshAttestation(ctx, roster)
	if err == nil && file != f.file {
		err = upstream.CheckRollback(f.file, file, signed)
	}
	if err != nil {
		return attested, err
	}
	attested.earliest, attested.receiptTime = signed.Earliest, time.Now()
	for sender := range roster.Members {
		attested.heads = append(attested.heads, signed.GetHead(sender))
	}
	return attested, nil
}

// listAttestedSequences returns the last used sequence of each member of any epoch.
func (f *verifiedFeed) listAttestedSequences() Sequences {
	sequences := Sequences{}
	for _, file := range f.file.ListEpochs() {
		heads := f.attested.heads
		if file != f.file {
			heads = f.file.FindEpoch(file.Roster.Epoch + 1).PreviousClosing.Heads
		}
		for sender, member := range file.Roster.Members {
			sequences[member.Name] = max(sequences[member.Name], heads[sender].LastSequence)
		}
	}
	for _, gap := range f.file.ListGaps() {
		sequences[gap.Sender] = max(sequences[gap.Sender], gap.Last)
	}
	return sequences
}

// checkPosition requires that the position is not ahead of an attestation that was requested after it.
func (f *verifiedFeed) checkPosition() error {
	attested, sender := f.listAttestedSequences(), f.records.filter.Sender
	if _, isKnown := attested[sender]; !isKnown && sender != "" {
		return newInvalidPositionError("sender is %.64q, expected a member of an epoch of the roster", sender)
	}
	for sender, sequence := range f.records.position.After {
		if last := attested[sender]; sequence > max(last, f.file.GetSequenceFloor()) {
			return newInvalidPositionError("the position has sequence %d of %.64q, but a quorum attests only %d", sequence, sender, last)
		}
	}
	if err := f.file.CheckUnknownSenders(f.records.position.After, sender, func(sender string) bool {
		_, hasChecksum := f.records.findChecksum(sender)
		return hasChecksum
	}); err != nil {
		return newInvalidPositionError("%v", err)
	}
	return nil
}

// followNode returns nil if the feed is not live after one turn.
func (f *verifiedFeed) followNode(ctx context.Context) error {
	if err := f.catchUp(ctx); errors.Is(err, upstream.ErrOtherIsBack) {
		return nil
	} else if err != nil || !f.proof.isValid() {
		return err
	}
	f.timeouts.RecordLive()
	return f.streamLinks(ctx)
}

// catchUp runs until f.proof is valid, or for one turn. A faulty node can send a little of everything, so the nodes take turns.
// A turn lasts as long as the longest timeout, or a node that stalls would have most of the time.
func (f *verifiedFeed) catchUp(ctx context.Context) error {
	file, index := f.file, f.nodes.index
	turn, endTurn := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		if f.timeouts.WaitForReturn(turn, index, file.Roster.ComputeMaxLag(), func(ctx context.Context, other int) error {
			_, err := attestAtNode(ctx, f.nodes.nodes[other], file)
			return err
		}) {
			endTurn(upstream.ErrOtherIsBack)
		}
	})
	defer watcher.Wait()
	defer endTurn(nil)
	var turnEnd time.Time
	for !f.proof.isValid() {
		if startTime := time.Now(); !turnEnd.IsZero() && startTime.After(turnEnd) {
			return nil
		} else if err := f.attestEpoch(turn); err != nil {
			return err
		} else if err := f.checkPosition(); err != nil {
			return err
		} else if turnEnd.IsZero() { // The attestation may have reset the timeouts.
			turnEnd = startTime.Add(file.Roster.ComputeMaxLag() << slices.Max(f.timeouts.ListShifts()))
		}
		if isCovered, err := f.fetchAttestedLinks(ctx, turn, turnEnd); !isCovered {
			return err
		}
		f.confirmCoverage(ctx, f.attested)
	}
	return nil
}

// confirmCoverage follows the lines of all links of attested.
func (f *verifiedFeed) confirmCoverage(ctx context.Context, attested attestedHeads) {
	f.nodes.recordSuccess()
	f.proof = attested.proof
	f.sendProgress(ctx, nil)
}

// fetchAttestedLinks sends the lines of each epoch up to f.attested, in the order of their stamps. It stops after turnEnd.
// turn ends only the fetches, since a line that is not sent is lost.
func (f *verifiedFeed) fetchAttestedLinks(ctx, turn context.Context, turnEnd time.Time) (isCovered bool, _ error) {
	if f.chains == nil {
		f.chains = newEpochChains(f.file, 1, &f.records, len(f.nodes.nodes))
	}
	for {
		isLast := f.chains.roster.Epoch == f.file.Roster.Epoch
		ends := f.attested.heads
		if !isLast {
			ends = f.file.ListRetainedHeads(f.chains.roster.Epoch)
		}
		f.chains.setEnds(ends)
		for fetch := f.chains.findStarts; ; fetch = f.chains.fetchLinks {
			err := f.runTransfer(turn, fetch)
			if turn.Err() != nil && !isInvalidPosition(err) {
				return false, context.Cause(turn)
			} else if err != nil {
				f.chains.checksumAttemptCount--
				return false, err
			}
			if f.chains.isComplete() {
				break
			} else if len(f.records.lines) > 0 {
				f.sendLines(ctx, nil)
			}
			if f.chains.hasFetched && time.Now().After(turnEnd) {
				return false, nil
			}
		}
		if f.sendLines(ctx, nil); isLast {
			err := f.chains.checkHeads(ends)
			return err == nil, err
		}
		f.chains.passGaps()
		f.chains = newEpochChains(f.file, f.chains.roster.Epoch+1, &f.records, len(f.nodes.nodes))
	}
}

// streamLinks sends the lines of links as they arrive, while f.proof is valid. So a node can change the order across
// senders only within the maximal lag, as a live member can.
func (f *verifiedFeed) streamLinks(ctx context.Context) error {
	const queuedFrameCount = 4
	var tasks sync.WaitGroup
	defer tasks.Wait()
	stream, end := context.WithCancelCause(ctx)
	defer end(nil)
	roster, heights, attestedAt := f.file.Roster, f.chains.listStreamHeights(), f.attested.earliest
	frames, attestations := make(chan []evidence.Delivery, queuedFrameCount), make(chan attestedHeads, attestationsPerLag)
	tasks.Go(func() {
		end(cmp.Or(f.getConnection().StreamLinks(stream, roster, heights, attestedAt, func(links []evidence.Delivery) bool {
			return sendValue(stream, frames, links)
		}), errors.New("the node has ended the stream of the epoch")))
	})
	tasks.Go(func() {
		for wait.ForDuration(stream, roster.ComputeMaxLag()/attestationsPerLag) {
			if attested, err := f.fetchAttestation(stream, f.file); err != nil {
				end(err)
			} else {
				sendValue(stream, attestations, attested)
			}
		}
	})
	// uncovered has the attestations after that of f.proof, oldest first.
	var uncovered []attestedHeads
	for expiry := time.NewTimer(0); ; {
		expiry.Reset(f.proof.getRemainingTime())
		var links []evidence.Delivery
		select {
		case links = <-frames:
		case attested := <-attestations:
			uncovered = append(uncovered, attested)
		case <-expiry.C:
		case <-stream.Done():
			return context.Cause(stream)
		}
		if !f.proof.isValid() {
			return fmt.Errorf("the feed lacks a quorum's attestation of the last %s, or links that it names", roster.ComputeMaxLag())
		} else if err := f.chains.extendChains(links); err != nil {
			return err
		} else if len(f.records.lines) > 0 {
			f.sendLines(ctx, nil)
		}
		for ; len(uncovered) > 0 && f.chains.coversHeads(uncovered[0].heads); uncovered = slices.Delete(uncovered, 0, 1) {
			if err := f.chains.checkHeads(uncovered[0].heads); err != nil {
				return err
			}
			f.confirmCoverage(ctx, uncovered[0])
		}
	}
}

// sendValue returns false if ctx ends first.
func sendValue[T any](ctx context.Context, channel chan<- T, value T) bool {
	select {
	case channel <- value:
		return true
	case <-ctx.Done():
		return false
	}
}
