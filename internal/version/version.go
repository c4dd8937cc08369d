// Package version identifies the running program's release and peer protocol.
package version

import (
	"runtime/debug"
	"strconv"
)

// protocol is a string so that the linker's -X can set it, which gives tests a build of a later protocol.
var protocol = "5"

// GetProtocol returns the only version of the peer protocol that this program speaks. Builds of one version have the same
// peer messages, voting rules and disk formats: see "Change the protocol" in docs/upgrades.md.
func GetProtocol() uint64 {
	number, err := strconv.ParseUint(protocol, 10, 64)
	if err != nil {
		panic("version: the linker has set an invalid protocol: " + err.Error())
	}
	return number
}

// GetRelease returns the module version, which the Go toolchain derives from the git tag or commit.
func GetRelease() string {
	if info, found := debug.ReadBuildInfo(); found {
		return info.Main.Version
	}
	return "(unknown)"
}

// Build is the output of `quorate version --json`, which earlier releases read. It only ever gains fields.
type Build struct {
	Release  string `json:"release"`
	Protocol uint64 `json:"protocol"`
}

// SetProtocol lets the test harness stand in for a later build. It precedes every other call of this package.
func SetProtocol(number string) { protocol = number }
