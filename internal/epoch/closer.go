// Package epoch ends an epoch, as a deterministic state machine: it does no I/O, reads no clock and starts no
// goroutine. docs/epochs.md describes the protocol, and package model/closing checks its rules.
//
// A member that learns of a signed successor, or of enough statements for a recovery or an upgrade, is sealed: it casts no more votes.
// In a three-phase epoch it is sealed from its start, for the upgrade to two phases. The sealed members
// then decide one closing, in ballots of a prepare and a commit phase. A ballot is named by its expiry in trusted time
// and takes signatures for one block lifetime, so the wait and the answers of a rejoin cover ballots as they cover blocks.
//
// The caller serializes all calls of a Closer. After each input it
//
//  1. seals the broadcast engine if GetReport is not nil;
//  2. stores that report if it has changed, and sends nothing until it has;
//  3. sends the messages of TakeOutput, and fetches the links of its claims.
//
// While sealed, it sends each rejoin answer inside an Answer, and calls Tick often.
// It also does the latter while its engine needs a recovery.
// In a two-phase epoch, it gives the engine the locks of a LockReply before it calls Step.
package epoch

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/election"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
)

// AllPeers as Outgoing.To addresses every other member.
const AllPeers = local.AllPeers

// Now is the time of an input.
type Now = local.Now

// Config is the fixed input of a Closer.
type Config struct {
	// RosterFile is that of the epoch that closes.
	*evidence.RosterFile
	Self    int
	Signer  evidence.Signer
	Lottery election.Lottery
	// Seed must be unpredictable. It selects the peers that are asked for locks.
	Seed [32]byte
	// StoreLinks keeps links until the closed epoch is delivered, and reports whether they are on disk. It gets ancestors first.
	StoreLinks func(links []evidence.Delivery) bool
	// KeepAbandonedLocks keeps one sender's locks that a recovery gives up, outside the history, and reports whether they are on disk.
	KeepAbandonedLocks func(locks []evidence.Delivery) bool
	// GetPin returns the member's element of evidence.ClosingTerms.Pins, without blocking. It may be nil.
	GetPin func() evidence.Digest
	// SkippedPeers are the members whose links a recovery or an upgrade gives up.
	SkippedPeers []int
	// SkippedNames has the names of the removed members whose links a recovery gives up. It may have others too.
	SkippedNames []string
	// ListMissingLinks returns the links of all epochs that the member lacks. If isBehind, those include all above its heads.
	// They are in the order of evidence.CompareLosses, without overlaps. isSearching is true if that list may still shrink.
	ListMissingLinks func(isBehind bool) (missing []evidence.Loss, isSearching bool)
	// FindLinkBounds returns those of a link whose certificate the member has verified. Otherwise it has the link fetched
	// from holders, without blocking. Only a recovery calls it and ListMissingLinks.
	FindLinkBounds func(id LinkID, holders []int) (_ LinkBounds, isFound bool)
	// HasPostdatedLinks reports whether a sender's last link may have a sequence above its stamp in microseconds.
	HasPostdatedLinks func() bool
}

// Outgoing is a message and its destination, which is never this member.
type Outgoing struct {
	To      int
	Message Message
}

// Claim is a peer's statement that it holds chains with heads at Heights, which is indexed by sender.
type Claim struct {
	Peer    int
	Heights []uint64
}

// Output holds the effects of inputs. Any of them may be lost.
type Output struct {
	Messages []Outgoing
	Claims   []Claim
}

// Closer is one member's part in closing an epoch, from one start to the next.
type Closer struct {
	Config
	now    Now
	output Output
	random *rand.Rand

	// report is nil until the member is sealed, and then has the highest prepare certificate that it knows.
	report   *Report
	sealedAt time.Duration
	// needsRecovery is the last argument of SetRecoveryNeed. mayLackVotes stays true from then until the engine has rejoined.
	needsRecovery, mayLackVotes bool
	// isFloorPostdated is true once the member has found that the last sequence floor was above the time.
	// hasPostdatedLinks is the result of HasPostdatedLinks in this ballot.
	isFloorPostdated, hasPostdatedLinks bool
	diagnosis                           recoveryDiagnosis
	// lossStatements is nil, or has the f+1 that authorize this member's proposal of a recovery.
	lossStatements []Statement
	// senders is indexed by sender. It is nil until the member has rejoined or needs a recovery.
	senders []senderLocks
	// isEngineSynced is true if the disk has the heads of senders.
	isEngineSynced bool
	// isStored has the digests of the links that StoreLinks has taken.
	isStored map[evidence.Digest]bool
	// sealedBy is 0, or at least the true time at which senders was set.
	sealedBy evidence.Time
	// lockedBallot is the last ballot that the member may have committed in, or 0. lockedBallot <= report.GetBallot().
	lockedBallot evidence.Time

	ballot ballot
	cycle  cycle
	// peers is indexed by member, and includes this one.
	peers []peerState
	// nextStatusAt is when a member without trusted time, and so without ballots, sends its status.
	nextStatusAt time.Duration
	// nextStatementAt is when SetRecoveryNeed repeats the loss statement.
	nextStatementAt time.Duration
	decision        *evidence.RosterFile
}

// peerState holds the last message of each kind from one member.
type peerState struct {
	status          *Status
	pin             evidence.Digest
	isTicketValid   bool
	proposal        *Proposal
	prepare, commit heldVote
	// lossStatement counts while the counter is below lossStatementExpiry.
	lossStatement       *LossStatement
	lossStatementExpiry time.Duration
	// successor is the roster digest in the member's last report.
	successor evidence.Digest
	// hasReport is true if the member was sent a report since this member's last status.
	hasReport bool
	// hasLockRequest is true if the member was asked for a tip or a retained chain since its last status.
	// Its next statuses follow the reply on one connection, so a slow link gets no further copy meanwhile.
	hasLockRequest bool
	lockRate       ratelimit.Bucket
}

func (c *Closer) setStatus(member int, status *Status) {
	peer := &c.peers[member]
	peer.status, peer.pin, peer.isTicketValid, peer.hasLockRequest = status, status.Pin, member == c.Self, false
	c.recordStatus(member)
}

// NewCloser starts a member from the report on its disk, which may be old or nil.
func NewCloser(config Config, stored *Report, now Now) *Closer {
	if stored == nil && !config.Roster.IsTwoPhase() {
		if successor, err := config.NewSelfSuccessor(evidence.Recovery{}); err == nil {
			stored = &Report{Successor: successor}
		}
	}
	closer := &Closer{
		Config: config, now: now, random: rand.New(rand.NewChaCha8(config.Seed)), sealedAt: now.Counter,
		isStored: map[evidence.Digest]bool{}, peers: make([]peerState, config.Roster.GetMemberCount()),
	}
	if stored != nil {
		closer.adoptReport(stored)
	}
	return closer
}

// GetReport returns the state that must be on disk, or nil if the member is not sealed. A new state is a new pointer.
func (c *Closer) GetReport() *Report { return c.report }

// GetDecision returns the adopted successor with its closing, or nil.
func (c *Closer) GetDecision() *evidence.RosterFile { return c.decision }

// TakeOutput returns and clears the pending effects.
func (c *Closer) TakeOutput() Output {
	output := c.output
	c.output = Output{}
	return output
}

// ProposeSuccessor seals the member in favor of successor, whose signatures and statements the caller has verified.
// The others follow only if at most ComputeMaxLeavingCount hosts leave. It refuses if the member is sealed in favor of another.
func (c *Closer) ProposeSuccessor(now Now, successor *evidence.RosterFile, statements ...KeyStatement) error {
	return c.proposeReport(now, &Report{Successor: successor, KeyStatements: statements})
}

// ProposeUpgrade is ProposeSuccessor for the self-successor with protocol. The caller has verified statements,
// which are ComputeUpgradeThreshold signatures of BuildUpgradeMessage in ascending order of member.
func (c *Closer) ProposeUpgrade(now Now, protocol uint64, statements []Statement) error {
	successor, err := c.NewUpgradeSuccessor(protocol)
	if err != nil {
		return err
	}
	return c.proposeReport(now, &Report{Successor: successor, Statements: statements})
}

func (c *Closer) proposeReport(now Now, report *Report) error {
	if successor := report.Successor; c.report != nil && c.report.Successor.Roster.GetDigest() != successor.Roster.GetDigest() {
		return fmt.Errorf("%w: the group is already closing epoch %d in favor of roster %s, not %s",
			evidence.ErrTwoSuccessors, c.Roster.Epoch, c.report.Successor.Roster.GetDigest(), successor.Roster.GetDigest())
	}
	c.now = now
	c.adoptReport(report)
	c.sendMessage(AllPeers, c.report)
	return nil
}

// Step handles a message from another member that a Decoder returned.
func (c *Closer) Step(now Now, from int, message Message) {
	c.now = now
	switch peer := &c.peers[from]; message := message.(type) {
	case *Status:
		c.setStatus(from, message)
		if c.report == nil || message.PreparedBallot > c.report.GetBallot() || message.Reason > c.report.getReason() {
			c.sendMessage(from, &ReportRequest{})
		}
		if c.report != nil && message.Heights != nil {
			c.output.Claims = append(c.output.Claims, Claim{Peer: from, Heights: message.Heights})
		}
	case *ReportRequest:
		if c.report != nil && !peer.hasReport {
			peer.hasReport = true
			c.sendMessage(from, c.report)
		}
	case *Report:
		if c.admitReport(from, message) {
			c.adoptReport(message)
		}
	case *Answer:
		if c.admitReport(from, message.Report) {
			c.adoptReport(message.Report)
		}
	case *Proposal:
		if !c.admitReport(from, &message.Report) {
			break
		}
		peer.proposal = message
		c.adoptReport(message.getReport())
	case *LockRequest:
		if c.senders != nil {
			c.supplyLocks(from, message)
		}
	case *LockReply:
		if c.senders != nil {
			c.mergeLocks(peer, message)
		}
	case *InventoryRequest:
		if c.senders != nil {
			c.supplyInventories(from, message)
		}
	case *InventoryReply:
		if c.senders != nil {
			c.addInventories(peer, message)
		}
	case *LossStatement:
		if message.Member == from { // A signature does not show its age.
			c.addLossStatement(message)
		}
	case *Vote:
		*peer.getVote(message.Phase) = heldVote{Vote: message}
	}
	c.advanceBallot()
}

// Tick runs the timers. chains is nil, or indexed by sender: a result of broadcast.Engine.TakeStoredChains.
// The disk holds it, and the sealed engine had it no earlier than the previous call with chains.
func (c *Closer) Tick(now Now, chains []Chain) {
	if c.now = now; c.report == nil {
		return
	}
	if chains != nil {
		c.mayLackVotes = c.needsRecovery
		c.updateChains(chains)
	}
	if c.senders != nil && c.sealedBy == 0 && now.HasTime {
		c.sealedBy = now.Time.Latest
	}
	if !now.HasTime && now.Counter >= c.nextStatusAt {
		c.nextStatusAt = now.Counter + c.computeBallotInterval()
		c.sendStatus(&Status{})
	}
	c.advanceBallot()
}

// adoptReport prefers a later certificate, and without any the higher Reason.
func (c *Closer) adoptReport(report *Report) {
	if c.report == nil {
		c.sealedAt = c.now.Counter
	}
	if report.Certificate == nil && report.getReason() == ReasonRecovery {
		c.lossStatements = report.Statements
	}
	if c.report == nil || report.GetBallot() > c.report.GetBallot() ||
		c.report.Certificate == nil && report.getReason() > c.report.getReason() {
		c.report = report
	}
}

func (c *Closer) sendMessage(to int, message Message) {
	c.output.Messages = append(c.output.Messages, Outgoing{To: to, Message: message})
}

func (c *Closer) sendStatus(status *Status) {
	status.PreparedBallot, status.Reason = c.report.GetBallot(), c.report.getReason()
	if c.isRecovering() {
		status.Reason = ReasonRecovery
	}
	if c.describeChains(status); status.Reason == ReasonRecovery {
		status.MissingLinks, status.IsSearching = c.ListMissingLinks(c.senders == nil)
	}
	for index := range c.peers {
		c.peers[index].hasReport = false
	}
	status.Pin = c.readPin()
	c.setStatus(c.Self, status)
	c.sendMessage(AllPeers, status)
}
