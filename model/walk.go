package model

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/hillcrest-clearing/quorate/model/search"
)

// burstCount is the length of a random execution.
const burstCount = 80

// ExploreAll visits every reachable state, up to permutations of the voters. It returns their number, or a *search.ViolationError.
func ExploreAll(config Config) (stateCount int, err error) {
	return search.ExploreStates(newRules(config))
}

// ExploreRandomly runs the executions of seeds 0 to walkCount-1, each on a random tree
// of links in place of config.Parents, and returns the first *search.ViolationError.
func ExploreRandomly(config Config, walkCount uint64) error {
	for seed := range walkCount {
		random := rand.New(rand.NewPCG(seed, 0))
		config.Parents = drawParents(random)
		if _, err := newRules(config).runWalk(random); err != nil {
			return fmt.Errorf("seed %d, parents %v: %w", seed, config.Parents, err)
		}
	}
	return nil
}

func drawParents(random *rand.Rand) (parents []int) {
	for link := range maxLinkCount {
		parents = append(parents, random.IntN(link+1)-1)
	}
	return parents
}

// runWalk takes steps in bursts, since independent uniform steps would rarely form a
// certificate or complete a rejoin. It returns the steps that it took, refused ones too.
func (r *rules) runWalk(random *rand.Rand) (path []step, err error) {
	// Few readies permit more conflicting certificates.
	weights := [stepKindCount]int{
		echoLink: 8, adoptLink: 1 << random.IntN(5), readyLink: 2 << random.IntN(5), deliverLink: 2, certifyInThreePhases: 16,
		syncDisk: 4, sealVoter: 16, copyDisk: 2, losePower: 1 << random.IntN(4), restartWiped: 1 << random.IntN(5),
		restartFromBackup: 16, mergeAnswer: 32, restartQuery: 8, finishRejoin: 64,
	}
	firstSealIndex := random.IntN(burstCount)
	var current state
	var steps []step
	for burstIndex := range burstCount {
		steps = slices.DeleteFunc(r.AppendSteps(steps[:0], &current), func(next step) bool {
			isEarly := next.kind == echoLink && int(next.round) > 2+burstIndex/10 || next.kind == sealVoter && burstIndex < firstSealIndex
			return isEarly || r.lacksLock(&current, next)
		})
		if len(steps) == 0 {
			continue
		}
		next := steps[random.IntN(len(steps))]
		for random.IntN(64) >= weights[next.kind] {
			next = steps[random.IntN(len(steps))]
		}
		for _, index := range r.drawTargets(random) {
			if next.kind == mergeAnswer {
				next.operand = index
			} else {
				next.voter = index
			}
			if !r.isEnabled(&current, next) {
				continue
			}
			previous := current
			r.ApplyStep(&current, next)
			if path = append(path, next); current == previous {
				continue
			}
			if violated := r.FindViolation(&previous, &current); violated != "" {
				return path, search.NewViolationError(violated, path)
			}
		}
	}
	return path, nil
}

// lacksLock reports whether next is a ready or a repeated echo of a link that its voter has not locked.
func (r *rules) lacksLock(s *state, next step) bool {
	needsLock := next.kind == readyLink || next.kind == echoLink && r.Stamps != nil && r.Stamps[next.operand] != next.round
	return needsLock && s.voters[next.voter].locks[next.operand] == 0
}

// drawTargets returns random voters, most often just enough to matter to a quorum.
func (r *rules) drawTargets(random *rand.Rand) []int {
	count := r.quorumSize - r.ByzantineCount - random.IntN(2)*random.IntN(2)
	if random.IntN(3) == 0 {
		count = 1 + random.IntN(r.voterCount)
	}
	return random.Perm(r.voterCount)[:count]
}

func (r *rules) isEnabled(s *state, next step) bool {
	return slices.Contains(r.appendFaultSteps(r.appendLinkSteps(make([]step, 0, 128), s, next.voter), s, next.voter), next)
}
