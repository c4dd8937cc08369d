// Package config loads the settings of a node, and of a client of that node, from a TOML file
// and command-line flags. Every setting is declared once, as a flag; data_dir is --data-dir.
package config

import (
	"log/slog"
	"time"

	"github.com/spf13/pflag"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/objectstore"
	"github.com/hillcrest-clearing/quorate/internal/timesource"
)

// RosterName is the default file name of the roster.
const RosterName = "roster.json"

// Settings are the values of the file and the flags. Paths are usable from the working directory.
type Settings struct {
	DataDirectory, RosterFile, NodeKeyFile string
	// UpgradeDirectory has the staged binaries. The node only reads it.
	UpgradeDirectory string

	// ArchiveDirectory is empty if closed periods are not copied, and LocalRetention is 0 if nothing is removed.
	// With archive_url, ArchiveDirectory is a path in the result of OpenArchiveFS, which is otherwise nil.
	ArchiveDirectory              string
	OpenArchiveFS                 func() disk.ArchiveFS
	archiveBucket                 objectstore.Settings
	ArchivePeriod, LocalRetention time.Duration
	// CatchUpLimit is 0 if an empty node never starts from a checkpoint.
	CatchUpLimit   uint64
	FetchesHistory bool
	// RestoreWithout has the names of the members for whose backups a restored group does not wait.
	RestoreWithout []string
	// RestoreTrusted has those whose backups count without a proof, although retired keys can sign their links.
	RestoreTrusted []string

	// Follow has URL=TOKEN_FILE items, and is empty for a member's node. StandbyFor is empty or a member's name.
	Follow                   []string
	FollowCAFile, StandbyFor string

	PeerListen string
	// PeerOverrides are NAME=HOST:PORT items. The last one for a name applies.
	PeerOverrides []string

	APIListen, TokenFile string
	// ReadTokenFile is empty if there are no read-only tokens.
	ReadTokenFile string
	// TLSCertificateFile and TLSKeyFile are both set or both empty.
	TLSCertificateFile, TLSKeyFile string
	// AllowsPlaintextAPI permits an APIListen other than loopback without TLS.
	AllowsPlaintextAPI bool

	TimeSource, NTSCAFile, HostClockDevice          string
	TimePollInterval, MaxRoundAge, SystemClockError time.Duration
	MaxDriftPPM                                     float64
	IgnoreArchivedTime                              bool
	PHCTimescale                                    string
	PHCError                                        time.Duration
	// TimeFile is empty if the time is not published in shared memory.
	TimeFile string

	LogLevel slog.Level
	// LogFormat is "text" or "json".
	LogFormat string

	// apiURL and tlsCAFile affect only clients.
	apiURL, tlsCAFile string
}

// pathAnnotation marks the flags whose relative values in a file resolve against that file.
const pathAnnotation = "path"

// AddNodeFlags declares one flag per node setting, for LoadNode.
func AddNodeFlags(flags *pflag.FlagSet) { new(Settings).bindNodeFlags(flags) }

func (s *Settings) bindNodeFlags(flags *pflag.FlagSet) {
	bindPath(flags, &s.DataDirectory, "data-dir", "data", "`directory` of all mutable state")
	bindPath(flags, &s.RosterFile, "roster-file", RosterName, "fully signed roster `file`")
	bindPath(flags, &s.NodeKeyFile, "node-key-file", keyfile.NodeKeyName, "`file` with this member's private node key")
	bindPath(flags, &s.UpgradeDirectory, "upgrade-dir", "upgrade", "`directory` of the staged binaries, which the node only reads")

	bindPath(flags, &s.ArchiveDirectory, "archive-dir", "", "`directory` that receives a verified copy of each closed period")
	flags.StringVar(&s.archiveBucket.URL, "archive-url", "", "`s3://BUCKET/PREFIX` of an S3-compatible store, in place of archive-dir")
	BindBucketFlags(flags, &s.archiveBucket)
	flags.DurationVar(&s.ArchivePeriod, "archive-period", time.Hour, "length of a period")
	flags.DurationVar(
		&s.LocalRetention,
		"local-retention",
		0,
		"remove copied bulletins of this age from the data directory (default never)",
	)
	flags.Uint64Var(&s.CatchUpLimit, "catch-up-limit", 200_000,
		"an empty node starts from a checkpoint if the history has more `bulletins`; 0 is never")
	flags.BoolVar(&s.FetchesHistory, "fetch-history", true, "after a start from a checkpoint, fetch the older bulletins in the background")
	flags.StringArrayVar(&s.RestoreWithout, "restore-without", nil,
		"after the loss of most disks, do not wait for the backup of `MEMBER`: what only it has is lost (repeatable)")
	flags.StringArrayVar(&s.RestoreTrusted, "restore-trusted", nil,
		"in a restore, take links that retired keys can sign from the backup of `MEMBER` alone (repeatable)")
	flags.String("restore-from", "", "ignored: a restored group passes a gap between its backups without naming a `MEMBER`")

	flags.StringArrayVar(&s.Follow, "follow", nil, "`URL=TOKEN_FILE`: run without a key, as a follower of that node (repeatable)")
	bindPath(flags, &s.FollowCAFile, "follow-ca-file", "", "PEM `file` of the certificates to trust for follow (default: the host's)")
	flags.StringVar(&s.StandbyFor, "standby-for", "", "with follow: keep the data directory ready for a start with the key of `MEMBER`")

	flags.StringVar(&s.PeerListen, "peer-listen", "", "`HOST:PORT` for peer connections (default: the roster's port, on all interfaces)")
	flags.StringArrayVar(&s.PeerOverrides, "peer-address", nil,
		"`NAME=HOST:PORT`: dial that member here, not at its roster address (repeatable)")

	flags.StringVar(&s.APIListen, "api-listen", "127.0.0.1:7001", "`HOST:PORT` of the HTTP API")
	bindPath(flags, &s.TokenFile, "token-file", keyfile.TokenName, "`file` of tokens that may read and publish")
	bindPath(flags, &s.ReadTokenFile, "read-token-file", "", "`file` of tokens that may only read")
	bindPath(flags, &s.TLSCertificateFile, "tls-certificate-file", "", "PEM certificate `file`: serve the API over HTTPS")
	bindPath(flags, &s.TLSKeyFile, "tls-key-file", "", "PEM private key `file` of the certificate")
	flags.BoolVar(&s.AllowsPlaintextAPI, "api-allow-plaintext", false, "serve the API without TLS on an address other than loopback")

	flags.StringVar(&s.TimeSource, "time-source", "",
		"`source` of time: nts://HOST[:PORT], ntp://HOST:PORT, phc://DEVICE, or system for the host clock")
	flags.StringVar(&s.PHCTimescale, "phc-timescale", "", "`timescale` of a phc:// source, tai or utc; required with it")
	flags.DurationVar(&s.PHCError, "phc-error", 0, "error bound of a phc:// source; required with it")
	bindPath(flags, &s.TimeFile, "time-file", "", "`file` in which programs on this machine read the time without a request")
	bindPath(flags, &s.NTSCAFile, "nts-ca-file", "", "PEM `file` of the certificates to trust for an nts:// source (default: the host's)")
	bindPath(flags, &s.HostClockDevice, "host-clock-device", "", "PTP `device` with the hypervisor's UTC, which reveals a freeze")
	flags.DurationVar(&s.SystemClockError, "system-clock-error", 0,
		"error bound added to the kernel's maxerror; required with the source system")
	flags.DurationVar(&s.TimePollInterval, "time-poll-interval", 0, "how often the source is read (default 250ms, above 100 members 1s)")
	flags.DurationVar(&s.MaxRoundAge, "max-round-age", 0,
		"refuse time once the newest round may be older (default 2s, above 100 members 10s)")
	flags.Float64Var(&s.MaxDriftPPM, "max-drift-ppm", 200, "bound on the local counter's rate error, in parts per million")
	flags.BoolVar(&s.IgnoreArchivedTime, "ignore-archived-time", false,
		"accept rounds earlier than archived stamps; only for an archive whose times are wrong")

	flags.TextVar(&s.LogLevel, "log-level", slog.LevelInfo, "lowest `level` logged: debug, info, warn or error")
	flags.StringVar(&s.LogFormat, "log-format", "text", "log `format`: text or json")
}

// BindBucketFlags declares the flags of all fields of settings but URL.
func BindBucketFlags(flags *pflag.FlagSet, settings *objectstore.Settings) {
	flags.StringVar(&settings.Endpoint, "archive-endpoint", "", "`URL` of the S3-compatible store; required with an s3:// archive")
	flags.StringVar(&settings.Region, "archive-region", "", "`region` of the bucket (default: that of the endpoint, or the store's answer)")
	bindPath(flags, &settings.CredentialsFile, "archive-credentials-file", "",
		"`file` with aws_access_key_id and aws_secret_access_key; required with an s3:// archive")
}

func (s *Settings) bindClientFlags(flags *pflag.FlagSet) {
	flags.StringVar(&s.apiURL, "api-url", "", "")
	bindPath(flags, &s.tlsCAFile, "tls-ca-file", "", "")
}

func bindPath(flags *pflag.FlagSet, destination *string, name, defaultPath, usage string) {
	flags.StringVar(destination, name, defaultPath, usage)
	flags.Lookup(name).Annotations = map[string][]string{pathAnnotation: nil}
}

// GetSourceSettings returns the settings of the time source.
func (s *Settings) GetSourceSettings() timesource.Settings {
	return timesource.Settings{
		Address: s.TimeSource, SystemClockError: s.SystemClockError, CAFile: s.NTSCAFile,
		PHCTimescale: s.PHCTimescale, PHCError: s.PHCError,
	}
}

// ComputeDefaultTiming returns the time_poll_interval and max_round_age that suit memberCount members.
func ComputeDefaultTiming(memberCount int) (pollInterval, maxRoundAge time.Duration) {
	if memberCount > evidence.MaxSmallGroupSize {
		return time.Second, 10 * time.Second
	}
	return 250 * time.Millisecond, 2 * time.Second
}
