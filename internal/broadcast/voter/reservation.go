package voter

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A faulty relay can leave hidden certificates, and have each of them fail one block of its successor. So the first item of a
// sender in a handover reserves that sender's chain for the new relay. Until the handover ends, the member then defers other
// relays' certificates unless the new one supplies them, and echoes for no finisher. Package model/progress checks these rules.

// reservation is the state of one stream in a handover.
type reservation struct {
	isReserved bool
	// deferred is nil, or the chain whose last link has the deferred certificate of the highest round, deferredRound.
	deferred      []evidence.Delivery
	deferredRound evidence.Time
}

// StartTerm begins the handover to relay.
func (l *Ledger) StartTerm(relay int) {
	l.endHandover()
	member := l.state.member
	l.state.relay, l.state.handoverUntil = relay, member.Now.Counter+member.GetHandoverTime()
	for _, stream := range l.state.streams {
		stream.nextEchoAt = 0
	}
}

func (s *State) isInHandover() bool { return s.member.Now.Counter < s.handoverUntil }

// ReserveStreams takes a block of the group's relay.
func (l *Ledger) ReserveStreams(block *wire.Block) {
	for index := 0; l.state.isInHandover() && index < block.CountItems(); index++ {
		l.state.streams[block.GetSender(index)].isReserved = true
	}
}

// ReleaseStream ends the reservation of sender's chain, and applies its deferred certificate. The relay calls it before a retry.
func (l *Ledger) ReleaseStream(sender int) {
	stream := l.state.streams[sender]
	deferred := stream.deferred
	stream.reservation = reservation{}
	l.AbsorbLinks(deferred)
}

// Tick ends a handover whose time has passed.
func (l *Ledger) Tick() {
	if l.state.handoverUntil != 0 && !l.state.isInHandover() {
		l.endHandover()
	}
}

func (l *Ledger) endHandover() {
	l.state.handoverUntil = 0
	for sender := range l.state.streams {
		l.ReleaseStream(sender)
	}
}

// AdoptLinks is AbsorbLinks for the links in a block of the group's relay. It defers none.
func (l *Ledger) AdoptLinks(supplied []evidence.Delivery) {
	if l.absorbRuns(supplied, l.lockChain) {
		l.replayBlocks()
	}
}

// lockOrDeferChain is lockChain, unless certificate would add links to a reserved chain. A sender that relays for itself needs its own.
func (l *Ledger) lockOrDeferChain(links []*evidence.Link, certificate *evidence.Certificate) bool {
	stream, round := l.state.streams[links[0].Ready.Sender], l.computeRound(certificate)
	if !stream.isReserved || certificate.Relay == l.state.relay || certificate.Relay == stream.sender {
		return l.lockChain(links, certificate)
	}
	sharedCount, added, isAttached := l.attachChain(links)
	if len(added) == 0 || sharedCount < len(stream.locks) && stream.lockStates[sharedCount].round >= round {
		return l.lockChain(links, certificate)
	}
	// One block can have several links of the chain.
	isHigher := round > stream.deferredRound || round == stream.deferredRound && sharedCount+len(added) > len(stream.deferred)
	if isAttached && isHigher && l.admitsLocks(stream, sharedCount, added) {
		stream.deferred, stream.deferredRound = slices.Concat(stream.locks[:sharedCount], chain.WrapLinks(added)), round
		stream.deferred[len(stream.deferred)-1].Certificate = certificate
		l.residency.recordLocks(added, certificate)
	}
	return false
}
