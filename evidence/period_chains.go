package evidence

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// periodChain follows one sender's links of one epoch, from its head at the start of a period to that at the end.
// A zero digest in either head is unknown: its height is 0, or its checkpoint is of an earlier release.
type periodChain struct {
	// sequences has the bulletins between the two heads.
	sequences    SenderRange
	reached, end Position
	// Exports omit the opening entries that follow startSequence, the last one before the epoch, and those that follow each of
	// junctions, which are of checkpoints without digests. There the next batch continues the chain.
	startSequence uint64
	junctions     []uint64
	// endsAtClosing is false if end is of a checkpoint.
	endsAtClosing bool
	// lastBatch is the digest of the last reached link with a batch, or else of the start. closingBatch is zero, or that of the epoch's
	// last batch in an export that continues in a later epoch. Such a file need not have the opening entries from there to the closing.
	lastBatch, closingBatch Digest
	// visitedSequence is that of the last bulletin that the caller has received.
	visitedSequence uint64
	// held has the sender's sequences in the valid files of the epoch.
	held []SenderRange
}

// periodChains has, by roster digest, the chain of each member.
type periodChains map[Digest][]*periodChain

func getCheckpointHead(checkpoint *Checkpoint, sender int) Position {
	if checkpoint.Digests == nil {
		return Position{Height: checkpoint.Lengths[sender].Height, LastSequence: checkpoint.Lengths[sender].LastSequence}
	}
	return checkpoint.GetHead(sender)
}

// newPeriodChains returns the chains up to end. start is nil for a period that begins with the first bulletin.
func newPeriodChains(start, end *periodBound) (periodChains, []*Roster) {
	chains, epochs := periodChains{}, end.part.epochs
	var rosters []*Roster
	for _, file := range epochs.ListEpochs() {
		roster := file.Roster
		if roster.Epoch > end.part.Roster.Epoch || start != nil && roster.Epoch < start.part.Roster.Epoch {
			continue
		}
		rosters = append(rosters, roster)
		earlierSequences, startSequences := file.listEarlierSequences(), file.ComputeStartSequences()
		for sender, member := range roster.Members {
			chain := &periodChain{reached: Position{LastSequence: earlierSequences[member.Name]}}
			if start != nil && roster.Epoch == start.part.Roster.Epoch {
				chain.reached = getCheckpointHead(start.checkpoint, sender)
			}
			chain.startSequence = startSequences[sender]
			if roster.Epoch == end.part.Roster.Epoch {
				chain.end = getCheckpointHead(end.checkpoint, sender)
			} else {
				chain.end, chain.endsAtClosing = epochs.FindClosing(roster.Epoch).Heads[sender], true
			}
			for _, bound := range []Position{chain.reached, chain.end} {
				if bound.Digest == (Digest{}) {
					chain.junctions = append(chain.junctions, bound.LastSequence)
				}
			}
			chain.sequences = SenderRange{member.Name, SequenceRange{First: chain.reached.LastSequence + 1, Last: chain.end.LastSequence}}
			chain.visitedSequence, chain.lastBatch = chain.reached.LastSequence, chain.reached.Digest
			chains[roster.digest] = append(chains[roster.digest], chain)
		}
	}
	return chains, rosters
}

// addJunctions adds those of the valid checkpoints without digests in part. An archive file has every opening entry.
func (c periodChains) addJunctions(part *ExportPart) {
	chains := c[part.Roster.digest]
	for _, checkpoint := range part.Manifest.Period.listCheckpoints() {
		if chains != nil && !part.Manifest.IsArchive && checkpoint.Digests == nil && part.Roster.VerifyCheckpoint(checkpoint) == nil {
			for sender, chain := range chains {
				chain.junctions = append(chain.junctions, checkpoint.Lengths[sender].LastSequence)
			}
		}
	}
}

// getJunctionSequence returns the sequence at which a batch continues c after omitted opening entries, or 0.
func (c *periodChain) getJunctionSequence() uint64 {
	if c.reached.LastSequence <= c.startSequence || slices.Contains(c.junctions, c.reached.LastSequence) {
		return max(c.reached.LastSequence, c.startSequence) + 1
	}
	return 0
}

func (c *periodChain) isComplete() bool {
	return c.end.LastSequence < c.getJunctionSequence() || c.closingBatch != Digest{} && c.closingBatch == c.lastBatch ||
		c.reached == c.end
}

// addLink advances c if link is its next one. A batch counts only in a file whose range, sequences, has all its bulletins.
// hasLaterEpoch is true if that file continues after the closing. It reports whether c has needed link.
func (c *periodChain) addLink(link *Link, sequences SequenceRange, hasLaterEpoch bool) (isNeeded bool) {
	if c.isComplete() {
		return false
	}
	batch := link.GetBatch()
	if hasLaterEpoch && c.endsAtClosing && batch != nil && batch.GetLastSequence() == c.end.LastSequence {
		c.closingBatch, isNeeded = link.Ready.Digest, true
	}
	isNext := link.Ready.Height == c.reached.Height+1 && (c.reached.Digest == Digest{} || link.Ready.Predecessor == c.reached.Digest)
	isFirst := batch != nil && batch.FirstSequence == c.getJunctionSequence()
	if (isNext || isFirst) && link.Ready.Height <= c.end.Height &&
		(batch == nil || sequences.Contains(batch.FirstSequence) && sequences.Contains(batch.GetLastSequence())) {
		if c.reached, isNeeded = link.GetHead().Position, true; batch != nil {
			c.lastBatch = c.reached.Digest
		}
	}
	return isNeeded
}

// computeDistance returns how many sequences the bulletins of part are from those of the period: 0 if it has one of them, and
// math.MaxUint64 in another epoch. A part without bulletins can have opening entries of any time.
func (c periodChains) computeDistance(part *ExportPart) uint64 {
	distance := uint64(math.MaxUint64)
	for sender, chain := range c[part.Roster.digest] {
		held, required := part.Manifest.Ranges[sender], chain.sequences
		switch {
		case held.GetCount() == 0:
			if part.Manifest.Period == nil && part.Manifest.CountBulletins() == 0 {
				return 1
			}
		case held.Last < required.First:
			distance = min(distance, required.First-held.Last)
		case held.First > required.Last:
			distance = min(distance, held.First-required.Last)
		default:
			return 0
		}
	}
	return distance
}

// listMissing returns the sequences of rosters' epochs that no valid file has.
func (c periodChains) listMissing(rosters []*Roster) (missing []SenderRange) {
	for _, roster := range rosters {
		for _, chain := range c[roster.digest] {
			slices.SortFunc(chain.held, func(first, second SenderRange) int { return cmp.Compare(first.First, second.First) })
			missing = append(missing, subtractRanges([]SenderRange{chain.sequences}, chain.held)...)
		}
	}
	return missing
}

// requireConnected returns an error for the first chain that has not reached its end.
func (c periodChains) requireConnected(rosters []*Roster) error {
	for _, roster := range rosters {
		for _, chain := range c[roster.digest] {
			if !chain.isComplete() {
				return fmt.Errorf("no file continues the chain of %s in epoch %d from sequence %d (height %d) to sequence %d (height %d): "+
					"a file with an opening entry is missing, or a file is of a history that a restore has discarded",
					chain.sequences.Sender, roster.Epoch, chain.reached.LastSequence, chain.reached.Height,
					chain.end.LastSequence, chain.end.Height)
			}
		}
	}
	return nil
}
