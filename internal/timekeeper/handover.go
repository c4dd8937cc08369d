package timekeeper

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// pastRounds are the last rounds of an earlier epoch. They are retrievable until the counter value expiresAt.
type pastRounds struct {
	roster    *evidence.Roster
	rounds    map[evidence.Digest]Round
	expiresAt time.Duration
}

// InheritState continues from previous, the stopped keeper of this process's preceding epoch. Call it before any other method.
func (k *Keeper) InheritState(previous *Keeper) {
	previous.stateFile.mutex.Lock()
	defer previous.stateFile.mutex.Unlock()
	previous.stateFile.isInherited = true
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	now := previous.readCounter()
	k.node.InheritState(previous.node, now)
	k.suspendCount, k.sourceError, k.polls = previous.suspendCount, previous.sourceError, previous.polls
	k.polls.interval = k.config.PollInterval
	k.requests.suspendedUntil.Store(previous.requests.suspendedUntil.Load())
	past := pastRounds{roster: previous.config.Roster}
	past.rounds, past.expiresAt = previous.node.ListRounds(now)
	k.pastEpochs = slices.DeleteFunc(slices.Concat(previous.pastEpochs, []pastRounds{past}),
		func(epoch pastRounds) bool { return epoch.expiresAt < now })
	k.snapshot.Store(k.newSnapshot())
}

// FindRound is GetRound for the rounds of earlier epochs too, with the roster of the round.
func (k *Keeper) FindRound(roundID evidence.Digest) (Round, *evidence.Roster, bool) {
	for _, epoch := range k.pastEpochs {
		if round, isFound := epoch.rounds[roundID]; isFound && k.config.Counter.Read() <= epoch.expiresAt {
			return round, epoch.roster, true
		}
	}
	round, isFound := k.GetRound(roundID)
	return round, k.config.Roster, isFound
}
