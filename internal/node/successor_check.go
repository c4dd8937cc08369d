package node

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/timekeeper"
	"github.com/hillcrest-clearing/quorate/internal/transport"
)

// acceptedLossName is that of a file in the current epoch's directory, with which an operator gives up the bulletins that no
// member supplies. A node cannot tell lost bulletins from those of a stopped member, which could not supply them once it has left.
const acceptedLossName = "accept-history-loss"

// successorMember is what a member of a successor would contribute to its epoch.
type successorMember struct {
	name string
	// absence names the member, with its address if it has a new key, if its node does not run.
	absence string
	// fault is why its running node would not vote or give time, or empty.
	fault string
	// isStaying is true if it keeps the host and the data directory of a current member.
	isStaying bool
	// statement is nil unless it stays and gets a new key.
	statement *epoch.KeyStatement
	// hasHistory implies isStaying, and that the host holds all bulletins.
	hasHistory bool
	// isHistoryUnavailable implies isStaying, and that the host holds all bulletins that the running members supply.
	isHistoryUnavailable bool
	// needsAddressCheck implies isStaying, and that no probe has returned the host's pending addresses.
	needsAddressCheck bool
}

func (m *successorMember) canVote() bool { return m.absence == "" && m.fault == "" }

// successorSurvey is this node's view of the group, against which it checks a successor.
type successorSurvey struct {
	node *Node
	// successor has this node's roster as its predecessor. applied is the operator's file, which has that of the collecting firm.
	successor, applied *evidence.RosterFile
	// peers includes this member.
	peers []transport.PeerStatus
	time  timekeeper.Status
}

// refreshStatus sets peers and time. No probe may run concurrently.
func (s *successorSurvey) refreshStatus() error {
	n := s.node
	if s.peers, s.time = n.network.GetPeers(), n.timekeeper.GetStatus(); s.time.Err != nil {
		return ErrTimeUnavailable
	}
	s.peers[n.self].Reachable = true
	s.peers[n.self].ServiceState = ComputeServiceState(n.GetHealth(), n.getStorageState(), &s.time, n.self)
	return nil
}

// checkSuccessor refuses a successor in which the group would stop or lose its history. It needs no particular
// member, so the faulty members cannot block their own removal. It returns the statements that prove to the peers which hosts stay.
// It may update outdated addresses in successor.
func (n *Node) checkSuccessor(ctx context.Context, successor, applied *evidence.RosterFile) (statements []epoch.KeyStatement, _ error) {
	survey := &successorSurvey{node: n, successor: successor, applied: applied}
	if err := survey.refreshStatus(); err != nil {
		return nil, err
	}
	delay := survey.time.Interval.GetWidth() + n.timekeeper.GetQuorumRoundTrip() + n.writeWatch.getLastDuration()
	if err := checkLoweredLifetimes(n.roster.Limits, successor.Roster.Limits, delay); err != nil {
		return nil, err
	}
	members, err := survey.assessMembers(ctx)
	if err != nil {
		return nil, err
	}
	if err := checkVoters(successor.Roster, members); err != nil {
		return nil, err
	}
	for _, member := range members {
		if member.statement != nil {
			statements = append(statements, *member.statement)
		}
	}
	directory := n.history.ListParts()[n.roster.Epoch-1].Directory
	return statements, checkHistoryLoss(n.roster, members, filepath.Join(directory, acceptedLossName))
}

// checkHistoryLoss is checkHistoryHolders in which a host whose missing bulletins are unavailable counts if a file is at acceptancePath.
func checkHistoryLoss(current *evidence.Roster, members []successorMember, acceptancePath string) error {
	err := checkHistoryHolders(current, members)
	afterLoss := slices.Clone(members)
	for index, member := range members {
		afterLoss[index].hasHistory = member.hasHistory || member.isHistoryUnavailable
	}
	if err == nil || checkHistoryHolders(current, afterLoss) != nil {
		return err
	} else if _, err := os.Stat(acceptancePath); err == nil {
		return nil
	}
	return newCausedError(ErrNoQuorum, "the hosts that stay lack bulletins that no running member supplies, and one that leaves "+
		"may have the last copy: start or repair it, or give them up by creating the file %s on this node", acceptancePath)
}

// checkLoweredLifetimes requires that a lowered limit is at least four times delay, the time that a vote takes as trusted time sees it.
func checkLoweredLifetimes(current, next evidence.Limits, delay time.Duration) error {
	const minRatio = 4
	for _, limit := range []struct {
		name          string
		current, next time.Duration
	}{{"block_lifetime", current.BlockLifetime, next.BlockLifetime}, {"max_stamp_width", current.MaxStampWidth, next.MaxStampWidth}} {
		if limit.next < min(limit.current, minRatio*delay) {
			return newCausedError(ErrNoQuorum, "%s of the successor is %s, expected at least %s: "+
				"the width of trusted time, a round trip and a sync take %s together", limit.name, limit.next, minRatio*delay, delay)
		}
	}
	return nil
}

// checkVoters requires the n-f members that trusted time needs, which are also a quorum.
func checkVoters(roster *evidence.Roster, members []successorMember) error {
	var absent, faulty, actions []string
	for _, member := range members {
		if member.absence != "" {
			absent = append(absent, member.absence)
		} else if member.fault != "" {
			faulty = append(faulty, fmt.Sprintf("%s (%s)", member.name, member.fault))
		}
	}
	if len(absent)+len(faulty) <= roster.GetFaultBound() {
		return nil
	}
	if len(absent) > 0 {
		actions = append(actions, "start the nodes of "+strings.Join(absent, ", ")+" with the new roster and their keys in it, "+
			"or correct a wrong address with `quorate roster set-address`, in this file and in each roster_file that is a copy of it")
	}
	if len(faulty) > 0 {
		actions = append(actions, "repair or wait for "+strings.Join(faulty, ", "))
	}
	return newCausedError(ErrNoQuorum, "%d nodes of epoch %d do not run or cannot vote, and it tolerates %d: %s",
		len(absent)+len(faulty), roster.Epoch, roster.GetFaultBound(), strings.Join(actions, "; "))
}

// checkHistoryHolders requires, if a host of current leaves, that f+1 staying ones report the history, and so an honest one.
// Only the staying hosts serve the closed epoch, so an honest one of the closing's q voters must also be among them.
func checkHistoryHolders(current *evidence.Roster, members []successorMember) error {
	stayingCount, lacking := 0, []string(nil)
	for _, member := range members {
		if member.isStaying {
			if stayingCount++; !member.hasHistory {
				lacking = append(lacking, member.name)
			}
		}
	}
	leavingCount, maxLeavingCount := current.GetMemberCount()-stayingCount, epoch.ComputeMaxLeavingCount(current)
	if leavingCount > maxLeavingCount {
		return newCausedError(ErrNoQuorum, "%d hosts leave, limit is %d so that one with the last bulletins stays: "+
			"replace fewer hosts in one change", leavingCount, maxLeavingCount)
	}
	holderCount := stayingCount - len(lacking)
	if leavingCount == 0 || holderCount > current.GetFaultBound() {
		return nil
	}
	action := "wait for " + strings.Join(lacking, ", ") + " to run and to fetch it, with fetch_history = true"
	return newCausedError(ErrNoQuorum, "%d of the hosts that stay hold the whole history, expected at least %d: %s",
		holderCount, current.GetFaultBound()+1, action)
}

// assessMembers cancels the address queries once n-f members can vote, so f members that do not answer them cause no delay.
// The result reflects the status after the last wait, since a member can stop during a probe or a query.
func (s *successorSurvey) assessMembers(ctx context.Context) ([]successorMember, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	members := make([]successorMember, s.successor.Roster.GetMemberCount())
	checkedFaults, checkedIndexes := make([]string, len(members)), make(chan int, len(members))
	var probes sync.WaitGroup
	for index := range members {
		probes.Go(func() {
			answers := s.startMemberQueries(ctx, &calls, index)
			member := s.assessMember(ctx, &calls, index, answers)
			if member.canVote() && member.needsAddressCheck {
				member.fault = missingReportFault
				calls.Go(func() {
					checkedFaults[index] = s.waitForAddressConflict(index, answers)
					checkedIndexes <- index
				})
			} else {
				checkedFaults[index] = member.fault
				checkedIndexes <- index
			}
			members[index] = member
		})
	}
	probes.Wait()
	for pendingCount := len(members) - 1; ; pendingCount-- {
		index := <-checkedIndexes
		members[index].fault = checkedFaults[index]
		if err := s.refreshStatus(); err != nil {
			return nil, err
		}
		if latest := s.reassessStayingMembers(members); pendingCount == 0 || checkVoters(s.successor.Roster, latest) == nil {
			return latest, nil
		}
	}
}

// reassessStayingMembers returns a copy of members with the history, and any further absence or fault, of the last refreshStatus.
func (s *successorSurvey) reassessStayingMembers(members []successorMember) []successorMember {
	members = slices.Clone(members)
	for index := range members {
		if member := &members[index]; member.isStaying {
			current, _ := s.node.roster.FindMember(member.name)
			latest := s.assessStayingMember(current)
			member.absence, member.fault = cmp.Or(member.absence, latest.absence), cmp.Or(member.fault, latest.fault)
			member.hasHistory, member.isHistoryUnavailable = latest.hasHistory, latest.isHistoryUnavailable
		}
	}
	return members
}

func (s *successorSurvey) assessMember(ctx context.Context, calls *sync.WaitGroup, index int, answers memberAnswers) successorMember {
	n, member := s.node, s.successor.Roster.Members[index]
	current, isCurrent := n.roster.FindMember(member.Name)
	if isCurrent && n.roster.Members[current].NodeKey == member.NodeKey {
		return s.assessMemberWithSameKey(ctx, index, current, answers)
	}
	if isCurrent && current == n.self {
		if assessed := s.assessKeyStatement(current, n.buildHostReport().signature, member.NodeKey); assessed.isStaying {
			assessed.needsAddressCheck = true
			return assessed
		}
	}
	address := n.settings.GetPeerAddress(s.successor, index)
	isMoved := isCurrent && s.successor.Addresses[index] != s.successor.Predecessor.Addresses[current]
	hasSecondProbe := isMoved && address != s.successor.Addresses[index]
	waitForCurrentHost := sync.OnceValues(func() (hostReport, bool) {
		return s.probeCurrentMember(ctx, current, s.successor.Addresses[index])
	})
	if hasSecondProbe { // The probe of peer_address can last until ctx ends.
		calls.Go(func() { waitForCurrentHost() })
	}
	report, key, err := n.fetchHostReport(ctx, address)
	if hasSecondProbe && key != member.NodeKey {
		// peer_address leads to no new host, so it says nothing about the address that the other members will dial.
		address = s.successor.Addresses[index]
		if report, key, err = n.fetchHostReport(ctx, address); err != nil && ctx.Err() != nil {
			report, _ = waitForCurrentHost()
		}
	}
	if err == nil && key == member.NodeKey {
		return successorMember{name: member.Name, fault: cmp.Or(s.findHostFault(&report), s.findAddressConflict(index, report.pending))}
	} else if isCurrent {
		// The connection says nothing about an address to which the successor moves the member.
		if (err != nil || key != n.roster.Members[current].NodeKey) && !isMoved {
			report, _ = answers.waitForReport()
			s.successor.Addresses[index] = answers.waitForAddress()
		}
		if assessed := s.assessKeyStatement(current, report.signature, member.NodeKey); assessed.isStaying {
			assessed.fault = cmp.Or(assessed.fault, s.findAddressConflict(index, report.pending))
			return assessed
		}
	}
	return successorMember{name: member.Name, absence: member.Name + " at " + address}
}

// assessKeyStatement is assessStayingMember if signature states that the host reads nextKey at the change. Otherwise the result is zero.
func (s *successorSurvey) assessKeyStatement(index int, signature evidence.Signature, nextKey evidence.PublicKey) (member successorMember) {
	statement := epoch.KeyStatement{Member: index, Signature: signature}
	if s.node.roster.VerifySignature(statement.BuildCheck(s.node.roster, nextKey)) {
		member = s.assessStayingMember(index)
		member.statement = &statement
	}
	return member
}

// assessStayingMember takes the member's index in the current roster.
func (s *successorSurvey) assessStayingMember(index int) successorMember {
	peer, verdict := s.peers[index], s.time.Sources[index].Verdict
	member := successorMember{name: s.node.roster.Members[index].Name, isStaying: true}
	member.hasHistory = peer.Reachable && peer.ServiceState == transport.StateServing
	member.isHistoryUnavailable = peer.Reachable && peer.ServiceState == transport.StateHistoryUnavailable
	switch {
	case !peer.Reachable:
		member.absence = member.name
	case !peer.ServiceState.IsVoting() || peer.ServiceState == transport.StateSourceFailed:
		member.fault = peer.ServiceState.String()
	case verdict.IsFaulty():
		member.fault = "the verdict on its time source is " + string(verdict)
	case s.lowersReadingWidth():
		readings := s.time.Round.Readings
		position := slices.IndexFunc(readings, func(reading evidence.Reading) bool {
			return reading.Member == index && reading.HasInterval()
		})
		if member.fault = "the last time round has no reading of it"; position >= 0 {
			member.fault = s.findWidthFault(readings[position].Interval)
		}
	}
	return member
}

func (s *successorSurvey) findHostFault(report *hostReport) string {
	now, hasTime := s.node.timekeeper.GetInterval()
	switch {
	case !report.hasStorage:
		return transport.StateStorageUnavailable.String()
	case !report.hasReading:
		return "its time source gives no reading"
	case !hasTime || !report.reading.Overlaps(evidence.Interval{Earliest: s.time.Interval.Earliest, Latest: now.Latest}):
		return "its time source disagrees with trusted time"
	}
	return s.findWidthFault(report.reading)
}

func (s *successorSurvey) lowersReadingWidth() bool {
	return s.successor.Roster.Limits.MaxReadingWidth < s.node.roster.Limits.MaxReadingWidth
}

// findWidthFault allows half of a lowered limit, since the width of readings varies with the load.
func (s *successorSurvey) findWidthFault(reading evidence.Interval) string {
	requiredLimit := reading.GetWidth()
	if s.lowersReadingWidth() {
		requiredLimit = min(requiredLimit, time.Hour) * 2
	}
	if limit := s.successor.Roster.Limits.MaxReadingWidth; limit < requiredLimit {
		return fmt.Sprintf("its readings need a max_reading_width of %s, the successor has %s", requiredLimit, limit)
	}
	return ""
}
