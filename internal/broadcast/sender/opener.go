package sender

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
)

// reportLifetimeCount is the number of block lifetimes for which a standby waits for the other process after a change of epoch.
const reportLifetimeCount = 3

// opener decides when a new incarnation starts, and keeps two processes with this member's key from superseding each other.
type opener struct {
	member *local.Member
	chains Chains
	// isRequired is true while the current incarnation, if there is one, cannot proceed.
	isRequired bool
	// openedAt is when this process last signed an opening entry, or started.
	openedAt     time.Duration
	openingCount uint64

	// isOwner is true while the last delivered opening entry of this member is one that this process signed.
	isOwner bool
	// wasSuperseded is true once another opening entry has followed one of this process. It names
	// a later position, which proves that a second process ran.
	wasSuperseded bool
	// takeoverCount is the number of delivered opening entries of this member that another process signed.
	takeoverCount uint64
	// reportCount is the number of peers that see two live processes with this member's key.
	reportCount int
	// isStandby is true if this process was fenced before this start. It then leaves the first opening entry of an epoch to the other.
	isStandby bool
	// awaitsReports keeps a standby fenced while the other process may still be connecting: until f+1 peers
	// report both, or until reportDeadline. That is 0 before the first attempt to open.
	awaitsReports  bool
	reportDeadline time.Duration
}

func (o *opener) setReportCount(reportCount int) {
	o.reportCount, o.awaitsReports = reportCount, o.awaitsReports && reportCount <= o.member.Roster.GetFaultBound()
}

// isFenced keeps two live processes with this member's key from superseding each other. No safety property depends on it.
//
// It takes f+1 reports. Two processes that both reach a quorum can share fewer peers, so a superseded process also stays
// fenced while the reporting and the unreachable peers could be the quorum of another one. Faulty peers are too few for either.
func (o *opener) isFenced() bool {
	roster := o.member.Roster
	unreachableCount := roster.GetMemberCount() - o.member.GetReachableCount()
	mayHaveQuorum := o.reportCount > 0 && o.reportCount+unreachableCount >= roster.GetQuorumSize()-1
	isReported := o.reportCount > roster.GetFaultBound() || o.wasSuperseded && mayHaveQuorum
	return o.awaitsReports || isReported && !o.isOwner && (o.isStandby || o.chains.GetHead(o.member.Self).Incarnation > 0)
}

// ParseProcessID returns the ProcessID of the member that signed opening.
func ParseProcessID(opening *evidence.Opening) uint64 {
	return binary.BigEndian.Uint64(opening.Nonce[:])
}

// recordLink takes each delivered link of this member. It recognizes this process's opening entries by their nonces.
func (o *opener) recordLink(link *evidence.Link) {
	if opening := link.GetOpening(); opening != nil {
		isOwn := ParseProcessID(opening) == o.member.ProcessID
		if !isOwn {
			o.takeoverCount++
		}
		o.isOwner, o.wasSuperseded = isOwn, o.wasSuperseded || o.isOwner && !isOwn
	}
}

// tryBuildOpening returns an unsigned opening entry that continues from the delivered head. It
// returns nil if the sender must wait, as it does until the locks of its chain are settled.
func (o *opener) tryBuildOpening() *evidence.Opening {
	self, now := o.member.Self, o.member.Now.Counter
	o.reportDeadline = cmp.Or(o.reportDeadline, now+reportLifetimeCount*o.member.Roster.Limits.BlockLifetime)
	o.awaitsReports = o.awaitsReports && now < o.reportDeadline
	head := o.chains.GetHead(self)
	hasLocks := len(o.chains.GetCertified(self)) > 0
	if now < o.openedAt+2*chain.OpeningInterval || hasLocks || head.Incarnation == evidence.MaxSequence || o.isFenced() {
		return nil
	}
	o.isRequired, o.openedAt = false, now
	o.openingCount++
	nonce := o.member.GenerateNonce()
	binary.BigEndian.PutUint64(nonce[:], o.member.ProcessID)
	header := evidence.Header{Sender: self, Incarnation: head.Incarnation + 1}
	return &evidence.Opening{Header: header, Nonce: nonce, Predecessor: head.Position}
}
