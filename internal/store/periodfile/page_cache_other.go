//go:build !linux

package periodfile

import "github.com/cockroachdb/pebble/v2/vfs"

func dropCachedPages(vfs.File) {}
