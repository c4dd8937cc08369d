package chainproof

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// ErrTraceUnfinished reports that a context ended during a trace that had advanced. The next call continues it.
var ErrTraceUnfinished = errors.New("the trace of the links to the closing of their epoch is unfinished")

// IsForgeable reports whether file has the closing of epoch, and its retired keys and f current members are one of its quorums.
func IsForgeable(file *evidence.RosterFile, epoch uint64) bool {
	if file.FindClosing(epoch) == nil {
		return false
	}
	roster, current, retiredCount := file.FindEpoch(epoch).Roster, file.GetAdopted().Roster, 0
	for _, member := range roster.Members {
		if index, isMember := current.FindMember(member.Name); !isMember || current.Members[index].NodeKey != member.NodeKey {
			retiredCount++
		}
	}
	return retiredCount+current.GetFaultBound() >= roster.GetQuorumSize()
}

// FetchEntriesFunc returns the unverified result of ReadEntries at another node.
type FetchEntriesFunc func(ctx context.Context, firstHeights, lastHeights []uint64) ([]*evidence.Ready, error)

// Tracer proves links by predecessor digests alone, for a reader that has no peers. Each step of a trace is proven by itself, so any
// node can continue it. It is safe for concurrent use.
type Tracer struct {
	// GetRosterFile returns the epochs that the reader trusts.
	GetRosterFile func() *evidence.RosterFile
	// ListStored is nil, or as Epoch.ListTrusted for the reader's own store.
	ListStored func(ctx context.Context, epoch uint64, sender int, height uint64) []evidence.Position

	mutex  sync.Mutex
	traces map[traceKey]trace
}

// traceKey names a chain by the successor of its epoch, since a restore can give an epoch another closing.
type traceKey struct {
	successor evidence.Digest
	sender    int
}

// tracedChain is one sender's fetched links that are not proven yet, in ascending order.
type tracedChain struct {
	links []*evidence.Ready
	// proven is dense around fetchHeight, which the reader has chosen. So no reply can make it drop the digests that the reader needs.
	proven      trace
	fetchHeight uint64
}

// ProveLinks returns nil if roster's epoch is not forgeable, or if each of links is an ancestor of a trusted one or lies above the
// retained head of its sender, where no reader takes it. links is the reply to a fetch above heights.
func (t *Tracer) ProveLinks(
	ctx context.Context, roster *evidence.Roster, heights []uint64, links []evidence.Delivery, fetchEntries FetchEntriesFunc,
) error {
	file := t.GetRosterFile()
	if !IsForgeable(file, roster.Epoch) {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	chains, err := t.listChains(ctx, file, roster, heights, links)
	for hasAdvanced := false; err == nil; hasAdvanced = true {
		firstHeights, lastHeights := make([]uint64, len(heights)), make([]uint64, len(heights))
		for sender, chain := range chains {
			if refuted := chain.removeProvenLinks(); refuted != nil {
				return fmt.Errorf("the link of %s at height %d does not lead to the closing of epoch %d: retired keys may have signed it",
					roster.Members[sender].Name, refuted.Height, roster.Epoch)
			} else if len(chain.links) > 0 {
				height := chain.links[len(chain.links)-1].Height
				firstHeights[sender], lastHeights[sender] = height+1, chain.proven.findLowestHeight(height)
			}
		}
		if slices.Max(firstHeights) == 0 {
			return nil
		}
		var entries []*evidence.Ready
		if entries, err = fetchEntries(ctx, firstHeights, lastHeights); err == nil && !extendTraces(chains, lastHeights, entries) {
			err = fmt.Errorf("the node has not supplied the ready entries from its links to the closing of epoch %d", roster.Epoch)
		} else if err != nil && hasAdvanced && ctx.Err() != nil {
			err = fmt.Errorf("%w: %w", ErrTraceUnfinished, err)
		}
	}
	return err
}

// listChains returns the chains of links by sender, each with the trusted digests at and above its links.
func (t *Tracer) listChains(
	ctx context.Context, file *evidence.RosterFile, roster *evidence.Roster, heights []uint64, links []evidence.Delivery,
) (map[int]*tracedChain, error) {
	chains, ends, losses := map[int]*tracedChain{}, file.ListRetainedHeads(roster.Epoch), file.ListLosses(roster.Epoch)
	for _, link := range links {
		sender := link.Ready.Sender
		switch {
		case link.Ready.Height <= heights[sender]:
			return nil, fmt.Errorf("the link of %s at height %d was not requested", roster.Members[sender].Name, link.Ready.Height)
		case link.Ready.Height > ends[sender].Height:
			continue
		case chains[sender] == nil:
			chains[sender] = &tracedChain{fetchHeight: heights[sender]}
		}
		chains[sender].links = append(chains[sender].links, link.Ready)
	}
	if t.traces == nil {
		t.traces = map[traceKey]trace{}
	}
	for sender, chain := range chains {
		key, lastHeight := traceKey{file.FindEpoch(roster.Epoch + 1).Roster.GetDigest(), sender}, chain.links[len(chain.links)-1].Height
		if chain.proven = t.traces[key]; chain.proven == nil {
			chain.proven = trace{}
			t.traces[key] = chain.proven
		}
		trusted := []evidence.Position{ends[sender]}
		for _, loss := range losses {
			if loss.Sender == roster.Members[sender].Name {
				trusted = append(trusted, loss.After)
			}
		}
		if t.ListStored != nil {
			trusted = append(t.ListStored(ctx, roster.Epoch, sender, lastHeight), trusted...)
		}
		for _, position := range trusted {
			chain.proven[position.Height] = position.Digest
		}
	}
	return chains, nil
}

// removeProvenLinks removes links from the end for as long as their digests are known. It returns one that has another digest, or nil.
func (c *tracedChain) removeProvenLinks() (refuted *evidence.Ready) {
	for _, link := range slices.Backward(c.links) {
		if digest, isKnown := c.proven[link.Height]; !isKnown {
			return nil
		} else if digest != link.Digest {
			return link
		}
		c.addPredecessor(link)
		c.links = c.links[:len(c.links)-1]
	}
	return nil
}

// addPredecessor takes a proven entry. The trace keeps its predecessor at least until the next call.
func (c *tracedChain) addPredecessor(entry *evidence.Ready) {
	c.proven.addDigest(evidence.Position{Height: entry.Height - 1, Digest: entry.Predecessor}, c.fetchHeight)
	c.proven[entry.Height-1] = entry.Predecessor
}

// extendTraces follows entries downward from each sender's item of provenHeights, which it updates, to its last link.
func extendTraces(chains map[int]*tracedChain, provenHeights []uint64, entries []*evidence.Ready) (hasAdvanced bool) {
	for _, entry := range entries {
		chain := chains[entry.Sender]
		if chain == nil || len(chain.links) == 0 {
			continue
		} else if entry.Height == provenHeights[entry.Sender] && entry.Height > chain.links[len(chain.links)-1].Height &&
			entry.Digest == chain.proven[entry.Height] {
			chain.addPredecessor(entry)
			provenHeights[entry.Sender], hasAdvanced = entry.Height-1, true
		}
	}
	return hasAdvanced
}
