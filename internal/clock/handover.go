package clock

import (
	"maps"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// InheritState gives a new node what previous, the node of an earlier epoch on the same counter, knows about this host's
// source and counter and about the true time. Rounds belong to their roster, so n serves no time before its first one.
func (n *Node) InheritState(previous *Node, now time.Duration) {
	n.source, n.counters, n.stateSummary, n.stateVersion = previous.source, previous.counters, previous.stateSummary, previous.stateVersion
	n.source.pollPeriod = max(n.source.pollPeriod, n.config.PollInterval)
	n.setHostState(previous.getHostState(), now)
}

// ListRounds returns the rounds that GetRound has, and the counter value until which clients may ask for them.
func (n *Node) ListRounds(now time.Duration) (map[evidence.Digest]*evidence.Round, time.Duration) {
	return maps.Clone(n.history.rounds), now + n.config.MaxRoundAge + roundRetention
}
