package node

import (
	"fmt"
	"math"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/history"
)

func isCheckpointCovered(part *history.Part, signed *evidence.Checkpoint) bool {
	return checkpoint.IsCovered(signed, listLengths(part.Store.GetHeads()))
}

// removeUncoveredCheckpoints deletes those of part whose links a restored store lacks, before it delivers others at their heights.
// A backup has them if an earlier release wrote it, or if its log was copied after its store.
func (n *Node) removeUncoveredCheckpoints(part *history.Part) error {
	log := n.getCheckpointLog(part.File.Roster)
	for search := (checkpoint.Search{Limit: math.MaxInt64}); ; {
		last := log.Find(search)
		if last == nil || isCheckpointCovered(part, last) {
			return nil
		} else if err := log.Remove(last); err != nil {
			return fmt.Errorf("delete a checkpoint beyond the restored links: %w", err)
		}
		n.logger.Warn("deleted a checkpoint beyond the restored links", "earliest", last.Earliest)
		search.Limit = last.Latest - 1
	}
}
