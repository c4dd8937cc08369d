package config

import (
	"github.com/go-json-experiment/json"
	"github.com/spf13/pflag"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/version"
)

// LoadUpgradeSettings returns upgrade_dir, and the latest peer protocol that the rosters on disk name. It ignores what it does
// not know and verifies nothing, so that an earlier release can find the staged binary for the files of a later one.
func LoadUpgradeSettings(path string, flags *pflag.FlagSet) (directory string, protocol uint64, err error) {
	l, err := loadSettings(path, flags, "upgrade_dir", "data_dir", "roster_file")
	if err != nil {
		return "", 0, err
	}
	protocol = evidence.DefaultProtocol
	for _, rosterPath := range []string{l.RosterFile, l.GetAdoptedRosterPath()} {
		var roster struct {
			Protocol uint64 `json:"protocol"`
		}
		if text, err := textfile.Read(rosterPath); err == nil && json.Unmarshal(text, &roster) == nil {
			protocol = max(protocol, roster.Protocol)
		}
	}
	return l.UpgradeDirectory, protocol, nil
}

// GetGroupProtocol returns the peer protocol of the last adopted epoch.
func (n *Node) GetGroupProtocol() uint64 { return n.RosterFile.GetAdopted().Roster.GetProtocol() }

// HasOtherProtocol reports whether this program does not speak that of GetGroupProtocol.
func (n *Node) HasOtherProtocol() bool { return n.GetGroupProtocol() != version.GetProtocol() }
