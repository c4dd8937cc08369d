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

// Node is everything that a node needs to start. All of it is validated.
type Node struct {
	Settings
	// Roster is signed by all of its members.
	Roster *evidence.Roster
	// Self is the index of the member whose node key is NodeKey.
	Self    int
	NodeKey evidence.PrivateKey
	// PeerAddresses is indexed by member: the roster's addresses with PeerOverrides applied.
	PeerAddresses []string
}

// LoadNode reads the settings file at path and the files that it names. The flags of
// AddNodeFlags that are set in flags override the file; flags may be nil.
func LoadNode(path string, flags *pflag.FlagSet) (*Node, error) {
	l, err := loadSettings(path, flags)
	if err != nil {
		return nil, err
	}
	rosterFile, err := ReadSignedRoster(l.RosterFile)
	if err != nil {
		return nil, fmt.Errorf("roster_file: %w", err)
	}
	node := &Node{Roster: rosterFile.Roster}
	if node.NodeKey, node.Self, err = readNodeKey(l.NodeKeyFile, node.Roster); err != nil {
		return nil, fmt.Errorf("node_key_file: %w", err)
	}
	l.applyRosterDefaults(rosterFile, node.Self)
	node.PeerAddresses, err = applyPeerOverrides(rosterFile, l.PeerOverrides)
	if err := errors.Join(err, l.validateNode()); err != nil {
		return nil, err
	}
	node.Settings = l.Settings
	return node, nil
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

// readNodeKey returns the key at path and the index of its member.
func readNodeKey(path string, roster *evidence.Roster) (evidence.PrivateKey, int, error) {
	key, err := keyfile.ReadKey(path)
	if err != nil {
		return nil, 0, err
	}
	publicKey := key.GetPublicKey()
	for index, member := range roster.Members {
		switch publicKey {
		case member.NodeKey:
			return key, index, nil
		case member.IdentityKey:
			return nil, 0, fmt.Errorf(
				"%s is the identity key of %s, expected its node key: keep the identity key offline", path, member.Name)
		}
	}
	return nil, 0, fmt.Errorf("%s has the public key %x, which is not a node_key in roster %s", path, publicKey[:], roster.GetDigest())
}

// applyRosterDefaults fills in the unset settings whose defaults depend on the roster.
func (l *loader) applyRosterDefaults(file *evidence.RosterFile, self int) {
	pollInterval, maxRoundAge := ComputeDefaultTiming(file.Roster.GetMemberCount())
	if !l.flags.Changed("time-poll-interval") {
		l.TimePollInterval = pollInterval
	}
	if !l.flags.Changed("max-round-age") {
		l.MaxRoundAge = maxRoundAge
	}
	if !l.flags.Changed("peer-listen") {
		_, port, _ := net.SplitHostPort(file.Addresses[self]) // A RosterFile has only valid addresses.
		l.PeerListen = ":" + port
	}
}

func applyPeerOverrides(file *evidence.RosterFile, overrides []string) ([]string, error) {
	addresses := slices.Clone(file.Addresses)
	for _, override := range overrides {
		name, address, _ := strings.Cut(override, "=")
		if evidence.ValidateAddress(address) != nil {
			return nil, fmt.Errorf("peer_address is %q, expected NAME=HOST:PORT with a port from 1 to 65535", override)
		}
		index, found := file.Roster.FindMember(name)
		if !found {
			return nil, fmt.Errorf("peer_address is %q, but the roster has no member %q", override, name)
		}
		addresses[index] = address
	}
	return addresses, nil
}
