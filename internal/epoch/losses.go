package epoch

import (
	"cmp"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// The losses of a recovery are the links that all members outside SkippedPeers lack. A peer's list supplies only heights.
// The digest and the sequences at the bounds of a loss come from the rosters, this member's own list, or a certified link.

// LinkID identifies a delivered link. Sender is an index in the roster of Epoch.
type LinkID struct {
	Epoch  uint64
	Sender int
	Height uint64
}

// commonRange is the heights above afterHeight up to lastHeight, within own, which is a range of this member's list.
type commonRange struct {
	own                     evidence.Loss
	afterHeight, lastHeight uint64
}

func listRanges(missing []evidence.Loss) (ranges []commonRange) {
	for _, loss := range missing {
		ranges = append(ranges, commonRange{loss, loss.After.Height, loss.LastHeight})
	}
	return ranges
}

func compareChains(a, b evidence.Loss) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Sender, b.Sender))
}

// precedesRange reports whether a ends below the first link of b, in the order of evidence.CompareLosses.
func precedesRange(a, b evidence.Loss) bool {
	return cmp.Or(compareChains(a, b), cmp.Compare(a.LastHeight, b.After.Height)) <= 0
}

// narrowRanges returns the parts of ranges that missing has too. Both are in ascending order, without overlaps.
func narrowRanges(ranges []commonRange, missing []evidence.Loss) (narrowed []commonRange) {
	for len(ranges) > 0 && len(missing) > 0 {
		common, other := ranges[0], missing[0]
		order := compareChains(common.own, other)
		shared := commonRange{common.own, max(common.afterHeight, other.After.Height), min(common.lastHeight, other.LastHeight)}
		if order == 0 && shared.afterHeight < shared.lastHeight {
			narrowed = append(narrowed, shared)
		}
		if cmp.Or(order, cmp.Compare(common.lastHeight, other.LastHeight)) <= 0 {
			ranges = ranges[1:]
		} else {
			missing = missing[1:]
		}
	}
	return narrowed
}

// computeLosses needs a member's final list only if all others lack some link. own is this member's status.
func (c *Closer) computeLosses(own *Status) (losses []evidence.Loss, isKnown bool) {
	ranges := listRanges(own.MissingLinks)
	reported, unreported := c.listAwaitedPeers()
	isKnown = unreported == nil && !own.IsSearching
	for _, peer := range reported {
		status := c.peers[peer].status
		ranges, isKnown = narrowRanges(ranges, status.MissingLinks), isKnown && !status.IsSearching
	}
	if !isKnown {
		return nil, len(ranges) == 0
	}
	for _, common := range ranges {
		after, hasAfter := c.findLowerBound(common, reported)
		lastSequence, hasLast := c.findUpperBound(common, reported)
		losses, isKnown = append(losses, evidence.Loss{
			Epoch: common.own.Epoch, Sender: common.own.Sender, After: after, LastHeight: common.lastHeight, LastSequence: lastSequence,
		}), isKnown && hasAfter && hasLast
	}
	return losses, isKnown
}

// findLowerBound returns the position of the link below common.
func (c *Closer) findLowerBound(common commonRange, peers []int) (_ evidence.Position, isFound bool) {
	own, height := common.own, common.afterHeight
	if declared, isDeclared := c.findDeclaredPosition(own, height); isDeclared {
		return declared, true
	} else if height == own.After.Height && own.After.Digest != (evidence.Digest{}) {
		return own.After, true
	}
	bounds, isFound := c.findLinkBounds(own, height, peers)
	return bounds.Position, isFound
}

// findUpperBound returns the last sequence of common.
func (c *Closer) findUpperBound(common commonRange, peers []int) (lastSequence uint64, isFound bool) {
	own, height := common.own, common.lastHeight
	if declared, isDeclared := c.findDeclaredPosition(own, height); isDeclared {
		return declared.LastSequence, true
	} else if height == own.LastHeight {
		return own.LastSequence, true
	}
	bounds, isFound := c.findLinkBounds(own, height+1, peers)
	return bounds.PreviousSequence, isFound
}

// findDeclaredPosition returns what the rosters state about height in the chain of own. The last link of a loss has no digest.
func (c *Closer) findDeclaredPosition(own evidence.Loss, height uint64) (_ evidence.Position, isDeclared bool) {
	if file := c.FindEpoch(own.Epoch); height == 0 {
		sender, _ := file.Roster.FindMember(own.Sender)
		return evidence.Position{LastSequence: file.ComputeStartSequences()[sender]}, true
	}
	for _, loss := range c.ListLosses(own.Epoch) {
		if loss.Sender == own.Sender && loss.After.Height == height {
			return loss.After, true
		} else if loss.Sender == own.Sender && loss.LastHeight == height {
			return evidence.Position{Height: height, LastSequence: loss.LastSequence}, true
		}
	}
	return evidence.Position{}, false
}

// LinkBounds is the position of a link, and the last sequence before it.
type LinkBounds struct {
	evidence.Position
	PreviousSequence uint64
}

// findLinkBounds asks for the link at height in the chain of own, from those of peers that do not list it as missing.
func (c *Closer) findLinkBounds(own evidence.Loss, height uint64, peers []int) (_ LinkBounds, isFound bool) {
	link := []commonRange{{own, height - 1, height}}
	holders := slices.DeleteFunc(slices.Clone(peers), func(peer int) bool {
		return narrowRanges(link, c.peers[peer].status.MissingLinks) != nil
	})
	sender, _ := c.FindEpoch(own.Epoch).Roster.FindMember(own.Sender)
	return c.FindLinkBounds(LinkID{Epoch: own.Epoch, Sender: sender, Height: height}, holders)
}

// computeMaxRangeCount allows for skipped links and a missing tail in each chain of each epoch, and for 512 holes.
func (d *Decoder) computeMaxRangeCount() int {
	maxCount := 512
	for file := d.file; file != nil; file = file.Predecessor {
		maxCount += 2 * file.Roster.GetMemberCount()
	}
	return maxCount
}

func (d *Decoder) readMissingLinks(reader *codec.Reader) []evidence.Loss {
	missing, maxCount := evidence.ReadLosses(reader), d.computeMaxRangeCount()
	if len(missing) > maxCount {
		reader.Failf("status has %d ranges of missing links, expected at most %d", len(missing), maxCount)
	}
	for index := 1; index < len(missing); index++ {
		if previous := missing[index-1]; previous.LastHeight <= previous.After.Height || !precedesRange(previous, missing[index]) {
			reader.Failf("range %d of missing links is empty, or does not precede the next one", index-1)
		}
	}
	return missing
}
