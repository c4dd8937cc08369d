package epoch

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// A recovery closes an epoch that may have lost votes into a self-successor. Its sequence floor is the start of its ballot,
// which follows every vote that can be lost, and voters accept no sequence above their time.

// SetRecoveryNeed takes the result of broadcast.View.NeedsRecovery. It precedes each Tick, and has the state of the same instant.
func (c *Closer) SetRecoveryNeed(now Now, needsRecovery bool) {
	if c.now, c.needsRecovery = now, needsRecovery; !needsRecovery || now.Counter < c.nextStatementAt {
		return
	}
	statement := &LossStatement{Member: c.Self}
	statement.Signature = c.Signer.Sign(statement.buildCheck(c.Roster).Message)
	c.addLossStatement(statement)
	c.nextStatementAt = now.Counter + c.computeBallotInterval()
	c.sendMessage(AllPeers, statement)
}

// addLossStatement seals the member once it has f+1.
func (c *Closer) addLossStatement(statement *LossStatement) {
	if c.peers[statement.Member].lossStatement != nil {
		return
	}
	c.peers[statement.Member].lossStatement = statement
	var statements []Statement
	for index := range c.peers {
		if held := c.peers[index].lossStatement; held != nil {
			statements = append(statements, Statement(*held))
		}
	}
	if len(statements) != c.Roster.GetFaultBound()+1 {
		return
	}
	if successor, err := c.NewSelfSuccessor(evidence.Recovery{}); err == nil {
		c.adoptReport(&Report{Successor: successor, Statements: statements})
	}
}

// computeRecovery returns the only one that this member proposes or prepares in the current ballot. Its losses are the links
// that all members lack, except SkippedPeers. It needs a member's final list only if all others lack some link.
func (c *Closer) computeRecovery() (_ evidence.Recovery, isKnown bool) {
	start, own := c.ballot.expiry.Add(-c.Roster.Limits.BlockLifetime), c.peers[c.Self].status
	if c.sealedBy == 0 || start < c.sealedBy || own == nil || own.Reason != ReasonRecovery {
		return evidence.Recovery{}, false
	}
	lists, hasAllLists := [][]evidence.Loss{own.MissingLinks}, !own.IsSearching
	for index := range c.peers {
		if status := c.peers[index].status; index == c.Self || slices.Contains(c.SkippedPeers, index) {
			continue
		} else if status != nil && status.Reason == ReasonRecovery {
			lists, hasAllLists = append(lists, status.MissingLinks), hasAllLists && !status.IsSearching
		} else {
			hasAllLists = false
		}
	}
	losses := c.IntersectLosses(lists...)
	return evidence.Recovery{SequenceFloor: evidence.ComputeSequenceLimit(start), Losses: losses}, hasAllLists || len(losses) == 0
}

// buildRecoverySuccessor returns nil if the member cannot propose one.
func (c *Closer) buildRecoverySuccessor() *evidence.RosterFile {
	recovery, isKnown := c.computeRecovery()
	if !isKnown {
		return nil
	}
	successor, _ := c.NewSelfSuccessor(recovery) // It fails until the time has passed the floor of the last recovery.
	return successor
}

// acceptsSuccessor is the prepare rule for the successor of a proposal without a certificate. Except in a recovery, it
// continues at the closing's heads, so it would issue the sequences of lost links again. An upgrade would void a signed successor.
func (c *Closer) acceptsSuccessor(proposed *Report) bool {
	reason, successor := proposed.getReason(), proposed.Successor.Roster
	if reason != ReasonRecovery {
		own := c.report.getReason()
		return !c.needsRecovery && own != ReasonRecovery && (reason >= own || !c.provesStayingHosts(c.report))
	}
	expected, isKnown := c.computeRecovery()
	return isKnown && successor.SequenceFloor == expected.SequenceFloor && slices.Equal(successor.Losses, expected.Losses)
}

// readMissingLinks allows for skipped links and a missing tail in each chain of each epoch, and for 512 holes.
func (d *Decoder) readMissingLinks(reader *codec.Reader) []evidence.Loss {
	missing, maxCount := evidence.ReadLosses(reader), 512
	for file := d.file; file != nil; file = file.Predecessor {
		maxCount += 2 * file.Roster.GetMemberCount()
	}
	if len(missing) > maxCount {
		reader.Failf("status has %d ranges of missing links, expected at most %d", len(missing), maxCount)
	}
	return missing
}
