package history

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// lostLinksName is that of an empty file, with which an earlier release recorded that no member has the links that a
// closed epoch's store lacks. It counts until a recovery declares the group's losses.
const lostLinksName = "lost-links"

// partEnd is what the later epochs state about a closed part. It is immutable.
type partEnd struct {
	closing *evidence.Closing
	// recovery is nil, or the last one up to the successor of the part.
	recovery *evidence.RosterFile
	// heads has each member's last retained link. It is below the head of closing only if the links in between are lost.
	heads []evidence.Position
	// declaredHeads is heads without the effect of lostLinksName, and losses is the result of ListLosses.
	declaredHeads []evidence.Position
	losses        []evidence.Loss
	gaps          []*Gap
	// innerGaps are those of gaps that a retained bulletin of the part follows.
	innerGaps []*Gap
}

// setEnd applies the later epochs of adopted to p. senders maps a name to its sender index.
func (p *Part) setEnd(adopted *evidence.RosterFile, gaps []evidence.Gap, senders map[string]int) {
	epoch := p.File.Roster.Epoch
	successor := adopted.FindEpoch(epoch + 1)
	end := &partEnd{closing: successor.PreviousClosing, recovery: successor.FindLastRecovery(), heads: adopted.ListRetainedHeads(epoch)}
	end.declaredHeads, end.losses = slices.Clone(end.heads), adopted.ListLosses(epoch)
	if _, err := os.Stat(filepath.Join(p.Directory, lostLinksName)); err == nil && adopted.GetSequenceFloor() == 0 {
		p.addUndeclaredGaps(end)
	}
	for _, declared := range gaps {
		if declared.Epoch != epoch {
			continue
		}
		gap := &Gap{Gap: declared, SenderIndex: senders[declared.Sender], part: p}
		end.gaps = append(end.gaps, gap)
		if member := p.FindMember(gap.SenderIndex); member >= 0 && gap.First <= end.heads[member].LastSequence {
			end.innerGaps = append(end.innerGaps, gap)
		}
	}
	p.Store.SetLosses(slices.Concat(end.losses, p.listLinksBeyondClosing(end.closing)))
	if previous := p.end.Swap(end); previous == nil || !slices.Equal(previous.heads, end.heads) {
		p.logExclusions(end.heads)
	}
	p.revision.Add(1)
}

// listLinksBeyondClosing returns the links that the store has, or has skipped, beyond the heads of closing. No peer has those.
func (p *Part) listLinksBeyondClosing(closing *evidence.Closing) (beyond []evidence.Loss) {
	for member, head := range p.Store.GetHeads() {
		if after := closing.Heads[member]; after.Height < head.Height {
			beyond = append(beyond, evidence.Loss{
				Sender: p.File.Roster.Members[member].Name, After: after, LastHeight: head.Height, LastSequence: head.LastSequence,
			})
		}
	}
	return beyond
}

// addUndeclaredGaps lowers the heads of end to those of the store.
func (p *Part) addUndeclaredGaps(end *partEnd) {
	roster := p.File.Roster
	for member, head := range p.Store.GetHeads() {
		sequences := evidence.SequenceRange{First: head.LastSequence + 1, Last: end.heads[member].LastSequence}
		if head.Height < end.heads[member].Height {
			end.heads[member] = head.Position
		}
		if sequences.First <= sequences.Last {
			end.gaps = append(end.gaps, &Gap{
				Gap:         evidence.Gap{Sender: roster.Members[member].Name, SequenceRange: sequences, Epoch: roster.Epoch},
				SenderIndex: p.senders[member], IsUndeclared: true, part: p,
			})
		}
	}
}

// GetRetainedHeads returns the last link of each member that the group keeps of a closed part.
func (p *Part) GetRetainedHeads() []evidence.Position { return p.end.Load().heads }

func (p *Part) listInnerGaps() []*Gap {
	if end := p.end.Load(); end != nil {
		return end.innerGaps
	}
	return nil
}

// CommitLostTail completes the chain of member in a closed part with a hole above height, of which no member supplies a link.
// It does nothing if links up to height wait for a proof or for other senders. It has the requirements of DeliverLinks.
func (p *Part) CommitLostTail(member int, height uint64) (isCommitted bool, _ error) {
	if p.Store.SkipHoles(member, p.Store.GetHead(member).Height) != height {
		return false, nil
	} else if err := p.Store.CommitLostTail(member, p.GetRetainedHeads()[member]); err != nil {
		return false, err
	}
	p.updateProgress()
	return true, nil
}
