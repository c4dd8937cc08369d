package timekeeper

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func newRoundWithout(memberCount int, omittedMembers ...int) Round {
	bundle := &evidence.Bundle{}
	for member := range memberCount {
		if !slices.Contains(omittedMembers, member) {
			bundle.Readings = append(bundle.Readings, evidence.Reading{Member: member})
		}
	}
	return &evidence.Round{Bundle: bundle}
}

func TestOpenersCannotKeepAMemberOutOfTheLog(t *testing.T) {
	const memberCount, self, periodCount = 7, 1, 30
	for name, test := range map[string]struct {
		// omissions has the omitted members of each period's rounds, in order.
		omissions             [][]int
		member, maxEntryCount int
	}{
		"newest round omits it":             {[][]int{{0}, {}, {0}}, 0, 1},
		"honest round has fewer readings":   {[][]int{{5, 6}, {0}}, 0, 2},
		"faulty members alternate":          {[][]int{{5, 6}, {0, 5}, {0, 6}}, 0, 3},
		"no round has it and this node":     {[][]int{{self}, {0}}, 0, 2},
		"this node competes with the liars": {[][]int{{5, 6}, {self, 5}, {self, 6}}, self, 2},
	} {
		selector, nonceAt, omissionCount := newRoundSelector(testroster.NewGroup(memberCount).Roster, self), time.Duration(0), 0
		for range periodCount {
			for _, omitted := range test.omissions {
				nonceAt++
				selector.offerRound(newRoundWithout(memberCount, omitted...), nonceAt)
			}
			hasMember := func(reading evidence.Reading) bool { return reading.Member == test.member }
			if omissionCount++; slices.ContainsFunc(selector.takeRound().Readings, hasMember) {
				omissionCount = 0
			}
			if omissionCount >= test.maxEntryCount {
				t.Fatalf("%s: %d entries in a row omit member %d, expected under %d", name, omissionCount, test.member, test.maxEntryCount)
			}
		}
	}
}

func TestLogEntriesAreTheNewestOfEqualRoundsAndInOrder(t *testing.T) {
	selector, newest := newRoundSelector(testroster.NewGroup(4).Roster, 0), newRoundWithout(4, 3)
	selector.offerRound(newRoundWithout(4, 3), 1)
	selector.offerRound(newest, 4)
	selector.offerRound(newRoundWithout(4, 3), 2)
	if selector.takeRound() != newest {
		t.Error("takeRound returns an older round, expected the newest")
	}
	selector.offerRound(newRoundWithout(4), 3)
	selector.offerRound(newest, 4)
	if selector.takeRound() != nil {
		t.Error("takeRound returns a round that is not later than the last entry, expected nil")
	}
}
