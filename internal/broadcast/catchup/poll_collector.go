package catchup

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// lateSlotCount is the number of slots after its own in which a collector still takes nonces.
const lateSlotCount = 2

// getSlotLength returns the span of trusted time that has one collector. Each member has a tick in its first half.
func getSlotLength(member *local.Member) time.Duration { return 2 * member.Timing.TickInterval }

func getSlot(member *local.Member) int64 {
	return int64(member.Now.Time.Earliest) / int64(getSlotLength(member))
}

// drawCollector gives the same result at all members. The slots of faulty ones are independent, wherever they are in the roster.
func drawCollector(member *local.Member, slot int64) int {
	return rand.New(rand.NewPCG(uint64(slot), member.Roster.Epoch)).IntN(member.Roster.GetMemberCount())
}

// collector polls the group once for all members that have sent it a nonce in its slot, and signs the proposals of other collectors.
// It proposes its delivered heights, so no faulty member can make an asker wait for a link that does not exist.
// model/poll checks the rule.
type collector struct {
	member *local.Member
	chains Chains
	// handleCertificate takes those that this member collects.
	handleCertificate func(collector int, certificate *wire.PollCertificate)
	// nonces has the last one of each asker. The next collection takes them, at the counter value startAt.
	nonces  map[int]uint64
	startAt time.Duration
	// collection is nil while none is in progress.
	collection *collection
	// readings is keyed by collector.
	readings map[int]*reading
}

// collection makes several proposals. The first has each member read its locks, and under load only a later one covers those.
type collection struct {
	nonces   []uint64
	attempts []*attempt
	// retryAt and endAt are counter values.
	retryAt, endAt time.Duration
}

type attempt struct {
	heights []uint64
	digest  evidence.Digest
	// hasReplied is indexed by member. Of the signatures, the first verifiedCount are valid.
	hasReplied    []bool
	signatures    []evidence.MemberSignature
	verifiedCount int
	isVerifying   bool
}

// reading has each sender's least locked height since this member first saw nonceDigest, at a time of at most lockedBy.
// Each of those heights covers the links that this member had confirmed when the nonces were drawn.
type reading struct {
	nonceDigest evidence.Digest
	lockedBy    evidence.Time
	heights     []uint64
	expiresAt   time.Duration
}

func newCollector(member *local.Member, chains Chains, handleCertificate func(int, *wire.PollCertificate)) *collector {
	return &collector{
		member: member, chains: chains, handleCertificate: handleCertificate, nonces: map[int]uint64{}, readings: map[int]*reading{},
	}
}

// handleRequest takes a nonce only around a slot of this member, so faulty askers cause at most a few collections in each.
func (c *collector) handleRequest(asker int, request *wire.PollRequest) {
	currentSlot := getSlot(c.member)
	for slot := currentSlot - lateSlotCount; slot <= currentSlot+1; slot++ {
		if drawCollector(c.member, slot) == c.member.Self {
			untilEnd := time.Duration(slot+1)*getSlotLength(c.member) - time.Duration(c.member.Now.Time.Earliest)
			c.nonces[asker], c.startAt = request.Nonce, max(c.startAt, c.member.Now.Counter+untilEnd)
			return
		}
	}
}

// tick requires that the member can vote.
func (c *collector) tick() {
	member, now := c.member, c.member.Now.Counter
	maps.DeleteFunc(c.readings, func(_ int, old *reading) bool { return now >= old.expiresAt })
	if c.collection != nil && now >= c.collection.endAt {
		c.collection = nil
	}
	if c.collection == nil && len(c.nonces) > 0 && now >= c.startAt {
		c.collection = &collection{nonces: slices.Sorted(maps.Values(c.nonces)), endAt: now + ComputeMaxLag(member.Roster)}
		c.nonces, c.startAt = map[int]uint64{}, now+getSlotLength(member)
	}
	if open := c.collection; open != nil && now >= open.retryAt {
		// Half a tick less, so that the jitter of the ticks skips none.
		interval := member.Timing.TickInterval
		open.retryAt = now + local.ComputeBackoff(interval, len(open.attempts), local.Never) - interval/2
		c.sendProposal(open)
	}
}

func (c *collector) sendProposal(open *collection) {
	memberCount := c.member.Roster.GetMemberCount()
	proposal := wire.NewPollProposal(open.nonces, listHeights(c.chains, memberCount, true))
	// A repeated proposal adds its signatures to the first attempt with its digest.
	open.attempts = append(open.attempts, &attempt{
		heights: proposal.Heights, digest: proposal.ComputeDigest(), hasReplied: make([]bool, memberCount),
	})
	c.member.Send(local.AllPeers, proposal)
	c.handleProposal(c.member.Self, proposal)
}

// handleProposal requires that the member can vote. It signs proposal if that covers the reading for its nonces.
func (c *collector) handleProposal(collector int, proposal *wire.PollProposal) {
	member, least := c.member, c.readings[collector]
	if least == nil || least.nonceDigest != proposal.NonceDigest {
		least = &reading{
			nonceDigest: proposal.NonceDigest, lockedBy: member.Now.Time.Latest,
			expiresAt: member.Now.Counter + ComputeMaxLag(member.Roster), heights: listHeights(c.chains, len(proposal.Heights), false),
		}
		c.readings[collector] = least
	}
	for sender, height := range proposal.Heights {
		if least.heights[sender] > height {
			least.heights[sender] = min(least.heights[sender], c.chains.GetLockedHead(sender, least.lockedBy).Height)
		}
		if least.heights[sender] > height {
			return
		}
	}
	signed := &wire.PollSignature{Digest: proposal.ComputeDigest()}
	if signed.Signature = member.Signer.Sign(wire.BuildPollMessage(member.Roster, signed.Digest)); collector == member.Self {
		c.handleSignature(collector, signed)
	} else {
		member.Send(collector, signed)
	}
}

// handleSignature keeps the first signature of signer for an open proposal.
func (c *collector) handleSignature(signer int, signed *wire.PollSignature) {
	open := c.collection
	if open == nil {
		return
	}
	index := slices.IndexFunc(open.attempts, func(each *attempt) bool { return each.digest == signed.Digest })
	if index >= 0 && !open.attempts[index].hasReplied[signer] {
		found := open.attempts[index]
		found.hasReplied[signer] = true
		found.signatures = append(found.signatures, evidence.MemberSignature{Member: signer, Signature: signed.Signature})
		c.advanceAttempt(open, found)
	}
}

// advanceAttempt verifies the signatures that may complete a quorum, and publishes the certificate if they do.
func (c *collector) advanceAttempt(open *collection, current *attempt) {
	member, quorumSize := c.member, c.member.Roster.GetQuorumSize()
	switch {
	case c.collection != open || current.isVerifying || len(current.signatures) < quorumSize:
	case current.verifiedCount < quorumSize:
		current.isVerifying = true
		unverified := current.signatures[current.verifiedCount:]
		checkedCount := len(current.signatures)
		member.VerifyLater(wire.BuildPollMessage(member.Roster, current.digest), unverified, func(invalidMembers []int) {
			current.signatures = slices.DeleteFunc(current.signatures, func(signed evidence.MemberSignature) bool {
				return slices.Contains(invalidMembers, signed.Member)
			})
			current.verifiedCount, current.isVerifying = checkedCount-len(invalidMembers), false
			c.advanceAttempt(open, current)
		})
	default:
		c.collection = nil
		certificate := &wire.PollCertificate{Nonces: open.nonces, Heights: current.heights, Signatures: current.signatures[:quorumSize]}
		slices.SortFunc(certificate.Signatures, func(a, b evidence.MemberSignature) int { return cmp.Compare(a.Member, b.Member) })
		member.Send(local.AllPeers, certificate)
		c.handleCertificate(member.Self, certificate)
	}
}
