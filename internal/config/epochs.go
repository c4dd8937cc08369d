package config

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
)

// GetAdoptedRosterPath returns where the node keeps the rosters that its group has adopted. Epoch 1 needs no such file.
func (n *Node) GetAdoptedRosterPath() string { return filepath.Join(n.DataDirectory, "roster.json") }

// mergeAdoptedRosters sets RosterFile from configured and the data directory.
func (n *Node) mergeAdoptedRosters(configured *evidence.RosterFile) error {
	n.RosterFile = configured
	adopted, err := ReadSignedRoster(n.GetAdoptedRosterPath())
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			n.RosterWarning = fmt.Errorf("the node fetches the adopted rosters from its peers again: %w", err)
		}
		return nil
	}
	if err := n.mergeRosters(adopted); err != nil {
		return fmt.Errorf("%s does not match roster_file: %w: use its roster, or set data_dir to another directory",
			n.GetAdoptedRosterPath(), err)
	}
	return nil
}

// mergeRosters adds adopted to RosterFile. It drops the epochs of a successor that the group has not adopted.
func (n *Node) mergeRosters(adopted *evidence.RosterFile) error {
	merged, err := n.RosterFile.MergeEpochs(adopted)
	for kept := n.RosterFile; errors.Is(err, evidence.ErrTwoSuccessors) && kept.PreviousClosing == nil; {
		n.RosterWarning = fmt.Errorf("the group has not adopted roster_file: %w: install the result of `quorate roster fetch`", err)
		kept = kept.Predecessor
		merged, err = kept.MergeEpochs(adopted)
	}
	if err == nil {
		n.RosterFile = merged
	}
	return err
}

// FindNodeKey returns the last epoch of file that has key, and the index of its member, or nil.
func FindNodeKey(file *evidence.RosterFile, key evidence.PublicKey) (*evidence.RosterFile, int) {
	for ; file != nil; file = file.Predecessor {
		if index := slices.IndexFunc(file.Roster.Members, func(member evidence.Member) bool { return member.NodeKey == key }); index >= 0 {
			return file, index
		}
	}
	return nil, 0
}

// selectEpoch sets the fields that follow from RosterFile and NodeKey, and returns the file of Roster.
func (n *Node) selectEpoch() *evidence.RosterFile {
	adopted := n.RosterFile.GetAdopted()
	file, self := FindNodeKey(adopted, n.NodeKey.GetPublicKey())
	if n.IsIdle = file != adopted; n.IsIdle {
		file, self = FindNodeKey(n.RosterFile, n.NodeKey.GetPublicKey())
	}
	n.Roster, n.Self, n.PeerAddresses = file.Roster, self, slices.Clone(file.Addresses)
	for _, override := range n.PeerOverrides {
		name, address, _ := strings.Cut(override, "=")
		if index, found := n.Roster.FindMember(name); found {
			n.PeerAddresses[index] = address
		}
	}
	pollInterval, maxRoundAge := ComputeDefaultTiming(n.Roster.GetMemberCount())
	if n.hasDefaultPollInterval {
		n.TimePollInterval = pollInterval
	}
	if n.hasDefaultRoundAge {
		n.MaxRoundAge = maxRoundAge
	}
	return file
}

// AdoptRosters returns a copy of n for the last epoch of adopted, which has every closing. If that epoch
// has another node key for this member, it reads node_key_file again.
//
// Addresses are not signed, so a peer may have altered those of adopted. An unchanged member keeps its known address.
func (n *Node) AdoptRosters(adopted *evidence.RosterFile) (*Node, error) {
	next := *n
	if err := next.mergeRosters(adopted); err != nil {
		return nil, err
	}
	for _, file := range next.RosterFile.ListEpochs() {
		if known := n.RosterFile.FindEpoch(file.Roster.Epoch); known == nil || known.Roster.GetDigest() != file.Roster.GetDigest() {
			inheritAddresses(file)
		}
	}
	roster := adopted.Roster
	if self, found := roster.FindMember(n.Roster.Members[n.Self].Name); found && roster.Members[self].NodeKey != n.NodeKey.GetPublicKey() {
		if key, err := keyfile.ReadKey(n.NodeKeyFile); err == nil && key.GetPublicKey() == roster.Members[self].NodeKey {
			next.NodeKey = key
		}
	}
	if file, _ := FindNodeKey(next.RosterFile, next.NodeKey.GetPublicKey()); file == nil {
		next.IsIdle = true // Only the successor that the group has not adopted has the key.
	} else {
		next.selectEpoch()
	}
	return &next, nil
}

func inheritAddresses(file *evidence.RosterFile) {
	file.Addresses = slices.Clone(file.Addresses)
	for index, member := range file.Roster.Members {
		if previous, _ := file.Predecessor.Roster.FindMember(member.Name); !file.NeedsSignature(index) {
			file.Addresses[index] = file.Predecessor.Addresses[previous]
		}
	}
}
