package ceremony

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
)

// Change is what a successor does to the members and limits of its predecessor.
type Change struct {
	// Replaced are new entries for current members.
	Added, Replaced []Member
	Removed         []string
	Limits          evidence.Limits
}

// CreateSuccessor returns the unsigned roster of the epoch after that of current, which is verified.
func CreateSuccessor(current *evidence.RosterFile, change Change) (*evidence.RosterFile, error) {
	roster := current.Roster
	if !roster.IsTwoPhase() {
		return nil, fmt.Errorf("epoch %d is that of an earlier release, and the upgrade of the nodes ends it: "+
			"run `quorate roster fetch` at an upgraded node, and draft from its result", roster.Epoch)
	}
	if err := change.validateNames(roster); err != nil {
		return nil, err
	}
	terms := evidence.RosterTerms{
		ClusterID: roster.ClusterID, Epoch: roster.Epoch + 1, PreviousDigest: roster.GetDigest(), Limits: change.Limits,
		Protocol: roster.Protocol,
	}
	var addresses []string
	for index, member := range roster.Members {
		address := current.Addresses[index]
		if found := slices.IndexFunc(change.Replaced, func(entry Member) bool { return entry.Name == member.Name }); found >= 0 {
			if member = change.Replaced[found].getSignedFields(); !change.Replaced[found].KeepsAddress {
				address = change.Replaced[found].Address
			}
		}
		if !slices.Contains(change.Removed, member.Name) {
			terms.Members, addresses = append(terms.Members, member), append(addresses, address)
		}
	}
	for _, member := range change.Added {
		terms.Members, addresses = append(terms.Members, member.getSignedFields()), append(addresses, member.Address)
	}
	successor, err := current.NewSuccessor(terms, addresses)
	if err != nil {
		return nil, err
	}
	if len(ListChanges(successor)) == 0 {
		return nil, errors.New("the successor changes nothing: set --add, --replace, --remove or a limit")
	}
	return successor, refuseRetiredKeys(successor)
}

func (c *Change) validateNames(roster *evidence.Roster) error {
	names := slices.Clone(c.Removed)
	for _, member := range c.Replaced {
		names = append(names, member.Name)
	}
	for index, name := range names {
		if _, found := roster.FindMember(name); !found {
			return fmt.Errorf("epoch %d has no member %q to remove or replace: `quorate roster status` lists the members", roster.Epoch,
				name)
		} else if slices.Contains(names[:index], name) {
			return fmt.Errorf("member %q is removed or replaced twice", name)
		}
	}
	for _, member := range c.Replaced {
		if slices.Contains(roster.Members, member.getSignedFields()) {
			return fmt.Errorf("the member file of %q is its entry in epoch %d: use the file of `quorate roster new-key`", member.Name,
				roster.Epoch)
		}
	}
	for _, member := range c.Added {
		if _, found := roster.FindMember(member.Name); found {
			return fmt.Errorf("epoch %d already has a member %q: use --replace to give it new keys", roster.Epoch, member.Name)
		}
	}
	return nil
}

// refuseRetiredKeys keeps a node key that was replaced or removed, and so perhaps stolen, from returning.
func refuseRetiredKeys(successor *evidence.RosterFile) error {
	for index, member := range successor.Roster.Members {
		current := successor.Predecessor.Roster
		if previous, found := current.FindMember(member.Name); found && current.Members[previous].NodeKey == member.NodeKey {
			continue
		}
		for _, earlier := range successor.Predecessor.ListEpochs() {
			if slices.ContainsFunc(earlier.Roster.Members, func(old evidence.Member) bool { return old.NodeKey == member.NodeKey }) {
				return fmt.Errorf("the node_key of %q was in use in epoch %d: make a new one with `quorate roster new-key`",
					successor.Roster.Members[index].Name, earlier.Roster.Epoch)
			}
		}
	}
	return nil
}

// ListChanges describes each difference between successor and its predecessor.
func ListChanges(successor *evidence.RosterFile) (changes []string) {
	roster, previous := successor.Roster, successor.Predecessor.Roster
	for _, member := range previous.Members {
		if _, found := roster.FindMember(member.Name); !found {
			changes = append(changes, fmt.Sprintf("remove %s (%s)", member.Name, member.LegalName))
		}
	}
	for position, member := range roster.Members {
		index, found := previous.FindMember(member.Name)
		if !found {
			changes = append(changes, fmt.Sprintf("add %s (%s), with identity_key %x", member.Name, member.LegalName,
				member.IdentityKey[:]))
			continue
		}
		old := previous.Members[index]
		if old.LegalName != member.LegalName {
			changes = append(changes, fmt.Sprintf("change the legal_name of %s from %q to %q", member.Name, old.LegalName,
				member.LegalName))
		}
		if old.IdentityKey != member.IdentityKey {
			changes = append(changes,
				fmt.Sprintf("REPLACE THE IDENTITY_KEY of %s by %x: confirm it with that firm, since its old key does not",
					member.Name, member.IdentityKey[:]))
		}
		if old.NodeKey != member.NodeKey {
			changes = append(changes, fmt.Sprintf("replace the node_key of %s by %x", member.Name, member.NodeKey[:]))
		}
		if from, to := successor.Predecessor.Addresses[index], successor.Addresses[position]; from != to {
			changes = append(changes, fmt.Sprintf("move %s from %s to %s, which no signature covers", member.Name, from, to))
		}
	}
	if roster.Limits != previous.Limits {
		changes = append(changes, fmt.Sprintf("change the limits from %+v to %+v", previous.Limits, roster.Limits))
	}
	return changes
}

// CheckOwnRemoval is CheckOwnEntry for a successor that does not have member.
func CheckOwnRemoval(file *evidence.RosterFile, member Member) error {
	if _, found := file.Roster.FindMember(member.Name); found || file.Predecessor == nil {
		return fmt.Errorf("--leave is set, but the roster does not remove %q", member.Name)
	}
	for _, entry := range file.Roster.Members { // A signature goes by key, so it would count for that entry too.
		if entry.IdentityKey == member.IdentityKey {
			return fmt.Errorf("--leave is set, but the roster has your identity_key under the name %q: do not sign this roster", entry.Name)
		}
	}
	return nil
}

// RenewNodeKey returns the keys of member with a new node key. identityKey may be nil.
func RenewNodeKey(member Member, identityKey evidence.PrivateKey) (Keys, error) {
	keys := Keys{Member: member, IdentityKey: identityKey, NodeKey: keyfile.GenerateKey()}
	keys.Member.NodeKey = keys.NodeKey.GetPublicKey()
	return keys, keys.Member.validateFields()
}
