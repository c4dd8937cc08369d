package repair

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// A peer is a blocker if the surveys for one link have failed for minBlockingTime, and it has not denied that link in one of those of
// the last minBlockingTime. That covers faulty peers that take turns, and omits an honest one that has started late or restarted.
// All expire after maxSurveyInterval without such a survey.
const minBlockingTime, maxSurveyInterval = 10 * time.Second, 30 * time.Second

// blockerLog has the links for which the node waits. The zero value is empty, and safe for concurrent use.
type blockerLog struct {
	mutex sync.Mutex
	waits map[awaitedLink]*linkWait
}

// awaitedLink is the one above height.
type awaitedLink struct {
	epochSender
	height uint64
}

type linkWait struct {
	firstSurveyAt, lastSurveyAt time.Time
	// possibleHolders has, by peer, the time of the last survey in which it has not denied the link.
	possibleHolders map[int]time.Time
}

func (b *blockerLog) addHolders(now time.Time, link awaitedLink, peers []int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.waits == nil {
		b.waits = map[awaitedLink]*linkWait{}
	}
	if b.waits[link] == nil {
		b.waits[link] = &linkWait{firstSurveyAt: now, possibleHolders: map[int]time.Time{}}
	}
	b.waits[link].lastSurveyAt = now
	for _, peer := range peers {
		b.waits[link].possibleHolders[peer] = now
	}
	maps.DeleteFunc(b.waits[link].possibleHolders, func(_ int, surveyAt time.Time) bool { return now.Sub(surveyAt) > minBlockingTime })
}

// listPeers returns the blockers in ascending order, and removes the waits that have expired.
func (b *blockerLog) listPeers(now time.Time) []int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	peers := map[int]time.Time{}
	for link, each := range b.waits {
		if now.Sub(each.lastSurveyAt) > maxSurveyInterval {
			delete(b.waits, link)
		} else if each.lastSurveyAt.Sub(each.firstSurveyAt) >= minBlockingTime {
			maps.Copy(peers, each.possibleHolders)
		}
	}
	return slices.Sorted(maps.Keys(peers))
}

// ListBlockers returns the peers that claim links which they have not supplied, or do not say whether they have them.
// No timeout ends that wait, since an honest member with the only copy and a slow disk behaves in the same way.
func (l *Loop) ListBlockers() []int { return l.blockers.listPeers(time.Now()) }

// recordPossibleHolders follows a survey of all peers for the links above heights. lastHeights has each sender's last awaited one.
// It omits a sender whose links more than f peers offer, since an honest one then supplies them.
func (l *Loop) recordPossibleHolders(e *epoch, offers survey, heights []uint64, lastHeights map[int]uint64) {
	roster, now := l.epochs[len(l.epochs)-1].File.Roster, time.Now()
	previous := l.blockers.listPeers(now)
	for sender, lastHeight := range lastHeights {
		holders := offers.listPossibleHolders(sender, lastHeight)
		isUnknown := func(peer int) bool { return offers.answers[peer][sender] == unknownHeight }
		if holders != nil && len(slices.DeleteFunc(slices.Clone(holders), isUnknown)) <= roster.GetFaultBound() {
			l.blockers.addHolders(now, awaitedLink{epochSender{e.File.Roster.Epoch, sender}, heights[sender]}, holders)
		}
	}
	if peers := l.blockers.listPeers(now); !slices.Equal(peers, previous) && len(peers) > 0 {
		var names []string
		for _, peer := range peers {
			names = append(names, roster.Members[peer].Name)
		}
		l.Logger.Warn("members claim links that they have not supplied, or do not say whether they have them",
			"epoch", e.File.Roster.Epoch, "members", names)
	}
}
