package main

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/idlookup"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// minEpochKind is the first kind of the closing, backfill and checkpoint protocols.
	minEpochKind = 96
	// kindBackfill and an epoch, in backfillPrefixSize bytes, precede a message about the history.
	kindBackfill, backfillPrefixSize = 104, 9
	maxReplayCount                   = 64
	// replyTimeout is how long the member collects votes or signatures.
	replyTimeout = 300 * time.Millisecond
)

// member filters the messages of its node in every epoch.
type member struct {
	service        *node.Service
	isEquivocating bool
	// isReplacingLocks implies isEquivocating. The member then votes on no block of a peer.
	isReplacingLocks bool
	// lastRelay is the last peer that has proposed a fresh link.
	lastRelay atomic.Int32
	send      atomic.Pointer[node.SendFunc]
	// votes maps the digest of an own block to a chan evidence.Vote.
	votes sync.Map
	// signatures maps the Latest of an own checkpoint statement to a chan evidence.MemberSignature.
	signatures sync.Map
	offered    atomic.Pointer[evidence.Checkpoint]
	// isClosing is true from a message of the closing until the next epoch.
	isClosing atomic.Bool

	mutex   sync.Mutex
	replies [][]byte
}

func drawChance(denominator int) bool { return rand.IntN(denominator) == 0 }

func (m *member) wrapNetwork(settings *config.Node, send node.SendFunc, handle node.HandleFunc) (node.SendFunc, node.HandleFunc) {
	// The sender's loop may still address the members of the previous epoch.
	sendToMember := func(peer int, data []byte) bool {
		return peer < settings.Roster.GetMemberCount() && peer != settings.Self && send(peer, data)
	}
	m.isClosing.Store(false)
	filterSend := func(peer int, data []byte) bool {
		data = m.alterMessage(data)
		return data == nil || send(peer, data)
	}
	filterHandle := func(peer int, data []byte) error {
		m.send.Store(&sendToMember) // send needs the epoch's network, which exists by now.
		if m.answerMessage(m.service.GetNode(), peer, data) {
			return nil
		}
		return handle(peer, data)
	}
	return filterSend, filterHandle
}

func (m *member) sendData(data []byte, peers ...int) {
	if send := m.send.Load(); send != nil {
		for _, peer := range peers {
			(*send)(peer, data)
		}
	}
}

// listPeers returns the other members in random order.
func listPeers(n *node.Node) []int {
	return slices.DeleteFunc(rand.Perm(n.GetRoster().GetMemberCount()), func(peer int) bool { return peer == n.GetSelf() })
}

// alterMessage returns what to send in place of the node's data, or nil.
func (m *member) alterMessage(data []byte) []byte {
	switch kind := wire.Kind(data[0]); {
	case kind == wire.KindVote, m.isEquivocating && (kind == wire.KindSubmit || kind == wire.KindBlock),
		m.isReplacingLocks && kind == wire.KindSupply:
		return nil
	case kind == wire.KindHeads:
		n := m.service.GetNode()
		now, _ := n.GetTimekeeper().GetInterval()
		noHeights := make([]uint64, n.GetRoster().GetMemberCount())
		return wire.Append(nil, &wire.Heads{Heights: noHeights, SentAt: now.Latest.Add(time.Hour), CertifiedCounts: noHeights})
	case kind == wire.KindSupply || kind == wire.KindLockReply || kind >= minEpochKind:
		return m.drawReplacement(m.truncateProposal(m.service.GetNode(), data))
	}
	return data
}

// drawReplacement returns data, an earlier message, or data with one bit inverted.
func (m *member) drawReplacement(data []byte) []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.replies = append(m.replies[max(0, len(m.replies)+1-maxReplayCount):], data)
	switch rand.IntN(6) {
	case 0:
		return m.replies[rand.IntN(len(m.replies))]
	case 1:
		data = bytes.Clone(data)
		data[rand.IntN(len(data))>>rand.IntN(8)] ^= 1 << rand.IntN(8)
	}
	return data
}

// answerMessage reports whether it has replaced the node's handling of data.
func (m *member) answerMessage(n *node.Node, peer int, data []byte) bool {
	if kind := wire.Kind(data[0]); epoch.IsOwnKind(kind) {
		m.isClosing.Store(true)
		m.voteForProposal(n, data)
		return false
	} else if kind == kindBackfill {
		return m.denyIDs(peer, data)
	} else if kind > wire.MaxKind {
		return m.answerCheckpointMessage(n, peer, data)
	}
	roster := n.GetRoster()
	noHeights := make([]uint64, roster.GetMemberCount())
	switch message, _ := wire.Decode(roster, peer, data); message := message.(type) {
	case *wire.Block:
		if len(message.Proposed) > 0 {
			m.lastRelay.Store(int32(peer))
		}
		if !m.isReplacingLocks {
			m.sendData(wire.Append(nil, &wire.Vote{BlockDigest: message.Digest, Vote: signVote(n, message.Digest)}), peer)
		}
	case *wire.Vote:
		return offerValue(&m.votes, message.BlockDigest, message.Vote)
	case *wire.Query:
		m.sendData(wire.Append(nil, &wire.Answer{Nonce: message.Nonce, Report: wire.Report{Heights: noHeights}}), peer)
		return true
	case *wire.ProgressRequest:
		m.sendData(wire.Append(nil, &wire.Progress{Nonce: message.Nonce, Heights: noHeights}), peer)
		return true
	}
	return false
}

// denyIDs answers that all ids are new, and reports whether data asks for that.
func (m *member) denyIDs(peer int, data []byte) bool {
	if len(data) <= backfillPrefixSize || data[backfillPrefixSize] != idlookup.KindQuery {
		return false
	}
	query, _ := idlookup.ParseQuery(data[backfillPrefixSize:]) // Any nonce serves for an invalid query.
	m.sendData((&idlookup.Reply{Nonce: query.Nonce}).Append(bytes.Clone(data[:backfillPrefixSize])), peer)
	return true
}

// offerValue sends value to the channel at key without blocking, and reports whether channels has that key.
func offerValue[T any](channels *sync.Map, key any, value T) bool {
	channel, isFound := channels.Load(key)
	if isFound {
		select {
		case channel.(chan T) <- value:
		default:
		}
	}
	return isFound
}

// collectValues registers key, calls request, and returns the values of up to count replies.
func collectValues[T any](channels *sync.Map, key any, count int, request func()) (values []T) {
	replies := make(chan T, count)
	channels.Store(key, replies)
	defer channels.Delete(key)
	request()
	for timeout := time.After(replyTimeout); len(values) < count; {
		select {
		case value := <-replies:
			values = append(values, value)
		case <-timeout:
			return values
		}
	}
	return values
}

// signVote accepts every entry of a block, at a false time.
func signVote(n *node.Node, blockDigest evidence.Digest) evidence.Vote {
	now, _ := n.GetTimekeeper().GetInterval()
	instants := []evidence.Time{math.MinInt64, now.Earliest.Add(-time.Second), now.Latest.Add(time.Second), math.MaxInt64}
	instant := instants[rand.IntN(len(instants))]
	vote := evidence.Vote{Voter: n.GetSelf(), Interval: evidence.Interval{Earliest: instant, Latest: instant}}
	n.GetRoster().SignVote(blockDigest, &vote, n.GetSigner())
	return vote
}
