package main

import (
	"cmp"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/pelletier/go-toml/v2"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/checker"
)

var runsSeededDefects = flag.Bool("seeded-defects", false,
	"build one product for each seeded defect, and require that the harness catches it")

// defect is an element of testdata/defects.toml.
type defect struct {
	Name, Scenario string
	Rule           checker.Rule
	Patches        []struct{ Path, Original, Replacement string } `toml:"patch"`
}

func readDefects(t *testing.T) []defect {
	t.Helper()
	var file struct {
		Defects []defect `toml:"defect"`
	}
	data, err := os.ReadFile("testdata/defects.toml")
	if err := errors.Join(err, toml.Unmarshal(data, &file)); err != nil || len(file.Defects) == 0 {
		t.Fatalf("read %d defects with error %v", len(file.Defects), err)
	}
	return file.Defects
}

// applyPatches returns the patched sources by absolute path.
func (d defect) applyPatches(t *testing.T) map[string]string {
	t.Helper()
	sources := map[string]string{}
	for _, patch := range d.Patches {
		path, pathErr := filepath.Abs(filepath.Join("..", "..", patch.Path))
		data, err := os.ReadFile(path)
		source := cmp.Or(sources[path], string(data))
		if count := strings.Count(source, patch.Original); count != 1 {
			t.Fatalf("%s has %d occurrences of %q (error %v), expected 1: update %q in testdata/defects.toml",
				patch.Path, count, patch.Original, errors.Join(pathErr, err), d.Name)
		}
		sources[path] = strings.Replace(source, patch.Original, patch.Replacement, 1)
	}
	return sources
}

// buildBinary builds quorate-harness, with the daemon in it, from the patched sources.
func (d defect) buildBinary(t *testing.T) string {
	t.Helper()
	writeFile := func(content []byte) string {
		path := filepath.Join(t.TempDir(), "overlay")
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	replacements := map[string]string{}
	for path, source := range d.applyPatches(t) {
		replacements[path] = writeFile([]byte(source))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	binaryPath := filepath.Join(t.TempDir(), "harness")
	build := exec.CommandContext(t.Context(), "go", "build", "-overlay", writeFile(overlay), "-o", binaryPath, ".")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return binaryPath
}

func TestSeededDefectsApply(t *testing.T) {
	for _, seeded := range readDefects(t) {
		seeded.applyPatches(t)
	}
}

func TestSeededDefectsAreCaught(t *testing.T) {
	if !*runsSeededDefects {
		t.Skip("builds the product once for each defect: set -seeded-defects")
	}
	hasControlRun := map[string]bool{}
	for _, seeded := range readDefects(t) {
		scenarioPath := "testdata/defects/" + seeded.Scenario + ".toml"
		if !hasControlRun[scenarioPath] {
			hasControlRun[scenarioPath] = true
			t.Run("no defect: "+seeded.Scenario, func(t *testing.T) {
				t.Parallel()
				startHarness(t, "run", scenarioPath, "--dir", t.TempDir()).waitForExit(t, 0)
			})
		}
		t.Run(seeded.Name, func(t *testing.T) {
			t.Parallel()
			process := startBinary(t, seeded.buildBinary(t), "run", scenarioPath, "--json", "--dir", t.TempDir())
			violations := process.waitForExit(t, exitCodeViolation).parseResult(t).Violations
			index := slices.IndexFunc(violations, func(violation checker.Violation) bool { return violation.Rule == seeded.Rule })
			if index < 0 {
				t.Fatalf("violations are %+v, expected the rule %q among them", violations, seeded.Rule)
			}
			t.Logf("%d failures, first: %s", violations[index].Count, violations[index].Examples[0])
		})
	}
}
