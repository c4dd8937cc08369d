package node

import (
	"context"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// FetchRecords returns the peers' copies of bulletins that this node has delivered and cannot read. sequences and
// the result are keyed by the history's sender index. The result omits those that no peer has supplied when ctx ends.
func (n *Node) FetchRecords(ctx context.Context, sequences map[int]uint64) map[int]evidence.Record {
	// heightsByPart has, by member, the height below the link of its bulletin.
	heightsByPart := map[*history.Part][]uint64{}
	for sender, sequence := range sequences {
		part, member, err := n.history.FindBulletin(sender, sequence)
		if err != nil {
			continue
		}
		if height, err := part.Store.FindHeight(member, sequence); err == nil {
			if heightsByPart[part] == nil {
				heightsByPart[part] = slices.Repeat([]uint64{wire.SkipSender}, part.File.Roster.GetMemberCount())
			}
			heightsByPart[part][member] = height - 1
		}
	}
	records := map[int]evidence.Record{}
	for part, heights := range heightsByPart {
		for slices.Min(heights) != wire.SkipSender {
			links, err := n.backfiller.fetchChains(ctx, part, &wire.Fetch{Heights: heights})
			if err != nil {
				break
			}
			for _, link := range links {
				if member := link.Ready.Sender; link.Ready.Height-1 == heights[member] {
					sender := part.GetSender(member)
					if record := findRecord(part.File.Roster, link.Link, sequences[sender]); record != nil {
						records[sender] = *record
					}
					heights[member] = wire.SkipSender
				}
			}
		}
	}
	return records
}

// findRecord returns nil unless the verified link has the bulletin with sequence.
func findRecord(roster *evidence.Roster, link *evidence.Link, sequence uint64) (record *evidence.Record) {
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
