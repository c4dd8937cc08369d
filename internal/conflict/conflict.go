// Package conflict finds the senders for which a member has delivered other links than its peers. That takes more than
// f faults, an unmarked restore, or one under an earlier release. Such a member's head stalls, since no link of the group
// extends it, so each member asks its peers in turn about its stalled heads.
package conflict

import (
	"bytes"
	"cmp"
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
	// olderHeights has, by sender, the height of the last fetched link below skipped ones, unless the head proves that link.
	olderHeights map[int]uint64
}

// isLaterThanHead reports whether the link of claim is below this member's head, and was stamped after that was certified. It is then
// no ancestor of that head, since the votes for a link follow those for the entries that its digest covers.
func (c Chains) isLaterThanHead(claim Claim) bool {
	if claim.Height >= c.Heads[claim.Sender].Height {
		return false
	}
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
		if head := c.Heads[claim.Sender]; head.Height == 0 {
			reply = append(reply, Claim{Sender: claim.Sender, Height: emptyChainHeight})
		} else if head.Height < claim.Height {
			times, _ := c.ReadHeadTimes(claim.Sender)
			reply = append(reply, Claim{Sender: claim.Sender, Height: head.Height, Digest: head.Digest, Earliest: times.Earliest})
		} else if own, isFound := c.findOtherLink(claim); isFound {
			reply = append(reply, own)
		}
	}
	return slices.CompactFunc(reply, func(first, second Claim) bool { return compareClaims(first, second) == 0 })
}
