package repair

import (
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store"
)

// stallSurveyCount is the number of surveys without a repair after which the possible holders are named. They take 5 s or more.
const stallSurveyCount = 20

// stalledList accumulates the peers that keep a list of missing links provisional, since faulty ones could take turns.
type stalledList struct {
	damage      []store.Hole
	surveyCount int
	holderNames map[string]bool
	loggedNames []string
}

// recordPossibleHolders follows each survey in which peers have not denied a link of damage, a result of ListDamage.
func (l *Loop) recordPossibleHolders(e *epoch, damage []store.Hole, peers []int) {
	stall := &e.stall
	if stall.surveyCount == stallSurveyCount || stall.holderNames == nil || !slices.Equal(damage, stall.damage) {
		stall.damage, stall.surveyCount, stall.holderNames = damage, 0, map[string]bool{}
	}
	for _, peer := range peers {
		stall.holderNames[l.epochs[len(l.epochs)-1].File.Roster.Members[peer].Name] = true
	}
	names := slices.Sorted(maps.Keys(stall.holderNames))
	if stall.surveyCount++; stall.surveyCount == stallSurveyCount && !slices.Equal(names, stall.loggedNames) {
		stall.loggedNames = names
		l.Logger.Warn("members claim links that they have not supplied, or do not say whether they have them: "+
			"if the recovery does not end, name them in restore_without", "epoch", e.File.Roster.Epoch, "members", names)
	}
}
