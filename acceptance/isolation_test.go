package acceptance

import (
	"testing"
	"time"
)

// quorumClaim is an answer that a node may give only if it reached a quorum between startTime and endTime.
type quorumClaim struct {
	description        string
	startTime, endTime time.Time
}

// isolation is a period in which nodes could not reach a quorum, directly or through each other.
type isolation struct {
	nodes              []*node
	startTime, endTime time.Time
}

// addClaim notes an answer, just received, which implies that n reached a quorum after startTime.
func (h *history) addClaim(n *node, description string, startTime time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// A claim whose period contains that of the previous one adds no information.
	if claims := h.claims[n]; len(claims) == 0 || startTime.After(claims[len(claims)-1].startTime) {
		h.claims[n] = append(claims, quorumClaim{description, startTime, getTrueTime()})
	}
}

func (h *history) addIsolation(period isolation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isolations = append(h.isolations, period)
}

// checkIsolations reports each node's first claim inside an isolation. All clients must have stopped.
func (h *history) checkIsolations() {
	for _, period := range h.isolations {
		for _, n := range period.nodes {
			for _, claim := range h.claims[n] {
				if claim.startTime.After(period.startTime) && claim.endTime.Before(period.endTime) {
					h.addViolation("isolation: %s served %s at %s, without a quorum since %s",
						n.name, claim.description, formatTime(claim.endTime), formatTime(period.startTime))
					break
				}
			}
		}
	}
}

func TestIsolationCheckerDetectsViolations(t *testing.T) {
	t.Parallel()
	n, now := &node{name: "node-0"}, getTrueTime()
	for name, test := range map[string]struct {
		period         isolation
		violationCount int
	}{
		"claim inside":     {isolation{[]*node{n}, now.Add(-time.Hour), now.Add(time.Hour)}, 1},
		"earlier evidence": {isolation{[]*node{n}, now.Add(-time.Second), now.Add(time.Hour)}, 0},
		"later answer":     {isolation{[]*node{n}, now.Add(-time.Hour), now.Add(-time.Second)}, 0},
		"other node":       {isolation{[]*node{{}}, now.Add(-time.Hour), now.Add(time.Hour)}, 0},
	} {
		h := newHistory()
		h.addClaim(n, "a record", now.Add(-time.Minute))
		h.addIsolation(test.period)
		h.checkIsolations()
		checkEqual(t, "violation count for "+name, len(h.violations), test.violationCount)
	}
}
