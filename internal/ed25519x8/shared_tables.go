package ed25519x8

import (
	"runtime"
	"sync"
	"weak"

	"filippo.io/edwards25519"
)

type tableKey[Entry any] struct {
	key   [32]byte
	shape combShape
}

// sharedTables maps a tableKey to a weak.Pointer[table]. Successive rosters have mostly the same keys, and a node keeps them all.
var sharedTables sync.Map

// getNegatedTable returns the table of -key. It builds one unless a Verifier still has it.
func getNegatedTable[Entry any](shape combShape, key [32]byte, encodeEntry func(*entry) Entry) *table[Entry] {
	identity := tableKey[Entry]{key: key, shape: shape}
	if shared, exists := sharedTables.Load(identity); exists {
		if found := shared.(weak.Pointer[table[Entry]]).Value(); found != nil {
			return found
		}
	}
	point := requireValue(new(edwards25519.Point).SetBytes(key[:]))
	built := buildTable(shape, point.Negate(point), encodeEntry)
	pointer := weak.Make(built)
	sharedTables.Store(identity, pointer)
	runtime.AddCleanup(built, func(identity tableKey[Entry]) { sharedTables.CompareAndDelete(identity, pointer) }, identity)
	return built
}
