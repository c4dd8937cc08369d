package ed25519x8

import (
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

func TestVerifiersShareTheTableOfAKey(t *testing.T) {
	base := edwards25519.NewGeneratorPoint()
	key, otherKey := [32]byte(base.Bytes()), [32]byte(new(edwards25519.Point).Add(base, base).Bytes())
	first, second := NewVerifier([][32]byte{key}).negatedTables[0](), NewVerifier([][32]byte{otherKey, key})
	if second.negatedTables[1]() != first || second.negatedTables[0]() == first {
		t.Error("tables are not shared by key, expected one for each key")
	}
	if NewVerifier(slices.Repeat([][32]byte{key}, 1000)).negatedTables[0]() == first {
		t.Error("a verifier of 1,000 keys has the table of a larger shape")
	}
}
