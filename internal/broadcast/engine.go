package broadcast

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/catchup"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/commit"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/election"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/sender"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/offload"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

type (
	// Now is the time of an input.
	Now = local.Now
	// Outgoing is a message and its destination.
	Outgoing = local.Outgoing
	// Write is stored with one sync.
	Write = commit.Write
	// Read asks the caller to answer a peer's Fetch from the disk.
	Read = catchup.Read
	// Verification is a batch of signatures for the caller to check.
	Verification = local.Verification
	// Window says what Propose accepts now.
	Window = sender.Window
	// Relays are the members that may relay for others.
	Relays = election.Relays
)

const (
	// AllPeers as Outgoing.To addresses every other member.
	AllPeers = local.AllPeers
	// NoRelay is the member index of a role that nobody has.
	NoRelay = local.NoMember
	// NoDeadline is the notAfter of a batch that has none.
	NoDeadline = sender.NoDeadline
)

// repeatTickCount is the number of ticks after which a random peer gets this member's state again, in case a message was lost.
const repeatTickCount = 25

// Config is the fixed input of an Engine.
type Config struct {
	Roster  *evidence.Roster
	Self    int
	Signer  evidence.Signer
	Lottery election.Lottery
	// Seed must be unpredictable and new at every start, because nonces derive from it.
	Seed [32]byte
	// VoterState describes the disk. It is not wire.VoterRejoined.
	VoterState wire.VoterState
	// IsCopy is true if VoterState is wire.VoterRestored because the disk is a marked or recognized copy.
	IsCopy bool
	// SequenceFloor is that of the last recovery, in Roster's epoch or an earlier one.
	SequenceFloor uint64
	// SkippedPeers are the members for whose backups a restored group does not wait.
	SkippedPeers []int
	// OffloadPool, unless it is nil, takes the locks beyond MaxResidentBytes, for which 0 selects the default. The messages,
	// writes and Chains of the Engine can then have its stubs.
	OffloadPool      *offload.Pool
	MaxResidentBytes int64
	// ForcesCollectors makes a small group poll as a large one does. It is slower there, and lets tests cover more schedules.
	ForcesCollectors bool
}

// Output holds the effects that need no further sync. Any of Messages and Reads may be lost.
type Output struct {
	Messages []Outgoing
	Reads    []Read
	// Unverified are certificates that this member built as a relay. The caller
	// verifies each one and calls HandleVerdict.
	Unverified []*evidence.Certificate
	// Verifications are less urgent. The caller runs each and calls HandleVerification.
	Verifications []Verification
	// NeedsSample asks the caller to query the time source, and to call HandleSample with or without a result.
	NeedsSample bool
}

// Engine is one member's part of the protocol, from one start to the next.
type Engine struct {
	View
	nextTickAt time.Duration
	tickCount  int
	// writtenAt is when the write in progress started, or local.Never. syncTime, sampleTime and verifyTime are recent means.
	writtenAt, syncTime, sampleTime, verifyTime time.Duration
	// pendingChains is nil, or the next result of TakeStoredChains.
	pendingChains *Chains
}

// NewEngine starts a member from the heads and locks on its disk, which may be old or empty.
func NewEngine(config Config, heads []evidence.Head, locks durable.Locks, now Now) *Engine {
	return &Engine{View: View{roles: newRoles(config, heads, locks, now)}, nextTickAt: now.Counter, writtenAt: local.Never}
}

// applyInput runs input at now. If the process ran late, the relay is not blamed for that time.
func (e *Engine) applyInput(now Now, input func()) {
	pauseLength := now.Counter - max(e.nextTickAt, e.roles.member.Now.Counter)
	if e.roles.member.Now = now; pauseLength > 0 {
		e.roles.election.ExcusePause(pauseLength)
		e.roles.witness.ExcusePause(pauseLength)
	}
	e.roles.member.RecordWaits(now.Counter-e.nextTickAt, now.Counter-min(e.writtenAt, now.Counter))
	e.roles.sequencer.StartInput()
	input()
	e.roles.finishInput()
}

// Step handles a verified message from another member.
func (e *Engine) Step(now Now, from int, message wire.Message) {
	e.applyInput(now, func() { e.roles.routeMessage(from, message) })
}

// AbsorbLinks applies the certificates of verified links that the caller has fetched, and returns the confirmed height of each sender.
func (e *Engine) AbsorbLinks(now Now, links []evidence.Delivery) (confirmedHeights []uint64) {
	e.applyInput(now, func() { e.roles.absorbFetchedLinks(links) })
	for sender := range e.roles.member.Roster.Members {
		confirmedHeights = append(confirmedHeights, e.roles.state.GetDeliveredHeight(sender))
	}
	return confirmedHeights
}

// SetReachable records whether messages pass between this member and peer.
func (e *Engine) SetReachable(now Now, peer int, isReachable bool) {
	e.applyInput(now, func() {
		if e.roles.member.SetReachable(peer, isReachable) {
			e.roles.handleConnection(peer, isReachable)
		}
	})
}

// SetDuplicateKey records whether two live processes use peer's key. They seldom leave a proof,
// since each opens a higher incarnation, but as the relay both would send every entry in a block.
func (e *Engine) SetDuplicateKey(now Now, peer int, hasDuplicateKey bool) {
	e.applyInput(now, func() { e.roles.hasDuplicateKey[peer] = hasDuplicateKey })
}

// SetDuplicateKeyReportCount records how many peers see two live processes with this member's key.
// The count matters only while GetWindow has no incarnation.
func (e *Engine) SetDuplicateKeyReportCount(reportCount int) {
	e.roles.sender.SetDuplicateKeyReportCount(reportCount)
}

// InheritFence precedes all inputs. isStandby says that this process was fenced and has opened no incarnation since.
// ownedIncarnation is the last one that an earlier engine of this process had open in this epoch, or 0.
func (e *Engine) InheritFence(isStandby bool, ownedIncarnation uint64) {
	e.roles.sender.InheritFence(isStandby, ownedIncarnation)
}

// Tick runs the timers that are due.
func (e *Engine) Tick(now Now) {
	e.applyInput(now, func() {
		if now.Counter < e.nextTickAt {
			return
		}
		member := e.roles.member
		member.Load.DecayAtTick()
		e.nextTickAt = now.Counter + member.Timing.TickInterval
		if !now.IsSourceResponsive {
			e.sampleTime = 0
		}
		e.roles.election.RecordLocalTime(max(e.syncTime, e.sampleTime) + 2*e.verifyTime)
		e.roles.tick()
		if e.tickCount++; e.tickCount%repeatTickCount != 0 {
			return
		}
		if peer, found := member.PickPeer(func(int) bool { return true }); found {
			e.roles.repeatState(peer)
		}
	})
}

// GetDeadline returns the counter value at which Tick is next due.
func (e *Engine) GetDeadline() time.Duration {
	return min(e.nextTickAt, e.roles.voter.GetDeadline(), e.roles.relay.GetDeadline(), e.roles.election.GetDeadline(),
		e.roles.witness.GetDeadline())
}

// Propose signs and submits a batch of payload, which summary describes. It returns nil
// if incarnation or the size does not fit the window. Otherwise a later Write has the
// batch in either Deliveries or Dropped. It is delivered only with a stamp that ends by notAfter.
func (e *Engine) Propose(
	now Now, incarnation uint64, payload []byte, summary evidence.PayloadSummary, notAfter evidence.Time,
) (batch *evidence.Batch) {
	e.applyInput(now, func() { batch = e.roles.sender.Propose(incarnation, payload, summary, notAfter) })
	return batch
}

// DemandCompleteness makes the member poll the group until GetCompleteThrough has reached through.
func (e *Engine) DemandCompleteness(through evidence.Time) { e.roles.poll.DemandCompleteness(through) }

// HandleVerdict completes the verification of a certificate from Output.Unverified.
// invalidVoters are the voters whose signatures in it are invalid.
func (e *Engine) HandleVerdict(now Now, certificate *evidence.Certificate, invalidVoters []int) {
	e.applyInput(now, func() {
		if e.roles.relay.HandleVerdict(certificate, invalidVoters); len(invalidVoters) == 0 {
			e.roles.handleCertificate(e.roles.member.Self, certificate)
		}
	})
}

// HandleVerification completes one of Output.Verifications, in which the signatures of invalidMembers are invalid.
func (e *Engine) HandleVerification(now Now, verification Verification, invalidMembers []int) {
	e.applyInput(now, func() { verification.HandleResult(invalidMembers) })
}

// HandleSample answers each Output.NeedsSample from before the counter value requestedAt.
// getLatest is the result of timekeeper.Keeper.QuerySource, which was called after that.
func (e *Engine) HandleSample(now Now, requestedAt time.Duration, getLatest func(counterValue time.Duration) evidence.Time) {
	e.applyInput(now, func() {
		e.sampleTime = e.smoothLocalTime(e.sampleTime, now.Counter-requestedAt)
		e.roles.voter.HandleSample(requestedAt, getLatest)
	})
}

// RecordVerifyTime notes that verifying a block took elapsed, and would take cost on an idle
// processor. It discounts costly blocks, with which a faulty relay could excuse its delays.
func (e *Engine) RecordVerifyTime(elapsed, cost time.Duration) {
	maxCost := e.roles.member.Timing.TickInterval / 5
	e.verifyTime = e.smoothLocalTime(e.verifyTime, time.Duration(float64(elapsed)*min(1, float64(maxCost)/float64(cost))))
}

// smoothLocalTime bounds sample, which may span a pause of the process.
func (e *Engine) smoothLocalTime(mean, sample time.Duration) time.Duration {
	return local.Smooth(mean, min(sample, max(4*mean, e.roles.member.Timing.TickInterval)))
}

// TakeOutput returns and clears the pending effects.
func (e *Engine) TakeOutput() Output {
	return Output{
		Messages: e.roles.member.TakeMessages(), Reads: e.roles.supplier.TakeReads(),
		Unverified: e.roles.relay.TakeUnverified(), Verifications: e.roles.member.TakeVerifications(),
		NeedsSample: e.roles.voter.TakeSampleRequest(),
	}
}

// TakeWrite returns the state to store, with all locks if isSnapshot. It requires HasWrite, and that
// the previous write is confirmed.
func (e *Engine) TakeWrite(now Now, isSnapshot bool) Write {
	write := e.roles.writes.TakeWrite()
	if e.writtenAt = now.Counter; isSnapshot {
		write.Locks, write.IsSnapshot = e.roles.state.SnapshotLocks(), true
	}
	return write
}

// ConfirmSync reports that the write of the last TakeWrite is durable and readable.
func (e *Engine) ConfirmSync(now Now) {
	e.applyInput(now, func() {
		e.syncTime = e.smoothLocalTime(e.syncTime, now.Counter-e.writtenAt)
		e.writtenAt = local.Never
		e.roles.member.Load.DecayAtWrite()
		e.roles.poll.HandleSync(e.roles.writes.ConfirmSync().Deliveries)
	})
}

// GetHeldBytes returns the memory of the confirmed links that wait for earlier ones of other senders.
func (e *Engine) GetHeldBytes() int64 { return e.roles.state.GetHeldLinks().GetSize() }
