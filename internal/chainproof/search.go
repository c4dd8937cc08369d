package chainproof

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// target is a height whose digest is not proven yet.
type target struct {
	height uint64
	// provenHeight is the lowest one above height in the sender's trace, or 0.
	provenHeight uint64
	// hasAnswered is keyed by peer. holders has those peers, by the digest that they have at height.
	hasAnswered map[int]bool
	holders     map[evidence.Digest][]int
	// hasVoucher is true if one of those has only vouched for the claimed link. No peer need be able to trace from that.
	hasVoucher bool
}

// findings is the result of consecutive searches. Its maps are keyed by sender.
type findings struct {
	digests map[int]evidence.Digest
	// claimed is nil, or has the digests of fetched links. A search then ends once q-1 peers have replied and none contradicts.
	claimed map[int]evidence.Digest
	// isUnopposed is non-nil with claimed. It has the unproven senders for which q-1 peers have replied without another digest.
	isUnopposed map[int]bool
	// confirmedSince is that of each Query. It is 0 without claimed.
	confirmedSince evidence.Time
	// isTracing is true if the first query of a search already asks for the entries above the targets.
	isTracing bool
	// hasAnswered reports whether peer has replied to all queries of the last search.
	hasAnswered func(peer int) bool
}

// search is one turn of runSearches.
type search struct {
	*Epoch
	*findings
	nonce      uint64
	faultBound int
	quorumSize int
	// targets is keyed by sender. Each sender moves from there to digests.
	targets map[int]*target
	// isAsked is indexed by peer, and limits replies to one element for each.
	isAsked []atomic.Bool
	replies chan reply
	// version numbers the queries, from 1. askedVersions, isPending and hasReplied are keyed by peer.
	version               int
	askedVersions         map[int]int
	isPending, hasReplied map[int]bool
	// hasAdvanced is true once a reply has extended a trace.
	hasAdvanced bool
	// lastWitnesses has the peers that gave the proven digest, of the last target that f+1 answers have proven.
	lastWitnesses []int
}

func (s *search) addTarget(ctx context.Context, sender int, height uint64) {
	if s.traces == nil {
		s.traces = map[int]trace{}
	}
	if s.traces[sender] == nil {
		s.traces[sender] = trace{}
	}
	proven := s.traces[sender]
	for _, position := range s.ListTrusted(ctx, sender, height) {
		if position.Height >= height {
			proven.addDigest(position, height)
		}
	}
	if lowest := proven.findLowestHeight(height); lowest == height {
		s.digests[sender] = proven[height]
	} else {
		s.targets[sender] = &target{
			height: height, provenHeight: lowest, hasAnswered: map[int]bool{}, holders: map[evidence.Digest][]int{},
		}
	}
}

// sendQueries gives the newest query to each of peers that has replied to its last one, so a slow peer delays no other.
func (s *search) sendQueries(peers []int) {
	var query []byte
	for _, peer := range peers {
		if s.isPending[peer] || s.askedVersions[peer] == s.version {
			continue
		} else if query == nil {
			query = s.buildQuery(s.version > 1 || s.isTracing)
		}
		s.askedVersions[peer], s.isPending[peer] = s.version, true
		if s.isAsked[peer].Store(true); !s.SendQuery(peer, query) && s.isAsked[peer].Swap(false) {
			delete(s.isPending, peer)
		}
	}
}

// receiveReply returns false once ctx has ended.
func (s *search) receiveReply(ctx context.Context) bool {
	select { // wait.ForValue can take a reply and still fail.
	case received := <-s.replies:
		s.hasReplied[received.peer] = true
		if delete(s.isPending, received.peer); s.addReply(received) {
			s.version, s.hasAdvanced = s.version+1, true
		}
		return true
	case <-ctx.Done():
		return false
	}
}

// askWitnesses waits for witnesses.peers alone, while they are not late.
func (s *search) askWitnesses(ctx context.Context, witnesses witnesses) {
	ctx, cancel := context.WithTimeout(ctx, 2*witnesses.searchTime)
	defer cancel()
	s.sendQueries(witnesses.peers)
	for isWaiting := true; isWaiting && len(s.targets) > 0 && len(s.isPending) > 0; {
		isWaiting = s.receiveReply(ctx)
	}
}

// askPeers asks for the targets alone until all but f of peers have replied, and from then on also for the entries above them.
func (s *search) askPeers(ctx context.Context, peers []int) {
	for len(s.targets) > 0 {
		s.sendQueries(peers)
		needsProof := s.claimed == nil || s.mayBeRefuted()
		if !needsProof && len(s.hasReplied) >= s.quorumSize-1 {
			break
		}
		if s.version == 1 && (len(s.isPending) == 0 || len(s.isPending) <= s.faultBound && needsProof) {
			s.version++
		} else if len(s.isPending) == 0 || !s.receiveReply(ctx) {
			break
		}
	}
	s.recordUnopposed(len(s.hasReplied))
}

// recordUnopposed updates isUnopposed after the replies of peerCount peers.
func (s *search) recordUnopposed(peerCount int) {
	for sender := range s.claimed {
		if s.targets[sender] != nil && peerCount-s.countContradictions(sender) >= s.quorumSize-1 {
			s.isUnopposed[sender] = true
		}
	}
}

// mayBeRefuted reports whether a peer has another digest than the claimed one at an unproven height, and further replies can
// prove that: by a trace, or by f+1 holders. Faulty peers alone meet neither condition for a link that the honest ones lack.
func (s *search) mayBeRefuted() bool {
	silentCount := len(s.isAsked) - 1 - len(s.hasReplied)
	for sender, open := range s.targets {
		if count := s.countContradictions(sender); count > 0 && (open.provenHeight > 0 || count+silentCount > s.faultBound) {
			return true
		}
	}
	return false
}

// countContradictions returns the number of peers that have another digest than the claimed one at the target of sender.
func (s *search) countContradictions(sender int) int {
	open := s.targets[sender]
	return len(open.hasAnswered) - len(open.holders[s.claimed[sender]])
}

func (s *search) buildQuery(isTracing bool) []byte {
	query := Query{nonce: s.nonce, confirmedSince: s.confirmedSince}
	for sender, open := range s.targets {
		query.spans = append(query.spans, span{sender: sender, first: open.height, last: open.height})
		if isTracing && open.provenHeight > 0 {
			query.spans = append(query.spans, span{sender: sender, first: open.height + 1, last: open.provenHeight})
		}
	}
	return query.encodeQuery()
}

// addReply reports whether received has extended a trace.
func (s *search) addReply(received reply) (hasAdvanced bool) {
	if isCovered(s.confirmedSince, received.unforkedSince) {
		received.entries = nil
		for sender, open := range s.targets {
			ready := &evidence.Ready{Header: evidence.Header{Sender: sender, Digest: s.claimed[sender]}, Height: open.height}
			received.entries, open.hasVoucher = append(received.entries, ready), true
		}
	}
	for _, entry := range received.entries {
		open, proven := s.targets[entry.Sender], s.traces[entry.Sender]
		switch {
		case open == nil:
			continue
		case entry.Height == open.provenHeight && entry.Digest == proven[entry.Height]:
			open.provenHeight, hasAdvanced = entry.Height-1, true
			proven.addDigest(evidence.Position{Height: open.provenHeight, Digest: entry.Predecessor}, open.height)
		case entry.Height == open.height && !open.hasAnswered[received.peer]:
			open.hasAnswered[received.peer] = true
			open.holders[entry.Digest] = append(open.holders[entry.Digest], received.peer)
			if (len(open.holders[entry.Digest]) > s.faultBound || slices.Contains(s.TrustedPeers, received.peer)) && !s.RequiresTrace {
				if s.lastWitnesses, s.digests[entry.Sender] = open.holders[entry.Digest], entry.Digest; !open.hasVoucher {
					proven.addDigest(evidence.Position{Height: open.height, Digest: entry.Digest}, open.height)
				}
			}
		}
		if digest, isTraced := proven[open.height]; isTraced {
			s.digests[entry.Sender] = digest
		}
		if _, isProven := s.digests[entry.Sender]; isProven {
			delete(s.targets, entry.Sender)
		}
	}
	return hasAdvanced
}
