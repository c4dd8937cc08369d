package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

const (
	maxBatchSize     = 10_000
	maxBulletinCount = 100_000_000
	maxSkew          = 10
	maxRepeatCount   = 1000
)

// MinSourceError is the default of Scenario.SourceError, and bounds the true error of a correct source.
const MinSourceError = 100 * time.Microsecond

// Validate checks the ranges of all settings, and the references between events.
func (s *Scenario) Validate() error {
	if s.Nodes < 1 || s.Nodes > evidence.MaxMemberCount {
		return fmt.Errorf("nodes is %d, expected 1 to %d", s.Nodes, evidence.MaxMemberCount)
	}
	if s.Duration.Duration <= 0 || s.Timeout.Duration <= 0 || s.Startup.Duration < 0 {
		return fmt.Errorf("duration is %s, timeout is %s and startup is %s, expected positive values", s.Duration, s.Timeout, s.Startup)
	}
	if s.SourceError.Duration != 0 && s.SourceError.Duration < MinSourceError {
		return fmt.Errorf("source_error is %s, expected at least %s", s.SourceError, MinSourceError)
	}
	if !(s.Skew >= 0 && s.Skew <= maxSkew) {
		return fmt.Errorf("skew is %g, expected 0 to %d", s.Skew, maxSkew)
	}
	if err := errors.Join(s.validateLoad(), s.validateExpectations()); err != nil {
		return err
	}
	groups, byzantineCount := map[string]bool{}, 0
	for index, item := range s.Behaviors {
		count := item.Count.Evaluate(s.Nodes)
		if item.Behavior == "" || item.Count.IsZero() || count < 0 {
			return fmt.Errorf("byzantine[%d] has behavior %q and count %d, expected a name and a count", index, item.Behavior, count)
		}
		if item.FromStart != s.Behaviors[0].FromStart {
			return fmt.Errorf("byzantine[%d] has from_start = %t, expected the value of byzantine[0]", index, item.FromStart)
		}
		byzantineCount += count
	}
	if faultBound := FaultBound.Evaluate(s.Nodes); byzantineCount > faultBound {
		return fmt.Errorf("byzantine counts add up to %d, expected at most f = %d", byzantineCount, faultBound)
	}
	for _, event := range s.ListEvents() {
		if err := s.validateEvent(&event, groups); err != nil {
			return fmt.Errorf("event %q at %s: %w", event.Action, event.At, err)
		}
		groups[event.Name], groups[VictimGroup] = true, groups[VictimGroup] || event.Action == Byzantine
	}
	return nil
}

func (s *Scenario) validateLoad() error {
	for _, shape := range s.BuildShapes() {
		bulletinCount := shape.Rate*(shape.To-shape.From).Seconds() + float64(shape.Burst)
		switch {
		case shape.From < 0 || shape.From >= shape.To || shape.To > s.Duration.Duration:
			return fmt.Errorf("load runs from %s to %s, expected a range within duration %s", shape.From, shape.To, s.Duration)
		case !(shape.Rate >= 0 && shape.Burst >= 0 && bulletinCount <= maxBulletinCount):
			return fmt.Errorf("rate is %g and burst is %d, expected 0 to %d bulletins in all", shape.Rate, shape.Burst, maxBulletinCount)
		case shape.BatchSize < 0 || shape.BatchSize > maxBatchSize:
			return fmt.Errorf("batch_size is %d, expected 1 to %d", shape.BatchSize, maxBatchSize)
		case shape.BodySize < 0 || shape.BodySize > evidence.MaxBodySize:
			return fmt.Errorf("body_size is %d, expected 1 to %d", shape.BodySize, evidence.MaxBodySize)
		}
	}
	return nil
}

func (s *Scenario) validateExpectations() error {
	windows := slices.Clone(s.Expect.Outages)
	for _, refusal := range s.Expect.Refusals {
		if !slices.Contains([]string{"", ServicePublish, ServiceTime}, refusal.Service) {
			return fmt.Errorf("expect.refusal has service %q, expected %q or %q", refusal.Service, ServicePublish, ServiceTime)
		}
		windows = append(windows, refusal.Window)
	}
	for _, status := range s.Expect.Statuses {
		windows = append(windows, status.Window)
	}
	windows = append(windows, Window{From: s.Expect.LevelOffAfter})
	for _, window := range windows {
		if end := s.GetEnd(window); window.From.Duration < 0 || window.From.Duration >= end || end > s.Duration.Duration {
			return fmt.Errorf("an expectation runs from %s to %s, expected a range within duration %s", window.From, end, s.Duration)
		}
	}
	return nil
}

func (s *Scenario) validateEvent(event *Event, groups map[string]bool) error {
	count := event.Count.Evaluate(s.Nodes)
	hasSelector := event.Group != "" || !event.Count.IsZero() || event.Relay
	switch {
	case !slices.Contains(actions, event.Action):
		return fmt.Errorf("action is unknown, expected one of %v", actions)
	case event.At.Duration < 0 || event.At.Duration > s.Duration.Duration:
		return fmt.Errorf("at is outside duration %s", s.Duration)
	case event.For.Duration != 0 && (event.For.Duration < 0 || event.Action.GetFault() == ""):
		return fmt.Errorf("for is %s, expected a positive value on an action that leaves a fault", event.For)
	case event.Repeat < 0 || event.Repeat > maxRepeatCount || event.Repeat > 0 && event.Every.Duration <= 0:
		return fmt.Errorf("repeat is %d and every is %s, expected 0 to %d and a positive value", event.Repeat, event.Every, maxRepeatCount)
	case event.Permanent && (event.For.Duration != 0 || event.Action != Kill && event.Action != Byzantine):
		return fmt.Errorf("permanent is set, expected it only on %q or %q, without for", Kill, Byzantine)
	case (event.Behavior != "") != (event.Action == Byzantine):
		return fmt.Errorf("behavior is %q, expected a name on %q and on no other action", event.Behavior, Byzantine)
	case event.Action == Byzantine && max(count, len(event.Members)) > FaultBound.Evaluate(s.Nodes):
		return fmt.Errorf("it has %d targets, expected at most f = %d", max(count, len(event.Members)), FaultBound.Evaluate(s.Nodes))
	case (event.Action == Desk || event.Action == StartStandby) && !s.ExtendedProbes:
		return errors.New("extended_probes is false, expected true with this action")
	case event.Action == Throttle && (event.Percent < 1 || event.Percent > 99):
		return fmt.Errorf("percent is %d, expected 1 to 99", event.Percent)
	case event.Action == Pin && event.Cores < 1:
		return fmt.Errorf("cores is %d, expected at least 1", event.Cores)
	case event.Action == SlowSync && event.Delay.Duration <= 0:
		return fmt.Errorf("delay is %s, expected a positive value", event.Delay)
	case event.Fault != "" && (!slices.Contains(actions, event.Fault) || event.Fault.GetFault() == ""):
		return fmt.Errorf("fault is %q, expected an action that leaves a fault", event.Fault)
	case slices.ContainsFunc(event.Members, func(member int) bool { return member < 0 || member >= s.Nodes }):
		return fmt.Errorf("members is %v, expected indexes from 0 to %d", event.Members, s.Nodes-1)
	case len(event.Members) > 0 && hasSelector:
		return errors.New("members excludes group, count and relay")
	case len(event.Members) == 0 && !hasSelector &&
		!slices.Contains([]Action{Repair, Restart, RestoreGroup, WaitForRecovery, Upgrade}, event.Action):
		return errors.New("no targets: set members, group, count or relay")
	case event.Group != "" && !groups[event.Group]:
		return fmt.Errorf("group is %q, expected the name of an earlier event or a behavior, or %q", event.Group, VictimGroup)
	case count < 0 || count > s.Nodes:
		return fmt.Errorf("count is %d, expected 0 to %d", count, s.Nodes)
	case !slices.Contains([]string{"", inbound, outbound}, event.Direction):
		return fmt.Errorf("direction is %q, expected %q or %q", event.Direction, inbound, outbound)
	case event.Delay.Duration < 0 || event.BytesPerSecond < 0:
		return fmt.Errorf("delay is %s and bytes_per_second is %d, expected no negative value", event.Delay, event.BytesPerSecond)
	case !(event.DriftPPM > -1e6 && event.DriftPPM < 1e6):
		return fmt.Errorf("drift_ppm is %g, expected a value between -1000000 and 1000000", event.DriftPPM)
	case event.KissCode != "" && len(event.KissCode) != 4:
		return fmt.Errorf("kiss_code is %q, expected 4 letters", event.KissCode)
	}
	return event.validateRosterChange()
}
