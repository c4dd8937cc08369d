package closing

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// Property holds in every reachable state.
type Property string

// The properties.
const (
	// Agreement: at most one closing has a commit certificate.
	Agreement Property = "agreement"
	// Coverage: a decided closing includes the link if any member can deliver it.
	Coverage Property = "coverage"
	// Availability: an honest disk holds the link of a decided closing.
	Availability Property = "availability"
	// NoDeadlock: once the faults stop, a quorum accepts the proposal of an honest member that has heard all others.
	NoDeadlock Property = "no deadlock"
)

// ViolationError is an execution that ends in a state where Property is false.
type ViolationError struct {
	Property Property
	steps    []step
}

// Error lists the steps of the execution.
func (v *ViolationError) Error() string {
	lines := []string{fmt.Sprintf("%s is violated after %d steps", v.Property, len(v.steps))}
	for _, taken := range v.steps {
		lines = append(lines, taken.String())
	}
	return strings.Join(lines, "\n\t")
}

// Checker verifies all properties in the executions of Config.
type Checker struct {
	Config
	// StateCount is the number of states checked so far, and DecidedCount that of those with a decision.
	StateCount, DecidedCount int

	visited map[uint64]struct{}
	path    []step
}

// ExploreAll visits every reachable state, up to permutations of the members, and returns the first *ViolationError.
func (c *Checker) ExploreAll() error {
	c.visited = map[uint64]struct{}{}
	return c.exploreFrom(&state{})
}

func (c *Checker) exploreFrom(current *state) error {
	err := c.checkState(current)
	current.visitSuccessors(&c.Config, func(taken step, next *state) {
		fingerprint := next.computeFingerprint(&c.Config)
		if _, isVisited := c.visited[fingerprint]; err == nil && !isVisited {
			c.visited[fingerprint], c.path = struct{}{}, append(c.path, taken)
			err = c.exploreFrom(next)
			c.path = c.path[:len(c.path)-1]
		}
	})
	return err
}

// WalkRandomly checks one execution, which ends when no step is enabled. It prefers to join the ballot of the
// previous step, since uniform choices hardly ever form a certificate in a larger group.
func (c *Checker) WalkRandomly(random *rand.Rand) error {
	c.path = nil
	for current := new(state); current != nil; {
		if err := c.checkState(current); err != nil {
			return err
		}
		var chosen step
		previous, totalWeight := *current, 0
		current = nil
		previous.visitSuccessors(&c.Config, func(taken step, next *state) {
			weight := c.computeWeight(taken)
			if totalWeight += weight; random.IntN(totalWeight) < weight {
				chosen, current = taken, next
			}
		})
		c.path = append(c.path, chosen)
	}
	return nil
}

func (c *Checker) computeWeight(taken step) int {
	if taken.ballot == 0 {
		return 8
	}
	for _, earlier := range slices.Backward(c.path) {
		if earlier.ballot == taken.ballot && earlier.value == taken.value {
			return 64
		} else if earlier.ballot > 0 {
			break
		}
	}
	return 1
}

func (c *Checker) checkState(s *state) error {
	c.StateCount++
	decisions := s.listDecisions(&c.Config)
	c.DecidedCount += min(len(decisions), 1)
	var violated Property
	switch {
	case len(decisions) > 1:
		violated = Agreement
	case len(decisions) == 1 && s.isDelivered && decisions[0].getHeight() == 0:
		violated = Coverage
	case len(decisions) == 1 && decisions[0].getHeight() > s.getMaxHeight() &&
		!slices.ContainsFunc(s.members[:], func(m member) bool { return m.hasReadyLock }):
		violated = Availability
	case !s.canDecide(&c.Config):
		violated = NoDeadlock
	default:
		return nil
	}
	return &ViolationError{Property: violated, steps: slices.Clone(c.path)}
}

func (s *state) getMaxHeight() (height uint8) {
	for _, m := range s.members {
		height = max(height, m.height)
	}
	return height
}

// canDecide reports whether the honest members alone decide in a new ballot, once each has the link and
// the best certificate that any of them has.
func (s *state) canDecide(config *Config) bool {
	settled, proposer := s.settleClaims(config), member{height: s.getMaxHeight()}
	isVouched := settled.isVouched(config, 0)
	for _, m := range s.members {
		proposer.adoptCertificate(m.best)
	}
	proposed, acceptCount := value(proposer.height), 0
	if proposer.best.ballot > 0 {
		proposed = proposer.best.value
	} else if isVouched {
		proposed = 1
	}
	for _, m := range settled.members[:config.getHonestCount()] {
		if m.acceptsValue(config, proposed, proposer.best, isVouched) {
			acceptCount++
		}
	}
	return acceptCount >= config.getQuorumSize()
}
