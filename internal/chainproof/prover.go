// Package chainproof decides whether a link lies on the group's chain, where its certificates do not show that: retired keys
// can sign another chain, and a discarded branch has certificates too. A link is proven by the predecessor digests from a
// trusted link above it, which one peer can supply, or by f+1 current members that have stored it, or that vouch for it.
package chainproof

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Epoch is the chains of one epoch. Only one Prover may use it.
type Epoch struct {
	Roster *evidence.Roster
	// ListTrusted returns links of sender that need no proof, preferably at height or just above it.
	ListTrusted func(ctx context.Context, sender int, height uint64) []evidence.Position
	// SendQuery returns false if peer is unreachable.
	SendQuery func(peer int, query []byte) bool
	// RequiresTrace is true if only predecessor digests prove a link, and f+1 peers that have stored it do not.
	RequiresTrace bool
	// TrustedPeers has the peers each of which counts as f+1 that have stored a link.
	TrustedPeers []int

	// traces is keyed by sender, and belongs to the search in progress.
	traces map[int]trace
	// witnesses belongs to the search in progress.
	witnesses witnesses
}

// witnesses are the f+1 peers that proved the last digest of the last search among all peers. A search asks them first,
// since each peer that it asks reads one link of every sender. Faulty peers can lower searchTime, but not raise it.
type witnesses struct {
	peers      []int
	searchTime time.Duration
}

// Prover asks the members of the current epoch. It is safe for concurrent use.
type Prover struct {
	roster  *evidence.Roster
	timeout time.Duration
	// turn holds a value while a search is in progress, since a peer keeps only the latest query.
	turn     chan struct{}
	current  atomic.Pointer[search]
	vouchers vouchers
}

// NewProver takes the current roster. A call of the result ends once the peers have proven nothing for timeout.
func NewProver(roster *evidence.Roster, timeout time.Duration) *Prover {
	return &Prover{roster: roster, timeout: timeout, turn: make(chan struct{}, 1)}
}

// SetQuorum follows each change in whether this member reaches a quorum.
func (p *Prover) SetQuorum(hasQuorum bool) { p.vouchers.reset(hasQuorum) }

// HandleReply takes a KindReply about the epoch of roster, and reports whether a search awaits it.
func (p *Prover) HandleReply(peer int, roster *evidence.Roster, data []byte) (isAwaited bool, _ error) {
	parsed, err := parseReply(roster, peer, data)
	if err == nil {
		p.vouchers.recordReply(parsed)
	}
	if s := p.current.Load(); err == nil && s != nil && s.nonce == parsed.nonce && s.Roster == roster && s.isAsked[peer].Swap(false) {
		s.replies <- parsed
		return true, nil
	}
	return false, err
}

// FindDigests returns the digest at each of heights that it can prove. Both maps are keyed by sender, and no height is 0.
func (p *Prover) FindDigests(ctx context.Context, epoch *Epoch, heights map[int]uint64) map[int]evidence.Digest {
	result := &findings{digests: map[int]evidence.Digest{}, isTracing: epoch.RequiresTrace}
	p.runSearches(ctx, epoch, heights, result)
	return result.digests
}

// runSearches adds to result until a search proves every height or extends no trace.
func (p *Prover) runSearches(ctx context.Context, epoch *Epoch, heights map[int]uint64, result *findings) {
	if p.acceptVouchedLinks(ctx, epoch, heights, result) {
		return
	}
	for hasAdvanced := true; hasAdvanced && len(result.digests) < len(heights) && ctx.Err() == nil; {
		select {
		case p.turn <- struct{}{}:
			hasAdvanced = p.runSearch(ctx, epoch, heights, result)
			<-p.turn
		case <-ctx.Done():
		}
	}
}

// acceptVouchedLinks completes result, and returns true, if more than f peers have vouched for the claimed links.
// It needs no turn, so the searches for the links of faulty peers do not delay a catch-up.
func (p *Prover) acceptVouchedLinks(ctx context.Context, epoch *Epoch, heights map[int]uint64, result *findings) bool {
	unforkedSince, _ := p.vouchers.findUnforkedSince(p.roster.GetFaultBound())
	if !isCovered(result.confirmedSince, unforkedSince) || epoch.RequiresTrace {
		return false
	}
	for sender, height := range heights {
		result.digests[sender] = result.claimed[sender]
		for _, trusted := range epoch.ListTrusted(ctx, sender, height) {
			if trusted.Height == height {
				result.digests[sender] = trusted.Digest
			}
		}
	}
	return true
}

// runSearch adds to result for at most p.timeout, and reports whether a trace has advanced.
func (p *Prover) runSearch(ctx context.Context, epoch *Epoch, heights map[int]uint64, result *findings) bool {
	peerCount := p.roster.GetMemberCount()
	s := &search{
		Epoch: epoch, nonce: rand.Uint64(), faultBound: p.roster.GetFaultBound(), targets: map[int]*target{}, findings: result,
		replies: make(chan reply, peerCount), isAsked: make([]atomic.Bool, peerCount), quorumSize: p.roster.GetQuorumSize(),
		version: 1, askedVersions: map[int]int{}, isPending: map[int]bool{}, hasReplied: map[int]bool{},
	}
	for sender, height := range heights {
		if _, isFound := result.digests[sender]; !isFound {
			s.addTarget(ctx, sender, height)
		}
	}
	_, replyCount := p.vouchers.findUnforkedSince(s.faultBound)
	if s.confirmedSince > 0 && len(s.targets) > 0 {
		p.vouchers.expectReplies(s.nonce)
	}
	p.current.Store(s)
	defer p.current.Store(nil)
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	// The witnesses need not be vouchers, so all peers are asked until most have stated their time.
	if len(s.targets) > 0 && (s.confirmedSince == 0 || replyCount >= s.quorumSize-1) {
		s.askWitnesses(ctx, epoch.witnesses)
	}
	if len(s.targets) > 0 {
		startedAt := time.Now()
		s.askPeers(ctx, rand.Perm(peerCount))
		epoch.witnesses = witnesses{peers: s.lastWitnesses, searchTime: time.Since(startedAt)}
	}
	result.hasAnswered = func(peer int) bool { return s.hasReplied[peer] && !s.isPending[peer] }
	return s.hasAdvanced
}

// SelectProven returns links without each sender that has an unproven one up to its height in ends. No node serves a link above that.
// A peer for which hasAnswered is false may still prove the others.
func (p *Prover) SelectProven(
	ctx context.Context, epoch *Epoch, links []evidence.Delivery, ends []evidence.Position,
) (proven []evidence.Delivery, hasAnswered func(peer int) bool) {
	heights, isUnproven := map[int]uint64{}, map[int]bool{}
	for _, link := range links {
		if ready := link.Ready; ready.Height <= ends[ready.Sender].Height {
			heights[ready.Sender] = ready.Height
		}
	}
	result := &findings{digests: map[int]evidence.Digest{}, isTracing: epoch.RequiresTrace, hasAnswered: func(int) bool { return false }}
	p.runSearches(ctx, epoch, heights, result)
	expected, isDecided := result.digests, len(result.digests) == len(heights)
	for _, link := range slices.Backward(links) {
		if ready := link.Ready; ready.Digest == expected[ready.Sender] {
			expected[ready.Sender] = ready.Predecessor
		} else if ready.Height <= ends[ready.Sender].Height {
			isUnproven[ready.Sender] = true
		}
	}
	proven = slices.DeleteFunc(slices.Clone(links), func(link evidence.Delivery) bool { return isUnproven[link.Ready.Sender] })
	return proven, func(peer int) bool { return isDecided || result.hasAnswered(peer) }
}
