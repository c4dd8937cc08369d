package byzantine

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/chainproof"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A possession query has: kind u8 | nonce u64 | repair.Query.
const (
	kindPeerReply, kindPossessionQuery wire.Kind = 150, 152
	nonceEnd, probeFlagOffset                    = 9, 17
)

// The answers to a possession query that name no link.
const unknownHeight, noHeight = 0, math.MaxUint64

// cutBackfill returns the prefix and the content of data, if it is a message of kind inside one of node.KindBackfill.
func cutBackfill(data []byte, kind wire.Kind) (prefix, content []byte) {
	if wire.Kind(data[0]) != node.KindBackfill || len(data) <= backfillPrefixSize || wire.Kind(data[backfillPrefixSize]) != kind {
		return nil, nil
	}
	return slices.Clone(data[:backfillPrefixSize]), data[backfillPrefixSize:]
}

// confirmLinks has voters lock and confirm linkCount links above tip. It returns the last, whose certificate no voter has, or nil.
func (c *ownChain) confirmLinks(voters []int, tip evidence.Head, linkCount uint64) *evidence.Delivery {
	var batches []evidence.Entry
	for offset := range linkCount {
		batches = append(batches, c.getBatch(tip, 1+offset, hiddenBody))
	}
	if confirmed := c.confirmChain(voters, c.echoSubjects(voters, tip, batches...)); confirmed != nil {
		return &confirmed[len(confirmed)-1]
	}
	return nil
}

// hideConfirmations keeps extending the member's chain by linkCount confirmed links, without the relay, which would deliver
// each lock that it sees, and without excluded. It passes the last link of each step to handleLink.
func hideConfirmations(m *member, linkCount uint64, excluded []int, handleLink func(*evidence.Delivery)) {
	var tip evidence.Head
	getRelay := followRelay(m)
	takeOverChain(m, 10*time.Millisecond, func(c *ownChain, head evidence.Head) {
		if head.Height >= tip.Height {
			tip = head
		}
		voters := slices.DeleteFunc(slices.Clone(m.peers), func(peer int) bool { return slices.Contains(excluded, peer) })
		if len(voters) >= m.roster.GetQuorumSize() {
			voters = slices.DeleteFunc(voters, func(peer int) bool { return peer == getRelay() })
		}
		if link := c.confirmLinks(voters, tip, linkCount); link != nil {
			tip = link.GetHead()
			handleLink(link)
		}
	})
}

// takePossessionQueries passes each query about the member's epoch to handleQuery, with the peer's height of the member's chain.
// It supplies only the link in hidden to a fetch, to a peer that asks for the one below it.
func takePossessionQueries(m *member, hidden *atomic.Pointer[evidence.Delivery], handleQuery func(peer int, query []byte, height uint64)) {
	m.incoming = append(m.incoming, func(peer int, data []byte) bool {
		if prefix, content := cutBackfill(data, wire.KindFetch); content != nil {
			message, err := wire.Decode(m.roster, peer, content)
			if link := hidden.Load(); err == nil && link != nil && message.(*wire.Fetch).Heights[m.self] == link.Ready.Height-1 {
				m.transmit(peer, wire.Append(prefix, &wire.Supply{Purpose: wire.PurposeCatchUp, Deliveries: []evidence.Delivery{*link}}))
			}
			return false
		}
		if wire.Kind(data[0]) != kindPossessionQuery || len(data) != probeFlagOffset+1+8*m.roster.GetMemberCount() ||
			codec.NewReader(data[nonceEnd:]).ReadUint64() != m.roster.Epoch {
			return true
		}
		handleQuery(peer, slices.Clone(data), codec.NewReader(data[probeFlagOffset+1+8*m.self:]).ReadUint64())
		return false
	})
}

// sendOffer answers query with height for the member's own chain, and with no link of other senders.
func (m *member) sendOffer(peer int, query []byte, height uint64) {
	heights := slices.Repeat([]uint64{noHeight}, m.roster.GetMemberCount())
	reply := append([]byte{byte(kindPeerReply)}, query[1:nonceEnd]...)
	heights[m.self] = height
	for _, height := range heights {
		reply = codec.AppendUint64(reply, height)
	}
	m.transmit(peer, reply)
}

// offerHiddenLinks names a confirmed link as its lowest one, while the honest members have that and its predecessor only as locks.
func offerHiddenLinks(m *member) {
	var hidden atomic.Pointer[evidence.Delivery]
	hideConfirmations(m, 2, nil, hidden.Store)
	takePossessionQueries(m, &hidden, func(peer int, query []byte, height uint64) {
		if link := hidden.Load(); link != nil && link.Ready.Height-1 > height {
			m.sendOffer(peer, query, link.Ready.Height)
			m.actionCount.Add(1)
		} else {
			m.sendOffer(peer, query, noHeight)
		}
	})
}

// offerLinksLate provokes a survey, and answers it long after the honest members, with the second of two links that it has just created.
func offerLinksLate(m *member) {
	const surveyDelay = 1400 * time.Millisecond // It is below the timeout of a survey, and above the rest of a rejoin.
	var hidden atomic.Pointer[evidence.Delivery]
	offers := make(chan func(height uint64), len(m.peers))
	takeOverChain(m, 10*time.Millisecond, func(c *ownChain, head evidence.Head) {
		if len(offers) == 0 || !wait.ForDuration(m.ctx, surveyDelay) {
			return
		}
		link, height := c.confirmLinks(m.peers, head, 2), uint64(noHeight)
		if link != nil {
			hidden.Store(link)
			height = link.Ready.Height
			m.actionCount.Add(1)
		}
		for len(offers) > 0 {
			(<-offers)(height)
		}
	})
	takePossessionQueries(m, &hidden, func(peer int, query []byte, _ uint64) {
		if query[probeFlagOffset] == 1 {
			m.sendOffer(peer, query, unknownHeight)
			return
		}
		select {
		case offers <- func(height uint64) { m.sendOffer(peer, query, height) }:
		default:
		}
	})
}

// pushConfirmations shows each confirmation only to the victims, beside an old link, for which no peer vouches.
func pushConfirmations(m *member) {
	var first *evidence.Delivery
	hideConfirmations(m, 1, m.victims, func(link *evidence.Delivery) {
		if n := m.getNode(); first == nil && n != nil {
			old, err := n.GetHistory().GetLastPart().Store.NewLinkReader().ReadLink(m.ctx, m.victims[0], 1)
			if err == nil && old.Certificate != nil {
				first = &old
			}
		} else if first != nil {
			m.sendMessage(&wire.Supply{Purpose: wire.PurposePush, Deliveries: []evidence.Delivery{*first, *link}}, m.victims...)
		}
	})
}

// contradictComparisons answers the first query of each comparison of its own links with other digests, and ignores the further ones.
func contradictComparisons(m *member) {
	lastNonces := make([]atomic.Uint64, m.roster.GetMemberCount())
	m.incoming = append(m.incoming, func(peer int, data []byte) bool {
		prefix, content := cutBackfill(data, chainproof.KindQuery)
		if content == nil {
			return true
		}
		reader := codec.NewReader(content[1:])
		nonce, _ := reader.ReadUint64(), reader.ReadUint64()
		var entries []evidence.Entry
		for count := reader.ReadUint32(); count > 0 && reader.Err() == nil; count-- {
			sender, first, last := int(reader.ReadUint16()), reader.ReadUint64(), reader.ReadUint64()
			if sender == m.self && first == last {
				entries = append(entries, &evidence.Ready{Header: evidence.Header{Sender: sender, Incarnation: 1}, Height: first, Time: 1})
			}
		}
		if len(entries) > 0 && lastNonces[peer].Swap(nonce) != nonce {
			reply := codec.AppendUint64(codec.AppendUint64(append(prefix, chainproof.KindReply), nonce), 0)
			m.transmit(peer, codec.AppendList(reply, entries, evidence.AppendEntry))
			m.actionCount.Add(1)
		}
		return len(entries) == 0
	})
}
