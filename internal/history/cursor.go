package history

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/hillcrest-clearing/quorate/internal/store"
)

// The text of a cursor is that of its epoch's store, then "~EPOCH", then "~SENDER-SEQUENCE" for each sequence
// in Stream.later. In epoch 1 without such a sequence, nothing follows the store's text.
// An earlier release appended lostCountPrefix and a number, which has no effect.
const lostCountPrefix = "~lost-"

// position is a parsed cursor.
type position struct {
	// index is that of the part.
	index int
	text  string
	// later has the sequences to skip that the store's text cannot hold.
	later map[int]uint64
}

func formatSuffix(epoch uint64, later map[int]uint64) string {
	if epoch == 1 && len(later) == 0 {
		return ""
	}
	suffix := fmt.Appendf(nil, "~%d", epoch)
	for _, sender := range slices.Sorted(maps.Keys(later)) {
		suffix = fmt.Appendf(suffix, "~%d-%d", sender, later[sender])
	}
	return string(suffix)
}

// parseCursor leaves the store's text to the store. An empty text is the start.
func (h *History) parseCursor(text string) (position, error) {
	// The comparison below covers every parse error.
	itemsText, _, _ := strings.Cut(text, lostCountPrefix)
	items, epoch, current := strings.Split(itemsText, "~"), uint64(1), h.epochs.Load()
	parsed := position{text: items[0], later: map[int]uint64{}}
	if len(items) > 1 {
		epoch, _ = strconv.ParseUint(items[1], 10, 64)
	}
	isKnown := epoch <= uint64(len(current.parts))
	for _, item := range items[min(2, len(items)):] {
		senderText, sequenceText, _ := strings.Cut(item, "-")
		sender, _ := strconv.Atoi(senderText)
		parsed.later[sender], _ = strconv.ParseUint(sequenceText, 10, 64)
		isKnown = isKnown && sender < len(current.names)
	}
	switch {
	case epoch == 0 || parsed.text+formatSuffix(epoch, parsed.later) != itemsText || parsed.text == "" && text != "":
		return position{}, fmt.Errorf("%w: %.64q: pass the value exactly as the node returned it", store.ErrCursorMalformed, text)
	case !isKnown:
		return position{}, store.ErrCursorInvalid
	}
	parsed.index = int(epoch - 1)
	return parsed, nil
}
