package draw

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/byzantine"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
)

// To test a new feature with all others, add an entry to one of these three tables, and its name to scenarios/combined.toml.

// settings apply to a whole run, each in two of three.
var settings = map[string]map[string]any{
	"retention":        {"archive_dir": "archive", "archive_period": "1s", "local_retention": "1s"},
	"checkpoint_start": {"catch_up_limit": int64(100)},
}

// operations change the epoch, or take all faulty members. An episode has at most one.
var operations = map[string]func(*episode){
	"replace_key":    replaceKey,
	"replace_member": replaceMember,
	"restore_group":  restoreGroup,
	"upgrade":        upgradeProtocol,

	"restore_old_backups": restoreOldBackups,
	"liars_in_catch_up": func(e *episode) {
		e.addLiars(-startWindow, "false-offers", "late-offers", "false-comparisons")
		honest := e.members[len(e.faulty):]
		e.addFault(e.operationAt, drawItem(e, honest, e.drawSubset(honest)), scenario.Event{Action: scenario.Kill})
	},
	"liars_in_closing": func(e *episode) {
		drawItem(e, replaceKey, upgradeProtocol)(e)
		e.addLiars(-startWindow, "busy-locks", "large-locks")
	},
	"liars_in_restore": func(e *episode) {
		e.addLiars(0, "false-losses", "false-losses", "oversized-losses", "replay-losses")
		restoreOldBackups(e)
	},
}

// faults overlap freely.
var faults = map[string]func(*episode){
	"kill":       newUnboundedFault(scenario.Kill),
	"restart":    newUnboundedFault(scenario.Restart),
	"power_loss": newUnboundedFault(scenario.PowerLoss),
	"pause":      newUnboundedFault(scenario.Pause),
	"fill_disk":  newUnboundedFault(scenario.FillDisk),
	"fail_sync":  newUnboundedFault(scenario.FailSync),
	"stall_sync": newUnboundedFault(scenario.StallSync),

	"fail_archive":    newUnboundedFault(scenario.FailArchive),
	"unmount_archive": newUnboundedFault(scenario.UnmountArchive),

	"partition": func(e *episode) {
		e.addUnboundedFault(scenario.Event{Action: scenario.Partition, Direction: drawItem(e, "", "", "inbound", "outbound")})
	},
	"slow": func(e *episode) {
		e.addUnboundedFault(scenario.Event{Action: scenario.Slow, Delay: scenario.Duration{Duration: e.drawDuration(time.Second / 4)}})
	},
	"byzantine": func(e *episode) {
		e.addBoundedFault(scenario.Event{
			Action: scenario.Byzantine, Behavior: drawItem(e, byzantine.ListBehaviors()...),
			For: scenario.Duration{Duration: 2 * time.Second},
		})
	},
	"wipe":        func(e *episode) { e.addBoundedFault(scenario.Event{Action: scenario.Wipe}) },
	"damage_file": func(e *episode) { e.addBoundedFault(scenario.Event{Action: scenario.DamageFile}) },
	"backup":      func(e *episode) { e.addBackups(e.drawSubset(e.members), startWindow) },
	"restore": func(e *episode) {
		e.addMissingBackups(e.faulty)
		e.addBoundedFault(scenario.Event{Action: scenario.Restore, MarksOrigin: e.drawBool(), RestoresArchive: e.drawBool()})
	},
	"standby": promoteStandby,
	"desk": func(e *episode) {
		e.addEvent(e.drawDuration(startWindow), e.drawSubset(e.members), scenario.Event{Action: scenario.Desk})
	},
	"source": breakSource,
	"silent_source": func(e *episode) {
		e.addUnboundedFault(scenario.Event{Action: scenario.Source, SourceFault: scenario.SourceFault{Silent: true}})
	},
	"counter": func(e *episode) {
		e.addBoundedFault(scenario.Event{Action: scenario.Counter, DriftPPM: drawItem(e, -1.0, 1) * drawItem(e, 500.0, 5000, 40_000)})
	},
	"freeze": func(e *episode) { e.addBoundedFault(scenario.Event{Action: scenario.Freeze}) },
}

// addLiars gives all faulty members one of behaviors, from at until the other members have recovered from the episode.
func (e *episode) addLiars(at time.Duration, behaviors ...string) {
	e.hasLiars = true
	e.addEvent(at, e.faulty, scenario.Event{Action: scenario.Byzantine, Behavior: drawItem(e, behaviors...)})
	e.finishOperation = func() {
		end := e.getEnd()
		e.addEvent(end, nil, scenario.Event{Action: scenario.WaitForRecovery})
		e.addEvent(end, e.faulty, scenario.Event{Action: scenario.Repair, Fault: scenario.Byzantine})
	}
}

func newUnboundedFault(action scenario.Action) func(*episode) {
	return func(e *episode) { e.addUnboundedFault(scenario.Event{Action: action}) }
}

func breakSource(e *episode) {
	event := scenario.Event{Action: scenario.Source}
	if e.IntN(3) == 0 {
		event.DriftPPM = drawItem(e, -2000.0, 2000)
	} else {
		event.Offset.Duration = drawItem[time.Duration](e, -1, 1) * drawItem(e, 600*time.Microsecond, 50*time.Millisecond, 24*time.Hour)
		event.ClaimedError.Duration, event.TwoFaced = drawItem(e, 0, time.Microsecond), e.IntN(4) == 0
	}
	e.addBoundedFault(event)
}

// promoteStandby can promote one that has not caught up.
func promoteStandby(e *episode) {
	members := e.drawSubset(e.faulty)
	e.addEvent(0, members, scenario.Event{Action: scenario.StartStandby})
	e.addFault(e.drawDuration(startWindow), members, scenario.Event{Action: scenario.PromoteStandby})
}

// addBackups copies the disks of members at different times up to limit. Those of the faulty members
// are copied before their faults, since a group needs its operators if its newest backup has skipped bulletins.
func (e *episode) addBackups(members []int, limit time.Duration) {
	for _, member := range members {
		at := e.drawDuration(limit)
		if slices.Contains(e.faulty, member) {
			at = 0
		}
		e.addEvent(at, []int{member}, scenario.Event{Action: scenario.Backup})
		e.hasBackup[member] = true
	}
}

func (e *episode) addMissingBackups(members []int) {
	e.addBackups(slices.DeleteFunc(slices.Clone(members), func(member int) bool { return e.hasBackup[member] }), e.operationAt)
}

func newRosterChange(change string, hasRival bool) scenario.Event {
	return scenario.Event{Action: scenario.ChangeRoster, RosterChange: scenario.RosterChange{Change: change, HasRival: hasRival}}
}

// replaceKey selects among the faulty members, since a node that restarts with its next key has no vote in the closing.
func replaceKey(e *episode) {
	e.addEvent(e.operationAt, e.drawSubset(e.faulty), newRosterChange(scenario.ReplaceKey, e.drawBool()))
}

// replaceMember removes a member, and adds it again with a new key and an empty disk.
// No other member is faulty, since the smaller roster can have a smaller fault bound.
func replaceMember(e *episode) {
	e.faulty = e.faulty[:1]
	e.addEvent(0, e.faulty, scenario.Event{Action: scenario.Kill})
	e.addEvent(0, e.faulty, newRosterChange(scenario.RemoveMember, e.drawBool()))
	e.finishOperation = func() {
		end := e.getEnd()
		e.addEvent(end, e.faulty, scenario.Event{Action: scenario.Wipe})
		e.addEvent(end, nil, scenario.Event{Action: scenario.WaitForRecovery})
		e.addEvent(end, e.faulty, newRosterChange(scenario.AddMember, false))
		e.addEvent(end+e.drawDuration(time.Second), e.faulty, scenario.Event{Action: scenario.Restart})
	}
}

// upgradeProtocol keeps only as many faulty members as an upgrade can do without. They may stage late.
func upgradeProtocol(e *episode) {
	e.faulty = e.faulty[:(len(e.faulty)+1)/2]
	e.addEvent(e.operationAt, e.faulty[:e.IntN(len(e.faulty)+1)], scenario.Event{Action: scenario.Upgrade})
}

// restoreOldBackups is restoreGroup after up to three changes of a key that no backup has. Its backups and those changes
// precede the episode. From the restore on, the disks of any members can be full, and their archives unreadable or not mounted.
func restoreOldBackups(e *episode) {
	const stepDuration = 2 * time.Second
	rotated := e.drawSubset(e.members)
	rotated = rotated[:min(len(rotated), e.IntN(4))]
	at := -time.Duration(2+len(rotated)) * stepDuration
	for _, member := range e.members {
		e.addEvent(at+e.drawDuration(stepDuration), []int{member}, scenario.Event{Action: scenario.Backup})
		e.hasBackup[member] = true
	}
	at += stepDuration
	e.addEvent(at, nil, scenario.Event{Action: scenario.WaitForRecovery})
	for _, member := range rotated {
		e.addEvent(at+stepDuration/2, []int{member}, newRosterChange(scenario.ReplaceKey, false))
		at += stepDuration
		e.addEvent(at, nil, scenario.Event{Action: scenario.WaitForRecovery})
	}
	restoreGroup(e)
	for range e.IntN(3) {
		action := drawItem(e, scenario.FailArchive, scenario.UnmountArchive, scenario.FillDisk)
		delay := e.drawDuration(drawItem(e, time.Millisecond, startWindow))
		e.addFault(e.operationAt+delay, drawItem(e, e.members, e.drawSubset(e.members)),
			scenario.Event{Action: action, For: scenario.Duration{Duration: e.drawDuration(maxFaultDuration)}})
	}
}

// restoreGroup restores the latest backups, which can be those of an earlier restore, and starts the nodes in any order.
// It may do so again during the recovery. It may leave out faulty members, which then return with their disks or empty ones.
func restoreGroup(e *episode) {
	e.addMissingBackups(e.members[e.IntN(2):])
	leftOut := e.faulty[:e.IntN(len(e.faulty)+1)]
	if e.hasLiars {
		leftOut = nil
	}
	included := e.members[len(leftOut):]
	if len(leftOut) > 0 {
		e.addEvent(e.operationAt, leftOut, scenario.Event{Action: scenario.Kill})
		e.absent = leftOut
		e.finishOperation = func() {
			end := e.getEnd()
			e.absent = nil
			e.addEvent(end, nil, scenario.Event{Action: scenario.WaitForRecovery})
			if e.drawBool() {
				e.addEvent(end, leftOut, scenario.Event{Action: scenario.Wipe})
			}
			e.addEvent(end, leftOut, scenario.Event{Action: scenario.Restart})
		}
	}
	for at, count := e.operationAt, drawItem(e, 1, 1, 2); count > 0; at, count = at+time.Second+e.drawDuration(startWindow), count-1 {
		e.addEvent(at, included, scenario.Event{Action: scenario.RestoreGroup, RestoresArchive: e.drawBool()})
		for _, member := range included {
			e.addEvent(at+e.drawDuration(time.Second), []int{member}, scenario.Event{Action: scenario.Repair, Fault: scenario.Kill})
		}
	}
}
