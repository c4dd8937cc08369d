package closing

import "slices"

// The properties of a recovery.
const (
	// UniqueSequence: no sequence is certified twice, in any epochs.
	UniqueSequence Property = "unique sequence"
	// Retention: a recovery keeps the links of every member that is not in restore_without.
	Retention Property = "retention"
	// NoNeedlessRecovery: only a restore of the group causes a recovery, and only a restart causes another.
	NoNeedlessRecovery Property = "no needless recovery"
)

// RecoveryChecker verifies the properties of a recovery in the executions of RecoveryConfig.
type RecoveryChecker struct {
	RecoveryConfig
	// StateCount is the number of states checked so far, and ResumedCount that of those with a link after a recovery for each restore.
	StateCount, ResumedCount int

	visited map[recoveryState]struct{}
	path    []step
}

// ExploreAll visits every reachable state, and returns the first *ViolationError.
func (c *RecoveryChecker) ExploreAll() error {
	c.visited = map[recoveryState]struct{}{}
	return c.exploreFrom(&recoveryState{})
}

func (c *RecoveryChecker) exploreFrom(current *recoveryState) (err error) {
	if c.StateCount++; current.violated != "" {
		return &ViolationError{Property: current.violated, steps: slices.Clone(c.path)}
	}
	if first := current.members[0]; first.epoch >= c.RestoreCount && first.height > 0 {
		c.ResumedCount++
	}
	current.applySteps(&c.RecoveryConfig, func(taken step, update func(next *recoveryState)) {
		if err != nil {
			return
		}
		next := *current
		update(&next)
		if _, isVisited := c.visited[next]; !isVisited {
			c.visited[next], c.path = struct{}{}, append(c.path, taken)
			err = c.exploreFrom(&next)
			c.path = c.path[:len(c.path)-1]
		}
	})
	return err
}
