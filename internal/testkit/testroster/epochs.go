package testroster

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Epoch is a Group with its signed roster file.
type Epoch struct {
	*Group
	File *evidence.RosterFile
}

// NewRosterFile returns the signed file of a group in epoch 1. Its addresses are not in use.
func (g *Group) NewRosterFile() *evidence.RosterFile {
	return signFile(requireValue(evidence.NewRosterFile(g.RosterTerms, listAddresses(g.GetMemberCount()))), g.IdentityKeys)
}

// NewFirstEpoch returns NewGroup(memberCount) with its file.
func NewFirstEpoch(memberCount int) Epoch {
	group := NewGroup(memberCount)
	return Epoch{Group: group, File: group.NewRosterFile()}
}

func listAddresses(count int) []string { return slices.Repeat([]string{"127.0.0.1:1"}, count) }

func signFile(file *evidence.RosterFile, identityKeys []evidence.PrivateKey) *evidence.RosterFile {
	for _, key := range identityKeys {
		requireValue(file.Sign(key))
	}
	return file
}

// NewSuccessor returns the next epoch, signed by everybody and not yet adopted. It lacks
// the members in removed, and has a new node key for each of renewed, which it adds if necessary.
func (e Epoch) NewSuccessor(removed, renewed []string) Epoch {
	terms := evidence.RosterTerms{
		ClusterID: e.ClusterID, Epoch: e.Epoch + 1, PreviousDigest: e.GetDigest(), Limits: e.Limits, Protocol: e.Protocol,
	}
	group, names := &Group{}, []string{}
	for _, member := range e.Members {
		names = append(names, member.Name)
	}
	for position, name := range slices.Concat(names, renewed) {
		index, isMember := e.FindMember(name)
		if slices.Contains(removed, name) || isMember && position >= len(names) {
			continue
		}
		nodeKey := evidence.NewPrivateKey(sha256.Sum256(fmt.Appendf(nil, "node key of %s in epoch %d", name, terms.Epoch)))
		identityKey := evidence.NewPrivateKey(sha256.Sum256(fmt.Appendf(nil, "identity key of %s", name)))
		member := evidence.Member{Name: name, LegalName: "Test Firm " + name}
		if isMember {
			member, identityKey = e.Members[index], e.IdentityKeys[index]
		}
		if !slices.Contains(renewed, name) {
			nodeKey = e.NodeKeys[index]
		}
		member.IdentityKey, member.NodeKey = identityKey.GetPublicKey(), nodeKey.GetPublicKey()
		terms.Members = append(terms.Members, member)
		group.NodeKeys, group.IdentityKeys = append(group.NodeKeys, nodeKey), append(group.IdentityKeys, identityKey)
	}
	file := requireValue(e.File.NewSuccessor(terms, listAddresses(len(terms.Members))))
	group.Roster = file.Roster
	return Epoch{Group: group, File: signFile(file, slices.Concat(e.IdentityKeys, group.IdentityKeys))}
}

// Adopt returns successor with a closing of e at heads, whose votes are as in Certify.
func (e Epoch) Adopt(successor Epoch, heads []evidence.Head, now evidence.Time, pins ...evidence.Digest) Epoch {
	terms := evidence.ClosingTerms{Successor: successor.GetDigest(), Pins: pins}
	for _, head := range heads {
		terms.Heads = append(terms.Heads, head.Position)
	}
	file := *successor.File
	certificate := e.CertifyDigests(now, e.BuildClosingBlock(&terms, 0).Entries...)
	file.PreviousClosing = &evidence.Closing{ClosingTerms: terms, Certificate: certificate}
	return Epoch{Group: successor.Group, File: &file}
}

// GetStartHeads returns the heads from which the senders continue in e.
func (e Epoch) GetStartHeads() []evidence.Head {
	heads := make([]evidence.Head, e.GetMemberCount())
	for sender, sequence := range e.File.ComputeStartSequences() {
		heads[sender].LastSequence = sequence
	}
	return heads
}
