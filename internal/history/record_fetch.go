package history

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/linkorder"
)

// FetchUnreadableRecords returns other nodes' copies of bulletins that the index has. fetchLinks returns links of part above heights.
// sequences and the result are keyed by sender index. The result omits those that remain when a fetch fails or supplies none.
func (h *History) FetchUnreadableRecords(
	sequences map[int]uint64, fetchLinks func(part *Part, heights []uint64) ([]evidence.Delivery, error),
) map[int]evidence.Record {
	records := map[int]evidence.Record{}
	for part, heights := range h.findPrecedingHeights(sequences) {
		for hasProgress := true; hasProgress && slices.Min(heights) != linkorder.SkipSender; {
			links, err := fetchLinks(part, heights)
			if hasProgress = false; err != nil {
				break
			}
			for _, link := range links {
				if member := link.Ready.Sender; link.Ready.Height-1 == heights[member] && part.Store.MatchesIndex(link) {
					sender := part.GetSender(member)
					if record := FindRecord(part.File.Roster, link.Link, sequences[sender]); record != nil {
						records[sender] = *record
					}
					heights[member], hasProgress = linkorder.SkipSender, true
				}
			}
		}
	}
	return records
}

// findPrecedingHeights returns, by part and member, the height below the link of each of sequences that the index has.
func (h *History) findPrecedingHeights(sequences map[int]uint64) map[*Part][]uint64 {
	heightsByPart := map[*Part][]uint64{}
	for sender, sequence := range sequences {
		part, member, err := h.FindBulletin(sender, sequence)
		if err != nil {
			continue
		}
		if height, err := part.Store.FindHeight(member, sequence); err == nil {
			if heightsByPart[part] == nil {
				heightsByPart[part] = slices.Repeat([]uint64{linkorder.SkipSender}, part.File.Roster.GetMemberCount())
			}
			heightsByPart[part][member] = height - 1
		}
	}
	return heightsByPart
}

// FindRecord returns nil unless the verified link has the bulletin with sequence.
func FindRecord(roster *evidence.Roster, link *evidence.Link, sequence uint64) (record *evidence.Record) {
	if batch := link.GetBatch(); batch != nil {
		_ = evidence.ScanPayload(batch.Payload, func(index int, bulletin evidence.Bulletin) bool { // A verified payload is valid.
			if batch.FirstSequence+uint64(index) == sequence {
				record = new(roster.BuildRecord(link, index, &bulletin))
			}
			return record == nil
		})
	}
	return record
}
