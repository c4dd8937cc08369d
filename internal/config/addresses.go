package config

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// knownAddresses has the addresses that a node has used in Epoch, or that its operator has set, by the name of the member.
type knownAddresses struct {
	Epoch     uint64            `json:"epoch"`
	Addresses map[string]string `json:"addresses"`
}

func (n *Node) getKnownAddressesPath() string {
	return filepath.Join(n.DataDirectory, "addresses.json")
}

// getConfirmedAddressesPath names the file with the addresses that the operator has set in the roster at rosterPath.
func getConfirmedAddressesPath(rosterPath string) string { return rosterPath + ".addresses" }

// getKnownAddresses returns those of the last adopted epoch of file.
func getKnownAddresses(file *evidence.RosterFile) knownAddresses {
	file = file.GetAdopted()
	known := knownAddresses{Epoch: file.Roster.Epoch, Addresses: map[string]string{}}
	for index, member := range file.Roster.Members {
		known.Addresses[member.Name] = file.Addresses[index]
	}
	return known
}

// StoreAddresses records the addresses of the adopted epoch for a later start with a successor as roster_file.
func (n *Node) StoreAddresses() error {
	text, err := json.Marshal(getKnownAddresses(n.RosterFile), json.Deterministic(true))
	if stored, _ := os.ReadFile(n.getKnownAddressesPath()); err != nil || bytes.Equal(stored, text) {
		return err
	}
	return textfile.Store(n.getKnownAddressesPath(), text)
}

// ConfirmAddress records that the operator has set the address of name in file, the roster at rosterPath.
// The record outlasts the replacement of that roster by its successor.
func ConfirmAddress(rosterPath string, file *evidence.RosterFile, name, address string) error {
	path, epoch := getConfirmedAddressesPath(rosterPath), file.GetAdopted().Roster.Epoch
	confirmed := readKnownAddresses(path)
	if confirmed.Epoch != epoch || confirmed.Addresses == nil {
		confirmed = knownAddresses{Epoch: epoch, Addresses: map[string]string{}}
	}
	confirmed.Addresses[name] = address
	text, err := json.Marshal(confirmed, json.Deterministic(true))
	if err != nil {
		return err
	}
	if err := textfile.Create(path, text, textfile.PublicMode); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return textfile.Replace(path, text)
}

// readKnownAddresses returns the zero value if the file at path is missing or damaged.
func readKnownAddresses(path string) (known knownAddresses) {
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &known) != nil {
		return knownAddresses{}
	}
	return known
}

// RestoreKnownAddresses replaces the unreviewed addresses of configured, the roster at rosterPath, by those of used, a node's rosters.
func RestoreKnownAddresses(rosterPath string, configured, used *evidence.RosterFile) {
	getKnownAddresses(used).applyToSuccessor(rosterPath, configured)
}

// applyToSuccessor changes configured, the roster at rosterPath, if that is a successor without its closing. Such a file comes from the
// collecting firm, and the firms review only its differences from its own predecessor. A member that it does not move thus keeps
// its known address, unless the operator has confirmed that of the file.
func (k knownAddresses) applyToSuccessor(rosterPath string, configured *evidence.RosterFile) {
	previous := configured.Predecessor
	if previous == nil || configured.PreviousClosing != nil || k.Epoch < previous.Roster.Epoch {
		return
	}
	confirmed := readKnownAddresses(getConfirmedAddressesPath(rosterPath))
	configured.Addresses, previous.Addresses = slices.Clone(configured.Addresses), slices.Clone(previous.Addresses)
	for previousIndex, member := range previous.Roster.Members {
		address, isKnown := k.Addresses[member.Name]
		if !isKnown || confirmed.Epoch == previous.Roster.Epoch && confirmed.Addresses[member.Name] == previous.Addresses[previousIndex] {
			continue
		}
		index, isMember := configured.Roster.FindMember(member.Name)
		if isMember && configured.Addresses[index] == previous.Addresses[previousIndex] {
			configured.Addresses[index] = address
		}
		previous.Addresses[previousIndex] = address
	}
}
