package main

import (
	"os"
	"strings"
	"testing"
)

func TestCheckFindsEachUnwritablePath(t *testing.T) {
	t.Parallel()
	check := "quorate node --config c/node-0/config.toml --archive-dir archive --check"
	if os.Geteuid() == 0 {
		check = "setpriv --bounding-set -all --inh-caps -all " + check
	}
	for _, path := range []string{"c/node-0/data/synclog", "c/node-0/data/epoch-2/checkpoints", "archive/epoch-1-0/000000"} {
		output := runFeedScript(t, t.TempDir(), strings.Join([]string{
			"quorate init --nodes 1 --dir c", "quorate archive init archive",
			"mkdir -p " + path, "chmod 500 " + path, "! " + check + " 2>&1",
		}, " && "))
		if !strings.Contains(output, "cannot write "+path) {
			t.Errorf("the output is %q, expected that it names %s", output, path)
		}
	}
}
