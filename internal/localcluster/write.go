// Package localcluster writes and runs a test cluster whose keys are all in one directory.
package localcluster

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"strconv"
	"time"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ceremony"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

const (
	loopbackHost = "127.0.0.1"
	// writerCount is how many node directories are written at once, so that their syncs overlap.
	writerCount = 32
)

// Options describe a cluster. Member i is called node-i, with the peer port BasePort+2i and the API port BasePort+2i+1.
type Options struct {
	Directory           string
	NodeCount, BasePort int
	// Hosts is empty for a cluster on loopback. Otherwise it has one host per
	// node, and each node listens for peers and API requests on all interfaces.
	Hosts []string
	// Settings are added to each node's settings file. An archive_url gets the member's name as a further segment.
	Settings map[string]any
	// MinTime is the time at which the source of Start begins, if that is after the host clock.
	MinTime time.Time
}

// FormatMemberName returns the name of the member at index.
func FormatMemberName(index int) string { return "node-" + strconv.Itoa(index) }

// GetRosterPath returns the roster file of the cluster in directory.
func GetRosterPath(directory string) string { return filepath.Join(directory, config.RosterName) }

// GetNodeDirectory returns the directory with the settings, keys and data of the member at index.
func GetNodeDirectory(directory string, index int) string {
	return filepath.Join(directory, FormatMemberName(index))
}

// GetConfigPath returns the settings file of the member at index.
func GetConfigPath(directory string, index int) string {
	return filepath.Join(GetNodeDirectory(directory, index), "config.toml")
}

// Validate checks the node count, the ports and the hosts.
func (o Options) Validate() error {
	if o.NodeCount < 1 || o.NodeCount > evidence.MaxMemberCount {
		return fmt.Errorf("--nodes is %d, expected 1 to %d", o.NodeCount, evidence.MaxMemberCount)
	}
	if maxBasePort := 1<<16 - 2*o.NodeCount; o.BasePort < 1 || o.BasePort > maxBasePort {
		return fmt.Errorf("--base-port is %d, expected 1 to %d, because %d nodes use %d ports",
			o.BasePort, maxBasePort, o.NodeCount, 2*o.NodeCount)
	}
	if len(o.Hosts) != 0 && len(o.Hosts) != o.NodeCount {
		return fmt.Errorf("--hosts has %d hosts, expected one for each of the %d nodes", len(o.Hosts), o.NodeCount)
	}
	return nil
}

// Write creates the keys, tokens and settings of every node, then the signed roster, so a
// directory with a roster is complete. It refuses a directory that holds any of them already.
func Write(options Options) error {
	if err := options.Validate(); err != nil {
		return err
	}
	paths := []string{GetRosterPath(options.Directory)}
	for index := range options.NodeCount {
		paths = append(paths, GetNodeDirectory(options.Directory, index))
	}
	if err := ceremony.CheckUnused(paths...); err != nil {
		return err
	}
	memberKeys, err := options.generateKeys()
	if err != nil {
		return err
	}
	roster, err := options.encodeRoster(memberKeys)
	if err != nil {
		return err
	}
	if err := textfile.CreateDirectory(options.Directory, textfile.PublicDirectoryMode); err != nil {
		return err
	}
	var writers errgroup.Group
	writers.SetLimit(writerCount)
	for index, keys := range memberKeys {
		writers.Go(func() error { return options.writeNode(index, keys) })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	return textfile.Create(GetRosterPath(options.Directory), roster, textfile.PublicMode)
}

func (o Options) generateKeys() ([]ceremony.Keys, error) {
	memberKeys := make([]ceremony.Keys, o.NodeCount)
	for index := range memberKeys {
		host := loopbackHost
		if len(o.Hosts) > 0 {
			host = o.Hosts[index]
		}
		keys, err := ceremony.GenerateKeys(FormatMemberName(index), fmt.Sprintf("Test Firm %d", index),
			formatAddress(host, o.BasePort+2*index))
		if err != nil {
			return nil, err
		}
		memberKeys[index] = keys
	}
	return memberKeys, nil
}

func (o Options) encodeRoster(memberKeys []ceremony.Keys) ([]byte, error) {
	members := make([]ceremony.Member, len(memberKeys))
	for index, keys := range memberKeys {
		members[index] = keys.Member
	}
	file, err := ceremony.CreateRoster(members, evidence.ComputeDefaultLimits(o.NodeCount))
	if err != nil {
		return nil, err
	}
	for _, keys := range memberKeys {
		if _, err := file.Sign(keys.IdentityKey); err != nil {
			return nil, err
		}
	}
	return file.Encode()
}

const configTemplate = `# Settings of %s, a member of a test cluster. Paths are relative to this file.
# Each key is also a flag of "quorate node", and the flag wins: data_dir is --data-dir.

roster_file = "../roster.json"
node_key_file = "node.key"
data_dir = "data"

peer_listen = %q
api_listen = %q
api_allow_plaintext = %t
token_file = "api-token"
read_token_file = "api-read-token"

# "quorate dev" serves NTP on this UDP port. Without it, the node refuses time and
# publishing until time_source names another NTP server, or "system" together with
# system_clock_error.
time_source = "ntp://%s"
time_poll_interval = %q
max_round_age = %q
max_drift_ppm = 200
`

func (o Options) writeNode(index int, keys ceremony.Keys) error {
	directory := GetNodeDirectory(o.Directory, index)
	if err := keys.Write(directory); err != nil {
		return err
	}
	listenHost, peerPort := loopbackHost, o.BasePort+2*index
	if len(o.Hosts) > 0 {
		listenHost = "0.0.0.0"
	}
	pollInterval, maxRoundAge := config.ComputeDefaultTiming(o.NodeCount)
	settings := fmt.Appendf(nil, configTemplate, FormatMemberName(index),
		formatAddress(listenHost, peerPort), formatAddress(listenHost, peerPort+1), listenHost != loopbackHost,
		formatAddress(loopbackHost, o.BasePort), pollInterval, maxRoundAge)
	ownSettings := maps.Clone(o.Settings)
	if url, isSet := ownSettings["archive_url"].(string); isSet {
		ownSettings["archive_url"] = url + "/" + FormatMemberName(index)
	}
	added, err := toml.Marshal(ownSettings)
	if archive, _ := o.Settings["archive_dir"].(string); err == nil && filepath.IsLocal(archive) {
		err = periodfile.MarkRoot(disk.OS, filepath.Join(directory, archive))
	}
	if err != nil {
		return err
	}
	return errors.Join(
		keyfile.CreateTokenFile(filepath.Join(directory, keyfile.TokenName)),
		keyfile.CreateTokenFile(filepath.Join(directory, keyfile.ReadTokenName)),
		textfile.Create(GetConfigPath(o.Directory, index), append(settings, added...), textfile.PublicMode),
	)
}

func formatAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
