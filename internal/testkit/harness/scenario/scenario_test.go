package scenario_test

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
)

func parseScenario(t *testing.T, text string) (*scenario.Scenario, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	plan, err := scenario.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return plan, plan.Validate()
}

func TestShippedScenariosAreValidAndSurviveWriting(t *testing.T) {
	paths, err := filepath.Glob("../../../../scenarios/*.toml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenarios with error %v", len(paths), err)
	}
	for _, path := range paths {
		plan, err := scenario.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		copyPath := filepath.Join(t.TempDir(), "copy.toml")
		if validateErr, writeErr := plan.Validate(), plan.WriteFile(copyPath); validateErr != nil || writeErr != nil {
			t.Fatalf("%s: Validate returned %v and WriteFile %v", path, validateErr, writeErr)
		}
		if written, err := scenario.ReadFile(copyPath); err != nil || !reflect.DeepEqual(written, plan) {
			t.Errorf("%s reads back as %+v with error %v, expected %+v", path, written, err, plan)
		}
	}
}

func TestErrorsNameTheSetting(t *testing.T) {
	for text, expected := range map[string]string{
		`node_count = 4`: "node_count",
		`event = [{action = "kill", count = 1, repeat = 2}]`:               "every is 0s",
		`event = [{action = "kill", count = 1, repeat = 2, every = "1m"}]`: "outside duration",
		`event = [{action = "pause", count = 1, permanent = true}]`:        "permanent is set",
		`event = [{action = "byzantine", count = 1}]`:                      `behavior is ""`,
		`event = [{action = "throttle", count = 1}]`:                       "percent is 0",
		`event = [{action = "kill", group = "victims"}]`:                   `group is "victims"`,
		`nodes = 0`:       "nodes is 0",
		`rate = nan`:      "rate is NaN",
		`duration = "1x"`: "1x",
		`event = [{action = "explode", count = 1}]`:                     "action is unknown",
		`event = [{action = "kill"}]`:                                   "no targets",
		`event = [{action = "kill", count = "q"}]`:                      `count is "q"`,
		`event = [{action = "kill", count = "n+1"}]`:                    "count is 62",
		`event = [{action = "kill", members = [61]}]`:                   "members is [61]",
		`event = [{action = "kill", group = "absent"}]`:                 `group is "absent"`,
		`event = [{action = "kill", count = 1, at = "2m"}]`:             "outside duration",
		`event = [{action = "backup", count = 1, for = "1s"}]`:          "for is 1s",
		`byzantine = [{behavior = "silent", count = "f+1"}]`:            "at most f = 20",
		`expect = {refusal = [{service = "stream"}]}`:                   `service "stream"`,
		`expect = {status = [{from = "9s", to = "8s"}]}`:                "from 9s to 8s",
		`load = [{rate = 1, batch_size = 10001}]`:                       "batch_size is 10001",
		`event = [{action = "partition", count = 1, direction = "up"}]`: `direction is "up"`,
	} {
		if _, err := parseScenario(t, text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected it to contain %q", text, err, expected)
		}
	}
}

func TestCountExpressions(t *testing.T) {
	for expression, expected := range map[string]int{"0": 0, "12": 12, "f": 20, "f+1": 21, "2f+1": 41, "n-f": 41, "n-2f-1": 20} {
		var count scenario.Count
		if err := count.UnmarshalText([]byte(expression)); err != nil || count.Evaluate(61) != expected {
			t.Errorf("%q is %d with error %v, expected %d", expression, count.Evaluate(61), err, expected)
		}
	}
}

func TestStateSelectsTargetsAndTracksConnectivity(t *testing.T) {
	plan, err := parseScenario(t, `
nodes = 7
byzantine = [{behavior = "silent", count = 1}]
event = [
  {at = "1s", action = "kill", count = "f", relay = true, name = "down"},
  {at = "2s", action = "partition", count = 1, direction = "inbound", for = "1s"},
  {at = "4s", action = "restart", group = "down", count = 1},
  {at = "5s", action = "restart"},
]`)
	if err != nil {
		t.Fatal(err)
	}
	const observedMember = 0
	state, events := scenario.NewState([]int{6, 5, 4, 3, 2, 1, 0}), plan.ListEvents()
	for index, expected := range []struct {
		targets        []int
		connectedCount int
	}{{[]int{6}, 7}, {[]int{2, 5}, 5}, {[]int{4}, 4}, {[]int{4}, 5}, {[]int{2}, 6}, {[]int{5}, 7}} {
		targets := state.Apply(&events[index], []int{6, 2}[min(index, 1)])
		if count := state.CountConnected(observedMember); !slices.Equal(targets, expected.targets) || count != expected.connectedCount {
			t.Errorf("event %d has targets %v and leaves %d connected, expected %+v", index, targets, count, expected)
		}
	}
	if behavior := state.GetRole(6).Behavior; behavior != "silent" {
		t.Errorf(`the first relay has behavior %q, expected "silent"`, behavior)
	}
}

func TestByzantineMembersHoldTheRelay(t *testing.T) {
	plan, err := parseScenario(t, `
nodes = 10
byzantine = [{behavior = "censor", count = 1}, {behavior = "silent", count = 2}]
event = [{at = "1s", action = "repair"}]`)
	if err != nil {
		t.Fatal(err)
	}
	state, events := scenario.NewState([]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}), plan.ListEvents()
	for index := range events {
		state.Apply(&events[index], 9)
	}
	expected := scenario.Role{Behavior: "censor", Faulty: []int{9, 0, 1}, Honest: []int{2, 3, 4, 5, 6, 7, 8}, Victims: []int{6, 7, 8}}
	if role := state.GetRole(9); !reflect.DeepEqual(role, expected) {
		t.Errorf("the relay has role %+v, expected %+v", role, expected)
	}
}

func TestRepeatedFaultMovesToOtherMembers(t *testing.T) {
	plan, err := parseScenario(t, `
nodes = 7
event = [{at = "1s", action = "wipe", count = "f", for = "1s", repeat = 3, every = "2s"}]`)
	if err != nil {
		t.Fatal(err)
	}
	var wiped []int
	state, events := scenario.NewState([]int{0, 1, 2, 3, 4, 5, 6}), plan.ListEvents()
	for index := range events {
		if targets := state.Apply(&events[index], 0); events[index].Action == scenario.Wipe {
			wiped = append(wiped, targets...)
		}
	}
	if expected := []int{0, 1, 2, 3, 4, 5, 6, 0}; !slices.Equal(wiped, expected) {
		t.Errorf("the wipes have targets %v, expected %v", wiped, expected)
	}
}

func TestFaultFreeScenarioKeepsTheProxiesAndTheDistances(t *testing.T) {
	plan, err := parseScenario(t, `
byzantine = [{behavior = "censor", count = 1}]
event = [{action = "slow", count = 1, delay = "1ms"}, {action = "slow", count = 1, delay = "1s", faulty = true}]`)
	if err != nil {
		t.Fatal(err)
	}
	if events := plan.RemoveFaults().ListEvents(); !reflect.DeepEqual(events, plan.ListEvents()[1:2]) {
		t.Errorf("the fault-free scenario has events %+v, expected only the first slow link", events)
	}
	if plan.Events = plan.Events[1:]; !plan.RemoveFaults().UsesProxies() {
		t.Error("the fault-free scenario uses no proxies")
	}
}
