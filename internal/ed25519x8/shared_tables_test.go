package ed25519x8

import (
	"testing"

	"filippo.io/edwards25519"
)

func TestVerifiersShareTheTableOfAKey(t *testing.T) {
	base := edwards25519.NewGeneratorPoint()
	key, otherKey := [32]byte(base.Bytes()), [32]byte(new(edwards25519.Point).Add(base, base).Bytes())
	getTable := func(key [32]byte, keyCount int) *table[entry] {
		return getNegatedTable(selectKeyShape(keyCount), key, portableBackend.encodeEntry)
	}
	first := getTable(key, 1)
	if getTable(key, 2) != first || getTable(otherKey, 2) == first {
		t.Error("tables are not shared by key, expected one for each key")
	}
	if getTable(key, 1000) == first {
		t.Error("a verifier of 1,000 keys has the table of a larger shape")
	}
}
