package sender

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// reportLifetimeCount is the number of block lifetimes for which a standby waits for the other process after a change of epoch.
const reportLifetimeCount = 3

// opener decides when and where a new incarnation starts, from what it has learned about entries
// that this member's key signed before this start, or that another process signs with it.
type opener struct {
	member *local.Member
	chains Chains
	// highestIncarnation is the highest number on an opening entry of this member.
	highestIncarnation uint64
	// reportedLinks ends with the highest lock that a peer reported since the last opening entry.
	reportedLinks []*evidence.Link
	// isRequired is true if a withdrawn batch, or a reported promise or lock, blocks the current incarnation.
	isRequired bool
	// openedAt is when this process last signed an opening entry, or started.
	openedAt     time.Duration
	openingCount uint64

	// isOwner is true while the last certified opening entry of this member is one that this process signed.
	isOwner bool
	// wasSuperseded is true once another opening entry has followed one of this process. Its ready entry
	// was signed after this one's, which proves that a second process ran.
	wasSuperseded bool
	// takeoverCount is the number of certified opening entries of this member that another process signed.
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

// recordLink takes each certified link of this member. It recognizes this process's opening entries by their nonces.
func (o *opener) recordLink(link *evidence.Link) {
	if opening := link.GetOpening(); opening != nil {
		isOwn := ParseProcessID(opening) == o.member.ProcessID
		if !isOwn {
			o.takeoverCount++
		}
		o.isOwner, o.wasSuperseded = isOwn, o.wasSuperseded || o.isOwner && !isOwn
	}
}

// tryBuildOpening returns an unsigned opening entry above all known ones, and the highest known
// chain, from which it continues. ownLinks are the sender's. It returns nil if the sender must wait.
func (o *opener) tryBuildOpening(ownLinks []*evidence.Link) (opening *evidence.Opening, adopted []*evidence.Link) {
	self, now := o.member.Self, o.member.Now.Counter
	o.reportDeadline = cmp.Or(o.reportDeadline, now+reportLifetimeCount*o.member.Roster.Limits.BlockLifetime)
	o.awaitsReports = o.awaitsReports && now < o.reportDeadline
	for _, known := range [][]*evidence.Link{o.chains.GetLockedChain(self), o.reportedLinks, ownLinks} {
		adopted = o.selectHigherChain(adopted, known)
	}
	// Recovery needs one free height in the window. Each undelivered opening link doubles the wait, so the last is never used.
	undelivered := slices.Concat(chain.UnwrapLinks(o.chains.GetCertified(self)), adopted)
	openingCount := len(slices.DeleteFunc(undelivered, func(link *evidence.Link) bool { return link.GetOpening() == nil }))
	head := chain.ComputeHead(o.chains.GetHead(self), adopted)
	incarnation := max(o.highestIncarnation, o.chains.GetPromise(self), head.Incarnation) + 1
	if now < o.openedAt+2*chain.OpeningInterval<<min(max(0, openingCount-1), 32) || incarnation > evidence.MaxSequence || o.isFenced() {
		return nil, nil
	}
	o.highestIncarnation, o.reportedLinks, o.isRequired, o.openedAt = incarnation, nil, false, now
	o.openingCount++
	nonce := o.member.GenerateNonce()
	binary.BigEndian.PutUint64(nonce[:], o.member.ProcessID)
	header := evidence.Header{Sender: self, Incarnation: incarnation}
	return &evidence.Opening{Header: header, Nonce: nonce, Predecessor: head.Position}, adopted
}

// selectHigherChain returns the uncertified part of other if it continues from this
// member's head and ends higher than links. Otherwise it returns links.
func (o *opener) selectHigherChain(links, other []*evidence.Link) []*evidence.Link {
	if len(other) == 0 {
		return links
	}
	for _, link := range other {
		o.chains.AddLink(link)
	}
	if held, _ := o.chains.FindChain(o.member.Self, chain.GetTip(other).Digest); chain.IsHigher(held, links) {
		return held
	}
	return links
}

// handleRefusal examines a voter's state for this member. Only this member's own
// signatures can make it reopen, and each of them does so once.
func (o *opener) handleRefusal(reply *wire.LockReply, current *pipeline) {
	for _, opening := range reply.Summary.Promises {
		o.highestIncarnation = max(o.highestIncarnation, opening.Incarnation)
		if own := current.opening; own != nil && opening.Digest != own.Digest && opening.Incarnation >= own.Incarnation {
			o.isRequired = true
		}
	}
	// A lock that is not higher than the sender's chain is on it, or is released by an opening entry on it.
	if reported := o.selectHigherChain(nil, chain.UnwrapLinks(reply.Chain)); chain.IsHigher(reported, current.links) {
		o.reportedLinks, o.isRequired = o.selectHigherChain(o.selectHigherChain(nil, o.reportedLinks), reported), true
	}
}
