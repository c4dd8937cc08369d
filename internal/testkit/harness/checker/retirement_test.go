package checker_test

import (
	"net/http"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/checker"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
)

func TestRetiredKeys(t *testing.T) {
	retireKey := func(r *run, member, startMillisecond int) {
		r.RosterChanges = []history.RosterChange{{Epoch: 2, MemberCount: memberCount}}
		addCondition(r, member, history.KeyRetired, startMillisecond, 1e6)
	}
	runCases(t, []testCase{
		{"known id after the change", "", func(r *run) { retireKey(r, 0, 250) }},
		{"new bulletin after the change", checker.Retirement, func(r *run) { retireKey(r, 0, 150) }},
		{"delivery without an acknowledgement", checker.Retirement, func(r *run) {
			retireKey(r, 0, 650)
			r.Publishes = append(r.Publishes,
				history.Publish{Exchange: newExchange(0, http.StatusGatewayTimeout, 700, 710), ID: 4, ContentHash: 14})
			addRecord(r, 4, 14)
		}},
		{"connection in the new epoch", checker.Retirement, func(r *run) {
			retireKey(r, 2, 250)
			r.Statuses[0].Epoch, r.Statuses[0].Reachable = 2, []int{2}
		}},
		{"connection at a member that missed the change", "", func(r *run) {
			retireKey(r, 2, 250)
			r.Statuses[0].Epoch, r.Statuses[0].Reachable = 1, []int{2}
		}},
		{"round of a roster that has ended", checker.RoundRule, func(r *run) {
			r.RosterChanges = []history.RosterChange{{Epoch: 2, MemberCount: memberCount - 1}}
		}},
	})
}
