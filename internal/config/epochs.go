package config

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/addressbook"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
)

// GetAdoptedRosterPath returns where the node keeps the rosters that its group has adopted. Epoch 1 needs no such file.
func (s *Settings) GetAdoptedRosterPath() string {
	return filepath.Join(s.DataDirectory, "roster.json")
}

// GetRosterCopyPath returns where a member keeps its group's adopted rosters outside data_dir, or "" without a NodeKeyFile.
func (n *Node) GetRosterCopyPath() string {
	if n.NodeKeyFile == "" {
		return ""
	}
	return filepath.Join(filepath.Dir(n.NodeKeyFile), "adopted", n.RosterFile.FindEpoch(1).Roster.GetDigest().String()+".json")
}

// mergeAdoptedRosters sets RosterFile from configured and the data directory.
func (n *Node) mergeAdoptedRosters(configured *evidence.RosterFile) error {
	if err := n.restoreKnownAddresses(configured); err != nil {
		return err
	}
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
// If a recovery separates the two, the peers decide which one is rolled back.
func (n *Node) mergeRosters(adopted *evidence.RosterFile) error {
	kept, hasOtherRecovery := n.RosterFile, n.RosterFile.GetSequenceFloor() != adopted.GetSequenceFloor()
	merged, err := ExtendRoster(kept, adopted)
	for errors.Is(err, evidence.ErrTwoSuccessors) && (kept.PreviousClosing == nil || hasOtherRecovery) {
		n.RosterWarning = fmt.Errorf("the group has not adopted roster_file: %w: replace it by the result of `quorate roster fetch`", err)
		kept = kept.Predecessor
		merged, err = ExtendRoster(kept, adopted)
	}
	if err == nil {
		n.RosterFile = merged
	}
	return err
}

// ExtendRoster returns known with the closings and the later epochs of adopted. Addresses are not signed, so a
// peer may have altered those of adopted: a member keeps its known address, unless an epoch both changes and moves it.
func ExtendRoster(known, adopted *evidence.RosterFile) (*evidence.RosterFile, error) {
	merged, err := known.MergeEpochs(adopted)
	if err != nil {
		return nil, err
	}
	for _, file := range merged.ListEpochs()[known.Roster.Epoch:] {
		inheritAddresses(file, adopted.FindEpoch(file.Roster.Epoch-1))
	}
	return merged, nil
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
	n.IsIdle = n.IsIdle || n.HasOtherProtocol()
	n.Roster, n.Self, n.PeerAddresses = file.Roster, self, nil
	for index := range file.Addresses {
		n.PeerAddresses = append(n.PeerAddresses, n.GetPeerAddress(file, index))
	}
	n.PeerAddresses[self] = file.Addresses[self] // The node announces it, and never dials it.
	pollInterval, maxRoundAge := ComputeDefaultTiming(n.Roster.GetMemberCount())
	if n.hasDefaultPollInterval {
		n.TimePollInterval = pollInterval
	}
	if n.hasDefaultRoundAge {
		n.MaxRoundAge = maxRoundAge
	}
	return file
}

// selectNodeKey returns the one of keys that the last adopted epoch of file has, or else that of the latest epoch, or nil.
func selectNodeKey(file *evidence.RosterFile, keys []evidence.PrivateKey) evidence.PrivateKey {
	epochs := append(file.ListEpochs(), file.GetAdopted())
	for _, epoch := range slices.Backward(epochs) {
		for _, key := range keys {
			hasKey := func(member evidence.Member) bool { return member.NodeKey == key.GetPublicKey() }
			if slices.ContainsFunc(epoch.Roster.Members, hasKey) {
				return key
			}
		}
	}
	return nil
}

// applyRosterFile takes the addresses of configured, which is roster_file as it is now, if it has an adopted epoch that is new to n.
// Otherwise those of changed members would come from the member that applied or proposed the successor, which may lie.
func (n *Node) applyRosterFile(configured, adopted *evidence.RosterFile) {
	n.discardReplacedSuccessor(configured)
	if configured.Roster.Epoch <= n.RosterFile.GetAdopted().Roster.Epoch {
		return
	}
	if !n.IsIdle {
		replaceUnreviewedAddresses(configured, addressbook.GetRosterAddresses(n.RosterFile.GetAdopted()))
	}
	if configured.GetAdopted().Roster.Epoch > adopted.Roster.Epoch {
		configured = configured.FindEpoch(adopted.Roster.Epoch)
	}
	if _, err := configured.MergeEpochs(adopted); err == nil {
		n.RosterFile = configured
	}
}

// discardReplacedSuccessor removes a successor of an earlier roster_file from RosterFile if configured lacks it, as a restart would.
// An idle node keeps it if configured has no successor, since no adopted epoch need have its key.
func (n *Node) discardReplacedSuccessor(configured *evidence.RosterFile) {
	adopted := n.RosterFile.GetAdopted()
	known, installed := n.RosterFile.FindEpoch(adopted.Roster.Epoch+1), configured.FindEpoch(adopted.Roster.Epoch+1)
	if known != nil && (installed == nil && !n.IsIdle || installed != nil && installed.Roster.GetDigest() != known.Roster.GetDigest()) {
		n.RosterFile = adopted
	}
}

// AdoptRosters returns a copy of n for the last epoch of adopted, which has every closing. It reads roster_file again.
// If that epoch has another node key for this member, it also reads node_key_file.
func (n *Node) AdoptRosters(adopted *evidence.RosterFile) (*Node, error) {
	next := *n
	if moves, ids, err := n.ReadPendingMoves(); err != nil {
		next.RosterWarning = err
	} else {
		next.RosterFile, next.AppliedMoves = CopyWithAddresses(n.RosterFile, moves), ids
	}
	if configured, err := ReadSignedRoster(n.Settings.RosterFile); err == nil {
		next.applyRosterFile(configured, adopted)
	}
	if err := next.mergeRosters(adopted); err != nil {
		return nil, err
	}
	roster := adopted.Roster
	if self, found := roster.FindMember(n.Roster.Members[n.Self].Name); found && roster.Members[self].NodeKey != n.NodeKey.GetPublicKey() {
		keys, _ := keyfile.ReadKeys(n.NodeKeyFile) // Without the key the node is idle, and reports that.
		for _, key := range keys {
			if key.GetPublicKey() == roster.Members[self].NodeKey {
				next.NodeKey = key
			}
		}
	}
	if file, _ := FindNodeKey(next.RosterFile, next.NodeKey.GetPublicKey()); file == nil {
		next.IsIdle = true // Only the successor that the group has not adopted has the key.
	} else {
		next.selectEpoch()
	}
	return &next, nil
}

// inheritAddresses changes file. sourcePredecessor, which may be nil, is its predecessor in the copy that it was taken from.
func inheritAddresses(file, sourcePredecessor *evidence.RosterFile) {
	file.Addresses = slices.Clone(file.Addresses)
	for index, member := range file.Roster.Members {
		isUnmoved := sourcePredecessor != nil && hasAddress(sourcePredecessor, member.Name, file.Addresses[index])
		if previous, _ := file.Predecessor.Roster.FindMember(member.Name); isUnmoved || !file.NeedsSignature(index) {
			file.Addresses[index] = file.Predecessor.Addresses[previous]
		}
	}
}
