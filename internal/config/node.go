package config

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// Node is everything that a node needs to start. All of it is validated. A follower has no Self, NodeKey or PeerAddresses.
type Node struct {
	Settings
	// RosterFile is verified. It has the epochs of roster_file, and the later ones that the node has adopted.
	RosterFile *evidence.RosterFile
	// Roster is the last adopted one of RosterFile. If that lacks NodeKey, it is the last that has it.
	Roster *evidence.Roster
	// IsIdle is true if the member's key waits for its epoch or was removed, or if HasOtherProtocol.
	IsIdle bool
	// Self is the index of the member whose node key is NodeKey.
	Self    int
	NodeKey evidence.PrivateKey
	// PeerAddresses is indexed by member: the roster's addresses with PeerOverrides applied.
	PeerAddresses []string
	// AppliedMoves has the ID of each addressbook.Move that RosterFile includes or supersedes.
	AppliedMoves []string
	// RosterWarning says why RosterFile lacks a part of roster_file or of the adopted rosters, or is nil.
	RosterWarning error

	hasDefaultPollInterval, hasDefaultRoundAge bool
}

// LoadNode reads the settings file at path and the files that it names. The flags of
// AddNodeFlags that are set in flags override the file; flags may be nil.
func LoadNode(path string, flags *pflag.FlagSet) (*Node, error) {
	l, err := loadSettings(path, flags)
	if err != nil {
		return nil, err
	}
	return l.loadNode()
}

// CheckStandby returns what would keep the standby with the arguments of LoadNode from starting as its member, without follow.
func CheckStandby(path string, flags *pflag.FlagSet) error {
	l, err := loadSettings(path, flags)
	if err != nil {
		return err
	}
	l.Follow = nil
	promoted, err := l.loadNode()
	if err == nil && promoted.GetName() != l.StandbyFor {
		return fmt.Errorf("node_key_file has the key of %s, expected that of %s", promoted.GetName(), l.StandbyFor)
	}
	return err
}

func (l *loader) loadNode() (*Node, error) {
	node := &Node{
		Settings:               l.Settings,
		hasDefaultPollInterval: !l.flags.Changed("time-poll-interval"), hasDefaultRoundAge: !l.flags.Changed("max-round-age"),
	}
	file, err := node.loadRosters()
	if err != nil {
		return nil, err
	}
	if node.IsFollower() {
		l.Settings = node.Settings
		err = l.validateCommon()
		node.Settings = l.Settings
		return node, errors.Join(err, node.validateFollow())
	}
	if !l.flags.Changed("peer-listen") {
		_, node.PeerListen, _ = net.SplitHostPort(file.Addresses[node.Self]) // A RosterFile has only valid addresses.
		node.PeerListen = ":" + node.PeerListen
	}
	l.Settings = node.Settings
	err = errors.Join(validatePeerOverrides(l.PeerOverrides), l.validateNode(), node.validatePollInterval())
	if err != nil {
		return nil, err
	}
	node.Settings = l.Settings
	return node, nil
}

// loadRosters sets the fields that follow from the rosters and keys on disk, and returns the file of Roster.
func (n *Node) loadRosters() (*evidence.RosterFile, error) {
	rosterFile, err := ReadSignedRoster(n.Settings.RosterFile)
	if err != nil {
		return nil, fmt.Errorf("roster_file: %w", err)
	}
	if err := n.mergeAdoptedRosters(rosterFile); err != nil {
		return nil, err
	}
	if n.IsFollower() {
		n.Roster = n.RosterFile.GetAdopted().Roster
		return n.RosterFile.GetAdopted(), nil
	}
	if n.NodeKey, err = readNodeKey(n.NodeKeyFile, n.RosterFile); err != nil {
		return nil, errors.Join(fmt.Errorf("node_key_file: %w", err), n.RosterWarning)
	}
	return n.selectEpoch(), nil
}

// ReloadRosters returns a copy of n with the rosters and keys that a restart would read.
func (n *Node) ReloadRosters() (*Node, error) {
	next := *n
	next.RosterWarning = nil
	_, err := next.loadRosters()
	return &next, err
}

// ReadRoster reads the roster file at path without checking its signatures.
func ReadRoster(path string) (*evidence.RosterFile, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	file, err := evidence.ParseRosterFile(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// ReadSignedRoster reads the roster file at path and requires every member's signature.
func ReadSignedRoster(path string) (*evidence.RosterFile, error) {
	file, err := ReadRoster(path)
	if err != nil {
		return nil, err
	}
	if err := file.Verify(); err != nil {
		return nil, fmt.Errorf("%s: %w (`quorate roster status` lists all signatures)", path, err)
	}
	return file, nil
}

// readNodeKey returns the key at path that selectNodeKey selects for file.
func readNodeKey(path string, file *evidence.RosterFile) (evidence.PrivateKey, error) {
	keys, err := keyfile.ReadKeys(path)
	if err != nil {
		return nil, err
	}
	if key := selectNodeKey(file, keys); key != nil {
		return key, nil
	}
	publicKey := keys[len(keys)-1].GetPublicKey()
	for _, member := range file.Roster.Members {
		if publicKey == member.IdentityKey {
			return nil, fmt.Errorf("%s is the identity key of %s, expected its node key: keep the identity key offline", path, member.Name)
		}
	}
	return nil, fmt.Errorf("%s has the public key %x, which is not a node_key in roster %s", path, publicKey[:], file.Roster.GetDigest())
}

func validatePeerOverrides(overrides []string) error {
	for _, override := range overrides {
		_, address, _ := strings.Cut(override, "=")
		if evidence.ValidateAddress(address) != nil {
			return fmt.Errorf("peer_address is %q, expected NAME=HOST:PORT with a port from 1 to 65535", override)
		}
	}
	return nil
}

// CheckPeerNames returns an error if a setting names a member of no known epoch. That does not prevent a start,
// because a node with an old or empty disk learns of later epochs from its peers.
func (n *Node) CheckPeerNames() error {
	for _, override := range n.PeerOverrides {
		if name, _, _ := strings.Cut(override, "="); !n.isKnownMember(name) {
			return fmt.Errorf("peer_address is %q, but the roster has no member %q", override, name)
		}
	}
	for setting, names := range map[string][]string{"restore_without": n.RestoreWithout, "restore_trusted": n.RestoreTrusted} {
		for _, name := range names {
			if !n.isKnownMember(name) {
				return n.newUnknownMemberError(setting, name)
			}
		}
	}
	return nil
}

func (n *Node) newUnknownMemberError(setting, name string) error {
	return fmt.Errorf("%s has %q, expected a member of the rosters up to epoch %d: "+
		"correct the name, or set roster_file to the current roster", setting, name, n.RosterFile.Roster.Epoch)
}

func (n *Node) isKnownMember(name string) bool {
	return slices.ContainsFunc(n.RosterFile.ListEpochs(), func(epoch *evidence.RosterFile) bool {
		_, found := epoch.Roster.FindMember(name)
		return found
	})
}
