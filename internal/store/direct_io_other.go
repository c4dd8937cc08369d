//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// setDirectIO does nothing: the log uses the page cache on this system.
func setDirectIO(vfs.File, bool) {}
