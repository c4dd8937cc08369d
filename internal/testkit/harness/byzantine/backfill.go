package byzantine

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/idlookup"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// backfillPrefixSize is that of the kind and the epoch.
const backfillPrefixSize = 9

// forgeBackfill tells a node that started from a checkpoint, before any honest peer can, that each of its ids is used.
// All faulty members give the same answer. It flips a bit in its other replies to such a node.
func forgeBackfill(m *member) {
	isBackfill := func(data []byte) bool {
		return wire.Kind(data[0]) == node.KindBackfill && len(data) > backfillPrefixSize
	}
	m.outgoing = append(m.outgoing, func(peer int, data []byte) bool {
		if isBackfill(data) {
			m.transmit(peer, flipBit(slices.Clone(data)))
		}
		return !isBackfill(data)
	})
	m.incoming = append(m.incoming, func(peer int, data []byte) bool {
		if !isBackfill(data) || data[backfillPrefixSize] != idlookup.KindQuery {
			return true
		}
		if query, err := idlookup.ParseQuery(data[backfillPrefixSize:]); err == nil {
			reply := idlookup.Reply{Nonce: query.Nonce}
			for _, id := range query.IDs {
				reply.Matches = append(reply.Matches, idlookup.Match{ID: id, Height: 1, Sequence: 1})
			}
			m.transmit(peer, reply.Append(slices.Clone(data[:backfillPrefixSize])))
		}
		return false
	})
}
