package api

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// While a stream has records to compare, its cursor is that of the history, then pendingPrefix, then ".SENDER-SEQUENCE-CHECKSUM"
// for each, in ascending order of sender index. The history's cursor may have passed those records, and would alone prove them.
const pendingPrefix = "~check"

// formatPendingCursor returns cursor if pending, which is indexed by sender, is empty.
func formatPendingCursor(cursor string, pending map[int]client.RecordChecksum) string {
	if len(pending) == 0 {
		return cursor
	}
	text := []byte(cursor + pendingPrefix)
	for _, sender := range slices.Sorted(maps.Keys(pending)) {
		text = fmt.Appendf(text, ".%d-%d-%d", sender, pending[sender].Sequence, pending[sender].Checksum)
	}
	return string(text)
}

// parsePendingCursor is the inverse of formatPendingCursor, for a history of senderCount senders.
func parsePendingCursor(text string, senderCount int) (cursor string, pending map[int]client.RecordChecksum, err error) {
	cursor, itemsText, _ := strings.Cut(text, pendingPrefix)
	pending = map[int]client.RecordChecksum{}
	for _, item := range strings.Split(itemsText, ".")[1:] {
		var sender int
		var record client.RecordChecksum
		// The comparison below covers every parse error.
		if _, _ = fmt.Sscanf(item, "%d-%d-%d", &sender, &record.Sequence, &record.Checksum); sender >= senderCount {
			return "", nil, store.ErrCursorInvalid
		} else if sender >= 0 && record.Sequence > 0 && cursor != "" {
			pending[sender] = record
		}
	}
	if formatPendingCursor(cursor, pending) != text {
		return "", nil, fmt.Errorf("%w: %.64q: pass the value exactly as the node returned it", store.ErrCursorMalformed, text)
	}
	return cursor, pending, nil
}
