package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

// Action is what an event does to its targets.
type Action string

// The actions. docs/harness.md describes them.
const (
	Kill            Action = "kill"
	PowerLoss       Action = "power_loss"
	Wipe            Action = "wipe"
	Backup          Action = "backup"
	Restore         Action = "restore"
	RestoreGroup    Action = "restore_group"
	WaitForRecovery Action = "wait_for_recovery"
	DamageFile      Action = "damage_file"
	Corrupt         Action = "corrupt"
	Pause           Action = "pause"
	Freeze          Action = "freeze"
	Partition       Action = "partition"
	Slow            Action = "slow"
	StallSubscriber Action = "stall_subscriber"
	Twin            Action = "twin"
	Source          Action = "source"
	Counter         Action = "counter"
	FillDisk        Action = "fill_disk"
	FailSync        Action = "fail_sync"
	StallSync       Action = "stall_sync"
	SlowSync        Action = "slow_sync"
	FailArchive     Action = "fail_archive"
	UnmountArchive  Action = "unmount_archive"
	Pin             Action = "pin"
	External        Action = "external"
	Throttle        Action = "throttle"
	Byzantine       Action = "byzantine"
	Reveal          Action = "reveal"
	ChangeRoster    Action = "change_roster"
	Upgrade         Action = "upgrade"
	StartStandby    Action = "start_standby"
	PromoteStandby  Action = "promote_standby"
	Desk            Action = "desk"
	Restart         Action = "restart"
	Repair          Action = "repair"
)

var actions = []Action{
	Kill, PowerLoss, Wipe, Backup, Restore, Corrupt, Pause, Freeze, Partition, Slow,
	StallSubscriber, Twin, Source, Counter, FillDisk, FailSync, StallSync, External, Throttle, Byzantine, Reveal, Restart, Repair,
	ChangeRoster, RestoreGroup, WaitForRecovery, DamageFile, Upgrade, StartStandby, PromoteStandby, Desk, SlowSync, Pin,
	FailArchive, UnmountArchive,
}

// maxCorrectDriftPPM is the max_drift_ppm of a test cluster.
const maxCorrectDriftPPM = 200

// GetFault returns the lasting fault that a leaves behind, or "".
func (a Action) GetFault() Action {
	switch a {
	case PowerLoss, Wipe, Restore, RestoreGroup, DamageFile, PromoteStandby:
		return Kill
	case Backup, Corrupt, FailSync, Reveal, ChangeRoster, Restart, Repair, WaitForRecovery, Upgrade, StartStandby, Desk:
		return ""
	default:
		return a
	}
}

// Event applies an action to some members.
type Event struct {
	At     Duration `toml:"at"`
	Action Action   `toml:"action"`
	// For, if it is not zero, repairs the event's fault that much later.
	For Duration `toml:"for"`
	// Repeat is the number of further events, at intervals of Every. Each takes the members that were targets longest ago.
	Repeat int      `toml:"repeat,omitempty"`
	Every  Duration `toml:"every"`
	// Permanent exempts the fault from every repair, that at the end of the load included.
	Permanent bool `toml:"permanent,omitempty"`

	// PrecedesStart is true for the event of a Behavior with FromStart.
	PrecedesStart bool `toml:"-"`

	// Members lists the targets by index.
	Members []int `toml:"members,omitempty"`
	// Group selects the targets of the earlier event with that Name.
	Group string `toml:"group,omitempty"`
	// Count selects the first members of Group, or else the first positions of State, those without a fault first.
	Count Count `toml:"count,omitempty"`
	// Relay puts the current relay first among the candidates of Count.
	Relay bool   `toml:"relay,omitempty"`
	Name  string `toml:"name,omitempty"`

	// Behavior is that of Byzantine.
	Behavior string `toml:"behavior,omitempty"`
	// Percent is the share of the time in which Throttle stops its targets.
	Percent int `toml:"percent,omitempty"`
	// Cores is the number of processors to which Pin restricts its targets and the harness together.
	Cores int `toml:"cores,omitempty"`
	// Fault limits Repair to the fault of one action.
	Fault Action `toml:"fault,omitempty"`
	// File is a glob for Corrupt, relative to the data directory. The default is every file.
	File string `toml:"file,omitempty"`
	// Direction limits Partition to the targets' "inbound" or "outbound" traffic.
	Direction string `toml:"direction,omitempty"`
	// Delay is added by Slow to each direction between a target and any other member. SlowSync adds up to Delay to each sync.
	Delay Duration `toml:"delay"`
	// BytesPerSecond is the limit of Slow on what each target sends, and on what it receives.
	BytesPerSecond int `toml:"bytes_per_second,omitempty"`
	// Faulty counts the targets of Slow among the f faulty members.
	Faulty bool `toml:"faulty,omitempty"`
	// DriftPPM is the rate error of Source and Counter.
	DriftPPM float64 `toml:"drift_ppm,omitempty"`
	// MarksOrigin makes Restore write the file ORIGIN, as RestoreGroup always does.
	MarksOrigin bool `toml:"mark_origin,omitempty"`
	// RestoresArchive makes Restore and RestoreGroup replace archive_dir too.
	RestoresArchive bool `toml:"restore_archive,omitempty"`
	// ResolvesUnproven lets WaitForRecovery answer a status that asks for restore_trusted. Otherwise RestoreGroup must end without that.
	ResolvesUnproven bool `toml:"resolve_unproven,omitempty"`
	SourceFault
	RosterChange
}

// SourceFault holds the other settings of Source.
type SourceFault struct {
	Offset Duration `toml:"offset"`
	// TwoFaced negates the error in every second reply.
	TwoFaced bool `toml:"two_faced,omitempty"`
	// ClaimedError replaces the error bound that the source claims.
	ClaimedError Duration `toml:"claimed_error"`
	Silent       bool     `toml:"silent,omitempty"`
	// RequestDelay and ReplyDelay make the path to the source asymmetric.
	RequestDelay Duration `toml:"request_delay"`
	ReplyDelay   Duration `toml:"reply_delay"`
	// AnnounceLeap announces a leap second, whether or not there is one.
	AnnounceLeap bool `toml:"announce_leap,omitempty"`
	// MissLeap ignores the scenario's leap second.
	MissLeap bool `toml:"miss_leap,omitempty"`
	// KissCode answers with this kiss-of-death code, such as "RATE".
	KissCode string `toml:"kiss_code,omitempty"`
}

// IsImpairing reports whether the fault of e takes its targets out of the load and the measurement.
func (e *Event) IsImpairing() bool {
	switch e.Action {
	case Source, StallSubscriber, Throttle, SlowSync, Pin:
		return false
	case Slow:
		return e.Faulty
	case Counter:
		return math.Abs(e.DriftPPM) > maxCorrectDriftPPM
	default:
		return e.Action.GetFault() != ""
	}
}

// IsSourceFaulty reports whether e makes a source wrong or unusable. Delays and announcements do not.
func (e *Event) IsSourceFaulty() bool {
	return e.Offset.Duration != 0 || e.DriftPPM != 0 || e.Silent || e.MissLeap || e.KissCode != ""
}

// ListEvents returns the events in the order of execution, with one for each of Behaviors,
// for each repetition, and a Repair for each For.
func (s *Scenario) ListEvents() []Event {
	var events []Event
	for _, item := range s.Behaviors {
		events = append(events, Event{
			Action: Byzantine, Behavior: item.Behavior, Count: item.Count, Name: item.Behavior, Permanent: true,
			Relay: !item.FromStart, PrecedesStart: item.FromStart,
		})
	}
	for index, event := range s.Events {
		name := cmp.Or(event.Name, fmt.Sprintf("event[%d]", index))
		for repetition := range 1 + min(max(0, event.Repeat), maxRepeatCount) {
			if event.Name = name; repetition > 0 {
				event.At.Duration, event.Name = event.At.Duration+event.Every.Duration, fmt.Sprintf("%s+%d", name, repetition)
			}
			events = append(events, event)
			if event.For.Duration > 0 {
				events = append(events, Event{
					At: Duration{event.At.Duration + event.For.Duration}, Action: Repair, Group: event.Name,
					Fault: event.Action, Name: event.Name,
				})
			}
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.At.Duration, b.At.Duration) })
	return events
}

// HasAction reports whether any event has one of the actions.
func (s *Scenario) HasAction(actions ...Action) bool {
	return slices.ContainsFunc(s.ListEvents(), func(event Event) bool { return slices.Contains(actions, event.Action) })
}

// IsDisruptive reports whether the targets of e are impaired by it, for good or until they recover.
func (e *Event) IsDisruptive() bool {
	return e.IsImpairing() || slices.Contains([]Action{Backup, Corrupt, FailSync, Restart}, e.Action)
}

// LosesData reports whether the targets of e can lose or withhold what they have stored.
func (e *Event) LosesData() bool {
	return slices.Contains([]Action{Wipe, Restore, Corrupt, DamageFile, PromoteStandby, Byzantine}, e.Action)
}

// Describe returns the action of e, with the setting that distinguishes its variants.
func (e *Event) Describe() string {
	return strings.TrimSpace(string(e.Action) + " " + cmp.Or(e.Behavior, e.Change, e.Direction, string(e.Fault)))
}
