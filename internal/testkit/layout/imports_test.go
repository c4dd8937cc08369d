// Package layout tests the direction of the imports between the product's packages.
package layout

import (
	"go/build"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const modulePrefix, moduleRoot = "github.com/hillcrest-clearing/quorate/", "../../.."

// leaves may be imported by any package, and import only each other.
var leaves = strings.Fields(`evidence codec merkle ed25519x8 jsonlimit jsonline counter disk durable health linkorder nodeerror
	offload ratelimit rawio releasetime terminal textfile timeslice wait wire broadcast/chain`)

// allowedImports restricts its packages, beside the leaves.
var allowedImports = map[string]string{
	"client": "attestation chainproof timefile upstream", "attestation": "", "chainproof": "", "upstream": "attestation chainproof",
	"clock": "", "addressbook": "",
	"timefile": "clock", "store/framing": "", "store/periodfile": "",
	"store/superblock": "store/framing", "store/wal": "store/framing", "store/index": "store/framing",

	"store":    "store/framing store/index store/periodfile store/superblock store/wal",
	"history":  "store",
	"publish":  "broadcast broadcast/sender history",
	"reconfig": "config epoch history staging store store/superblock version",
}

// allowedImporters restricts the users of the packages that connect all others.
var allowedImporters = map[string]string{"node": "api daemon cmd/quorate", "api": "daemon cmd/quorate", "daemon": "cmd/quorate"}

// collectImports adds the package at path and its dependencies in this module to imports. Names omit "internal/".
func collectImports(t *testing.T, path string, imports map[string][]string) (name string) {
	t.Helper()
	if name = strings.TrimPrefix(path, "internal/"); imports[name] != nil {
		return name
	}
	loaded, err := build.ImportDir(filepath.Join(moduleRoot, path), 0)
	if err != nil {
		t.Fatal(err)
	}
	imports[name] = []string{}
	for _, imported := range loaded.Imports {
		if importedPath, isInModule := strings.CutPrefix(imported, modulePrefix); isInModule {
			imports[name] = append(imports[name], collectImports(t, importedPath, imports))
		}
	}
	return name
}

func isImportAllowed(importer, imported string) bool {
	if importers, isRestricted := allowedImporters[imported]; isRestricted {
		return slices.Contains(strings.Fields(importers), importer)
	}
	if allowed, isRestricted := allowedImports[importer]; isRestricted || slices.Contains(leaves, importer) {
		return slices.Contains(slices.Concat(leaves, strings.Fields(allowed)), imported)
	}
	return !strings.HasPrefix(imported, "testkit/") && !strings.HasSuffix(imported, "test")
}

func TestImportsFollowTheLayout(t *testing.T) {
	imports := map[string][]string{}
	collectImports(t, "cmd/quorate", imports)
	for name := range allowedImports {
		if imports[name] == nil {
			t.Errorf("allowedImports names %s, which the product does not link", name)
		}
	}
	for importer, names := range imports {
		for _, imported := range names {
			if !isImportAllowed(importer, imported) {
				t.Errorf("%s imports %s, which the layout forbids", importer, imported)
			}
		}
	}
}
