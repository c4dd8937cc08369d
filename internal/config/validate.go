package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/objectstore"
)

// validateNode reports all invalid settings of a member, one a line.
func (l *loader) validateNode() error {
	errs := []error{
		validateListenAddress("peer_listen", l.PeerListen),
		l.GetSourceSettings().Validate(),
		validateDuration("system_clock_error", l.SystemClockError, 0, time.Minute),
		validateDuration("phc_error", l.PHCError, 0, time.Minute),
		validateDuration("time_poll_interval", l.TimePollInterval, time.Millisecond, time.Hour),
		validateDuration("max_round_age", l.MaxRoundAge, 100*time.Millisecond, time.Hour),
	}
	if isInRange := l.MaxDriftPPM > 0 && l.MaxDriftPPM <= clock.MaxDriftPPM; !isInRange { // NaN is not in range.
		errs = append(errs, fmt.Errorf("max_drift_ppm is %s, expected more than 0 and at most %d",
			strconv.FormatFloat(l.MaxDriftPPM, 'f', -1, 64), clock.MaxDriftPPM))
	}
	return errors.Join(append(errs, l.validateCommon())...)
}

// validateCommon is validateNode for the settings that a follower uses too.
func (l *loader) validateCommon() error {
	_, _, tokenError := keyfile.ReadNodeTokens(l.TokenFile, l.ReadTokenFile)
	errs := []error{validateListenAddress("api_listen", l.APIListen), tokenError, l.validateTLS(), l.validateRetention()}
	if l.DataDirectory == "" {
		errs = append(errs, errors.New(`data_dir is "", expected a directory`))
	}
	if l.LogFormat != "text" && l.LogFormat != "json" {
		errs = append(errs, fmt.Errorf(`log_format is %q, expected "text" or "json"`, l.LogFormat))
	}
	return errors.Join(errs...)
}

// maxSingleMemberPollInterval bounds the wait for the next poll, which is a single member's only freeze check.
const maxSingleMemberPollInterval = 2 * time.Second

func (n *Node) validatePollInterval() error {
	if n.Roster.GetMemberCount() == 1 && n.TimePollInterval > maxSingleMemberPollInterval {
		return fmt.Errorf("time_poll_interval is %s, expected at most %s in a group of one member, "+
			"whose status and publishes wait for the next poll", n.TimePollInterval, maxSingleMemberPollInterval)
	}
	return nil
}

// resolveArchiveURL sets ArchiveDirectory and OpenArchiveFS if there is an archive_url.
func (l *loader) resolveArchiveURL() error {
	switch {
	case l.archiveBucket == objectstore.Settings{}:
		return nil
	case l.archiveBucket.URL == "":
		return errors.New("archive_endpoint, archive_region or archive_credentials_file is set without archive_url, expected both")
	case l.ArchiveDirectory != "":
		return errors.New("archive_dir and archive_url are both set, expected one of them")
	}
	bucket, err := objectstore.NewBucket(l.archiveBucket)
	if err == nil {
		l.ArchiveDirectory, l.OpenArchiveFS = l.archiveBucket.GetRoot(), bucket.OpenFS
	}
	return err
}

func (l *loader) validateRetention() error {
	if err := l.resolveArchiveURL(); err != nil {
		return err
	}
	dataPath, dataError := filepath.Abs(l.DataDirectory)
	archivePath, archiveError := dataPath, error(nil)
	if l.ArchiveDirectory != "" && l.OpenArchiveFS == nil { // Otherwise Abs would read the working directory, which may be private.
		archivePath, archiveError = filepath.Abs(l.ArchiveDirectory)
	}
	relativePath, _ := filepath.Rel(dataPath, archivePath) // Both are absolute.
	switch {
	case l.LocalRetention != 0 && l.LocalRetention < time.Second:
		return fmt.Errorf(`local_retention is %s, expected at least 1s, or "0s" to remove nothing`, l.LocalRetention)
	case l.ArchiveDirectory == "" && l.LocalRetention != 0:
		return fmt.Errorf("local_retention is %s without archive_dir, expected both: only copied bulletins are removed", l.LocalRetention)
	case l.ArchiveDirectory != "" && l.OpenArchiveFS == nil && filepath.IsLocal(relativePath):
		return fmt.Errorf(
			"archive_dir is %q, expected a directory outside data_dir, which a wipe or a restore replaces",
			l.ArchiveDirectory,
		)
	}
	return errors.Join(dataError, archiveError, validateDuration("archive_period", l.ArchivePeriod, time.Second, 366*24*time.Hour))
}

func validateListenAddress(key, address string) error {
	_, port, splitErr := net.SplitHostPort(address)
	if _, err := strconv.ParseUint(port, 10, 16); splitErr != nil || err != nil {
		return fmt.Errorf("%s is %q, expected HOST:PORT with a port up to 65535", key, address)
	}
	return nil
}

func validateDuration(key string, value, minimum, maximum time.Duration) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %s, expected %s to %s", key, value, minimum, maximum)
	}
	return nil
}

func (l *loader) validateTLS() error {
	if l.TLSCertificateFile == "" && l.TLSKeyFile == "" {
		return l.validatePlaintextAddress()
	}
	if l.TLSCertificateFile == "" || l.TLSKeyFile == "" {
		return fmt.Errorf("tls_certificate_file is %q and tls_key_file is %q, expected both or neither", l.TLSCertificateFile, l.TLSKeyFile)
	}
	if err := keyfile.CheckPrivate(l.TLSKeyFile); err != nil {
		return fmt.Errorf("tls_key_file: %w", err)
	}
	if _, err := tls.LoadX509KeyPair(l.TLSCertificateFile, l.TLSKeyFile); err != nil {
		return fmt.Errorf("tls_certificate_file %s with tls_key_file %s: %w", l.TLSCertificateFile, l.TLSKeyFile, err)
	}
	return nil
}

// validatePlaintextAddress refuses an api_listen that other hosts can reach, unless api_allow_plaintext is set.
func (l *loader) validatePlaintextAddress() error {
	host, _, err := net.SplitHostPort(l.APIListen) // validateListenAddress reports the error.
	if err != nil || l.AllowsPlaintextAPI || strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback() {
		return nil
	}
	return fmt.Errorf("api_listen is %q without TLS, expected a loopback address, since tokens and bulletins would travel in clear: "+
		"set tls_certificate_file and tls_key_file, or api_allow_plaintext = true on a network that you trust", l.APIListen)
}
