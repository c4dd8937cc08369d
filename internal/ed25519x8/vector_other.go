//go:build !amd64 || purego

package ed25519x8

// IsSupported reports whether this processor and build can run Verify.
func IsSupported() bool { return false }

const unsupportedMessage = "ed25519x8: Verify called although IsSupported is false"

func multiply(_, _, _ *vector) { panic(unsupportedMessage) }

func addSubtract(_, _, _, _ *vector) { panic(unsupportedMessage) }

func loadEntries(_ *[3]vector, _ *[laneCount]*entry, _, _ *[laneCount]digit) {
	panic(unsupportedMessage)
}
