package catchup

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Replies take at most 1/sustainedDivisor of a slow uplink, and 1/peakDivisor while many peers ask at once,
// as all members do that miss a block.
const sustainedDivisor, peakDivisor = 3, 2

// fetchQueue holds each peer's latest Fetch until the uplink has capacity for the reply. It drops none,
// since the peer could not tell that from a slow downlink or a silent member.
type fetchQueue struct {
	member *local.Member
	// waiting is in order of arrival, and has at most one element for each peer.
	waiting []Read
	// shares and uplink are charged for the transfer time of each reply on slow links.
	shares *ratelimit.FairShare
	uplink ratelimit.Bucket
}

func newFetchQueue(member *local.Member) fetchQueue {
	shares := ratelimit.NewFairShare(member.Roster.GetMemberCount(), sustainedDivisor, sustainedDivisor)
	shares.RepayInterval = member.Timing.TickInterval / 2
	return fetchQueue{member: member, shares: shares}
}

func (q *fetchQueue) findFetch(peer int) int {
	return slices.IndexFunc(q.waiting, func(read Read) bool { return read.Peer == peer })
}

func (q *fetchQueue) addFetch(peer int, fetch *wire.Fetch) {
	if index := q.findFetch(peer); index >= 0 {
		q.waiting[index].Fetch = fetch
	} else {
		q.waiting = append(q.waiting, Read{Peer: peer, Fetch: fetch})
	}
}

// raiseHeights removes the links up to deliveredHeights from peer's waiting catch-up.
func (q *fetchQueue) raiseHeights(peer int, deliveredHeights []uint64) {
	index := q.findFetch(peer)
	if index < 0 {
		return
	}
	raised := *q.waiting[index].Fetch
	raised.Heights = slices.Clone(raised.Heights)
	for sender, height := range deliveredHeights {
		raised.Heights[sender] = max(raised.Heights[sender], height)
	}
	q.waiting[index].Fetch = &raised
}

// takeFetch removes the oldest Fetch that may be answered now, and limits its size. The caller charges the reply.
func (q *fetchQueue) takeFetch() (read Read, found bool) {
	links, now := q.member.GetLinks(), q.member.Now.Counter
	isSlow := links.ByteTime > 0
	if links.IsSuspect || isSlow && q.uplink.GetDebt(now) > 0 {
		return Read{}, false
	}
	index := slices.IndexFunc(q.waiting, func(read Read) bool { return !isSlow || q.shares.GetDebt(now, read.Peer) == 0 })
	if index < 0 {
		return Read{}, false
	}
	read = Read{Peer: q.waiting[index].Peer, Fetch: links.LimitFetch(q.waiting[index].Fetch)}
	q.waiting = slices.Delete(q.waiting, index, index+1)
	return read, true
}

// chargeBytes refunds if byteCount is negative.
func (q *fetchQueue) chargeBytes(peer int, byteCount int64) {
	if transferTime := time.Duration(byteCount) * q.member.GetLinks().GetMeasuredByteTime(); transferTime != 0 {
		q.shares.Charge(q.member.Now.Counter, peer, transferTime)
		q.uplink.Charge(q.member.Now.Counter, peakDivisor*transferTime)
	}
}
