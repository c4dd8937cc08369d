package sim

import (
	"github.com/hillcrest-clearing/quorate/evidence"
)

// checkVote requires a synced lock for each accepted entry. It counts the faulty members as
// accepting everything, so it detects a fork even if no relay assembles its certificates.
func (c *checker) checkVote(voter *host, blockDigest evidence.Digest, vote *evidence.Vote) {
	if !voter.isHonest() {
		return
	}
	block := c.blocks[blockDigest]
	if expiry := block.Header.Expiry; vote.Interval.Latest >= expiry || expiry > vote.Interval.Earliest.Add(c.roster.Limits.BlockLifetime) {
		c.failf("block lifetime", "%s votes at %v on a block with expiry %s", voter, vote.Interval, expiry)
	}
	for index, confirmation := range block.Confirmations {
		if record := c.entries[confirmation.Ready]; vote.Accepts(len(block.Entries) + index) {
			if ready, _ := record.entry.(*evidence.Ready); voter.disk.getCertifiedHead(ready.Sender).Height < ready.Height {
				c.failf("sync before vote", "%s confirms %s, which is not certified on its disk", voter, describeEntry(ready))
			}
		}
	}
	for index, entry := range block.Entries {
		if !vote.Accepts(index) {
			continue
		}
		if !voter.disk.hasLock(entry) && !c.isSuperseded(voter.disk, entry) {
			c.failf("sync before vote", "%s accepts %s, which its disk does not lock", voter, describeEntry(entry))
		}
		block.acceptors[index].addIndex(voter.member)
		if block.acceptors[index].countUnion(&c.adversary.faultyMembers) >= c.roster.GetQuorumSize() {
			c.checkCertified(c.recordEntry(entry), &block.acceptors[index])
		}
	}
}

// checkCertified checks an entry that acceptors and the faulty members can certify.
func (c *checker) checkCertified(record *entryRecord, acceptors *indexSet) {
	header := record.entry.GetHeader()
	if ready, isReady := record.entry.(*evidence.Ready); isReady {
		c.checkAgreement(ready)
	}
	if record.certifiers.isEmpty() {
		for _, other := range c.certifiedEntries[header.Sender] {
			if evidence.EntriesConflict(record.entry, other.entry) || shareIncarnation(record.entry, other.entry) {
				c.failf("echo uniqueness", "%s and %s are both certified", describeEntry(record.entry), describeEntry(other.entry))
			}
		}
		c.certifiedEntries[header.Sender] = append(c.certifiedEntries[header.Sender], record)
	}
	for member := range acceptors.iterateDifference(&record.certifiers) {
		if voter := c.hosts[member]; !voter.hasLostState {
			c.checkLockIsKept(voter, record.entry)
		}
	}
	record.certifiers.addAll(*acceptors)
}

// shareIncarnation reports whether first and second are opening entries of one number.
func shareIncarnation(first, second evidence.Entry) bool {
	_, isFirstOpening := first.(*evidence.Opening)
	_, isSecondOpening := second.(*evidence.Opening)
	return isFirstOpening && isSecondOpening && first.GetHeader().Incarnation == second.GetHeader().Incarnation
}

// checkRejoin requires that a host which lost state has regained every lock that a certificate
// rests on. A fork needs several faulty rejoins in a row, and this check detects the first.
func (c *checker) checkRejoin(rejoined *host) {
	for _, records := range c.certifiedEntries {
		for _, record := range records {
			if record.certifiers.containsIndex(rejoined.member) {
				c.checkLockIsKept(rejoined, record.entry)
			}
		}
	}
}

// checkLockIsKept requires that the disk of voter excludes everything that conflicts with the certified entry.
func (c *checker) checkLockIsKept(voter *host, entry evidence.Entry) {
	header, stored := entry.GetHeader(), voter.disk
	isKept := c.isSuperseded(stored, entry)
	if ready, isReady := entry.(*evidence.Ready); isReady {
		isKept = ready.Height <= stored.getCertifiedHead(header.Sender).Height || stored.hasFork(header.Sender, header.Incarnation)
	}
	isKept = isKept || stored.hasLock(entry)
	if batch, isBatch := entry.(*evidence.Batch); isBatch && !isKept {
		isKept = stored.hasFullEchoLocks(batch)
	}
	if !isKept {
		c.failf("durability", "%s has no lock for %s, which is certified with its vote", voter, describeEntry(entry))
	}
}

// isSuperseded reports whether the promise or the head on stored has replaced the lock of entry.
func (c *checker) isSuperseded(stored *disk, entry evidence.Entry) bool {
	header := entry.GetHeader()
	head, promise := stored.getCertifiedHead(header.Sender), stored.getPromise(header.Sender)
	switch entry := entry.(type) {
	case *evidence.Batch:
		return promise > header.Incarnation || entry.FirstSequence <= head.LastSequence
	case *evidence.Ready:
		for entry != nil && entry.Height > head.Height+1 {
			entry = c.findPredecessor(entry)
		}
		return promise > header.Incarnation || (entry != nil && entry.Predecessor != head.Digest)
	}
	return promise >= header.Incarnation
}

func (c *checker) findPredecessor(ready *evidence.Ready) *evidence.Ready {
	record := c.entries[ready.Predecessor]
	if record == nil {
		return nil
	}
	predecessor, _ := record.entry.(*evidence.Ready)
	return predecessor
}

// checkAgreement requires that ready lies on one chain with all certified entries of its sender.
func (c *checker) checkAgreement(ready *evidence.Ready) {
	for ; ready != nil; ready = c.findPredecessor(ready) {
		index := chainIndex{ready.Sender, ready.Height}
		switch other, exists := c.certified[index]; {
		case !exists:
			c.certified[index] = ready.Digest
		case other == ready.Digest:
			return
		default:
			c.failf("agreement", "%s and %s are both certified", describeEntry(ready), describeEntry(c.entries[other].entry))
		}
	}
}
