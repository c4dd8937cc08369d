// Package version identifies the running program's release.
package version

import "runtime/debug"

// GetRelease returns the module version, which the Go toolchain derives from the git tag or commit.
func GetRelease() string {
	if info, found := debug.ReadBuildInfo(); found {
		return info.Main.Version
	}
	return "(unknown)"
}
