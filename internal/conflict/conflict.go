// Package conflict finds the senders for which a member has delivered other links than its peers. That takes more than
// f faults, such as a restore that left out the newest backup. Such a member's head stalls, since no link of the group
// extends it, so each member asks its peers in turn about its stalled heads.
package conflict

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// The first byte of a message. The rest is: count u32 | claims: sender u16, height u64, digest [32], and in a reply earliest i64.
const (
	// KindQuery has delivered heads. The head of a sender's fetched skipped links can precede its own.
	KindQuery = 116
	// KindReply has the result of Compare.
	KindReply = 117
)

// Claim says that a member has delivered the link of Sender at Height, with the ready entry that has Digest.
type Claim struct {
	Sender int
	Height uint64
	Digest evidence.Digest
	// Earliest is the start of the link's stamp if it is a head below that of the query, and readable. Otherwise it is 0.
	Earliest evidence.Time
}

// unreadableDigest is the Digest of a Claim whose member cannot read that link.
var unreadableDigest = evidence.Digest(bytes.Repeat([]byte{0xff}, len(evidence.Digest{})))

// emptyChainHeight is the Height of a Claim whose member has no link of Sender. It is above every head, so it contradicts none.
const emptyChainHeight = math.MaxUint64

func compareClaims(first, second Claim) int {
	return cmp.Or(cmp.Compare(first.Sender, second.Sender), cmp.Compare(first.Height, second.Height))
}

// AppendMessage encodes claims, which are in ascending order of sender and height.
func AppendMessage(buffer []byte, kind uint8, claims []Claim) []byte {
	return codec.AppendList(append(buffer, kind), claims, func(buffer []byte, claim Claim) []byte {
		buffer = evidence.AppendDigest(codec.AppendUint64(evidence.AppendMember(buffer, claim.Sender), claim.Height), claim.Digest)
		if kind == KindReply {
			buffer = codec.AppendUint64(buffer, uint64(claim.Earliest))
		}
		return buffer
	})
}

// DecodeMessage is the inverse of AppendMessage. data is not empty.
func DecodeMessage(roster *evidence.Roster, data []byte) ([]Claim, error) {
	reader, previous := codec.NewReader(data[1:]), Claim{Sender: -1}
	claims := codec.ReadList(reader, "claim", 2*roster.GetMemberCount(), func() Claim {
		claim := Claim{Sender: roster.ReadMember(reader), Height: reader.ReadUint64(), Digest: evidence.ReadDigest(reader)}
		if data[0] == KindReply {
			claim.Earliest = evidence.Time(reader.ReadUint64())
		}
		if compareClaims(claim, previous) <= 0 || claim.Height == 0 {
			reader.Failf("claim of member %d at height %d follows member %d at height %d, expected ascending claims and a height above 0",
				claim.Sender, claim.Height, previous.Sender, previous.Height)
		}
		previous = claim
		return claim
	})
	return claims, reader.Finish()
}

// Chains is a member's delivered links.
type Chains struct {
	// Heads is indexed by sender.
	Heads []evidence.Head
	// ReadDigest returns that of the ready entry at a height below the head, or false if the link is unreadable.
	ReadDigest func(sender int, height uint64) (evidence.Digest, bool)
	// ReadHeadTimes returns the start of the stamp of sender's head and the end of that of its certificate, or false if it is unreadable.
	ReadHeadTimes func(sender int) (evidence.Interval, bool)
	// SkippedHeights is nil, or has by sender the height up to which a start from a checkpoint has skipped links.
	// The member fetches those in ascending order, so one that it can read may not be an ancestor of its head.
	SkippedHeights []uint64
	// ReadUnprovenHeight is nil, or returns the height of sender's older head. That is 0 if the link above the skipped ones extends it.
	ReadUnprovenHeight func(sender int) uint64
}

func (c Chains) isSkipped(claim Claim) bool {
	return c.SkippedHeights != nil && claim.Height <= c.SkippedHeights[claim.Sender]
}

// isLaterThanHead reports whether the link of claim was stamped after this member's head was certified. It is then
// no ancestor of that head, since the votes for a link follow those for the entries that its digest covers.
func (c Chains) isLaterThanHead(claim Claim) bool {
	times, isReadable := c.ReadHeadTimes(claim.Sender)
	return isReadable && claim.Earliest > times.Latest
}

// findOtherLink returns the delivered link at the height of claim, if there is one and it is unreadable or not claim's.
func (c Chains) findOtherLink(claim Claim) (own Claim, isFound bool) {
	head := c.Heads[claim.Sender]
	own, isFound = Claim{Sender: claim.Sender, Height: claim.Height, Digest: head.Digest}, claim.Height == head.Height
	if claim.Height < head.Height {
		if own.Digest, isFound = c.ReadDigest(claim.Sender, claim.Height); !isFound {
			own.Digest = unreadableDigest
			return own, true
		}
	}
	return own, isFound && own.Digest != claim.Digest
}

// Compare returns this member's links that differ from those of query or are unreadable, and its heads that are below them.
func (c Chains) Compare(query []Claim) (reply []Claim) {
	for _, claim := range query {
		if head := c.Heads[claim.Sender]; head.Height < claim.Height {
			own := Claim{Sender: claim.Sender, Height: emptyChainHeight}
			if head.Height > 0 {
				times, _ := c.ReadHeadTimes(claim.Sender)
				own = Claim{Sender: claim.Sender, Height: head.Height, Digest: head.Digest, Earliest: times.Earliest}
			}
			if len(reply) > 0 && compareClaims(reply[len(reply)-1], own) == 0 {
				reply = reply[:len(reply)-1]
			}
			reply = append(reply, own)
		} else if own, isFound := c.findOtherLink(claim); isFound {
			reply = append(reply, own)
		}
	}
	return reply
}

// Conflict is a sender of which Peers, in ascending order, claim other links than this member has delivered.
type Conflict struct {
	Sender int
	Peers  []int
	// IsConfirmed is true if Peers are more than f, so that an honest member has delivered another link, or if a closing
	// or an AncestorSearch proves it.
	// It is also true if all but fewer than f peers are among them or cannot read the link. More than f then lack it,
	// which exceeds the fault bound, and may leave too few to contradict a discarded branch.
	IsConfirmed bool
}

// Tracker holds each peer's last reply. It is not safe for concurrent use.
type Tracker struct {
	faultBound, peerCount int
	// previousHeads are those of the last BuildQuery, or nil.
	previousHeads []evidence.Head
	// peers has, by sender, the peers whose last reply contradicts this member. No list is empty.
	peers map[int][]int
	// reported has each pair of sender and peer that RecordReply has returned.
	reported map[[2]int]bool
	// uncompared has, by sender and peer, the claims of the last replies that neither agree with this member nor contradict it.
	// The value is true if the peer's head is at a link that this member cannot read, and false if the peer cannot read its own.
	uncompared map[int]map[int]bool
	older      olderComparison
}

// NewTracker returns a Tracker without conflicts.
func NewTracker(roster *evidence.Roster) *Tracker {
	return &Tracker{
		faultBound: roster.GetFaultBound(), peerCount: roster.GetMemberCount() - 1,
		peers: map[int][]int{}, reported: map[[2]int]bool{}, uncompared: map[int]map[int]bool{}, older: newOlderComparison(),
	}
}

// AssumeConflict restores a conflict that was confirmed before. Each of peers, in ascending order, claims it until its next reply.
func (t *Tracker) AssumeConflict(sender int, peers []int) {
	if len(peers) > 0 {
		t.peers[sender] = slices.Clone(peers)
	}
}

// RemoveSettled removes the conflicts of the senders whose head in heads is zero or absent, since no query names those.
func (t *Tracker) RemoveSettled(heads []evidence.Head) {
	isSettled := func(sender int) bool { return sender >= len(heads) || heads[sender].Height == 0 }
	maps.DeleteFunc(t.peers, func(sender int, _ []int) bool { return isSettled(sender) })
	maps.DeleteFunc(t.uncompared, func(sender int, _ map[int]bool) bool { return isSettled(sender) })
}

// BuildQuery returns the heads that have not moved since the previous call, and those of the senders with a conflict or uncompared link.
func (t *Tracker) BuildQuery(heads []evidence.Head) (query []Claim) {
	for sender, head := range heads {
		isStalled := t.previousHeads == nil || t.previousHeads[sender] == head
		if head.Height > 0 && (isStalled || t.peers[sender] != nil || len(t.uncompared[sender]) > 0) {
			query = append(query, Claim{Sender: sender, Height: head.Height, Digest: head.Digest})
		}
	}
	t.previousHeads = heads
	return query
}

// RecordReply replaces what peer has claimed before, and returns its claims that contradict chains for the first time.
// A faulty peer that alternates its replies therefore causes one log line for each sender.
// A link that either side cannot read leaves the previous claim about its sender in force, unless its stamp contradicts chains.
// So does an unproven older head that peer lacks, if that claim may have concerned it.
func (t *Tracker) RecordReply(peer int, reply []Claim, chains Chains) (added []Claim) {
	for _, peers := range t.uncompared {
		delete(peers, peer)
	}
	isRetained := map[int]bool{}
	var contradictions []Claim
	for _, claim := range reply {
		if claim.Digest == unreadableDigest && chains.isSkipped(claim) {
			continue // It answers AddOlderHeads, and says nothing about the head.
		}
		own, isFound := chains.findOtherLink(claim)
		isFound = isFound || chains.isSkipped(claim) && chains.isLaterThanHead(claim)
		switch isRetained[claim.Sender] = isRetained[claim.Sender] || isFound; {
		case !isFound:
		case claim.Digest == unreadableDigest || own.Digest == unreadableDigest && !chains.isLaterThanHead(claim):
			if t.uncompared[claim.Sender] == nil {
				t.uncompared[claim.Sender] = map[int]bool{}
			}
			t.uncompared[claim.Sender][peer] = claim.Digest != unreadableDigest
		default:
			contradictions = append(contradictions, claim)
			if index, isKnown := slices.BinarySearch(t.peers[claim.Sender], peer); !isKnown {
				t.peers[claim.Sender] = slices.Insert(t.peers[claim.Sender], index, peer)
			}
			if pair := [2]int{claim.Sender, peer}; !t.reported[pair] {
				t.reported[pair], added = true, append(added, claim)
			}
		}
	}
	for _, sender := range t.recordOlderReply(peer, reply, contradictions, chains) {
		isRetained[sender] = true
	}
	for sender, peers := range t.peers {
		t.peers[sender] = slices.DeleteFunc(peers, func(other int) bool { return other == peer && !isRetained[sender] })
		if len(t.peers[sender]) == 0 {
			delete(t.peers, sender)
		}
	}
	return added
}

// Uncompared has the peers, in ascending order, with whose last reply an unreadable link has prevented a comparison.
type Uncompared struct {
	Peers []int
	// LowerPeers are those of Peers that have a head at a link which this member cannot read.
	LowerPeers []int
}

// ListUncompared returns new lists.
func (t *Tracker) ListUncompared() Uncompared {
	isLower := map[int]bool{}
	for _, peers := range t.uncompared {
		for peer, hasLowerHead := range peers {
			isLower[peer] = isLower[peer] || hasLowerHead
		}
	}
	peers := slices.Sorted(maps.Keys(isLower))
	return Uncompared{Peers: peers, LowerPeers: slices.DeleteFunc(slices.Clone(peers), func(peer int) bool { return !isLower[peer] })}
}

// ListConflicts returns a copy of the conflicts, in ascending order of sender.
func (t *Tracker) ListConflicts() (conflicts []Conflict) {
	for _, sender := range slices.Sorted(maps.Keys(t.peers)) {
		peers := slices.Clone(t.peers[sender])
		unreadableCount := 0
		for peer, hasLowerHead := range t.uncompared[sender] {
			if !hasLowerHead && !slices.Contains(peers, peer) {
				unreadableCount++
			}
		}
		isConfirmed := len(peers) > t.faultBound || t.peerCount-max(len(peers)+unreadableCount, t.countOlderDissent(sender)) < t.faultBound
		conflicts = append(conflicts, Conflict{Sender: sender, Peers: peers, IsConfirmed: isConfirmed})
	}
	return conflicts
}
