package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
)

func TestEveryLinkOfTheManualHasATarget(t *testing.T) {
	if err := stageDocuments(os.DirFS("../.."), t.TempDir()); err != nil {
		t.Error(err)
	}
}

func TestLinksFollowTheirTargets(t *testing.T) {
	repository := fstest.MapFS{
		"README.md":      {Data: []byte("[a](docs/a.md#part) [b](https://example.com/x) `f[0](x)`")},
		"CHANGELOG.md":   {},
		"docs/a.md":      {Data: []byte("[b](../journal/b.md) ![c](images/c.png) [d](#part)")},
		"journal/b.md":   {Data: []byte("[a](../docs/a.md) [vectors](../vectors)")},
		"vectors/v.json": {Data: []byte("{}")},

		"docs/images/c.png": {Data: []byte("image")},
	}
	outputDirectory := t.TempDir()
	if err := stageDocuments(repository, outputDirectory); err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]string{
		"README.md":      "[a](a.md#part) [b](https://example.com/x) `f[0](x)`",
		"a.md":           "[b](journal/b.md) ![c](images/c.png) [d](#part)",
		"journal/b.md":   "[a](../a.md) [vectors](../vectors)",
		"images/c.png":   "image",
		"vectors/v.json": "{}",
	} {
		if actual, err := os.ReadFile(filepath.Join(outputDirectory, name)); string(actual) != expected {
			t.Errorf("%s is %q with error %v, expected %q", name, actual, err, expected)
		}
	}
	delete(repository, "journal/b.md")
	if err := stageDocuments(repository, t.TempDir()); err == nil || !strings.Contains(err.Error(), "docs/a.md links to ../journal/b.md") {
		t.Errorf("error is %v, expected one that names the broken link", err)
	}
}
