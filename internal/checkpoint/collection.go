package checkpoint

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
)

// A collection lasts at most collectionLifetimeCount block lifetimes, and each statement is open for attemptLifetimeCount.
const collectionLifetimeCount, attemptLifetimeCount = 4, 2

// collection gathers a quorum's signatures of one of several statements with the same Earliest. Each proposes the
// collector's delivered heads. Members state no heads, so a faulty one cannot make the collector wait for links that do not exist.
type collection struct {
	roster   *evidence.Roster
	earliest evidence.Time
	// nonce is nil unless the result is an attestation.
	nonce *attestation.Nonce
	// attempts have ascending values of Latest, each at least minLatest.
	attempts  []attempt
	minLatest evidence.Time
	// timeout is the wait after the next attempt. The counter values retryAt and endAt are that attempt's start and the collection's end.
	timeout, retryAt, endAt time.Duration
}

type attempt struct {
	evidence.Checkpoint
	message []byte
}

func newCollection(roster *evidence.Roster, now time.Duration, earliest evidence.Time) *collection {
	const minTimeout, timeoutPerMember = 20 * time.Millisecond, time.Millisecond
	return &collection{
		roster: roster, earliest: earliest, retryAt: now, endAt: now + collectionLifetimeCount*roster.Limits.BlockLifetime,
		timeout: max(minTimeout, time.Duration(roster.GetMemberCount())*timeoutPerMember),
	}
}

// startAttempt returns the next statement, or nil if none is due.
func (c *collection) startAttempt(now time.Duration, view *View) *evidence.CheckpointStatement {
	if now < c.retryAt {
		return nil
	}
	lifetime := c.roster.Limits.BlockLifetime
	c.retryAt, c.timeout = now+c.timeout, min(2*c.timeout, lifetime)
	latest := max(c.earliest, view.Time.Latest).Add(attemptLifetimeCount * lifetime)
	if latest < c.minLatest {
		// A signature names its statement only by Latest, so the offset distinguishes collections, also across a restart.
		latest = c.minLatest.Add(time.Duration(latest) % Period)
	}
	if count := len(c.attempts); count > 0 {
		latest = max(latest, c.attempts[count-1].Latest+1)
	}
	statement := evidence.CheckpointStatement{
		Interval: evidence.Interval{Earliest: c.earliest, Latest: latest}, Lengths: view.Delivered, Digests: view.Digests,
	}
	message := c.roster.BuildCheckpointMessage(&statement)
	if c.nonce != nil {
		message = attestation.BuildMessage(c.roster, &statement, *c.nonce)
	}
	c.attempts = append(c.attempts, attempt{Checkpoint: evidence.Checkpoint{CheckpointStatement: statement}, message: message})
	return &statement
}

// addSignature records signed for the statement with latest, and returns the checkpoint that it completes, or nil.
func (c *collection) addSignature(latest evidence.Time, signed evidence.MemberSignature) (*evidence.Checkpoint, error) {
	index := slices.IndexFunc(c.attempts, func(open attempt) bool { return open.Latest == latest })
	if index < 0 {
		return nil, nil
	}
	open := &c.attempts[index]
	position, isKnown := slices.BinarySearchFunc(open.Signatures, signed.Member, func(known evidence.MemberSignature, member int) int {
		return cmp.Compare(known.Member, member)
	})
	if isKnown {
		return nil, nil
	}
	if !c.roster.VerifySignature(evidence.SignatureCheck{Member: signed.Member, Message: open.message, Signature: signed.Signature}) {
		return nil, fmt.Errorf("checkpoint at %s: %w", c.earliest, evidence.ErrInvalidSignature)
	}
	if open.Signatures = slices.Insert(open.Signatures, position, signed); len(open.Signatures) < c.roster.GetQuorumSize() {
		return nil, nil
	}
	return new(open.Checkpoint), nil
}
