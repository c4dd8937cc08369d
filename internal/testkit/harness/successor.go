package harness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ceremony"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// signSuccessors returns the successor of current for event, and its rival if it has one. It installs the targets' new keys.
func (r *runner) signSuccessors(current *evidence.RosterFile, event *scenario.Event, targets []int) ([]*evidence.RosterFile, error) {
	change, renewed := ceremony.Change{Limits: current.Roster.Limits}, map[*member]ceremony.Keys{}
	for _, target := range targets {
		if event.Change == scenario.RemoveMember {
			change.Removed = append(change.Removed, localcluster.FormatMemberName(target))
			continue
		}
		keys, err := r.members[target].renewNodeKey()
		if err != nil {
			return nil, err
		}
		if renewed[r.members[target]] = keys; event.Change == scenario.AddMember {
			change.Added = append(change.Added, keys.Member)
		} else {
			change.Replaced = append(change.Replaced, keys.Member)
		}
	}
	successor, err := r.signSuccessor(current, change)
	successors := []*evidence.RosterFile{successor}
	if event.HasRival && err == nil {
		change.Limits.MaxStampWidth -= time.Millisecond
		successor, err = r.signSuccessor(current, change)
		successors = append(successors, successor)
	}
	for m, keys := range renewed {
		if err == nil {
			err = m.installKeys(keys, successor)
		}
	}
	return successors, err
}

// signSuccessor has the signatures of all members that the successor keeps or adds. A removed member has no part in it.
func (r *runner) signSuccessor(current *evidence.RosterFile, change ceremony.Change) (*evidence.RosterFile, error) {
	successor, err := ceremony.CreateSuccessor(current, change)
	if err != nil {
		return nil, err
	}
	for _, m := range r.members {
		if _, isMember := successor.Roster.FindMember(localcluster.FormatMemberName(m.index)); isMember {
			identityKey, err := keyfile.ReadKey(m.getPath(keyfile.IdentityKeyName))
			if err == nil {
				_, err = successor.Sign(identityKey)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return successor, nil
}

func (m *member) renewNodeKey() (ceremony.Keys, error) {
	entry, memberErr := ceremony.ReadMember(m.getPath(ceremony.MemberFileName))
	identityKey, keyErr := keyfile.ReadKey(m.getPath(keyfile.IdentityKeyName))
	if err := errors.Join(memberErr, keyErr); err != nil {
		return ceremony.Keys{}, err
	}
	return ceremony.RenewNodeKey(entry, identityKey)
}

// installKeys gives the member's next process its new key and successor. An honest process that runs gets the key too.
func (m *member) installKeys(keys ceremony.Keys, successor *evidence.RosterFile) error {
	directory := m.getPath(fmt.Sprint("keys-", successor.Roster.Epoch))
	keyPath, rosterPath := filepath.Join(directory, keyfile.NodeKeyName), filepath.Join(directory, "roster.json")
	roster, err := successor.Encode()
	if err := errors.Join(err, keys.Write(directory), textfile.Create(rosterPath, roster, textfile.PublicMode)); err != nil {
		return err
	}
	if !m.isByzantine.Load() {
		currentPath := m.getPath(keyfile.NodeKeyName)
		if index := slices.Index(m.keyArguments, "--node-key-file"); index >= 0 {
			currentPath = m.keyArguments[index+1]
		}
		err, keyPath = os.Rename(keyPath, currentPath), currentPath
	}
	m.keyArguments = []string{"--node-key-file", keyPath, "--roster-file", rosterPath}
	return err
}
