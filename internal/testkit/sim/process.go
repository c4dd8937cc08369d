package sim

import (
	"math"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/offload"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const never = time.Duration(math.MaxInt64)

// maxTimerDelay bounds the time by which a backlog of messages delays a timer.
const maxTimerDelay = 200 * time.Millisecond

// checkedStreamCount is the number of senders whose state is checked after each input: all, in a small group.
const checkedStreamCount = 10

// process is one run of a node. It drives an Engine as package node does.
type process struct {
	*host
	engine *broadcast.Engine
	pool   *offload.Pool
	// timekeeper is nil if trusted time comes from the oracle.
	timekeeper *timekeeper
	// peers is nil unless runsPeerLayer.
	peers *peerLayer
	// write is the write in progress, or nil.
	write     *broadcast.Write
	timer     timer
	reachable indexSet
	publisher publisher
	// isRefreshScheduled is true from a change of topology until the process detects it.
	isRefreshScheduled bool
	nextCheckedSender  int
	// checkedHeads has the last checked head of each sender.
	checkedHeads [checkedStreamCount]evidence.Digest
	// checkedThrough is the last checked value of GetCompleteThrough.
	checkedThrough evidence.Time
	orderBounds    orderBounds
}

func newProcess(owner *host) *process {
	started := &process{host: owner}
	started.timer = timer{process: started, at: never, action: func() { started.engine.Tick(started.readNow()) }}
	config := broadcast.Config{Roster: owner.roster, Self: owner.member, Signer: placeholderSigner{}, Seed: owner.drawSeed()}
	config.VoterState, config.ForcesCollectors = owner.voterState, owner.forcesCollectors
	config.IsCopy = owner.voterState == wire.VoterRestored
	started.pool = offload.NewPool(owner.roster, owner.member, disktest.CreateMemoryFile)
	config.OffloadPool, config.MaxResidentBytes = started.pool, owner.maxResidentBytes
	if owner.runsPeerLayer {
		started.peers = newPeerLayer(started)
	}
	config.Lottery = placeholderLottery{owner.member, owner.roster.GetMemberCount(), owner.adversary.hasFairLottery}
	if owner.runsClockProtocol {
		started.timekeeper = newTimekeeper(started)
	}
	started.engine = broadcast.NewEngine(config, owner.disk.heads, owner.disk.collectLocks(), started.readNow())
	return started
}

// schedule runs action after delay, unless p has crashed by then.
func (p *process) schedule(delay time.Duration, action func()) {
	p.simulation.schedule(delay, p.host, func() {
		if p.process == p {
			action()
			p.flushOutput()
		}
	})
}

func (p *process) readNow() broadcast.Now {
	now := broadcast.Now{
		Counter: p.readCounter(), SuspendCount: p.clock.suspendCount, IsRoundOverdue: p.isRoundOverdue,
		RoundTrip: p.maxDelay + 2*p.siteDelay,
	}
	now.Time, now.HasTime = p.readTrustedTime()
	now.IsHostBusy = p.isHostBusy || p.timekeeper != nil && now.Counter < p.timekeeper.node.GetBusyUntil()
	return now
}

func (p *process) receiveMessage(from int, message wire.Message) {
	if p.trace != nil {
		p.logf("%s receives from %d: %s", p.host, from, describeMessage(message))
	}
	if vote, isVote := message.(*wire.Vote); isVote {
		p.receiveCraftedVote(vote)
	}
	if p.liar == nil || p.liar.filterInput(from, message) {
		p.engine.Step(p.readNow(), from, message)
		p.flushOutput()
	}
}

func (p *process) refreshLinks() {
	p.isRefreshScheduled = false
	for peer := range p.roster.GetMemberCount() {
		isReachable := p.isReachable(p.host, peer)
		if peer != p.member && isReachable != p.reachable.containsIndex(peer) {
			p.reachable.setMembership(peer, isReachable)
			if p.peers != nil {
				p.peers.tree.SetReachable(peer, isReachable)
			}
			p.engine.SetReachable(p.readNow(), peer, isReachable)
			if p.timekeeper != nil {
				p.timekeeper.setReachable(peer, isReachable)
			}
		}
	}
}

// flushOutput performs the Engine's effects after an input, and checks its state.
func (p *process) flushOutput() {
	output := p.engine.TakeOutput()
	if p.peers != nil {
		p.peers.budgets.SetCopyLimits(p.engine.GetCopyLimits())
		if p.peers.budgets.SetRelays(p.engine.GetRelays()) {
			p.peers.tree.RetireBlocks()
		}
		p.peers.flushTransfers()
	}
	for _, envelope := range output.Messages {
		envelope.Message = requireLoad(p.pool.LoadMessage(envelope.Message))
		p.sendEnvelope(envelope)
	}
	for _, read := range output.Reads {
		p.schedule(p.drawDuration(p.maxSyncTime), func() {
			supply := &wire.Supply{Purpose: read.Fetch.Purpose}
			maxLength := max(1, p.maxSupplyLength>>read.Fetch.SizeShift)
			supply.Deliveries, supply.HasMore = p.disk.readDeliveries(read.Fetch.Heights, maxLength)
			p.sendEnvelope(broadcast.Outgoing{To: read.Peer, Message: supply})
			if p.engine.GetLinks().ByteTime > 0 {
				p.engine.HandleReadReply(p.readNow(), read, len(wire.Append(nil, supply)))
			}
		})
	}
	for _, certificate := range output.Unverified {
		p.schedule(p.drawDuration(p.maxDelay), func() { p.engine.HandleVerdict(p.readNow(), certificate, findInvalidVoters(certificate)) })
	}
	for _, verification := range output.Verifications {
		p.schedule(p.drawDuration(p.maxDelay), func() {
			p.engine.HandleVerification(p.readNow(), verification, findInvalidSigners(verification))
		})
	}
	if p.write == nil && p.engine.HasWrite() {
		p.startWrite()
	}
	if !p.engine.HasWrite() {
		p.advanceOrderBound()
	}
	p.timer.setDeadline(p.engine.GetDeadline())
	if !p.isHonest() || p.skipsChecks {
		return
	}
	p.checker.checkStreams(p, checkedStreamCount)
	p.checker.checkCompleteness(p)
	if p.hasLostState && p.engine.IsRejoined() {
		p.hasLostState, p.voterState = false, wire.VoterIntact
		for sender := range p.confirmedLinks {
			p.checker.checkLockIsKept(p.host, sender)
		}
	}
}

// requireLoad takes the result of a load from a file in memory, which fails only if the node has lost a stub.
func requireLoad[T any](loaded T, err error) T {
	if err != nil {
		panic(err)
	}
	return loaded
}

func (p *process) sendEnvelope(envelope broadcast.Outgoing) {
	if !p.skipsChecks {
		p.checker.observeMessage(p.host, envelope.Message)
	}
	if p.peers != nil && !p.peers.admitOutgoing(envelope.To, envelope.Message) {
		return
	}
	if envelope.Message.GetKind() == wire.KindHeads && p.timekeeper != nil {
		p.timekeeper.node.PingPeer(envelope.To, p.readCounter())
		p.timekeeper.flushMessages()
	}
	first, end := envelope.To, envelope.To+1
	if envelope.To == broadcast.AllPeers {
		first, end = 0, p.roster.GetMemberCount()
	}
	for peer := first; peer < end; peer++ {
		switch {
		case peer == p.member:
		case p.liar != nil:
			p.liar.filterOutput(peer, envelope.Message)
		default:
			p.sendMessage(p.host, peer, envelope.Message)
		}
	}
}

func (p *process) startWrite() {
	const snapshotOdds = 8
	write := p.engine.TakeWrite(p.readNow(), p.drawChance(snapshotOdds))
	write.Certified, write.Deliveries = requireLoad(p.pool.LoadLinks(write.Certified)), requireLoad(p.pool.LoadLinks(write.Deliveries))
	p.write, p.orderBounds.current = &write, p.orderBounds.next
	syncTime := p.drawDuration(p.maxSyncTime)
	if p.elapsed < p.slowDiskUntil {
		syncTime = p.drawLongDelay()
	}
	if p.defect == confirmsBeforeSync {
		p.schedule(0, func() { p.engine.ConfirmSync(p.readNow()) })
	}
	p.schedule(syncTime, func() {
		p.storeWrite(&write)
		if p.settleBatches(&write); p.publishBeforeVote != nil && p.engine.GetWindow().IsVoteDue {
			p.publishBeforeVote()
		}
		p.write = nil
		p.engine.ConfirmSync(p.readNow())
	})
}

func (h *host) storeWrite(write *broadcast.Write) {
	for _, links := range [][]evidence.Delivery{write.Certified, write.Deliveries} {
		for _, link := range links {
			h.checker.recordLink(link.Link).storers.addIndex(h.member)
		}
	}
	if !h.isHonest() || h.skipsChecks {
		h.disk.applyWrite(write, h.getTrueTime())
		return
	}
	h.checker.checkWrite(h, write)
	h.disk.applyWrite(write, h.getTrueTime())
	for _, lock := range write.Certified {
		h.checker.checkLockIsKept(h, lock.Ready.Sender)
	}
}

// timer runs action when the counter of a process reaches a deadline.
type timer struct {
	process *process
	action  func()
	// at is the true time of the earliest scheduled run, or never.
	at time.Duration
}

func (t *timer) setDeadline(deadline time.Duration) {
	delay := t.process.computeDelay(deadline)
	if t.process.network.messageTime > 0 {
		// On an overloaded host a timer waits for a processor too.
		delay += min(max(0, t.process.uplinkIdleAt-t.process.elapsed), maxTimerDelay)
	}
	if at := t.process.elapsed + delay; at < t.at-time.Microsecond {
		t.at = at
		t.process.schedule(delay, func() {
			if t.at == at {
				t.at = never
				t.action()
			}
		})
	}
}
