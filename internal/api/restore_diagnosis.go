package api

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/hillcrest-clearing/quorate/client"
)

// gapAction is that for members between whose chains lie links that the one with the longer chain cannot supply.
const gapAction = "Wait while the delivered sequences of the members that are behind grow. If they do not, no running member can supply " +
	"the next bulletins, which are skipped or damaged in the newest backup: see \"A backup with a gap\" in operations.md."

// formatRestoreWithout returns the line of the configuration that adds names to the node's present setting.
func (d *diagnoser) formatRestoreWithout(names []string) string {
	var quotedNames []string
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.state.broadcast.SkippedNames, names)))) {
		quotedNames = append(quotedNames, strconv.Quote(name))
	}
	return "restore_without = [" + strings.Join(quotedNames, ", ") + "]"
}

// diagnoseLaterRecovery reports whether the node waits for members that have a later recovery. restore_without would give that up.
func (d *diagnoser) diagnoseLaterRecovery() bool {
	state := &d.state.broadcast
	if len(state.LaterRecoveryPeers) == 0 || d.status.Health.HasQuorum && len(state.AwaitedPeers) == 0 {
		return false
	}
	d.addMemberProblem(client.SeverityError, "awaiting_backups", d.listNames(state.LaterRecoveryPeers),
		"This node's backup is of a restore that a later one has undone, according to %s.",
		fmt.Sprintf("Do not name them in restore_without. Once the firms confirm that later restore, other members start with the result "+
			"of `quorate roster fetch` there as their roster_file, and only ORIGIN in data_dir, until %d have it. The rest follow.",
			d.status.FaultBound+1))
	return true
}

// diagnoseRestore reports whether a node with a quorum and trusted time waits for a step of its operator, or for a known time.
func (d *diagnoser) diagnoseRestore() bool {
	state, code := &d.state.broadcast, "catching_up"
	absent := slices.DeleteFunc(slices.Clone(state.AwaitedPeers), func(peer int) bool { return d.state.peers[peer].Reachable })
	if len(state.AwaitedPeers) > 0 {
		code = "awaiting_backups"
	} else if state.IsSealed {
		code = "epoch_closing"
	}
	const awaitedMessage = "This node may lack bulletins, and waits for %s, whose disk may have them or may be restored too."
	switch {
	case len(absent) > 0:
		d.addMemberProblem(client.SeverityError, code, d.listNames(state.AwaitedPeers), awaitedMessage,
			fmt.Sprintf("Start each of those nodes. If they cannot return now, set %s and restart. "+
				"In a restore of the whole group, what only they have is then lost.", d.formatRestoreWithout(d.listNames(absent))))
	case state.EarliestRecovery != 0:
		d.addError(code, fmt.Sprintf("The recovery waits until %s: time sources were ahead during the last one.", state.EarliestRecovery),
			"Keep the nodes running. No setting ends the wait, since an earlier recovery could issue a sequence twice.")
	case len(state.Blockers) > 0 && (state.IsSealed || !state.CaughtUp):
		d.addMemberProblem(client.SeverityError, code, d.listNames(state.Blockers),
			"This node waits for %s. They are silent, still read their files, or claim links that they have not supplied.",
			"Ask their operators, since an honest node can read a large archive for a long time. To continue without them, all others set "+
				d.formatRestoreWithout(d.listNames(state.Blockers))+" and restart. What only those have is then lost.")
	case len(state.FormerHolders) > 0:
		d.addMemberProblem(client.SeverityError, code, state.FormerHolders,
			"The restore waits for you: no member has some bulletins of a closed epoch, and the removed firms %s may have them.",
			"To keep them, copy the epoch-* directories of such a firm's archive into the archives of f+1 members: "+
				"see \"A removed firm\" in operations.md. To give up what is still missing, all members set "+
				d.formatRestoreWithout(state.FormerHolders)+" and restart.")
	case len(state.AwaitedPeers) > 0:
		d.addMemberProblem(client.SeverityError, code, d.listNames(state.AwaitedPeers), awaitedMessage, "Those nodes run. "+gapAction)
	case state.MayAwaitOtherRelease:
		d.addError(code, "The recovery gives up unconfirmed links, which earlier releases refuse.",
			fmt.Sprintf("Upgrade the members that run an earlier release, until at least %d run this one.", d.status.QuorumSize))
	default:
		return false
	}
	return true
}
