package config_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
)

// requiredSettings are the keys without a usable default in a localcluster directory.
const requiredSettings = "roster_file = '../roster.json'\ntime_source = 'ntp://time.example:123'\n"

// writeCluster returns the settings path of node-1 in a new cluster.
func writeCluster(t *testing.T, nodeCount int) string {
	t.Helper()
	directory := t.TempDir()
	if err := localcluster.Write(localcluster.Options{Directory: directory, NodeCount: nodeCount, BasePort: 7000}); err != nil {
		t.Fatal(err)
	}
	return localcluster.GetConfigPath(directory, 1)
}

func writeSettings(t *testing.T, path, text string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func loadNode(path string, arguments ...string) (*config.Node, error) {
	flags := pflag.NewFlagSet("node", pflag.ContinueOnError)
	config.AddNodeFlags(flags)
	if err := flags.Parse(arguments); err != nil {
		return nil, err
	}
	return config.LoadNode(path, flags)
}

func TestFlagsOverrideFile(t *testing.T) {
	path := writeCluster(t, 4)
	writeSettings(t, path, "\ufeff"+strings.ReplaceAll(requiredSettings+`
max_drift_ppm = 12.5
max_round_age = "3s"
ignore_archived_time = true
log_level = "debug"
peer_address = ["node-0=file:1", "node-2=file:2"]
`, "\n", "\r\n"))
	node, err := loadNode(path, "--max-round-age=4s", "--ignore-archived-time=false", "--log-level=warn", "--data-dir=elsewhere",
		"--peer-address=node-2=flag:2", "--peer-address=node-3=[::1]:3")
	if err != nil {
		t.Fatal(err)
	}
	actual := []any{
		node.Self, node.MaxDriftPPM, node.MaxRoundAge, node.IgnoreArchivedTime, node.LogLevel.String(),
		node.DataDirectory, node.TokenFile, node.PeerListen,
	}
	expected := []any{1, 12.5, 4 * time.Second, false, "WARN", "elsewhere", filepath.Join(filepath.Dir(path), "api-token"), ":7002"}
	if !slices.Equal(actual, expected) {
		t.Errorf("settings are %v, expected %v", actual, expected)
	}
	if expected := []string{"file:1", "127.0.0.1:7002", "flag:2", "[::1]:3"}; !slices.Equal(node.PeerAddresses, expected) {
		t.Errorf("peer addresses are %v, expected %v", node.PeerAddresses, expected)
	}
}

func TestTimingSuitsMemberCount(t *testing.T) {
	for nodeCount, expected := range map[int]time.Duration{100: 2 * time.Second, 101: 10 * time.Second} {
		path := writeCluster(t, nodeCount)
		for range 2 { // The values that init writes, then the defaults.
			if node, err := config.LoadNode(path, nil); err != nil || node.MaxRoundAge != expected {
				t.Errorf("%d nodes: settings are %+v with error %v, expected max_round_age %s", nodeCount, node, err, expected)
			}
			writeSettings(t, path, requiredSettings)
		}
	}
}

func TestOnlySingleMemberRefusesLongPollInterval(t *testing.T) {
	directory := t.TempDir()
	if err := localcluster.Write(localcluster.Options{Directory: directory, NodeCount: 1, BasePort: 7000}); err != nil {
		t.Fatal(err)
	}
	path := localcluster.GetConfigPath(directory, 0)
	const expected = "time_poll_interval is 3s, expected at most 2s in a group of one member"
	if _, err := loadNode(path, "--time-poll-interval=3s"); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
	for path, flag := range map[string]string{path: "--time-poll-interval=2s", writeCluster(t, 2): "--time-poll-interval=3s"} {
		if _, err := loadNode(path, flag); err != nil {
			t.Errorf("%s: error is %v, expected none", flag, err)
		}
	}
}

func TestInvalidSettingsNameKeyAndValue(t *testing.T) {
	path := writeCluster(t, 4)
	for setting, expected := range map[string]string{
		`datadir = "x"`:                  `unknown key "datadir", expected one of: api_allow_plaintext, api_listen,`,
		`data-dir = "x"`:                 `unknown key "data-dir"`,
		"[time]\nsource = 1":             `unknown key "time"`,
		`time_source = "system"`:         `line 3, "time_source = \"system\""`,
		`max_round_age = 2s`:             `line 3, "max_round_age = 2s"`,
		`max_round_age = 2`:              `max_round_age is 2, expected a duration with a unit`,
		`max_round_age = "2"`:            `max_round_age is "2", expected a duration with a unit`,
		`max_round_age = "0s"`:           `max_round_age is 0s, expected 100ms to`,
		`time_poll_interval = "-1s"`:     `time_poll_interval is -1s`,
		`max_drift_ppm = "200"`:          `max_drift_ppm is "200", expected a number`,
		`max_drift_ppm = nan`:            `max_drift_ppm is NaN`,
		`max_drift_ppm = 100001`:         `max_drift_ppm is 100001`,
		`max_drift_ppm = -5`:             `max_drift_ppm is -5`,
		`catch_up_limit = -1`:            `catch_up_limit is -1, expected a whole number`,
		`archive_dir = "data/old"`:       `expected a directory outside data_dir`,
		`archive_dir = "data"`:           `expected a directory outside data_dir`,
		`archive_period = "0s"`:          `archive_period is 0s, expected 1s to`,
		`local_retention = "720h"`:       `local_retention is 720h0m0s without archive_dir`,
		`local_retention = "-1h"`:        `local_retention is -1h0m0s, expected at least 1s`,
		`data_dir = ""`:                  `data_dir is ""`,
		`data_dir = ["a"]`:               `data_dir is an array, expected a string`,
		`api_listen = "7001"`:            `api_listen is "7001", expected HOST:PORT`,
		`peer_listen = "host:70000"`:     `peer_listen is "host:70000"`,
		`peer_address = "node-2"`:        `peer_address is "node-2", expected NAME=HOST:PORT`,
		`log_level = "verbose"`:          `log_level is "verbose"`,
		`archive_dir = "s3://bucket/x"`:  `archive_dir begins with "s3:/" like a URL`,
		`token_file = "file:///etc/t"`:   `token_file begins with "file:/"`,
		`--data-dir=nas:/quorate`:        `data_dir begins with "nas:/"`,
		`log_format = "xml"`:             `log_format is "xml"`,
		`node_key_file = "identity.key"`: `identity.key is the identity key of node-1`,
		`read_token_file = "api-token"`:  `shares a token with token_file`,
		`tls_key_file = "node.key"`:      `tls_certificate_file is ""`,
		`--time-source=ntp://host`:       `time_source is "ntp://host"`,
		`--time-source=system`:           `system_clock_error is not set`,
		`--system-clock-error=-1ms`:      `system_clock_error is -1ms`,
	} {
		var arguments []string
		text := requiredSettings
		if strings.HasPrefix(setting, "--") {
			arguments = append(arguments, setting)
		} else {
			text += setting
		}
		writeSettings(t, path, text)
		if _, err := loadNode(path, arguments...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %s is %v, expected %s", setting, err, expected)
		}
	}
}

func TestPlaintextAPIIsLimitedToLoopback(t *testing.T) {
	path := writeCluster(t, 4)
	for address, isLoopback := range map[string]bool{
		"127.0.0.2:1": true, "[::1]:1": true, "LocalHost:1": true,
		"0.0.0.0:1": false, ":1": false, "[::]:1": false, "192.0.2.1:1": false, "node.example:1": false,
	} {
		if _, err := loadNode(path, "--api-listen", address); isLoopback != (err == nil) ||
			(err != nil && !strings.Contains(err.Error(), "api_allow_plaintext")) {
			t.Errorf("api_listen %s has the error %v, expected validity %t", address, err, isLoopback)
		}
		if _, err := loadNode(path, "--api-listen", address, "--api-allow-plaintext"); err != nil {
			t.Errorf("api_listen %s with api_allow_plaintext has the error %v", address, err)
		}
	}
}

func TestSystemSourceNeedsPositiveClockError(t *testing.T) {
	path := writeCluster(t, 4)
	for clockError, isValid := range map[string]bool{"0s": false, "1ns": true} {
		if _, err := loadNode(path, "--time-source=system", "--system-clock-error="+clockError); isValid != (err == nil) {
			t.Errorf("system_clock_error %s has the error %v, expected validity %t", clockError, err, isValid)
		}
	}
}

func TestLoadClient(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "config.toml")
	for text, expected := range map[string]config.Client{
		"":                            {URL: "http://127.0.0.1:7001"},
		"api_listen = '0.0.0.0:8000'": {URL: "http://127.0.0.1:8000"},
		"api_listen = '[::1]:8000'\ntls_certificate_file = '/api.pem'": {
			URL: "https://[::1]:8000", CAFile: "/api.pem",
		},
		"api_url = 'https://node.example'\ntls_certificate_file = 'a'\ntls_ca_file = '/ca.pem'": {
			URL: "https://node.example", CAFile: "/ca.pem",
		},
	} {
		expected.TokenFile = filepath.Join(directory, "api-token")
		writeSettings(t, path, text)
		if client, err := config.LoadClient(path); err != nil || client != expected {
			t.Errorf("client for %q is %+v with error %v, expected %+v", text, client, err, expected)
		}
	}
}

func TestEverySettingIsDocumented(t *testing.T) {
	manual, err := os.ReadFile("../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	flags := pflag.NewFlagSet("node", pflag.ContinueOnError)
	config.AddNodeFlags(flags)
	flags.VisitAll(func(flag *pflag.Flag) {
		if row := "| `" + strings.ReplaceAll(flag.Name, "-", "_") + "` |"; !strings.Contains(string(manual), row) {
			t.Errorf("docs/configuration.md has no row %s", row)
		}
	})
}

// runuser keeps the working directory of root, which the service account cannot read. A deleted directory fails in the same call.
func TestAbsolutePathsNeedNoWorkingDirectory(t *testing.T) {
	path, workingDirectory := writeCluster(t, 4), t.TempDir()
	writeSettings(t, path, requiredSettings)
	t.Chdir(workingDirectory)
	if err := os.Remove(workingDirectory); err != nil {
		t.Fatal(err)
	}
	if _, err := loadNode(path); err != nil {
		t.Errorf("LoadNode has the error %v, expected none", err)
	}
}
