// Package testroster builds deterministic rosters and certified chains for tests.
package testroster

import (
	"crypto/sha256"
	"fmt"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Group is a roster with all of its private keys.
type Group struct {
	*evidence.Roster
	NodeKeys, IdentityKeys []evidence.PrivateKey
}

// NewGroup returns a group of memberCount members called node-0, node-1, ... with the default limits.
func NewGroup(memberCount int) *Group {
	return NewGroupWithLimits(memberCount, evidence.ComputeDefaultLimits(memberCount))
}

// NewThreePhaseGroup is NewGroup for an epoch of an earlier release.
func NewThreePhaseGroup(memberCount int) *Group {
	limits := evidence.ComputeDefaultLimits(memberCount)
	limits.StampWindow = 0
	return NewGroupWithLimits(memberCount, limits)
}

// NewGroupWithLimits is NewGroup with the given limits.
func NewGroupWithLimits(memberCount int, limits evidence.Limits) *Group {
	group := &Group{}
	terms := evidence.RosterTerms{ClusterID: sha256.Sum256([]byte("test cluster")), Epoch: 1, Limits: limits}
	for index := range memberCount {
		nodeKey := evidence.NewPrivateKey(sha256.Sum256(fmt.Appendf(nil, "node key %d", index)))
		identityKey := evidence.NewPrivateKey(sha256.Sum256(fmt.Appendf(nil, "identity key %d", index)))
		group.NodeKeys, group.IdentityKeys = append(group.NodeKeys, nodeKey), append(group.IdentityKeys, identityKey)
		terms.Members = append(terms.Members, evidence.Member{
			Name: fmt.Sprintf("node-%d", index), LegalName: fmt.Sprintf("Test Firm %d", index),
			IdentityKey: identityKey.GetPublicKey(), NodeKey: nodeKey.GetPublicKey(),
		})
	}
	group.Roster = requireValue(evidence.NewRoster(terms))
	return group
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Certify returns a certificate of entries by the first quorum of members, who vote at time now.
func (g *Group) Certify(now evidence.Time, entries ...evidence.Entry) *evidence.Certificate {
	var digests []evidence.Digest
	for _, entry := range entries {
		digests = append(digests, entry.GetHeader().Digest)
	}
	return g.CertifyDigests(now, digests...)
}

// Confirm returns a confirmation certificate of ready, with votes as in Certify.
func (g *Group) Confirm(now evidence.Time, ready *evidence.Ready) *evidence.Certificate {
	return g.CertifyDigests(now, g.ComputeConfirmationDigest(ready.Digest))
}

// CertifyDigests returns the certificate of a block of digests. In a two-phase epoch, its round is now.
func (g *Group) CertifyDigests(now evidence.Time, digests ...evidence.Digest) *evidence.Certificate {
	header := evidence.BlockHeader{Expiry: now.Add(g.Limits.BlockLifetime / 2), Entries: digests}
	if g.IsTwoPhase() {
		header.Expiry = now.Add(g.ComputeVotingTime())
	}
	blockDigest, votes := g.ComputeBlockDigest(&header), make([]evidence.Vote, g.GetQuorumSize())
	for voter := range votes {
		margin := evidence.Time(100_000 + 1_000*voter)
		votes[voter] = evidence.Vote{Voter: voter, Interval: evidence.Interval{Earliest: now - margin, Latest: now + margin}}
		g.SignVote(blockDigest, &votes[voter], g.NodeKeys[voter])
	}
	return g.NewCertificate(header, votes)
}

// SignOpening returns sender's opening entry of incarnation that continues from head.
func (g *Group) SignOpening(sender int, incarnation uint64, head evidence.Head) *evidence.Opening {
	opening := &evidence.Opening{Header: evidence.Header{Sender: sender, Incarnation: incarnation}, Predecessor: head.Position}
	g.SignEntry(opening, g.NodeKeys[sender])
	return opening
}

// SignBatch returns sender's batch of contents, accepted at time now, that follows head.
func (g *Group) SignBatch(sender int, head evidence.Head, now evidence.Time, contents ...evidence.Content) *evidence.Batch {
	var payload []byte
	for index, content := range contents {
		salt := sha256.Sum256(fmt.Appendf(nil, "salt %d %d %d", sender, head.Height, index))
		payload = evidence.AppendBulletin(payload, &evidence.Bulletin{Content: content, Accepted: now, Salt: [16]byte(salt[:16])})
	}
	batch := &evidence.Batch{
		Header: evidence.Header{Sender: sender, Incarnation: head.Incarnation}, Opening: head.Opening,
		FirstSequence: head.LastSequence + 1, PayloadSummary: requireValue(evidence.SummarizePayload(payload)), Payload: payload,
	}
	g.SignEntry(batch, g.NodeKeys[sender])
	return batch
}

// SignLink returns the link that appends subject to head with the echo certificate echo. In a two-phase epoch, it has only its round.
func (g *Group) SignLink(head evidence.Head, subject evidence.Entry, echo *evidence.Certificate) *evidence.Link {
	if g.IsTwoPhase() {
		return requireValue(g.BuildLink(head, subject, g.ComputeRound(&echo.BlockHeader)))
	}
	ready := evidence.NewReady(head, subject, echo)
	g.SignEntry(ready, g.NodeKeys[ready.Sender])
	return requireValue(g.NewLink(ready, subject, echo))
}

// Deliver certifies subjects of distinct senders in one shared echo block and one shared
// ready block at time now, and advances heads, which is indexed by sender.
func (g *Group) Deliver(heads []evidence.Head, now evidence.Time, subjects ...evidence.Entry) []evidence.Delivery {
	echo := g.Certify(now, subjects...)
	deliveries, readies := make([]evidence.Delivery, len(subjects)), make([]evidence.Digest, len(subjects))
	for index, subject := range subjects {
		sender := subject.GetHeader().Sender
		link := g.SignLink(heads[sender], subject, echo)
		deliveries[index].Link, readies[index], heads[sender] = link, link.Ready.Digest, link.GetHead()
		if g.IsTwoPhase() {
			readies[index] = g.ComputeConfirmationDigest(link.Ready.Digest)
		}
	}
	certificate := g.CertifyDigests(now+1_000_000, readies...)
	for index := range deliveries {
		deliveries[index].Certificate = certificate
	}
	return deliveries
}

// SignCheckpoint returns SignStatement of heads and interval without digests, as an earlier release signs it.
func (g *Group) SignCheckpoint(interval evidence.Interval, heads []evidence.Head) *evidence.Checkpoint {
	statement := evidence.NewCheckpointStatement(interval, heads)
	statement.Digests = nil
	return g.SignStatement(statement)
}

// SignStatement returns the checkpoint of statement that the first quorum of members signs.
func (g *Group) SignStatement(statement evidence.CheckpointStatement) *evidence.Checkpoint {
	checkpoint := &evidence.Checkpoint{CheckpointStatement: statement}
	message := g.BuildCheckpointMessage(&checkpoint.CheckpointStatement)
	for member := range g.GetQuorumSize() {
		checkpoint.Signatures = append(
			checkpoint.Signatures,
			evidence.MemberSignature{Member: member, Signature: g.NodeKeys[member].Sign(message)},
		)
	}
	return checkpoint
}
