// Package epoch ends an epoch, as a deterministic state machine: it does no I/O, reads no clock and starts no
// goroutine. docs/epochs.md describes the protocol, and package model/closing checks its rules.
//
// A member that learns of a signed successor, or of f+1 loss statements, is sealed: it casts no more broadcast votes. The sealed members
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
package epoch

import (
	"fmt"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/election"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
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
	// GetPin returns the member's element of evidence.ClosingTerms.Pins, without blocking. It may be nil.
	GetPin func() evidence.Digest
	// SkippedPeers are the members whose links a recovery gives up.
	SkippedPeers []int
	// ListMissingLinks returns the links of all epochs that the member lacks. If isBehind, those include all above its heads.
	// IntersectLosses returns those that each of lists has. Only a recovery calls them.
	ListMissingLinks func(isBehind bool) []evidence.Loss
	IntersectLosses  func(lists ...[]evidence.Loss) []evidence.Loss
}

// Outgoing is a message and its destination, which is never this member.
type Outgoing struct {
	To      int
	Message Message
}

// Claim is a peer's statement that it holds the certified chains up to Heights, which is indexed by sender.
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

	// report is nil until the member is sealed, and then has the highest prepare certificate that it knows.
	report   *Report
	sealedAt time.Duration
	// needsRecovery is the last argument of SetRecoveryNeed.
	needsRecovery bool
	// chains is a result of broadcast.View.ListStoredChains. It is nil until the member has rejoined or needs a recovery.
	chains [][]evidence.Position
	// sealedHeights are the ends of the first chains. They cover every link that the member has ever confirmed.
	sealedHeights []uint64
	// sealedBy is 0, or at least the true time at which sealedHeights was set.
	sealedBy evidence.Time
	// claimedLocks are the inheritedLocks that are not in deniedLocks. One that gets certified raises sealedHeights.
	inheritedLocks, claimedLocks []Lock
	deniedLocks                  map[Lock]bool
	// lockIndexes numbers every lock that has been in inheritedLocks, from 0.
	lockIndexes map[Lock]int
	// lockedBallot is the last ballot that the member may have committed in, or 0. lockedBallot <= report.GetBallot().
	lockedBallot evidence.Time

	ballot ballot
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
	// status has no Locks. peerClaims stands for them.
	status *Status
	peerClaims
	pin             evidence.Digest
	isTicketValid   bool
	proposal        *Proposal
	prepare, commit heldVote
	lossStatement   *LossStatement
	// successor is the roster digest in the member's last report.
	successor evidence.Digest
	// hasReport is true if the member was sent a report since this member's last status.
	hasReport bool
}

func (c *Closer) setStatus(member int, status Status) {
	peer := &c.peers[member]
	peer.peerClaims, status.Locks = c.summarizeClaims(status.Locks), nil
	peer.status, peer.pin, peer.isTicketValid = &status, status.Pin, member == c.Self
}

// NewCloser starts a member from the report on its disk, which may be old or nil.
func NewCloser(config Config, stored *Report, now Now) *Closer {
	return &Closer{
		Config: config, now: now, report: stored, sealedAt: now.Counter, peers: make([]peerState, config.Roster.GetMemberCount()),
		deniedLocks: map[Lock]bool{}, lockIndexes: map[Lock]int{},
	}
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
	if c.report != nil && c.report.Successor.Roster.GetDigest() != successor.Roster.GetDigest() {
		return fmt.Errorf("%w: the group is already closing epoch %d in favor of roster %s, not %s",
			evidence.ErrTwoSuccessors, c.Roster.Epoch, c.report.Successor.Roster.GetDigest(), successor.Roster.GetDigest())
	}
	c.now = now
	c.adoptReport(&Report{Successor: successor, KeyStatements: statements})
	c.sendMessage(AllPeers, c.report)
	return nil
}

// Step handles a message from another member that a Decoder returned.
func (c *Closer) Step(now Now, from int, message Message) {
	c.now = now
	switch peer := &c.peers[from]; message := message.(type) {
	case *Status:
		if c.report == nil && message.Locks != nil {
			// Nothing proves yet that the epoch is closing. The next ballot repeats the locks.
			peer.status, peer.peerClaims = nil, peerClaims{}
		} else {
			c.setStatus(from, *message)
		}
		if c.report == nil || message.PreparedBallot > c.report.GetBallot() {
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
		c.output.Claims = append(c.output.Claims, Claim{Peer: from, Heights: c.listCertifiedHeights(message.Terms.Heads)})
	case *LossStatement:
		c.addLossStatement(message)
	case *Vote:
		*peer.getVote(message.Phase) = heldVote{Vote: message}
	}
	c.advanceBallot()
}

// Tick runs the timers. chains is a result of broadcast.View.ListStoredChains from after the engine was sealed, or nil.
func (c *Closer) Tick(now Now, chains [][]evidence.Position) {
	if c.now = now; c.report == nil {
		return
	}
	if chains != nil {
		c.chains = chains
	}
	if c.chains != nil && c.sealedHeights == nil {
		// The rejoin has restored the certificate of every commit that an earlier start may have signed.
		c.sealedHeights, c.lockedBallot = listHeights(c.listHeads()), c.report.GetBallot()
	}
	if c.chains != nil && c.sealedBy == 0 && now.HasTime {
		c.sealedBy = now.Time.Latest
	}
	if chains != nil {
		c.updateClaims()
	}
	if !now.HasTime && now.Counter >= c.nextStatusAt {
		c.nextStatusAt = now.Counter + c.computeBallotInterval()
		c.sendStatus(&Status{})
	}
	c.advanceBallot()
}

// adoptReport prefers a later certificate, and without any a recovery to a signed successor.
func (c *Closer) adoptReport(report *Report) {
	if c.report == nil {
		c.sealedAt = c.now.Counter
	}
	if c.report == nil || report.GetBallot() > c.report.GetBallot() ||
		c.report.Certificate == nil && c.report.LossStatements == nil && report.LossStatements != nil {
		c.report = report
	}
}

func (c *Closer) sendMessage(to int, message Message) {
	c.output.Messages = append(c.output.Messages, Outgoing{To: to, Message: message})
}

func (c *Closer) sendStatus(status *Status) {
	if status.PreparedBallot = c.report.GetBallot(); c.chains != nil {
		status.Heights, status.Locks = listHeights(c.listHeads()), c.claimedLocks
	}
	if status.IsRecovering = c.report.Successor.Roster.IsSelfSuccessor; status.IsRecovering {
		status.MissingLinks = c.ListMissingLinks(c.chains == nil)
	}
	for index := range c.peers {
		c.peers[index].hasReport = false
	}
	status.Pin = c.readPin()
	c.setStatus(c.Self, *status)
	c.sendMessage(AllPeers, status)
}

func (c *Closer) listHeads() (heads []evidence.Position) {
	for _, chain := range c.chains {
		heads = append(heads, chain[len(chain)-1])
	}
	return heads
}

func listHeights(heads []evidence.Position) (heights []uint64) {
	for _, head := range heads {
		heights = append(heights, head.Height)
	}
	return heights
}

// acceptsHeads reports whether each of heads covers the sealed head and the claimed locks of its sender, and
// is on this member's disk as a certified link, or on that of an honest member as an inherited lock.
func (c *Closer) acceptsHeads(heads []evidence.Position) bool {
	for sender, head := range heads {
		claims := c.listClaims(sender)
		isCovered := len(claims) == 0 && head.Height >= c.sealedHeights[sender] && slices.Contains(c.chains[sender], head)
		if !isCovered && !c.isVouched(Lock{Sender: sender, Position: head}, claims) {
			return false
		}
	}
	return true
}
