package packaging_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// Shell functions replace each command that changes the host, and the paths are below a temporary directory.
func TestInstallCreatesTheDataDirectoryOfTheServiceAccount(t *testing.T) {
	script, err := os.ReadFile("postinst")
	if err != nil {
		t.Fatal(err)
	}
	var stubs strings.Builder
	for _, name := range []string{"getent", "useradd", "quorate", "chown", "systemctl", "install"} {
		stubs.WriteString(name + "() { echo " + name + " \"$@\"; }\n")
	}
	root := t.TempDir()
	text := stubs.String() + strings.NewReplacer("/var/", root+"/var/", "/etc/", root+"/etc/").Replace(string(script))
	output, err := exec.CommandContext(t.Context(), "sh", "-c", text, "postinst", "configure").CombinedOutput()
	for _, directory := range []string{"/var/lib/quorate", "/etc/quorate/adopted"} {
		expected := "install -d -m 700 -o quorate -g quorate " + root + directory + "\n"
		if err != nil || !strings.Contains(string(output), expected) {
			t.Errorf("postinst ended with %v after %q, expected %q", err, output, expected)
		}
	}
}
