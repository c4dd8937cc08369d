package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/admission"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/dispersal"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// peerLayer lies between a process and the network. It drives a dissemination.Tree and an
// admission.Controller as package node does, so all its messages are encoded.
type peerLayer struct {
	*process
	tree      *dissemination.Tree
	code      *dispersal.Code
	collector *dispersal.Collector
	budgets   *admission.Controller
	verifier  *wire.Verifier
	timer     timer
	// links is the engine's GetLinks.
	links broadcast.Links
	// unread is indexed by peer, and holds the messages that wait on its connection while it is paused.
	unread [][][]byte
}

func newPeerLayer(owner *process) *peerLayer {
	layer := &peerLayer{
		process: owner, tree: dissemination.NewTree(owner.roster, owner.member, owner.drawSeed()),
		budgets: admission.NewController(owner.roster, owner.member), verifier: wire.NewVerifier(owner.roster),
		unread: make([][][]byte, owner.roster.GetMemberCount()),
	}
	layer.code = dispersal.NewCode(owner.roster)
	layer.collector = dispersal.NewCollector(layer.code)
	layer.timer = timer{process: owner, at: never, action: func() {
		for _, block := range layer.tree.HandleTimer(owner.readCounter()) {
			layer.tryDisperse(block)
		}
	}}
	return layer
}

// admitOutgoing takes a message of the engine, and reports whether it remains to be sent directly.
// A liar uses no tree, so that it decides what each member gets.
func (l *peerLayer) admitOutgoing(to int, message wire.Message) (isDirect bool) {
	path := l.budgets.SelectPath(l.readCounter(), to, message)
	if path == admission.Dropped {
		return false
	}
	data := wire.Append(nil, message)
	l.budgets.RecordSent(l.readCounter(), to, message, len(data))
	if path == admission.WithReceipts {
		return l.sendVote(to, data)
	}
	if path != admission.ThroughTree || l.liar != nil {
		return true
	}
	if !l.tryDisperse(data) {
		l.treeBroadcastCount++
		l.tree.Broadcast(l.readCounter(), data)
		l.flushTransfers()
	}
	return false
}

// sendVote reports whether the vote remains to be sent directly. That of a liar does, and only its receipts take the tree's path.
func (l *peerLayer) sendVote(relay int, vote []byte) (isDirect bool) {
	l.tree.SendVote(l.readCounter(), relay, vote)
	for _, transfer := range l.tree.TakeTransfers() {
		switch kind := wire.Kind(transfer.Data[0]); {
		case kind == wire.KindVote:
			isDirect = true
		case kind == dissemination.KindBundle && l.liar != nil:
			bundle, _ := dissemination.DecodeBundle(l.roster, transfer.Data)
			l.sendData(l.host, relay, bundle.Replies[0].EncodeReceipt())
			isDirect = true
		default:
			l.sendTransfer(transfer)
		}
	}
	return isDirect
}

func (l *peerLayer) flushTransfers() {
	l.updateLinks()
	for _, transfer := range l.tree.TakeTransfers() {
		l.sendTransfer(transfer)
	}
	if deadline := l.tree.GetDeadline(); deadline != dissemination.Never {
		l.timer.setDeadline(deadline)
	}
}

func (l *peerLayer) sendTransfer(transfer dissemination.Transfer) {
	data, send := transfer.Data, func(data []byte) { l.sendData(l.host, transfer.To, data) }
	if l.interceptsTransfer != nil && l.interceptsTransfer(l.host, transfer, func() { send(data) }) {
		return
	}
	isCopy := slices.Contains([]wire.Kind{dissemination.KindEnvelope, dissemination.KindBundle, dispersal.KindShard}, wire.Kind(data[0]))
	if l.liar == nil || !l.liar.victims.containsIndex(transfer.To) || !isCopy {
		send(data)
		return
	}
	// A liar delays, corrupts or drops its copies for a victim.
	switch l.random.IntN(3) {
	case 0:
		l.schedule(l.drawLongDelay(), func() { send(data) })
	case 1:
		data = bytes.Clone(data)
		// The kind and the root stay, or the liar would send a message of its own that the checker has not seen.
		const keptSize = 3
		data[keptSize+l.random.IntN(len(data)-keptSize)] ^= 1
		send(data)
	}
}

func (s *simulation) sendData(from *host, member int, data []byte) {
	cost, isNewPacket := from.computeTransferCost(member, len(data))
	receive := func(receiver *process) {
		if isNewPacket {
			receiver.processor.receivedPacketCount++
		}
		receiver.peers.runUnlessCrashed(cost, func() { receiver.peers.queueUnread(from.member, data) })
	}
	from.runOnProcessor(cost, func() { s.transmitAfterUplink(from, member, len(data), receive) })
}

func (l *peerLayer) runUnlessCrashed(cost time.Duration, action func()) {
	l.runOnProcessor(cost, func() {
		if l.host.process == l.process {
			action()
		}
	})
}

func (l *peerLayer) queueUnread(peer int, data []byte) {
	if l.unread[peer] = append(l.unread[peer], data); len(l.unread[peer]) == 1 {
		l.readConnection(peer)
	}
}

func (l *peerLayer) readConnection(peer int) {
	for ; len(l.unread[peer]) > 0; l.unread[peer] = l.unread[peer][1:] {
		if l.budgets.IsPaused(l.readCounter(), peer) {
			l.schedule(admission.PollInterval, func() { l.readConnection(peer) })
			return
		}
		l.handleData(peer, l.unread[peer][0])
		l.flushOutput()
	}
}

func (l *peerLayer) handleData(peer int, data []byte) {
	now := l.readCounter()
	switch kind := wire.Kind(data[0]); {
	case kind == dispersal.KindShard:
		l.handleShard(peer, data)
	case dissemination.IsOwnKind(kind):
		message, err := dissemination.ParseMessage(l.roster, peer, data)
		arrival := l.tree.HandleMessage(now, message)
		isAdmitted := l.budgets.AdmitArrival(now, peer, data, arrival, err)
		if l.tree.SendReceipt(now, arrival); isAdmitted && !l.links.IsBlocked && !l.code.ReplacesCopies(arrival, l.links.GetMinByteTime()) {
			l.tree.Forward(arrival)
			l.forwardedCount++
		}
		replies, isAwaited := l.tree.TakeReplies()
		if isAwaited {
			l.budgets.RefundBundle(now, peer, len(data))
		}
		for _, reply := range replies {
			l.handleData(reply.Member, reply.Vote)
		}
		if l.flushTransfers(); arrival != nil && arrival.IsNew {
			if l.observeArrival != nil {
				l.observeArrival(l.host, arrival)
			}
			l.handleData(arrival.Root, arrival.Message)
		}
	case kind > wire.MaxKind:
		l.timekeeper.receiveData(peer, data)
	default:
		switch l.budgets.AdmitMessage(now, peer, data) {
		case admission.Process:
			l.processData(peer, data)
		case admission.Drain:
			l.drainBacklog(peer)
		}
	}
}

func (l *peerLayer) drainBacklog(peer int) {
	data, isEmpty := l.budgets.TakeDeferred(l.readCounter(), peer)
	for ; data != nil; data, isEmpty = l.budgets.TakeDeferred(l.readCounter(), peer) {
		l.processData(peer, data)
	}
	if !isEmpty {
		l.schedule(admission.PollInterval, func() { l.drainBacklog(peer) })
	}
}

func (l *peerLayer) processData(peer int, data []byte) {
	decoded := l.decodeData(peer, data)
	work, kind, size := admission.Work{Message: decoded.message, SignatureCount: decoded.signatureCount}, wire.Kind(data[0]), len(data)
	if work.IsInvalid = decoded.err != nil; work.IsInvalid {
		if l.hosts[peer].isHonest() {
			l.failf("encoding", "%s rejects a message of the honest member %d: %v", l.host, peer, decoded.err)
		}
	}
	if work.IsInvalid || !l.budgets.AdmitSignatures(l.readCounter(), peer, data, work.SignatureCount) {
		l.budgets.ChargeMessage(l.readCounter(), peer, kind, size, work)
		return
	}
	l.runUnlessCrashed(l.network.costs.computeMessageCost(work.Message, work.SignatureCount), func() {
		countBefore := l.engine.GetCounters().DeliveredBatches
		l.receiveMessage(peer, work.Message)
		work.IsExposed, work.DeliveredCount = new(l.engine.IsExposed(peer)), int(l.engine.GetCounters().DeliveredBatches-countBefore)
		work.CycleTime, work.IsCandidate = l.engine.GetCycleTime(), l.engine.IsCandidate(peer, kind)
		l.budgets.ChargeMessage(l.readCounter(), peer, kind, size, work)
	})
}

// decodedData is the result of wire.Decode for data of peer.
type decodedData struct {
	peer           int
	data           []byte
	message        wire.Message
	signatureCount int
	err            error
}

// decodeData shares each recent block among all hosts, which would otherwise store a copy of every payload each.
func (l *peerLayer) decodeData(peer int, data []byte) *decodedData {
	const sharedBlockCount = 8
	for _, decoded := range l.network.recentBlocks {
		if decoded.peer == peer && bytes.Equal(decoded.data, data) {
			return decoded
		}
	}
	decoded := &decodedData{peer: peer, data: data}
	if decoded.message, decoded.err = wire.Decode(l.roster, peer, data); decoded.err == nil {
		decoded.signatureCount = l.verifier.Prepare(decoded.message).GetSignatureCount()
	}
	if recent := &l.network.recentBlocks; wire.Kind(data[0]) == wire.KindBlock {
		*recent = append((*recent)[max(0, len(*recent)+1-sharedBlockCount):], decoded)
	}
	return decoded
}
