//go:build !purego

package ed25519x8

import "golang.org/x/sys/cpu"

//go:generate go run -C _asm . -out ../vector_amd64.s -pkg ed25519x8

// IsSupported reports whether this processor and build can run Verify.
func IsSupported() bool {
	return cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL
}

// multiply sets product to a * b in each lane. The arguments may alias.
//
//go:noescape
func multiply(product, a, b *vector)

// addSubtract sets sum to a + b and difference to a - b in each lane. The results may alias a and b.
//
//go:noescape
func addSubtract(sum, difference, a, b *vector)

// loadEntries sets each lane of entries to the point that the lane's digit selects
// from the lane's comb. It prefetches the points that nextDigits selects.
//
//go:noescape
func loadEntries(entries *[3]vector, combs *[laneCount]*entry, digits, nextDigits *[laneCount]digit)
