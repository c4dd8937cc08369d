package config

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// knownAddresses has the addresses that a node has used in Epoch, by the name of the member.
type knownAddresses struct {
	Epoch     uint64            `json:"epoch"`
	Addresses map[string]string `json:"addresses"`
}

func (n *Node) getKnownAddressesPath() string {
	return filepath.Join(n.DataDirectory, "addresses.json")
}

func (n *Node) getKnownAddresses() knownAddresses {
	file := n.RosterFile.GetAdopted()
	known := knownAddresses{Epoch: file.Roster.Epoch, Addresses: map[string]string{}}
	for index, member := range file.Roster.Members {
		known.Addresses[member.Name] = file.Addresses[index]
	}
	return known
}

// StoreAddresses records the addresses of the adopted epoch for a later start with a successor as roster_file.
func (n *Node) StoreAddresses() error {
	text, err := json.Marshal(n.getKnownAddresses(), json.Deterministic(true))
	if stored, _ := os.ReadFile(n.getKnownAddressesPath()); err != nil || bytes.Equal(stored, text) {
		return err
	}
	return textfile.Store(n.getKnownAddressesPath(), text)
}

// readKnownAddresses returns the zero value if the file is missing or damaged.
func (n *Node) readKnownAddresses() (known knownAddresses) {
	if text, err := os.ReadFile(n.getKnownAddressesPath()); err != nil || json.Unmarshal(text, &known) != nil {
		return knownAddresses{}
	}
	return known
}

// applyToSuccessor changes configured if that is a successor without its closing. Such a file comes from the collecting firm,
// and the firms review only its differences from its own predecessor. A member that it does not move thus keeps its known address.
func (k knownAddresses) applyToSuccessor(configured *evidence.RosterFile) {
	previous := configured.Predecessor
	if previous == nil || configured.PreviousClosing != nil || k.Epoch < previous.Roster.Epoch {
		return
	}
	configured.Addresses, previous.Addresses = slices.Clone(configured.Addresses), slices.Clone(previous.Addresses)
	for previousIndex, member := range previous.Roster.Members {
		address, isKnown := k.Addresses[member.Name]
		if !isKnown {
			continue
		}
		index, isMember := configured.Roster.FindMember(member.Name)
		if isMember && configured.Addresses[index] == previous.Addresses[previousIndex] {
			configured.Addresses[index] = address
		}
		previous.Addresses[previousIndex] = address
	}
}
