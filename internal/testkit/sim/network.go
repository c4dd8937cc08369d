package sim

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// network holds the current faults of the connections. The zero value is a reliable FIFO network.
type network struct {
	// A message is lost, duplicated or delayed past later ones with probability 1/value, or never if that is 0.
	lossOdds, duplicationOdds, reorderOdds int
	// byteTime is the time in which each uplink sends one byte of a broadcast message.
	byteTime time.Duration
	// messageTime is added for each message if byteTime > 0. It stands for the processor time of an overloaded host.
	messageTime time.Duration
	costs       processorCosts
	// recentBlocks is the cache of decodeData, oldest first.
	recentBlocks []*decodedData
}

func (s *simulation) canPass(from, to *host) bool {
	return !from.cuts.containsIndex(to.index) && !from.hiddenFrom.containsIndex(to.member) &&
		!to.hiddenFrom.containsIndex(from.member)
}

// transmitMessage calls receive with the process that runs on each host of member when the message arrives there.
// So a message can reach a later process than the one it was sent to.
func (s *simulation) transmitMessage(from *host, member int, receive func(*process)) {
	for _, to := range s.hostsByMember[member] {
		if !s.canPass(from, to) || s.drawChance(s.network.lossOdds) {
			continue
		}
		arrive := func() {
			if to.process != nil {
				receive(to.process)
			}
		}
		lastArrival := &from.lastArrivals[to.index]
		if s.drawChance(s.network.reorderOdds) {
			s.schedule(s.drawLongDelay(), to, arrive)
		} else {
			*lastArrival = max(*lastArrival, s.elapsed+s.drawDuration(s.maxDelay)+s.getSiteDelay(from.member, member))
			s.schedule(*lastArrival-s.elapsed, to, arrive)
		}
		if s.drawChance(s.network.duplicationOdds) {
			s.schedule(s.drawLongDelay(), to, arrive)
		}
	}
}

func (s *simulation) getSiteDelay(from, to int) time.Duration {
	if from%3 == to%3 {
		return 0
	}
	return s.siteDelay
}

// drawLongDelay returns a delay of any order of magnitude up to four block lifetimes.
func (s *simulation) drawLongDelay() time.Duration {
	return s.drawDuration(4 * s.roster.Limits.BlockLifetime >> s.random.IntN(8))
}

// sendMessage sends a broadcast message, and drops it where package wire would.
func (s *simulation) sendMessage(from *host, member int, message wire.Message) {
	if s.encodesMessages {
		decoded, err := wire.Decode(s.roster, from.member, wire.Append(nil, message))
		if err != nil {
			s.failf("encoding", "%s sends a message that its peers reject: %v", from, err)
		}
		message = decoded
	}
	if certificate := findRelayedCertificate(message); certificate != nil && !s.checker.hasValidSignatures(certificate) {
		return
	}
	if s.observeTraffic != nil {
		s.observeTraffic(from, message)
	}
	if s.dropsMessage != nil && s.dropsMessage(from, member, message) {
		return
	}
	if s.runsPeerLayer {
		s.sendData(from, member, wire.Append(nil, message))
		return
	}
	size := 0
	if s.network.byteTime > 0 {
		size = len(wire.Append(nil, message))
	}
	s.transmitAfterUplink(from, member, size, func(receiver *process) { receiver.receiveMessage(from.member, message) })
}

// transmitAfterUplink is transmitMessage once the uplink of from has sent size more bytes.
func (s *simulation) transmitAfterUplink(from *host, member, size int, receive func(*process)) {
	if s.network.byteTime == 0 {
		s.transmitMessage(from, member, receive)
		return
	}
	transferTime := time.Duration(size)*s.network.byteTime + s.network.messageTime
	from.uplinkIdleAt = max(from.uplinkIdleAt, s.elapsed) + transferTime
	s.schedule(from.uplinkIdleAt-s.elapsed, nil, func() { s.transmitMessage(from, member, receive) })
}

// findRelayedCertificate returns the certificate that message publishes, alone or with a block, or nil.
func findRelayedCertificate(message wire.Message) *evidence.Certificate {
	switch message := message.(type) {
	case *wire.Certificate:
		return message.Certificate
	case *wire.Block:
		return message.Previous
	}
	return nil
}

// isReachable reports whether messages pass both ways between from and a running host of member.
func (s *simulation) isReachable(from *host, member int) bool {
	for _, to := range s.hostsByMember[member] {
		if to.process != nil && to.pausedUntil <= s.elapsed && s.canPass(from, to) && s.canPass(to, from) {
			return true
		}
	}
	return false
}

// announceTopology lets each process detect the current state of its connections, after a delay.
func (s *simulation) announceTopology() {
	const maxDetectionTime = 100 * time.Millisecond
	for _, notified := range s.hosts {
		if p := notified.process; p != nil && !p.isRefreshScheduled {
			p.isRefreshScheduled = true
			p.schedule(s.drawDuration(maxDetectionTime), p.refreshLinks)
		}
	}
}

// partitionHosts cuts the connections from the hosts in side to the others, and unless isOneWay also those back.
func (s *simulation) partitionHosts(side indexSet, isOneWay bool) {
	s.logf("partition: side %s, one way %t", &side, isOneWay)
	for index, from := range s.hosts {
		if side.containsIndex(index) {
			from.cuts.addAll(computeComplement(side))
		} else if !isOneWay {
			from.cuts.addAll(side)
		}
	}
	s.announceTopology()
}

func (s *simulation) healPartitions() {
	s.logf("heal partitions")
	for _, from := range s.hosts {
		from.cuts = indexSet{}
	}
	s.announceTopology()
}
