package chainproof

import (
	"context"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// target is a height whose digest is not proven yet.
type target struct {
	height uint64
	// provenHeight is the lowest one above height in the sender's trace, or 0.
	provenHeight uint64
	// hasAnswered is keyed by peer, and answerCounts by the digests that those peers have at height.
	hasAnswered  map[int]bool
	answerCounts map[evidence.Digest]int
}

// findings is the result of consecutive searches. Its maps are keyed by sender.
type findings struct {
	digests map[int]evidence.Digest
	// claimed is nil, or has the digests of fetched links. A search then ends once q-1 peers have replied and none contradicts.
	claimed map[int]evidence.Digest
	// isUnopposed is non-nil with claimed. It has the unproven senders for which q-1 peers have replied without another digest.
	isUnopposed map[int]bool
	// isTracing is true if the first query of a search already asks for the entries above the targets.
	isTracing bool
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
			height: height, provenHeight: lowest, hasAnswered: map[int]bool{}, answerCounts: map[evidence.Digest]int{},
		}
	}
}

// askPeers asks for the targets alone until all but f peers have replied, and from then on also for the entries above them.
// Each peer gets the newest query as soon as it has replied, so a slow one delays no other.
func (s *search) askPeers(ctx context.Context) (hasAdvanced bool) {
	version, askedVersions, isPending := 1, make([]int, len(s.isAsked)), map[int]bool{}
	hasReplied := map[int]bool{}
	for len(s.targets) > 0 {
		var query []byte
		for peer := range askedVersions {
			if isPending[peer] || askedVersions[peer] == version {
				continue
			} else if query == nil {
				query = s.buildQuery(version > 1 || s.isTracing)
			}
			askedVersions[peer], isPending[peer] = version, true
			if s.isAsked[peer].Store(true); !s.SendQuery(peer, query) && s.isAsked[peer].Swap(false) {
				delete(isPending, peer)
			}
		}
		needsProof := s.claimed == nil || s.isContradicted()
		if !needsProof && len(hasReplied) >= s.quorumSize-1 {
			break
		}
		if version == 1 && (len(isPending) == 0 || len(isPending) <= s.faultBound && needsProof) {
			version++
			continue
		} else if len(isPending) == 0 {
			break
		}
		received, ok := wait.ForValue(ctx, s.replies)
		if !ok {
			break
		}
		hasReplied[received.peer] = true
		if delete(isPending, received.peer); s.addReply(received) {
			version, hasAdvanced = version+1, true
		}
	}
	s.recordUnopposed(len(hasReplied))
	return hasAdvanced
}

// recordUnopposed updates isUnopposed after the replies of peerCount peers.
func (s *search) recordUnopposed(peerCount int) {
	for sender := range s.claimed {
		if s.targets[sender] != nil && peerCount-s.countContradictions(sender) >= s.quorumSize-1 {
			s.isUnopposed[sender] = true
		}
	}
}

// isContradicted reports whether a peer has another digest than the claimed one at an unproven height.
func (s *search) isContradicted() bool {
	for sender := range s.targets {
		if s.countContradictions(sender) > 0 {
			return true
		}
	}
	return false
}

// countContradictions returns the number of peers that have another digest than the claimed one at the target of sender.
func (s *search) countContradictions(sender int) int {
	open := s.targets[sender]
	return len(open.hasAnswered) - open.answerCounts[s.claimed[sender]]
}

func (s *search) buildQuery(isTracing bool) []byte {
	query := Query{nonce: s.nonce}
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
			if open.answerCounts[entry.Digest]++; open.answerCounts[entry.Digest] > s.faultBound && !s.RequiresTrace {
				proven.addDigest(evidence.Position{Height: open.height, Digest: entry.Digest}, open.height)
			}
		}
		if digest, isProven := proven[open.height]; isProven {
			s.digests[entry.Sender] = digest
			delete(s.targets, entry.Sender)
		}
	}
	return hasAdvanced
}
