// Package conflict finds the senders for which a member has delivered other links than its peers. That takes more than
// f faults, such as a restore that left out the newest backup. Such a member's head stalls, since no link of the group
// extends it, so each member asks its peers in turn about its stalled heads.
package conflict

import (
	"bytes"
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// The first byte of a message. The rest is: count u32 | claims: sender u16, height u64, digest [32].
const (
	// KindQuery has delivered heads.
	KindQuery = 116
	// KindReply has the result of Compare.
	KindReply = 117
)

// Claim says that a member has delivered the link of Sender at Height, with the ready entry that has Digest.
type Claim struct {
	Sender int
	Height uint64
	Digest evidence.Digest
}

// unreadableDigest is the Digest of a Claim whose member cannot read that link.
var unreadableDigest = evidence.Digest(bytes.Repeat([]byte{0xff}, len(evidence.Digest{})))

// AppendMessage encodes claims, which are in ascending order of sender.
func AppendMessage(buffer []byte, kind uint8, claims []Claim) []byte {
	return codec.AppendList(append(buffer, kind), claims, func(buffer []byte, claim Claim) []byte {
		return evidence.AppendDigest(codec.AppendUint64(evidence.AppendMember(buffer, claim.Sender), claim.Height), claim.Digest)
	})
}

// DecodeMessage is the inverse of AppendMessage. data is not empty.
func DecodeMessage(roster *evidence.Roster, data []byte) ([]Claim, error) {
	reader, previous := codec.NewReader(data[1:]), -1
	claims := codec.ReadList(reader, "claim", roster.GetMemberCount(), func() Claim {
		claim := Claim{Sender: roster.ReadMember(reader), Height: reader.ReadUint64(), Digest: evidence.ReadDigest(reader)}
		if claim.Sender <= previous || claim.Height == 0 {
			reader.Failf("claim of member %d at height %d follows member %d, expected ascending members and a height above 0",
				claim.Sender, claim.Height, previous)
		}
		previous = claim.Sender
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
		if head := c.Heads[claim.Sender]; head.Height > 0 && head.Height < claim.Height {
			reply = append(reply, Claim{Sender: claim.Sender, Height: head.Height, Digest: head.Digest})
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
	// IsConfirmed is true if Peers are more than f, so that an honest member has delivered another link, or if a closing proves it.
	IsConfirmed bool
}

// Tracker holds each peer's last reply. It is not safe for concurrent use.
type Tracker struct {
	faultBound int
	// previousHeads are those of the last BuildQuery, or nil.
	previousHeads []evidence.Head
	// peers has, by sender, the peers whose last reply contradicts this member. No list is empty.
	peers map[int][]int
	// reported has each pair of sender and peer that RecordReply has returned.
	reported map[[2]int]bool
}

// NewTracker returns a Tracker without conflicts.
func NewTracker(roster *evidence.Roster) *Tracker {
	return &Tracker{faultBound: roster.GetFaultBound(), peers: map[int][]int{}, reported: map[[2]int]bool{}}
}

// AssumeConflict restores a conflict that was confirmed before. Each of peers, in ascending order, claims it until its next reply.
func (t *Tracker) AssumeConflict(sender int, peers []int) {
	if len(peers) > 0 {
		t.peers[sender] = slices.Clone(peers)
	}
}

// RemoveSettled removes the conflicts of the senders whose head in heads is zero or absent, since no query names those.
func (t *Tracker) RemoveSettled(heads []evidence.Head) {
	maps.DeleteFunc(t.peers, func(sender int, _ []int) bool { return sender >= len(heads) || heads[sender].Height == 0 })
}

// BuildQuery returns the heads that have not moved since the previous call, and those of the senders with a conflict.
func (t *Tracker) BuildQuery(heads []evidence.Head) (query []Claim) {
	for sender, head := range heads {
		isStalled := t.previousHeads == nil || t.previousHeads[sender] == head
		if head.Height > 0 && (isStalled || t.peers[sender] != nil) {
			query = append(query, Claim{Sender: sender, Height: head.Height, Digest: head.Digest})
		}
	}
	t.previousHeads = heads
	return query
}

// RecordReply replaces what peer has claimed before, and returns its claims that contradict chains for the first time.
// A faulty peer that alternates its replies therefore causes one log line for each sender.
// A link that either side cannot read leaves the previous claim about its sender in force.
func (t *Tracker) RecordReply(peer int, reply []Claim, chains Chains) (added []Claim) {
	isRetained := map[int]bool{}
	for _, claim := range reply {
		own, isFound := chains.findOtherLink(claim)
		isRetained[claim.Sender] = isFound
		if isFound && own.Digest != unreadableDigest && claim.Digest != unreadableDigest {
			if index, isKnown := slices.BinarySearch(t.peers[claim.Sender], peer); !isKnown {
				t.peers[claim.Sender] = slices.Insert(t.peers[claim.Sender], index, peer)
			}
			if pair := [2]int{claim.Sender, peer}; !t.reported[pair] {
				t.reported[pair], added = true, append(added, claim)
			}
		}
	}
	for sender, peers := range t.peers {
		t.peers[sender] = slices.DeleteFunc(peers, func(other int) bool { return other == peer && !isRetained[sender] })
		if len(t.peers[sender]) == 0 {
			delete(t.peers, sender)
		}
	}
	return added
}

// ListConflicts returns a copy of the conflicts, in ascending order of sender.
func (t *Tracker) ListConflicts() (conflicts []Conflict) {
	for _, sender := range slices.Sorted(maps.Keys(t.peers)) {
		peers := slices.Clone(t.peers[sender])
		conflicts = append(conflicts, Conflict{Sender: sender, Peers: peers, IsConfirmed: len(peers) > t.faultBound})
	}
	return conflicts
}
