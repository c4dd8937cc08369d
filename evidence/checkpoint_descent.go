package evidence

import (
	"slices"
	"strings"
)

// checkpointDescent follows each sender's exported chain from its head in a manifest's first checkpoint, up to that in a second one.
// After a fork, a checkpoint of the discarded branch has valid signatures too, and would hide the bulletins that reuse its sequences.
type checkpointDescent struct {
	// first is nil unless it has digests, and so is second.
	first, second *Checkpoint
	// digests has, by sender, that of the last link known to be its head in first or a descendant.
	digests []Digest
}

func newCheckpointDescent(period *CheckpointPeriod) (descent checkpointDescent) {
	checkpoints := period.listCheckpoints()
	if len(checkpoints) > 0 && checkpoints[0].Digests != nil {
		descent.first, descent.digests = checkpoints[0], slices.Clone(checkpoints[0].Digests)
	}
	if len(checkpoints) > 1 && checkpoints[1].Digests != nil {
		descent.second = checkpoints[1]
	}
	return descent
}

func (d *checkpointDescent) isNextLink(ready *Ready) bool {
	sender := ready.Sender
	return d.first != nil && d.first.Lengths[sender].Height > 0 && ready.Predecessor == d.digests[sender] &&
		(d.second == nil || d.second.Digests[sender] != d.digests[sender])
}

func (d *checkpointDescent) addLink(ready *Ready) {
	if d.isNextLink(ready) {
		d.digests[ready.Sender] = ready.Digest
	}
}

// listUnconnected returns, for each sender, the sequences of p's epoch up to start, a checkpoint of p, unless the sender's head there
// is proven to be an ancestor of that in the next checkpoint of p, or else in the closing, or of the last link before a declared loss.
func (p *ExportPart) listUnconnected(start *Checkpoint) (unconnected []SenderRange) {
	var losses []Loss
	if p.epochs != nil {
		losses = p.epochs.ListLosses(p.Roster.Epoch)
	}
	end := p.Manifest.Period.End
	for sender, digest := range start.Digests {
		name := p.Roster.Members[sender].Name
		if start == p.descent.first {
			digest = p.descent.digests[sender]
		}
		isConnected := start == end && p.closing != nil && digest == p.closing.Heads[sender].Digest ||
			start != end && end.Digests != nil && digest == end.Digests[sender]
		sequences := SequenceRange{First: p.startSequences[sender] + 1, Last: start.Lengths[sender].LastSequence}
		reachesLoss := slices.ContainsFunc(losses, func(loss Loss) bool { return loss.Sender == name && loss.After.Digest == digest })
		if !isConnected && !reachesLoss && sequences.First <= sequences.Last {
			unconnected = append(unconnected, SenderRange{Sender: name, SequenceRange: sequences})
		}
	}
	return unconnected
}

// addUnconnected returns omissions with the ranges of unconnected whose sender has no omission, in ascending order of Sender.
// An export for some senders has no link of the others, and still names their omitted sequences in the period.
func addUnconnected(omissions []Omission, unconnected []SenderRange) []Omission {
	unconnected = slices.DeleteFunc(unconnected, func(sequences SenderRange) bool {
		return slices.ContainsFunc(omissions, func(omission Omission) bool { return omission.Sender == sequences.Sender })
	})
	omissions = append(omissions, unconnected...)
	slices.SortStableFunc(omissions, func(first, second Omission) int { return strings.Compare(first.Sender, second.Sender) })
	return omissions
}
