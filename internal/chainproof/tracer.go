package chainproof

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// ErrTraceUnfinished reports that a context ended during a trace that had advanced. The next call continues it.
var ErrTraceUnfinished = errors.New("the trace of the links to the group's heads is unfinished")

// FetchEntriesFunc returns the unverified result of ReadEntries at another node.
type FetchEntriesFunc func(ctx context.Context, firstHeights, lastHeights []uint64) ([]*evidence.Ready, error)

// Tracer proves links by predecessor digests alone, for a reader that has no peers. Certificates do not suffice: retired keys can
// sign them, and the branch that an unmarked rollback has discarded keeps its own. Each step of a trace is proven by itself, so any
// node can continue it. It is safe for concurrent use.
type Tracer struct {
	// GetRosterFile returns the epochs that the reader trusts.
	GetRosterFile func() *evidence.RosterFile
	// ListStored is nil, or as Epoch.ListTrusted for the reader's own store.
	ListStored func(ctx context.Context, epoch uint64, sender int, height uint64) []evidence.Position
	// DeferredTraceCount is for the callers of ProveLinks, which share it: the number of calls in which the trace still starts late.
	DeferredTraceCount atomic.Int64

	// attestations maps the digest of a roster to the *evidence.CheckpointStatement of its last attestation.
	attestations sync.Map

	mutex sync.Mutex
	// traces are valid while the reader's last roster has rosterDigest, since a later one can declare losses or another closing.
	rosterDigest evidence.Digest
	traces       map[traceKey]*attestedTrace
}

type traceKey struct {
	epoch  uint64
	sender int
	// isAttested is false for a trace from a closing, a loss or a stored link.
	isAttested bool
}

// tracedChain is one sender's fetched links that are not proven yet, in ascending order.
type tracedChain struct {
	links []*evidence.Ready
	// The digests are dense around fetchHeight, which the reader has chosen. So no reply can drop those that the reader needs.
	*attestedTrace
	fetchHeight uint64
}

// RecordAttestation takes the statement of a verified attestation of roster's epoch, for a nonce that the reader has just drawn.
func (t *Tracer) RecordAttestation(roster *evidence.Roster, statement *evidence.CheckpointStatement) {
	t.attestations.Store(roster.GetDigest(), statement)
}

// CheckLaterLinks returns nil if each sender's last link was confirmed since attestedAt, the Earliest of an attestation that covers
// none of links. It would cover an earlier one, unless the group has discarded that. Each sender's links form a verified chain.
func CheckLaterLinks(roster *evidence.Roster, links []evidence.Delivery, attestedAt evidence.Time) error {
	isChecked := make([]bool, roster.GetMemberCount())
	for _, link := range slices.Backward(links) {
		if sender := link.Ready.Sender; !isChecked[sender] {
			if release := roster.ComputeRelease(link); release == nil || release.Latest < attestedAt {
				return fmt.Errorf("the link of %s at height %d is neither attested nor confirmed since: a rollback may have discarded it",
					roster.Members[sender].Name, link.Ready.Height)
			}
			isChecked[sender] = true
		}
	}
	return nil
}

// ProveLinks returns nil if each of links leads to the closing of roster's epoch, its last attestation, or a stored link. Above the
// attested heads, CheckLaterLinks suffices. It ignores the links that a closed epoch has not retained, which no reader takes.
// links is the verified reply to a fetch above heights.
func (t *Tracer) ProveLinks(
	ctx context.Context, roster *evidence.Roster, heights []uint64, links []evidence.Delivery, fetchEntries FetchEntriesFunc,
) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	chains, err := t.listChains(ctx, roster, heights, links)
	// A call that only connects the heads is no progress, since they advance until the next one.
	for hasAdvanced := false; err == nil; {
		firstHeights, lastHeights := make([]uint64, len(heights)), make([]uint64, len(heights))
		isDescending := false
		for sender, chain := range chains {
			if !chain.isConnected() {
				firstHeights[sender], lastHeights[sender] = chain.getMissingHeights()
			} else if refuted := chain.removeProvenLinks(); refuted != nil {
				return fmt.Errorf("the link of %s at height %d does not lead to the group's head in epoch %d: "+
					"a rollback may have discarded it, or retired keys may have signed it",
					roster.Members[sender].Name, refuted.Height, roster.Epoch)
			} else if len(chain.links) > 0 {
				height := chain.links[len(chain.links)-1].Height
				firstHeights[sender], lastHeights[sender], isDescending = height+1, chain.digests.findLowestHeight(height), true
			}
		}
		if slices.Max(firstHeights) == 0 {
			return nil
		}
		var entries []*evidence.Ready
		if entries, err = fetchEntries(ctx, firstHeights, lastHeights); err == nil && !extendTraces(chains, lastHeights, entries) {
			err = fmt.Errorf("the node has not supplied the ready entries from its links to the group's heads in epoch %d", roster.Epoch)
		} else if err != nil && hasAdvanced && ctx.Err() != nil {
			err = fmt.Errorf("%w: %w", ErrTraceUnfinished, err)
		}
		hasAdvanced = hasAdvanced || isDescending
	}
	return err
}

// groupRetainedLinks returns links by sender, without those that file gives up. It requires that they lie above heights.
func groupRetainedLinks(
	file *evidence.RosterFile, roster *evidence.Roster, heights []uint64, links []evidence.Delivery,
) (map[int][]evidence.Delivery, error) {
	ends, losses, linksBySender := file.ListRetainedHeads(roster.Epoch), file.ListLosses(roster.Epoch), map[int][]evidence.Delivery{}
	for _, link := range links {
		sender, height := link.Ready.Sender, link.Ready.Height
		isLost := slices.ContainsFunc(losses, func(loss evidence.Loss) bool {
			return loss.After.Height < height && height <= loss.LastHeight && loss.Sender == roster.Members[sender].Name
		})
		if height <= heights[sender] {
			return nil, fmt.Errorf("the link of %s at height %d was not requested", roster.Members[sender].Name, height)
		} else if ends == nil || height <= ends[sender].Height && !isLost {
			linksBySender[sender] = append(linksBySender[sender], link)
		}
	}
	return linksBySender, nil
}

// listChains returns, by sender, the links that need a trace, each with the trusted digests at and above them.
func (t *Tracer) listChains(
	ctx context.Context, roster *evidence.Roster, heights []uint64, links []evidence.Delivery,
) (map[int]*tracedChain, error) {
	file := t.GetRosterFile()
	if digest := file.Roster.GetDigest(); digest != t.rosterDigest {
		t.rosterDigest, t.traces = digest, map[traceKey]*attestedTrace{}
	}
	linksBySender, err := groupRetainedLinks(file, roster, heights, links)
	if err != nil {
		return nil, err
	}
	ends, losses, chains := file.ListRetainedHeads(roster.Epoch), file.ListLosses(roster.Epoch), map[int]*tracedChain{}
	for sender, senderLinks := range linksBySender {
		chain, lastHeight := &tracedChain{fetchHeight: heights[sender]}, senderLinks[len(senderLinks)-1].Ready.Height
		var trusted []evidence.Position
		if t.ListStored != nil {
			trusted = t.ListStored(ctx, roster.Epoch, sender, lastHeight)
		}
		if ends != nil {
			trusted = append(trusted, ends[sender])
		}
		for _, loss := range losses {
			if loss.Sender == roster.Members[sender].Name {
				trusted = append(trusted, loss.After)
			}
		}
		isAttested := !slices.ContainsFunc(trusted, func(position evidence.Position) bool { return position.Height >= lastHeight })
		key := traceKey{epoch: roster.Epoch, sender: sender, isAttested: isAttested}
		if t.traces[key] == nil {
			t.traces[key] = &attestedTrace{digests: trace{}}
		}
		if chain.attestedTrace = t.traces[key]; isAttested {
			head, err := t.findAttestedHead(roster, senderLinks)
			if err != nil {
				return nil, err
			}
			chain.addHead(head, chain.fetchHeight)
			trusted, lastHeight = nil, head.Height
		}
		for _, position := range trusted {
			chain.digests[position.Height] = position.Digest
		}
		for _, link := range senderLinks {
			if link.Ready.Height <= lastHeight {
				chain.links, chains[sender] = append(chain.links, link.Ready), chain
			}
		}
	}
	return chains, nil
}

// findAttestedHead returns that of the sender of links, which form one chain. It requires CheckLaterLinks of any links above it.
func (t *Tracer) findAttestedHead(roster *evidence.Roster, links []evidence.Delivery) (evidence.Position, error) {
	recorded, _ := t.attestations.Load(roster.GetDigest())
	attested, isFound := recorded.(*evidence.CheckpointStatement)
	if !isFound {
		return evidence.Position{}, fmt.Errorf("no attestation of epoch %d proves the links yet", roster.Epoch)
	}
	last := links[len(links)-1].Ready
	if head := attested.GetHead(last.Sender); last.Height <= head.Height {
		return head, nil
	}
	return attested.GetHead(last.Sender), CheckLaterLinks(roster, links, attested.Earliest)
}

// removeProvenLinks removes links from the end for as long as their digests are known. It returns one that has another digest, or nil.
func (c *tracedChain) removeProvenLinks() (refuted *evidence.Ready) {
	for _, link := range slices.Backward(c.links) {
		if digest, isKnown := c.digests[link.Height]; !isKnown {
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
	c.digests.addDigest(evidence.Position{Height: entry.Height - 1, Digest: entry.Predecessor}, c.fetchHeight)
	c.digests[entry.Height-1] = entry.Predecessor
}

// extendTraces follows entries downward from each sender's item of provenHeights, which it updates, to its last link.
func extendTraces(chains map[int]*tracedChain, provenHeights []uint64, entries []*evidence.Ready) (hasAdvanced bool) {
	for _, entry := range entries {
		switch chain := chains[entry.Sender]; {
		case chain == nil || len(chain.links) == 0:
		case !chain.isConnected():
			hasAdvanced, provenHeights[entry.Sender] = chain.extendSegment(entry) || hasAdvanced, 0
		case entry.Height == provenHeights[entry.Sender] && entry.Height > chain.links[len(chain.links)-1].Height &&
			entry.Digest == chain.digests[entry.Height]:
			chain.addPredecessor(entry)
			provenHeights[entry.Sender], hasAdvanced = entry.Height-1, true
		}
	}
	return hasAdvanced
}
