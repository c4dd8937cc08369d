package packaging_test

import (
	"os"
	"strings"
	"testing"
)

// By systemd.exec(5), only the prefix "-" lets a unit start while a path of ReadWritePaths= does not exist.
func TestDocumentedUnitStartsWithoutTheArchiveVolume(t *testing.T) {
	const expected = "ReadWritePaths=-/mnt/archive/quorate"
	for _, path := range []string{"quorate.service", "config.toml", "../docs/operations.md"} {
		if text, err := os.ReadFile(path); err != nil || !strings.Contains(string(text), expected) {
			t.Errorf("%s lacks %q (read error: %v)", path, expected, err)
		}
	}
}

func TestUnitLetsTheNodeCopyItsRosters(t *testing.T) {
	const expected = "\nReadWritePaths=-/etc/quorate/adopted\n"
	if text, err := os.ReadFile("quorate.service"); err != nil || !strings.Contains(string(text), expected) {
		t.Errorf("quorate.service lacks %q (read error: %v)", expected, err)
	}
}
