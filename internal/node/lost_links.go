package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The messages about a closed epoch's store, within KindBackfill.
const (
	kindHoldingQuery = 120
	kindHolding      = 121 // has lost links u8 | delivered height uvarint, for each member
)

// lostLinkInterval is the time between two searches for links that the group has lost.
const lostLinkInterval = 10 * time.Second

// holding is a peer's statement of what its store of a closed epoch has.
type holding struct {
	part         *history.Part
	hasLostLinks bool
	heights      []uint64
}

// lossSurvey finds out whether any member has the links that a closing names. None has after a restore from backups that precede it.
type lossSurvey struct {
	node *Node
	// nextSearchAt and searchCount belong to the goroutine that fetches closed epochs.
	nextSearchAt time.Duration
	searchCount  int

	mutex sync.Mutex
	// holdings is indexed by peer, and has its last statement.
	holdings []holding
}

func newLossSurvey(node *Node) *lossSurvey {
	return &lossSurvey{node: node, holdings: make([]holding, node.roster.GetMemberCount())}
}

func (s *lossSurvey) handleMessage(peer int, part *history.Part, content []byte) error {
	if !part.IsClosed() {
		return nil
	}
	if content[0] == kindHoldingQuery {
		if s.node.service.closed.hasDeliveredStoredLinks(part) {
			reply := codec.AppendBool(append(encodeBackfillPrefix(part), kindHolding), part.HasLostLinks())
			for _, head := range part.Store.GetHeads() {
				reply = codec.AppendUvarint(reply, head.Height)
			}
			s.node.send(peer, reply)
		}
		return nil
	}
	reader := codec.NewReader(content[1:])
	stated := holding{part: part, hasLostLinks: reader.ReadBool()}
	for range part.File.Roster.Members {
		stated.heights = append(stated.heights, reader.ReadUvarint())
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.holdings[peer] = stated
	return nil
}

func (s *lossSurvey) queryPeers(part *history.Part) {
	for peer := range s.holdings {
		if peer != s.node.self {
			s.node.send(peer, append(encodeBackfillPrefix(part), kindHoldingQuery))
		}
	}
}

// isLacking reports whether lacks holds for the statement of every peer, or of f+1 that have found that before.
// No timeout replaces a statement: only restore_without does.
func (s *lossSurvey) isLacking(part *history.Part, lacks func(heights []uint64) bool) bool {
	awaitedPeers, witnessCount := s.compareStatements(part, lacks)
	return len(awaitedPeers) == 0 || witnessCount > s.node.roster.GetFaultBound()
}

// compareStatements returns the peers that are not exempt and have made no statement for which lacks holds, and the number
// of the others that have recorded the loss.
func (s *lossSurvey) compareStatements(part *history.Part, lacks func(heights []uint64) bool) (awaitedPeers []int, witnessCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for peer, stated := range s.holdings {
		isLacking := stated.part == part && lacks(stated.heights)
		if isLacking && stated.hasLostLinks {
			witnessCount++
		}
		isExempt := peer == s.node.self || slices.Contains(s.node.settings.RestoreWithout, s.node.roster.Members[peer].Name)
		if !isLacking && !isExempt {
			awaitedPeers = append(awaitedPeers, peer)
		}
	}
	return awaitedPeers, witnessCount
}

// listAwaitedPeers returns the peers that alone may have the next links of a closed epoch, once a quorum lacks those.
func (s *lossSurvey) listAwaitedPeers() []int {
	for _, part := range s.node.history.ListParts() {
		if part.IsClosed() && !part.Store.IsFinished() {
			lacksNextLinks, hasMissingLinks := describeMissingLinks(part)
			awaitedPeers, _ := s.compareStatements(part, lacksNextLinks)
			if hasMissingLinks && len(s.holdings)-len(awaitedPeers) >= s.node.roster.GetQuorumSize() {
				return awaitedPeers
			}
		}
	}
	return nil
}

// describeMissingLinks returns the test of whether a peer with heights has none of the links that a closed part needs next.
func describeMissingLinks(part *history.Part) (lacksNextLinks func(heights []uint64) bool, hasMissingLinks bool) {
	missing := part.ListMissingHeights(wire.SkipSender)
	return func(heights []uint64) bool {
		return slices.EqualFunc(heights, missing, func(height, own uint64) bool { return height <= own })
	}, slices.Min(missing) != wire.SkipSender
}

// lacksClosingHeads reports whether no store of part can start at the heads of its closing.
func (s *lossSurvey) lacksClosingHeads(part *history.Part) bool {
	hasHead := func(height uint64, end evidence.Position) bool { return height >= end.Height }
	return s.isLacking(part, func(heights []uint64) bool { return !slices.EqualFunc(heights, part.GetRetainedHeads(), hasHead) })
}

// handleFailedFetch records the loss of the links that part lacks if no member has the next ones, and otherwise asks the peers.
func (s *lossSurvey) handleFailedFetch(part *history.Part) {
	lacksNextLinks, hasMissingLinks := describeMissingLinks(part)
	if !part.HasLostLinks() && hasMissingLinks && s.isLacking(part, lacksNextLinks) {
		s.node.service.closed.recordLoss(s.node.history, part)
	} else {
		s.queryPeers(part)
	}
}

// searchLostLinks fetches for one of parts after another, at long intervals, in case a member has restored a later backup.
func (s *lossSurvey) searchLostLinks(ctx context.Context, parts []*history.Part) (hasAdvanced bool) {
	parts = slices.DeleteFunc(slices.Clone(parts), func(part *history.Part) bool { return !part.HasLostLinks() })
	if len(parts) == 0 || s.node.counter.Read() < s.nextSearchAt {
		return false
	}
	if hasAdvanced = s.node.fetchMissingLinks(ctx, parts[s.searchCount%len(parts)]); !hasAdvanced {
		s.nextSearchAt, s.searchCount = s.node.counter.Read()+lostLinkInterval, s.searchCount+1
	}
	return hasAdvanced
}

// hasDeliveredStoredLinks reports whether the heads of part's store are all that this node can supply.
func (c *closedEpochs) hasDeliveredStoredLinks(part *history.Part) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isRecovered[part] || part.Store.IsFinished()
}

func (c *closedEpochs) recordLoss(owner *history.History, part *history.Part) {
	epoch := part.File.Roster.Epoch
	if err := owner.RecordLoss(part); err != nil {
		c.logger.Error("cannot record that no member has the last bulletins of a closed epoch", "epoch", epoch, "error", err)
		return
	}
	c.logger.Error("no member has the last bulletins of a closed epoch: the node continues without them, and keeps asking", "epoch", epoch)
	c.deliverLinks(part, nil)
}

// fetchClosingAnchors is fetchAnchors that fails once the peers have stated that they lack the heads of the closing.
func (s *lossSurvey) fetchClosingAnchors(ctx context.Context, point *startPoint) ([]evidence.Delivery, error) {
	const queryInterval = time.Second
	ctx, cancel := context.WithCancel(ctx)
	var queries sync.WaitGroup
	defer queries.Wait()
	defer cancel()
	queries.Go(func() {
		defer cancel()
		for wait.ForDuration(ctx, queryInterval) && !s.lacksClosingHeads(point.part) {
			s.queryPeers(point.part)
		}
	})
	return s.node.fetchAnchors(ctx, point)
}
