package config_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/config"
)

func TestUpgradeSettingsAreFoundInTheFilesOfALaterRelease(t *testing.T) {
	directory := t.TempDir()
	for name, text := range map[string]string{
		"config.toml": "data_dir = '.'\nroster_file = 'first.json'\nlater_key = 1\nlog_level = 'later'\n",
		"first.json":  `{"protocol": 6, "predecessors": [{"protocol": 9}]}`,
		"roster.json": `{"format_version": 99, "later_term": true, "protocol": 7}`,
	} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	actual, protocol, err := config.LoadUpgradeSettings(filepath.Join(directory, "config.toml"), nil)
	if expected := filepath.Join(directory, "upgrade"); actual != expected || protocol != 7 || err != nil {
		t.Errorf("the result is %q and %d with the error %v, expected %q and 7", actual, protocol, err, expected)
	}
}
