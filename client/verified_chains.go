package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/chainproof"
	"github.com/hillcrest-clearing/quorate/internal/linkorder"
	"github.com/hillcrest-clearing/quorate/internal/upstream"
)

// epochChains follows the chains of one epoch from the position of records, and passes their links to records.
//
// A head with a zero digest precedes the first link that is needed. If its LastSequence is positive, its height is only
// a node's claim, and the next link must have that sequence.
type epochChains struct {
	roster  *evidence.Roster
	records *recordBuilder
	// starts has each member's last sequence before the epoch.
	starts []uint64
	losses []evidence.Loss
	// gaps are those of the epoch that records has not passed. They end before gapEnd.
	gaps   []evidence.Gap
	gapEnd evidence.Time
	// chains is indexed by member. Their heads include the links in held, which wait for earlier ones of other senders.
	chains []linkorder.ClosedChain
	held   *linkorder.Queue
	// hasFetched is true if fetchLinks has succeeded since setEnds.
	hasFetched bool
	// checksumAttemptCount is the number of further fetches that may fail until findStarts requests no link that would
	// only add a checksum to the position. Every node may have skipped a sender's last link.
	checksumAttemptCount int
}

// newEpochChains requires that file has epoch.
func newEpochChains(file *evidence.RosterFile, epoch uint64, records *recordBuilder, nodeCount int) *epochChains {
	own := file.FindEpoch(epoch)
	memberCount := own.Roster.GetMemberCount()
	gaps := file.ListReaderGaps(slices.Collect(maps.Keys(records.position.After))...)
	c := &epochChains{
		roster: own.Roster, records: records, starts: own.ComputeStartSequences(), losses: file.ListLosses(epoch),
		gaps:   slices.DeleteFunc(gaps, func(gap evidence.Gap) bool { return gap.Epoch != epoch }),
		chains: make([]linkorder.ClosedChain, memberCount), held: linkorder.NewQueue(memberCount), checksumAttemptCount: nodeCount,
	}
	if successor := file.FindEpoch(epoch + 1); successor != nil {
		c.gapEnd = successor.PreviousClosing.Certificate.Expiry.Add(c.roster.Limits.MaxReadingWidth)
	}
	return c
}

// setEnds takes the heads of a closing or an attestation. findStarts must follow.
func (c *epochChains) setEnds(ends []evidence.Position) {
	for sender, end := range ends {
		c.chains[sender].End = end
	}
	c.hasFetched = false
}

func (c *epochChains) isSelected(sender int) bool {
	return c.records.selectsSender(c.roster.Members[sender].Name)
}

func (c *epochChains) isAwaited(sender int) bool {
	return c.chains[sender].Head.Height < c.chains[sender].End.Height && c.isSelected(sender)
}

func (c *epochChains) isComplete() bool {
	for sender := range c.chains {
		if c.isAwaited(sender) {
			return false
		}
	}
	return c.held.IsEmpty()
}

// findStarts sets the head of each chain that has no link yet, from the position. It replaces the claims of another node.
func (c *epochChains) findStarts(ctx context.Context, node *upstream.Connection) error {
	sequences := slices.Repeat([]uint64{linkorder.SkipSender}, len(c.chains))
	for sender, member := range c.roster.Members {
		chain, after := &c.chains[sender], c.records.position.After[member.Name]
		if chain.Head.Digest != (evidence.Digest{}) || !c.isSelected(sender) {
			continue
		}
		lossIndex := slices.IndexFunc(c.losses, func(loss evidence.Loss) bool {
			return loss.Sender == member.Name && loss.After.LastSequence < after && after <= loss.LastSequence
		})
		_, hasChecksum := c.records.findChecksum(member.Name)
		needsRecord := after > c.starts[sender] && (hasChecksum || c.checksumAttemptCount > 0)
		saved, hasSavedLink := c.findSavedLink(sender)
		switch chain.Head, chain.Pending = (evidence.Head{}), nil; {
		case chain.End.Height == 0:
		case after > chain.End.LastSequence || after == chain.End.LastSequence && !needsRecord:
			chain.Head.Position = chain.End
		case after <= c.starts[sender]:
		case hasSavedLink:
			chain.Head.Position = saved
		case lossIndex >= 0:
			chain.Head.Height = c.losses[lossIndex].LastHeight
		default:
			sequences[sender] = after
		}
	}
	if slices.Min(sequences) == linkorder.SkipSender {
		return nil
	}
	heights, err := node.FetchHeights(ctx, c.roster, sequences)
	for sender, height := range heights {
		if chain := &c.chains[sender]; sequences[sender] == linkorder.SkipSender {
			continue
		} else if height == 0 || height > chain.End.Height {
			return fmt.Errorf("the node has sequence %d of %s at height %d, expected 1 to %d",
				sequences[sender], c.roster.Members[sender].Name, height, chain.End.Height)
		}
		c.chains[sender].Head.Position = evidence.Position{Height: height - 1, LastSequence: sequences[sender]}
	}
	return err
}

// findSavedLink returns the position's link of sender, if it is the chain's end or may precede it. dropRefutedLinks checks the latter.
func (c *epochChains) findSavedLink(sender int) (saved evidence.Position, isUsable bool) {
	name, end := c.roster.Members[sender].Name, c.chains[sender].End
	link := c.records.position.Links[name]
	saved = evidence.Position{Height: link.Height, LastSequence: link.Sequence, Digest: link.Digest}
	hasLoss := slices.ContainsFunc(c.losses, func(loss evidence.Loss) bool { return loss.Sender == name })
	return saved, saved.Height > 0 && saved.Digest != evidence.Digest{} && saved.LastSequence == c.records.position.After[name] &&
		!hasLoss && (saved.Height < end.Height || saved == end)
}

// dropRefutedLinks forgets each saved link that one of links contradicts. findStarts then compares that sender's checksum.
func (c *epochChains) dropRefutedLinks(links []evidence.Delivery) (err error) {
	for _, link := range links {
		chain, name := &c.chains[link.Ready.Sender], c.roster.Members[link.Ready.Sender].Name
		if link.Ready.Height != chain.Head.Height+1 || link.Ready.Predecessor == chain.Head.Digest {
			continue
		} else if saved, isUsable := c.findSavedLink(link.Ready.Sender); isUsable && saved == chain.Head.Position {
			chain.Head = evidence.Head{}
			delete(c.records.position.Links, name)
			err = fmt.Errorf("the group has another link of %s at height %d than the position", name, saved.Height)
		}
	}
	return err
}

// SkipHoles implements linkorder.Holes.
func (c *epochChains) SkipHoles(sender int, height uint64) uint64 {
	for _, loss := range c.losses {
		if loss.Sender == c.roster.Members[sender].Name && loss.After.Height <= height {
			height = max(height, loss.LastHeight)
		}
	}
	return height
}

// CanFollow implements linkorder.Holes. The voters of link's certificate have checked its other relations to its predecessor.
func (c *epochChains) CanFollow(head evidence.Head, link evidence.Delivery) bool {
	hasDigest, batch := head.Digest != evidence.Digest{}, link.GetBatch()
	switch sender := link.Ready.Sender; {
	case link.Ready.Height != c.SkipHoles(sender, head.Height)+1:
		return false
	case !hasDigest && head.LastSequence > 0:
		return batch != nil && batch.FirstSequence <= head.LastSequence && head.LastSequence <= batch.GetLastSequence()
	case !hasDigest:
		return true
	case link.Ready.Height == head.Height+1:
		return link.Ready.Predecessor == head.Digest
	default:
		return !slices.ContainsFunc(c.losses, func(loss evidence.Loss) bool {
			return loss.Sender == c.roster.Members[sender].Name && loss.After.Height == head.Height &&
				loss.After.Digest != head.Digest && loss.After.Digest != evidence.Digest{}
		})
	}
}

// fetchLinks does one fetch towards the ends, and passes on the links that no missing one precedes.
func (c *epochChains) fetchLinks(ctx context.Context, node *upstream.Connection) error {
	heights := slices.Repeat([]uint64{linkorder.SkipSender}, len(c.chains))
	for sender := range c.chains {
		if c.isAwaited(sender) {
			heights[sender] = c.held.GetFetchHeight(sender, c.SkipHoles(sender, c.chains[sender].GetTip().Height))
		}
	}
	if slices.Min(heights) != linkorder.SkipSender {
		node.CheckLinks = c.checkClaimedHeights
		links, err := node.FetchLinks(ctx, c.roster, heights)
		if err != nil && !errors.Is(err, chainproof.ErrTraceUnfinished) { // A long trace takes several fetches, and is no failure.
			return err
		} else if refutation := c.dropRefutedLinks(links); refutation != nil {
			return refutation
		} else if err == nil && !c.holdLinks(links, heights) {
			return fmt.Errorf("the node's links of epoch %d do not continue the chains that a quorum has signed", c.roster.Epoch)
		}
	}
	links, _ := c.held.TakeLinks(c.isAwaited, linkorder.NoHorizon)
	for _, link := range links {
		if err := c.passLink(link); err != nil {
			return err
		}
	}
	c.hasFetched = true
	return nil
}

// checkClaimedHeights requires that each sender's first link has the sequence of its head, if that head is only a claim.
// A trace keeps the digests around the requested heights, so a false one would drop the work of the other nodes' turns.
func (c *epochChains) checkClaimedHeights(links []evidence.Delivery) error {
	isChecked := make([]bool, len(c.chains))
	for _, link := range links {
		sender := link.Ready.Sender
		tip := c.chains[sender].GetTip()
		if isClaim := tip.Digest == (evidence.Digest{}) && tip.LastSequence > 0; isClaim && !isChecked[sender] && !c.CanFollow(tip, link) {
			return fmt.Errorf("the node has sequence %d of %s at height %d, and has supplied no such link",
				tip.LastSequence, c.roster.Members[sender].Name, tip.Height+1)
		}
		isChecked[sender] = true
	}
	return nil
}

// holdLinks takes the verified reply to a fetch above heights. It returns false if no chain has grown.
func (c *epochChains) holdLinks(links []evidence.Delivery, heights []uint64) (hasGrown bool) {
	// A certificate covers the ancestors too. With it, each of them can end a fetch and be merged alone.
	certificates := make([]*evidence.Certificate, len(c.chains))
	for index, link := range slices.Backward(links) {
		certificates[link.Ready.Sender] = cmp.Or(link.Certificate, certificates[link.Ready.Sender])
		links[index].Certificate = certificates[link.Ready.Sender]
	}
	for _, link := range links {
		if heights[link.Ready.Sender] != linkorder.SkipSender {
			c.chains[link.Ready.Sender].AddLink(link, c)
		}
	}
	for sender := range c.chains {
		chain := &c.chains[sender]
		hasGrown = hasGrown || chain.GetTip().Height > heights[sender]
		for _, link := range chain.TakeProvenLinks(c.roster, nil, true) {
			c.held.AddLink(link)
			chain.Head = link.GetHead()
		}
	}
	return hasGrown
}

// passLink saves only a link that has a record of the epoch at or below it, so that findStarts looks for it in that epoch alone.
func (c *epochChains) passLink(link evidence.Delivery) error {
	err := c.passBatch(link)
	if sender, head := link.Ready.Sender, link.GetHead().Position; err == nil && head.LastSequence > c.starts[sender] {
		c.records.addLink(c.roster.Members[sender].Name, head)
	}
	return err
}

// passBatch first passes the gaps of the sender that precede link.
func (c *epochChains) passBatch(link evidence.Delivery) error {
	batch := link.GetBatch()
	if batch == nil {
		return nil
	}
	c.gaps = slices.DeleteFunc(c.gaps, func(gap evidence.Gap) bool {
		isPassed := gap.Sender == c.roster.Members[batch.Sender].Name && gap.Last < batch.FirstSequence
		if isPassed {
			c.records.addGaps(c.gapEnd, gap)
		}
		return isPassed
	})
	return c.records.addBatch(c.roster, link.Link)
}

// passGaps follows the last link of a closed epoch.
func (c *epochChains) passGaps() { c.records.addGaps(c.gapEnd, c.gaps...) }

// listStreamHeights requires isComplete.
func (c *epochChains) listStreamHeights() []uint64 {
	heights := slices.Repeat([]uint64{linkorder.SkipSender}, len(c.chains))
	for sender, chain := range c.chains {
		if c.isSelected(sender) {
			heights[sender] = chain.Head.Height
		}
	}
	return heights
}

// extendChains passes on verified links of an open epoch with two phases. It requires isComplete.
func (c *epochChains) extendChains(links []evidence.Delivery) error {
	for _, link := range links {
		chain := &c.chains[link.Ready.Sender]
		if !c.CanFollow(chain.Head, link) || !c.isSelected(link.Ready.Sender) {
			return fmt.Errorf("the node's link of %s at height %d does not extend the verified chain, of height %d",
				c.roster.Members[link.Ready.Sender].Name, link.Ready.Height, chain.Head.Height)
		}
		chain.Head = link.GetHead()
		if err := c.passLink(link); err != nil {
			return err
		}
	}
	return nil
}

func (c *epochChains) coversHeads(heads []evidence.Position) bool {
	for sender, head := range heads {
		if c.isSelected(sender) && c.chains[sender].Head.Height < head.Height {
			return false
		}
	}
	return true
}

// checkHeads requires that no chain has another link at the height of one of heads.
func (c *epochChains) checkHeads(heads []evidence.Position) error {
	for sender, head := range heads {
		if own := c.chains[sender].Head; c.isSelected(sender) && own.Height == head.Height && own.Digest != head.Digest {
			return newInvalidPositionError("a quorum attests another link of %s at height %d than the subscription has passed",
				c.roster.Members[sender].Name, head.Height)
		}
	}
	return nil
}
