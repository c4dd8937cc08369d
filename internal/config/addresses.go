package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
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
	// FirstEpochs has the epoch from which each member has had its address.
	FirstEpochs map[string]uint64 `json:"first_epochs"`
}

// confirmedAddresses has the addresses that the operator has set, and those that they have replaced, by the name of the member.
// Each was set in a roster file of Epoch, unless EarlierEpochs has another. That file may have been behind the group.
type confirmedAddresses struct {
	Epoch         uint64              `json:"epoch"`
	Addresses     map[string]string   `json:"addresses"`
	Replaced      map[string][]string `json:"replaced"`
	EarlierEpochs map[string]uint64   `json:"earlier_epochs,omitempty"`
}

func (c confirmedAddresses) getEpoch(name string) uint64 {
	return cmp.Or(c.EarlierEpochs[name], c.Epoch)
}

// unknownAddress starts the replaced addresses if the roster already had the first confirmed one, as when
// the command is repeated after the loss of the record. It matches every address.
const unknownAddress = "*"

func (c confirmedAddresses) hasReplaced(name, address string) bool {
	return slices.Contains(c.Replaced[name], address) || slices.Contains(c.Replaced[name], unknownAddress)
}

func (n *Node) getKnownAddressesPath() string {
	return filepath.Join(n.DataDirectory, "addresses.json")
}

// getConfirmedAddressesPath names the file with the addresses that the operator has set in the roster at rosterPath.
func getConfirmedAddressesPath(rosterPath string) string { return rosterPath + ".addresses" }

// getKnownAddresses returns those of the last adopted epoch of file.
func getKnownAddresses(file *evidence.RosterFile) knownAddresses {
	file = file.GetAdopted()
	known := knownAddresses{Epoch: file.Roster.Epoch, Addresses: map[string]string{}, FirstEpochs: map[string]uint64{}}
	for index, member := range file.Roster.Members {
		known.Addresses[member.Name] = file.Addresses[index]
		for earlier := file; earlier != nil && hasAddress(earlier, member.Name, file.Addresses[index]); earlier = earlier.Predecessor {
			known.FirstEpochs[member.Name] = earlier.Roster.Epoch
		}
	}
	return known
}

func hasAddress(file *evidence.RosterFile, name, address string) bool {
	index, isMember := file.Roster.FindMember(name)
	return isMember && file.Addresses[index] == address
}

// StoreAddresses records the addresses of the adopted epoch for a later start with a successor as roster_file.
func (n *Node) StoreAddresses() error {
	known, previous := getKnownAddresses(n.RosterFile), readKnownAddresses(n.getKnownAddressesPath())
	for name, address := range known.Addresses {
		if address == previous.Addresses[name] { // The earlier epochs of a later roster_file may lack a move.
			known.FirstEpochs[name] = max(known.FirstEpochs[name], previous.FirstEpochs[name])
		}
	}
	text, err := json.Marshal(known, json.Deterministic(true))
	if stored, _ := os.ReadFile(n.getKnownAddressesPath()); err != nil || bytes.Equal(stored, text) {
		return err
	}
	return textfile.Store(n.getKnownAddressesPath(), text)
}

// ConfirmAddress records that the operator has set the address of name in the roster at rosterPath, which was file before that.
// The record outlasts the replacement of that roster by its successor.
func ConfirmAddress(rosterPath string, file *evidence.RosterFile, name, address string) error {
	confirmed, err := readConfirmedAddresses(rosterPath, file.GetAdopted().Roster.Epoch)
	if err != nil {
		return err
	}
	confirmed.Addresses[name] = address
	delete(confirmed.EarlierEpochs, name)
	// In a successor the command sets the address for the next epoch only.
	if index, isMember := file.Roster.FindMember(name); isMember && file.Roster.Epoch == confirmed.Epoch {
		replaced := file.Addresses[index]
		if replaced == address && len(confirmed.Replaced[name]) == 0 {
			replaced = unknownAddress
		}
		confirmed.Replaced[name] = append(confirmed.Replaced[name], replaced)
	}
	text, err := json.Marshal(confirmed, json.Deterministic(true))
	if err != nil {
		return err
	}
	return textfile.StoreWithPermissions(getConfirmedAddressesPath(rosterPath), text, rosterPath)
}

// readConfirmedAddresses returns those of epoch and of earlier ones for the roster at rosterPath. With an error it returns an empty record.
func readConfirmedAddresses(rosterPath string, epoch uint64) (confirmedAddresses, error) {
	confirmed := confirmedAddresses{
		Epoch: epoch, Addresses: map[string]string{}, Replaced: map[string][]string{}, EarlierEpochs: map[string]uint64{},
	}
	path := getConfirmedAddressesPath(rosterPath)
	var stored confirmedAddresses
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return confirmed, fmt.Errorf("cannot read %s: %w: give it the owner and mode of the roster, "+
			"or delete it and repeat `quorate roster set-address`", path, err)
	}
	for name, address := range stored.Addresses {
		if setEpoch := stored.getEpoch(name); setEpoch <= epoch {
			if confirmed.Addresses[name], confirmed.Replaced[name] = address, stored.Replaced[name]; setEpoch < epoch {
				confirmed.EarlierEpochs[name] = setEpoch
			}
		}
	}
	return confirmed, nil
}

// readKnownAddresses returns the zero value if the file at path is missing or damaged.
func readKnownAddresses(path string) (known knownAddresses) {
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &known) != nil {
		return knownAddresses{}
	}
	return known
}

// RestoreKnownAddresses replaces the unreviewed addresses of configured, the roster at rosterPath, by those of used, a node's rosters.
func RestoreKnownAddresses(rosterPath string, configured, used *evidence.RosterFile) error {
	return getKnownAddresses(used).applyToSuccessor(rosterPath, configured)
}

// applyToSuccessor changes configured, the roster at rosterPath, if that is a successor without its closing. Such a file comes from the
// collecting firm, and the firms review only its differences from its own predecessor. A member that it does not move thus keeps
// its known address, unless the operator has confirmed that of the file or has replaced the known one.
// If the confirmations are unreadable, it applies the known addresses and returns an error.
func (k knownAddresses) applyToSuccessor(rosterPath string, configured *evidence.RosterFile) error {
	previous := configured.Predecessor
	if previous == nil || configured.PreviousClosing != nil || k.Epoch < previous.Roster.Epoch {
		return nil
	}
	confirmed, err := readConfirmedAddresses(rosterPath, previous.Roster.Epoch)
	configured.Addresses, previous.Addresses = slices.Clone(configured.Addresses), slices.Clone(previous.Addresses)
	for previousIndex, member := range previous.Roster.Members {
		if setEpoch := confirmed.getEpoch(member.Name); setEpoch < confirmed.Epoch && setEpoch < k.FirstEpochs[member.Name] {
			delete(confirmed.Addresses, member.Name) // The member has moved in a later epoch.
			delete(confirmed.Replaced, member.Name)
		}
		address, isKnown := k.Addresses[member.Name]
		if !isKnown || confirmed.Addresses[member.Name] == previous.Addresses[previousIndex] {
			continue
		}
		if confirmed.hasReplaced(member.Name, address) {
			address = confirmed.Addresses[member.Name]
		}
		index, isMember := configured.Roster.FindMember(member.Name)
		if isMember && configured.Addresses[index] == previous.Addresses[previousIndex] {
			configured.Addresses[index] = address
		}
		previous.Addresses[previousIndex] = address
	}
	return err
}
