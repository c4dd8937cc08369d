package byzantine

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func rejectVictims(m *member) {
	rejectAtOnce(m, func(block *wire.Block, index int) bool { return slices.Contains(m.victims, block.GetSender(index)) })
}

// rejectConfirmations accepts only fresh links, so the next block leaves before the slowest honest member has this one.
func rejectConfirmations(m *member) {
	rejectAtOnce(m, func(block *wire.Block, index int) bool { return index >= len(block.Proposed) })
}

// rejectAtOnce votes as soon as an honest member's block arrives, so that a quorum has voted once half of the
// honest members have. It rejects the items for which isRejected holds, so each of those needs the vote of every honest member.
func rejectAtOnce(m *member, isRejected func(block *wire.Block, index int) bool) {
	m.outgoing = append(m.outgoing, dropKinds(m.honest, wire.KindVote))
	observeBlocks(m, func(block *wire.Block) {
		if !slices.Contains(m.honest, block.Header.Relay) {
			return
		}
		vote := evidence.Vote{Voter: m.self, Interval: m.getInterval()}
		for index := range block.CountItems() {
			if isRejected(block, index) {
				vote.Reject(index)
			}
		}
		m.roster.SignVote(block.Digest, &vote, m.key)
		m.sendMessage(&wire.Vote{BlockDigest: block.Digest, Vote: vote}, block.Header.Relay)
	})
}

// serveThroughWitnesses takes a victim's entries only from the other honest members, without whose complaints no relay is replaced.
func serveThroughWitnesses(m *member) { serveVictimsThrough(m, m.listOtherHonestPeers()) }

// serveThroughFewWitnesses ignores as many further witnesses as leave the complaints one short of the threshold.
func serveThroughFewWitnesses(m *member) {
	others := m.listOtherHonestPeers()
	serveVictimsThrough(m, others[min(m.roster.GetFaultBound()/2, len(others)):])
}

func (m *member) listOtherHonestPeers() []int {
	return slices.DeleteFunc(slices.Clone(m.honest), func(peer int) bool { return slices.Contains(m.victims, peer) })
}

func serveVictimsThrough(m *member, witnesses []int) {
	m.usesForwarders = true
	filterReceived(m, func(peer int, submit *wire.Submit) bool {
		return !slices.Contains(m.victims, submit.GetSender(peer)) || slices.Contains(witnesses, peer)
	})
}

// kindSharedProbe starts a message between faulty members, which no node gets: kind u8 | prober u16 | nonce u64.
const kindSharedProbe, sharedProbeSize = 0xfe, 11

// probeHistory is what the faulty members know of one honest member's probes.
type probeHistory struct {
	// nonce and sentAt are those of the last probe that a faulty member has received.
	nonce  uint64
	sentAt time.Time
	// isDelayed is true if the replies to that probe are late, and isDeceived if no honest member has received it.
	isDelayed, isDeceived bool
}

// recordProbe reports whether to delay the reply. A member that has accepted a slow result asks only one peer.
func (h *probeHistory) recordProbe(nonce uint64) (isDelayed bool) {
	if nonce == h.nonce {
		h.isDeceived = h.isDelayed
		return h.isDelayed
	}
	// A member on fast links probes at most every 240 ms, and one with a confirmed result after over a second.
	age := time.Since(h.sentAt)
	h.isDeceived = h.isDeceived && (age < 240*time.Millisecond || age >= time.Second)
	h.isDelayed = h.isDeceived || !h.isDelayed && h.nonce != 0
	h.nonce, h.sentAt = nonce, time.Now()
	return h.isDelayed
}

// falsifyProbeReplies answers one probe ahead of the node, so that the prober asks this member again. It answers
// the next just before that would be repeated. If the prober's other peer is faulty too, the links count as slow.
func falsifyProbeReplies(m *member) {
	const replyDelay = 90 * time.Millisecond
	var mutex sync.Mutex
	histories, replies := make([]probeHistory, m.roster.GetMemberCount()), newDelayQueue(m, m.transmit)
	recordProbe := func(prober int, nonce uint64) (isDelayed bool) {
		mutex.Lock()
		defer mutex.Unlock()
		return histories[prober].recordProbe(nonce)
	}
	m.incoming = append(m.incoming, func(_ int, data []byte) bool {
		if data[0] == kindSharedProbe && len(data) == sharedProbeSize {
			recordProbe(int(binary.BigEndian.Uint16(data[1:])), binary.BigEndian.Uint64(data[3:]))
		}
		return data[0] != kindSharedProbe
	})
	filterReceived(m, func(peer int, probe *wire.Probe) bool {
		if isHonest := slices.Contains(m.honest, peer); !isHonest || !probe.IsPadded {
			return !isHonest
		}
		if recordProbe(peer, probe.Nonce) {
			replies.enqueue(peer, wire.Append(nil, &wire.ProbeReply{Nonce: probe.Nonce, Gap: replyDelay}), replyDelay)
		} else {
			m.sendMessage(&wire.ProbeReply{Nonce: probe.Nonce}, peer)
		}
		shared := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16([]byte{kindSharedProbe}, uint16(peer)), probe.Nonce)
		for _, faulty := range m.listFaultyPeers() {
			m.send(faulty, shared)
		}
		return false
	})
}
