package keyfile_test

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/keyfile"
)

func TestKeyMayHaveAnACLOnlyForThisUser(t *testing.T) {
	if _, err := exec.LookPath("setfacl"); err != nil {
		t.Skip("setfacl is not on PATH")
	}
	credential := fmt.Sprintf("u::r,u:%d:r", os.Geteuid()) // systemd's LoadCredential= sets this.
	for _, extra := range []string{"", ",g::r", ",o::r", ",g:54321:r", ",u:54321:r"} {
		path := writeFile(t, exampleKey)
		if output, err := exec.Command("setfacl", "-m", credential+extra, path).CombinedOutput(); err != nil {
			t.Fatalf("setfacl: %v: %s", err, output)
		}
		if _, err := keyfile.ReadKey(path); (err == nil) != (extra == "") {
			t.Errorf("ACL %s: error is %v, expected none only for %s", credential+extra, err, credential)
		}
	}
}
