package node

import (
	"math"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
)

// A checkpoint is postdated if its Earliest lies ahead of trusted time. A quorum signed it while more than f sources were ahead,
// and it omits what the group delivers until then. A node deletes it. Once true time has passed it, only the omitted
// bulletins show that, and an export checks for them.

// readTimeLimit returns an upper bound of the true time, also without trusted time.
func (n *Node) readTimeLimit() evidence.Time {
	if now, hasTime := n.timekeeper.GetInterval(); hasTime {
		return now.Latest
	}
	return math.MaxInt64
}

// removePostdatedCheckpoints reports whether the logs of all epochs are known to have none left.
func (n *Node) removePostdatedCheckpoints() (isComplete bool) {
	for _, part := range n.history.ListParts() {
		log := n.getCheckpointLog(part.File.Roster)
		for removed := evidence.Time(math.MaxInt64); ; {
			last := log.Find(checkpoint.Search{Limit: math.MaxInt64})
			now, hasTime := n.timekeeper.GetInterval()
			if !hasTime {
				return false
			} else if last == nil || last.Earliest <= now.Latest {
				break
			}
			// One that is found again lies in a file of another name. Searches skip what is not removed.
			if last.Earliest == removed {
				break
			} else if log.Remove(last) != nil {
				return false
			}
			removed = last.Earliest
			n.logger.Warn("deleted a checkpoint that was signed under a time in the future", "earliest", last.Earliest)
		}
	}
	return true
}
