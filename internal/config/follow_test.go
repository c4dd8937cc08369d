package config_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestFollowerNeedsNoKeyAndNoTimeSource(t *testing.T) {
	path := writeCluster(t, 4)
	if err := os.Remove(filepath.Join(filepath.Dir(path), "node.key")); err != nil {
		t.Fatal(err)
	}
	for settings, expectedError := range map[string]string{
		`follow = ["https://a.example:7001/=../node-0/api-token"]`:                  "",
		`follow = ["http://a.example=api-token"]` + "\nstandby_for = 'node-2'":      "",
		`follow = ["http://a.example=api-token"]` + "\nstandby_for = 'node-9'":      `standby_for has "node-9"`,
		`follow = ["http://a.example=api-token"]` + "\nfollow_ca_file = 'none.pem'": "follow_ca_file",
		`follow = ["http://a.example=api-token", "a.example:7001=api-token"]`:       "item 2 of follow",
		`follow = ["http://user:secret@a.example=api-token"]`:                       "item 1 of follow",
		`follow = ["http://a.example"]`:                                             "expected URL=TOKEN_FILE",
		`follow = ["http://a.example=missing"]`:                                     "token of http://a.example",
		`follow = ["http://a.example=../roster.json"]`:                              "chmod 600",
		`follow = []`: "node_key_file",
	} {
		writeSettings(t, path, "roster_file = '../roster.json'\n"+settings)
		_, err := loadNode(path)
		text := fmt.Sprint(err)
		if (err == nil) != (expectedError == "") || !strings.Contains(text, expectedError) || strings.Contains(text, "secret") {
			t.Errorf("%s: error is %v, expected %q", settings, err, expectedError)
		}
	}
}
