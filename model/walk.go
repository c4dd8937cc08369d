package model

import (
	"fmt"
	"math/rand/v2"
)

// burstCount is the length of a random execution.
const burstCount = 60

// ExploreRandomly runs the executions of seeds 0 to walkCount-1 and returns the first *ViolationError.
func (c *Checker) ExploreRandomly(walkCount int) error {
	for seed := range uint64(walkCount) {
		if err := c.runWalk(rand.New(rand.NewPCG(seed, 0))); err != nil {
			return fmt.Errorf("seed %d: %w", seed, err)
		}
	}
	return nil
}

// drawHistory returns the links that exist at the start of a random execution.
func (c *Checker) drawHistory(random *rand.Rand) history {
	links := newHistory()
	for c.IsSenderByzantine && links.linkCount <= c.LinkCount {
		extensions := links.listExtensions(&c.Config)
		links = extensions[random.IntN(len(extensions))]
	}
	return links
}

// runWalk takes steps in bursts, since independent uniform steps would rarely form a
// certificate or complete a rejoin. Each execution draws its own weights for the kinds of step.
func (c *Checker) runWalk(random *rand.Rand) error {
	links := c.drawHistory(random)
	var weights [stepKindCount]float64
	for kind := range weights {
		weights[kind] = float64(int(1) << random.IntN(6))
	}
	weights[finishRejoin] *= 32
	c.path, c.recoverable = nil, map[uint64]struct{}{}
	current := newState(&c.Config, links)
	var steps []step
	for range burstCount {
		steps = current.appendSteps(steps[:0], &c.Config)
		chosen, targets := chooseStep(random, steps, &weights), c.chooseTargets(random)
		for _, enabled := range steps {
			if !chosen.includesInBurst(enabled, targets) || (enabled != chosen && current.hasEnoughAnswers(&c.Config, enabled.voter)) {
				continue
			}
			before := current
			if current.applyStep(&c.Config, enabled); current != before {
				c.path = append(c.path, enabled)
			}
		}
		if err := c.checkState(&current); err != nil {
			return err
		}
	}
	return nil
}

// chooseTargets returns a random set of voters, most often just large enough to matter to a quorum.
func (c *Checker) chooseTargets(random *rand.Rand) (targets set) {
	size := c.getQuorumSize() - c.ByzantineCount - random.IntN(2)
	if random.IntN(3) == 0 {
		size = random.IntN(c.getVoterCount() + 1)
	}
	for _, index := range random.Perm(c.getVoterCount())[:size] {
		targets |= newSet(uint8(index))
	}
	return targets
}

func chooseStep(random *rand.Rand, steps []step, weights *[stepKindCount]float64) step {
	var totalWeight float64
	for _, enabled := range steps {
		totalWeight += weights[enabled.kind]
	}
	remaining := random.Float64() * totalWeight
	for _, enabled := range steps {
		if remaining -= weights[enabled.kind]; remaining < 0 {
			return enabled
		}
	}
	return steps[0]
}

// includesInBurst reports whether other is s, or is s with its voter or answering peer replaced by one of targets.
func (s step) includesInBurst(other step, targets set) bool {
	switch {
	case other.kind != s.kind || other == s:
		return other == s
	case s.kind == echoSubject || s.kind == acceptReady || s.kind == certifyLink:
		return other.operand == s.operand && targets.containsIndex(other.voter)
	default:
		return s.kind == mergeHonestAnswer && other.voter == s.voter && targets.containsIndex(other.operand)
	}
}
