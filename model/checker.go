package model

import (
	"fmt"
	"slices"
	"strings"
)

// AllProperties lists every Property.
var AllProperties = []Property{Agreement, EchoUniqueness, NoFalseEquivocation, Completeness, Totality, NoDeadlock}

// ViolationError is an execution that ends in a state where Property is false.
type ViolationError struct {
	Property Property
	links    history
	steps    []step
}

// Error lists the sender's links and the steps of the execution.
func (v *ViolationError) Error() string {
	lines := []string{fmt.Sprintf("%s is violated after %d steps", v.Property, len(v.steps))}
	for index := range (v.links.getAll() &^ newSet(root)).iterateIndexes() {
		lines = append(lines, v.links.describeLink(index))
	}
	for _, taken := range v.steps {
		lines = append(lines, taken.String())
	}
	return strings.Join(lines, "\n\t")
}

// Checker verifies Properties in the executions of Config.
type Checker struct {
	Config
	Properties []Property
	// StateCount is the number of states checked so far.
	StateCount int

	// visited and recoverable hold 64-bit fingerprints. With 10^8 states, the
	// probability that a collision hides one is below 0.001.
	visited, recoverable map[uint64]struct{}
	path                 []step
}

// ExploreAll visits every reachable state, up to permutations of the voters, and returns the first *ViolationError.
func (c *Checker) ExploreAll() error {
	for _, links := range c.listInitialHistories() {
		if err := c.exploreHistory(links); err != nil {
			return err
		}
	}
	return nil
}

// exploreHistory visits every state that is reachable once the sender has built links.
func (c *Checker) exploreHistory(links history) error {
	c.visited, c.recoverable = map[uint64]struct{}{}, map[uint64]struct{}{}
	initial := newState(&c.Config, links)
	return c.exploreFrom(&initial)
}

// listInitialHistories returns each tree of LinkCount links once for a Byzantine sender,
// which loses nothing by signing all of its subjects before the first step.
func (c *Checker) listInitialHistories() []history {
	histories := []history{newHistory()}
	for c.IsSenderByzantine && histories[0].linkCount <= c.LinkCount {
		var extended []history
		shapes := map[string]bool{}
		for _, links := range histories {
			for _, extension := range links.listExtensions(&c.Config) {
				if shape := extension.describeShape(root); !shapes[shape] {
					shapes[shape], extended = true, append(extended, extension)
				}
			}
		}
		histories = extended
	}
	return histories
}

func (c *Checker) exploreFrom(current *state) error {
	if err := c.checkState(current); err != nil {
		return err
	}
	next := new(state)
	for _, enabled := range current.appendSteps(make([]step, 0, 64), &c.Config) {
		*next = *current
		if next.applyStep(&c.Config, enabled); *next == *current || !insertFingerprint(c.visited, next, &c.Config) {
			continue
		}
		c.path = append(c.path, enabled)
		if err := c.exploreFrom(next); err != nil {
			return err
		}
		c.path = c.path[:len(c.path)-1]
	}
	return nil
}

// insertFingerprint reports whether the fingerprint of s was absent.
func insertFingerprint(fingerprints map[uint64]struct{}, s *state, config *Config) bool {
	countBefore := len(fingerprints)
	fingerprints[s.computeFingerprint(config.getVoterCount())] = struct{}{}
	return len(fingerprints) > countBefore
}

func (c *Checker) checkState(s *state) error {
	c.StateCount++
	stopped := s.stopFaults()
	isRecoveryChecked := !insertFingerprint(c.recoverable, &stopped, &c.Config)
	for _, property := range c.Properties {
		if isRecoveryChecked && (property == Totality || property == NoDeadlock) {
			continue
		}
		if !s.satisfiesProperty(&c.Config, property) {
			return &ViolationError{Property: property, links: s.history, steps: slices.Clone(c.path)}
		}
	}
	return nil
}
