package api

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/transport"
)

const (
	// A disk is reported once it fills within diskWarningTime, or has less than diskWarningSize free.
	diskWarningTime = 7 * 24 * time.Hour
	diskWarningSize = 1 << 30
	// A TLS certificate is reported from certificateWarningTime before its expiry.
	certificateWarningTime = 14 * 24 * time.Hour
	// maxListedMemberCount bounds the names in a message. Diagnosis.Members has them all.
	maxListedMemberCount = 5
)

// sourceFaults explains each verdict that needs attention.
var sourceFaults = []struct {
	verdict         clock.Verdict
	message, action string
}{
	{clock.VerdictDisagrees, "The time source of %s disagrees with the agreed time.",
		"repair that source; it must follow UTC without smearing"},
	{clock.VerdictSuspect, "The time source of %s jumped away from the trusted time.",
		"repair that source, or run `quorate time reset` if it is correct and stays suspect"},
	{clock.VerdictHoldover, "The time source and the host counter of %s have contradicted each other. Its readings cover both, and count.",
		"check that source if this lasts, and run `quorate time reset` if it is correct"},
	{clock.VerdictUnavailable, "The time source of %s gives no readings.", "check that the source runs and that time_source names it"},
	{clock.VerdictTooWide, "The time source of %s claims an error above max_reading_width.", "check that the source is synchronized"},
	{clock.VerdictBadCounter, "The host counter of %s runs outside max_drift_ppm.", "check the hypervisor and the kernel's clocksource"},
}

// peerFaults explains each state in which a reachable peer counts against the fault margin.
var peerFaults = []struct {
	state           transport.ServiceState
	message, action string
}{
	{transport.StateStorageUnavailable, "The node of %s cannot write to its disk, so it does not vote.", "free space or repair the disk"},
	{transport.StateCatchingUp, "The node of %s is catching up, so it does not vote yet.", "run `quorate status` there if this lasts"},
	{transport.StateNoQuorum, "The node of %s reaches no quorum.", "check its network"},
	{transport.StateTimeUnavailable, "The node of %s has no trusted time, so it does not vote.", "run `quorate status` there"},
	{transport.StateSourceFailed, "The node of %s reports that its time source is faulty.", "run `quorate status` there"},
	{transport.StateFetchingHistory, "The node of %s votes, but has no copy of the older bulletins yet.", "keep it running until it has"},
	{transport.StateHistoryIncomplete, "The node of %s votes, but has no readable copy of some bulletins.", "run `quorate status` there"},
	{transport.StateHistoryUnavailable, "The node of %s lacks bulletins that no member supplies.", "restore them from a backup"},
}

// diagnoser turns a status into sentences for an operator.
type diagnoser struct {
	status   *client.Status
	state    *snapshot
	self     int
	problems []client.Diagnosis
}

func diagnoseProblems(status *client.Status, state *snapshot, self int) []client.Diagnosis {
	d := &diagnoser{status: status, state: state, self: self}
	d.diagnoseStorage()
	d.diagnoseConflicts()
	d.diagnoseReadiness()
	d.diagnoseCredentials()
	if !state.broadcast.IsIdle {
		d.diagnosePeers()
		d.diagnosePeerStates()
		d.diagnoseSources()
		d.diagnoseMargin()
		d.diagnoseSlowness()
	}
	return d.sortProblems()
}

func (d *diagnoser) sortProblems() []client.Diagnosis {
	// "error" sorts before "warning".
	slices.SortStableFunc(d.problems, func(a, b client.Diagnosis) int { return cmp.Compare(a.Severity, b.Severity) })
	return d.problems
}

func (d *diagnoser) addError(code, message, action string) {
	d.problems = append(d.problems, client.Diagnosis{Severity: client.SeverityError, Code: code, Message: message, Action: action})
}

func (d *diagnoser) addWarning(code, message, action string) {
	d.problems = append(d.problems, client.Diagnosis{Severity: client.SeverityWarning, Code: code, Message: message, Action: action})
}

func (d *diagnoser) addMemberWarning(code string, members []string, message, action string) {
	d.addMemberProblem(client.SeverityWarning, code, members, message, action)
}

func (d *diagnoser) listNames(members []int) (names []string) {
	for _, member := range members {
		names = append(names, d.state.roster.Members[member].Name)
	}
	return names
}

// addMemberProblem does nothing if members is empty. The names replace the %s of message.
func (d *diagnoser) addMemberProblem(severity, code string, members []string, message, action string) {
	if len(members) == 0 {
		return
	}
	names := strings.Join(members[:min(len(members), maxListedMemberCount)], ", ")
	if len(members) > maxListedMemberCount {
		names += fmt.Sprintf(" and %d more", len(members)-maxListedMemberCount)
	}
	d.problems = append(d.problems, client.Diagnosis{
		Severity: severity, Code: code, Members: members, Message: fmt.Sprintf(message, names), Action: action,
	})
}

func (d *diagnoser) diagnoseStorage() {
	stats, storage := &d.state.storage, &d.status.Storage
	const spaceAction = "Enlarge the file system of data_dir, or set archive_dir and local_retention to move old bulletins to another."
	switch {
	case !d.status.Health.HasStorage:
		d.addError("storage_unavailable", fmt.Sprintf("This node cannot write to its data directory: %v.",
			cmp.Or[any](stats.WriteError, "see its log")),
			"Free space or repair the disk. The node then resumes by itself.")
	case d.state.broadcast.Storage.StalledFor > 0:
		d.addError("storage_unavailable", fmt.Sprintf("A write to the data directory has taken %s, so this node's votes come too late.",
			d.state.broadcast.Storage.StalledFor.Round(time.Millisecond)), "Repair or relieve the disk. The node then resumes by itself.")
	case storage.SecondsUntilFull != nil && *storage.SecondsUntilFull < diskWarningTime.Seconds():
		d.addWarning("disk_low", fmt.Sprintf("At the recent growth rate, the disk is full in %.1f hours.",
			*storage.SecondsUntilFull/3600), spaceAction)
	case stats.DiskTotalBytes > 0 && stats.DiskFreeBytes < diskWarningSize:
		d.addWarning("disk_low", fmt.Sprintf("The disk has only %d MiB free.", stats.DiskFreeBytes>>20), spaceAction)
	}
	for _, failure := range d.state.broadcast.WriteFailures {
		d.addError("write_failed", "This node cannot write "+strings.ReplaceAll(failure, "\n", "; ")+".",
			"Correct that path's owner and mode, or free space. The report ends with the next successful write.")
	}
	if stats.UnfetchedCount > 0 {
		d.addWarning(
			"history_incomplete",
			fmt.Sprintf(
				"This node started from a checkpoint, and lacks %d older bulletins. Requests for them are refused.",
				stats.UnfetchedCount,
			),
			"Ask another member for them. With fetch_history = true, the node fetches them in the background.",
		)
	}
	if d.state.broadcast.Storage.IsHistoryUnavailable {
		d.addError("history_unavailable", "This node lacks bulletins that no member has supplied for a minute.",
			"Start a member that has them, or restore data_dir and archive_dir from a backup. The node goes on asking. "+
				"If no copy exists, a restore of the whole group declares them lost, up to 512 ranges at a time: "+
				"each member stops its node, writes \"restored\" into ORIGIN in its present data_dir, and starts it.")
	}
	const restoreAction = " If a restored group waits for a file, see \"A backup with a gap\" in operations.md."
	if errors.Is(stats.RetentionError, disk.ErrUnavailable) {
		d.addError("archive_unavailable", fmt.Sprintf("This node cannot use archive_url: %v.", stats.RetentionError),
			"Check the store, archive_endpoint and archive_credentials_file. Nothing is removed without a verified copy."+restoreAction)
	} else if stats.RetentionError != nil {
		d.addError(
			"archive_unavailable",
			fmt.Sprintf("This node cannot use archive_dir: %v.", stats.RetentionError),
			"Mount it, free space on it or repair it. Nothing is removed without a verified copy, and peers restore a lost file."+
				restoreAction,
		)
	}
	switch {
	case stats.HasLostFiles:
		d.addError("storage_file_missing", "The files of an epoch were removed from the data directory, or replaced, while this node ran.",
			"Mount them or move them back. Otherwise restart the node, which then fetches them from its peers.")
	case stats.DamagedSenderCount > 0 || stats.IsIndexDamaged:
		d.addError("storage_damaged", "Stored data is missing or fails its checksum. Reads of it are refused until it is repaired.",
			"The node repairs it from its peers. Check the disk's health. "+
				"If no peer has the data after a restore of the group, see \"A backup with a gap\" in operations.md.")
	case len(stats.MissingFiles) > 0:
		d.addError("storage_file_missing",
			fmt.Sprintf("The data directory lacks all or part of %s.", strings.Join(stats.MissingFiles, ", ")),
			"The node fetches the missing data from its peers. Find out what has removed it.")
	case stats.DamageCount > 0 && stats.RetentionError == nil:
		d.addWarning("storage_repaired",
			fmt.Sprintf("Since its start, this node found and repaired %d damaged items on disk.", stats.DamageCount),
			"Check the disk's health, and replace the disk if the count grows.")
	}
}

func (d *diagnoser) diagnoseReadiness() {
	health := d.status.Health
	if d.status.DuplicateKey {
		d.addError("duplicate_key", "A second process is using this member's node key.",
			"Stop the other process, such as a copy on an old host. If it is not yours, the key is compromised: tell the other members.")
	}
	switch state := &d.state.broadcast; {
	case d.diagnoseUpgrade():
	case state.IsIdle && d.status.Epoch > state.AdoptedEpoch:
		d.addError("epoch_pending", fmt.Sprintf("This node's key belongs to epoch %d, and the group is in epoch %d as far as it knows.",
			d.status.Epoch, state.AdoptedEpoch), "Run `quorate roster apply` at a current member. The node then joins by itself.")
	case state.IsIdle:
		d.addError("key_removed", fmt.Sprintf("This node's key is not in the roster of epoch %d. It only serves its records.",
			state.AdoptedEpoch), "If the key was replaced, install the new node key and restart the node.")
	case state.IsSealed && health.HasQuorum && len(state.UnprovenHolders) > 0:
		d.addMemberProblem(client.SeverityError, "epoch_closing", d.listNames(state.UnprovenHolders),
			"The restore waits for you: only the backups of %s have links that retired keys can sign, and nothing proves them.",
			"Name each of those members in restore_trusted if its backup is genuine, or else in restore_without, and restart.")
	case d.diagnoseLaterRecovery() && health.HasQuorum:
	case health.HasQuorum && health.HasTime && d.diagnoseRestore():
	case state.IsSealed && health.HasQuorum && health.HasTime:
		summary := "The group is closing its epoch, and publishes wait."
		if state.IsUpgrading {
			summary = "The group is closing the epoch of an earlier release, and publishes wait."
		}
		d.addError("epoch_closing", summary, "Wait. If this lasts, check that a quorum of members is caught up and has trusted time, "+
			"and run `quorate status` at the others: in a restore they may wait for links that only this node has.")
	case !health.HasQuorum:
		reachableCount := 0
		for _, peer := range d.state.peers {
			if peer.Reachable {
				reachableCount++
			}
		}
		action := "Check this host's network and peer_listen, then the unreachable members. The node resumes by itself."
		if state.IsUpgrading {
			action = "The epoch is that of an earlier release: upgrade the unreachable members, or they cannot connect. " + action
		}
		d.addError("no_quorum", fmt.Sprintf("This node reaches %d of %d members, itself included, and needs %d. "+
			"It refuses to publish, and its streams are not live.",
			reachableCount, d.status.MemberCount, d.status.QuorumSize), action)
	case !health.HasTime:
		d.addError("time_unavailable", "This node has no trusted time, so it refuses time requests and publishes.",
			formatSentence(d.status.Time.Refusal))
	case health.HasStorage && !health.Ready && !state.HasConflict:
		d.addError("catching_up", "This node is catching up with the group.",
			"Wait. If the delivered sequences do not grow, read the node's log.")
	}
}

func (d *diagnoser) diagnoseCredentials() {
	const restartNote = " The node applies the change at once, and would not start again without it."
	if err := d.state.tokenError; err != nil {
		d.addError("token_file_invalid", fmt.Sprintf("This node refuses some or all tokens of a file: %s.",
			strings.ReplaceAll(err.Error(), "\n", "; ")), "Correct the file."+restartNote)
	}
	if err := d.state.auditError; err != nil {
		d.addWarning("audit_log_failed",
			fmt.Sprintf("This node cannot write its audit log: %s.", strings.ReplaceAll(err.Error(), "\n", "; ")),
			"Free disk space, or correct the permissions. Until then, tokens with a name cannot publish. The node retries every second.")
	}
	if err := d.state.certificateError; err != nil {
		d.addWarning("certificate_invalid", fmt.Sprintf("This node still serves its previous TLS certificate: %v.", err),
			"Correct tls_certificate_file and tls_key_file."+restartNote)
	}
	// Clients judge the expiry by their host clocks, not by the trusted time.
	if expiry := d.state.certificateExpiry; !expiry.IsZero() && time.Until(expiry) < certificateWarningTime {
		d.addWarning("certificate_expiring", fmt.Sprintf("The API's TLS certificate or one of its intermediates is valid only until %s.",
			expiry.UTC().Format(time.RFC3339)), "Replace tls_certificate_file and tls_key_file. The node needs no restart.")
	}
}

func (d *diagnoser) diagnosePeers() {
	var unreachable, duplicated, equivocators []string
	for _, peer := range d.status.Peers {
		if !peer.Reachable {
			unreachable = append(unreachable, peer.Member)
		}
		if peer.DuplicateKey {
			duplicated = append(duplicated, peer.Member)
		}
	}
	for _, misbehavior := range d.status.Misbehavior {
		equivocators = append(equivocators, misbehavior.Member)
	}
	d.addMemberWarning("peer_unreachable", unreachable, "This node cannot reach %s.",
		"Read each peer's last error. Ask its operator whether its node runs, and check the address and the firewalls.")
	d.addMemberWarning("peer_duplicate_key", duplicated, "Two processes are using the node key of %s.",
		"Tell that member's operator to stop one.")
	d.addMemberWarning("equivocation", equivocators,
		"Signatures prove that %s signed conflicting entries. Honest nodes deliver at most one of them.",
		"Save the proof from the JSON status, check it with `quorate verify`, and send it to the other members.")
}

func (d *diagnoser) diagnosePeerStates() {
	for _, fault := range peerFaults {
		var members []string
		for index, peer := range d.state.peers {
			source := &d.status.TimeSources[index]
			hasVerdict := fault.state == transport.StateSourceFailed && source.Faulty // diagnoseSources reports it.
			if index != d.self && peer.Reachable && peer.ServiceState == fault.state && !hasVerdict {
				members = append(members, source.Member)
			}
		}
		d.addMemberWarning("peer_"+fault.state.String(), members, fault.message, "The member's operator should "+fault.action+".")
	}
}

func (d *diagnoser) diagnoseSources() {
	if err := d.state.time.SourceError; err != nil {
		d.addWarning("own_source_failed", fmt.Sprintf("This node cannot read its time source: %v.", err),
			"Check that the source runs and that time_source names it.")
	}
	for _, fault := range sourceFaults {
		var members []string
		for _, source := range d.status.TimeSources {
			if source.Verdict == string(fault.verdict) {
				members = append(members, source.Member)
			}
		}
		d.addMemberWarning("source_"+string(fault.verdict), members, fault.message, "The member's operator should "+fault.action+".")
	}
}

func (d *diagnoser) diagnoseMargin() {
	const action = "Repair the members that the other problems name, and postpone maintenance until then."
	switch margin, bound := d.status.FaultMargin, d.status.FaultBound; {
	case margin < 0:
		d.addError("fault_bound_exceeded", fmt.Sprintf("As seen from this node, at least %d members or their time "+
			"sources have failed, and the group tolerates %d.", bound-margin, bound), action)
	case margin == 0 && bound > 0:
		d.addWarning("no_fault_margin", "One more failure of a node or a time source can stop the group.", action)
	}
}

func formatSentence(text string) string {
	if text == "" {
		return "Wait for the next time round."
	}
	return strings.ToUpper(text[:1]) + text[1:] + "."
}
