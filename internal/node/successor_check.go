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
	"github.com/hillcrest-clearing/quorate/internal/addressbook"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/timekeeper"
	"github.com/hillcrest-clearing/quorate/internal/transport"
)

// acceptedLossName is that of a file in the current epoch's directory, with which an operator gives up the bulletins that no
// member supplies. A node cannot tell lost bulletins from those of a stopped member, which could not supply them once it has left.
const acceptedLossName = "accept-history-loss"

// existingConnection is the candidate that stands for the connection to a current member, which either side may have dialed.
const existingConnection = ""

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
}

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
		return nodeerror.ErrTimeUnavailable
	}
	s.peers[n.self].Reachable = true
	s.peers[n.self].ServiceState = ComputeServiceState(n.GetHealth(), n.getStorageState(), &s.time, n.self)
	return nil
}

// checkSuccessor refuses a successor in which the group would stop or lose its history. It needs no particular
// member, so the faulty members cannot block their own removal. It returns the statements that prove to the peers which hosts stay.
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
	return nodeerror.NewCaused(nodeerror.ErrNoQuorum,
		"the hosts that stay lack bulletins that no running member supplies, and one that leaves "+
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
			return nodeerror.NewCaused(nodeerror.ErrNoQuorum, "%s of the successor is %s, expected at least %s: "+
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
			"or correct a wrong address with `quorate roster set-address`")
	}
	if len(faulty) > 0 {
		actions = append(actions, "repair or wait for "+strings.Join(faulty, ", "))
	}
	return nodeerror.NewCaused(nodeerror.ErrNoQuorum, "%d nodes of epoch %d do not run or cannot vote, and it tolerates %d: %s",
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
		return nodeerror.NewCaused(nodeerror.ErrNoQuorum, "%d hosts leave, limit is %d so that one with the last bulletins stays: "+
			"replace fewer hosts in one change", leavingCount, maxLeavingCount)
	}
	holderCount := stayingCount - len(lacking)
	if leavingCount == 0 || holderCount > current.GetFaultBound() {
		return nil
	}
	action := "wait for " + strings.Join(lacking, ", ") + " to run and to fetch it, with fetch_history = true"
	return nodeerror.NewCaused(nodeerror.ErrNoQuorum, "%d of the hosts that stay hold the whole history, expected at least %d: %s",
		holderCount, current.GetFaultBound()+1, action)
}

// assessMembers asks the members that have answered a second time, and then reads the status again,
// since a host can stop or lose its next key while the probe of another one waits.
func (s *successorSurvey) assessMembers(ctx context.Context) ([]successorMember, error) {
	const passCount = 2
	members := make([]successorMember, s.successor.Roster.GetMemberCount())
	for range passCount {
		ctx, cancel := extendProbeTimeout(ctx)
		var probes sync.WaitGroup
		for index := range members {
			if members[index].absence == "" {
				probes.Go(func() { members[index] = s.assessMember(ctx, index) })
			}
		}
		probes.Wait()
		cancel()
		if err := s.refreshStatus(); err != nil {
			return nil, err
		}
	}
	return s.reassessStayingMembers(members), nil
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

// assessMember requires a member that the successor adds or moves to answer at its new address, which it will announce as its own.
func (s *successorSurvey) assessMember(ctx context.Context, index int) successorMember {
	n, member, address := s.node, s.successor.Roster.Members[index], s.successor.Addresses[index]
	ctx = transport.WithTrustedAddresses(ctx, n.settings.GetPeerAddress(s.successor, index), address)
	current, isCurrent := n.roster.FindMember(member.Name)
	if isCurrent && n.roster.Members[current].NodeKey == member.NodeKey {
		return s.assessMemberWithSameKey(ctx, index, current)
	}
	candidates := []string{n.settings.GetPeerAddress(s.successor, index), address}
	if isCurrent && current == n.self {
		candidates = slices.Insert(candidates, 0, existingConnection)
	} else if isCurrent && address == s.successor.Predecessor.Addresses[current] {
		candidates = append(n.addresses.ListCandidates(current), existingConnection)
	}
	assessed, isFound := addressbook.ProbeCandidates(ctx, slices.Compact(candidates),
		func(ctx context.Context, candidate string) (successorMember, bool) {
			return s.probeNewKey(ctx, index, candidate)
		})
	if !isFound {
		return successorMember{name: member.Name, absence: member.Name + " at " + address}
	}
	return assessed
}

// probeNewKey reports whether the host at candidate has the new key of the member at index of the successor.
func (s *successorSurvey) probeNewKey(ctx context.Context, index int, candidate string) (_ successorMember, hasKey bool) {
	n, member, address := s.node, s.successor.Roster.Members[index], s.successor.Addresses[index]
	current, isCurrent := n.roster.FindMember(member.Name)
	if candidate == existingConnection {
		return s.assessKeyStatement(current, n.fetchMemberReport(ctx, current).signature, member.NodeKey)
	}
	report, key, err := n.fetchHostReport(ctx, candidate)
	if err == nil && key == member.NodeKey {
		return successorMember{name: member.Name, fault: s.findHostFault(&report)}, true
	}
	// A peer_address that leads to the present host says nothing about the address to which the successor moves it.
	if err != nil || !isCurrent || candidate != address && address != s.successor.Predecessor.Addresses[current] {
		return successorMember{}, false
	}
	return s.assessKeyStatement(current, report.signature, member.NodeKey)
}

// assessMemberWithSameKey takes the indexes, in the successor and in the current roster, of a member that keeps its node key.
func (s *successorSurvey) assessMemberWithSameKey(ctx context.Context, index, current int) successorMember {
	member, address := s.assessStayingMember(current), s.successor.Addresses[index]
	// No node takes the address of an unchanged member for its own unless the file moves it.
	isListed := s.successor.NeedsSignature(index) || s.applied.Predecessor == nil || address != s.applied.Predecessor.Addresses[current]
	if current != s.node.self && isListed && address != s.successor.Predecessor.Addresses[current] {
		if _, key, err := s.node.fetchHostReport(ctx, address); err != nil || key != s.node.roster.Members[current].NodeKey {
			member.absence = member.name + " at " + address
		}
	}
	return member
}

// assessKeyStatement is assessStayingMember if signature states that the host reads nextKey at the change.
func (s *successorSurvey) assessKeyStatement(
	index int, signature evidence.Signature, nextKey evidence.PublicKey,
) (member successorMember, isValid bool) {
	statement := epoch.KeyStatement{Member: index, Signature: signature}
	if isValid = s.node.roster.VerifySignature(statement.BuildCheck(s.node.roster, nextKey)); isValid {
		member = s.assessStayingMember(index)
		member.statement = &statement
	}
	return member, isValid
}

// isContributing reports whether a member in state would vote and give time in the next epoch.
func isContributing(state transport.ServiceState) bool {
	return state.IsVoting() && state != transport.StateSourceFailed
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
	case !isContributing(peer.ServiceState):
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
	switch expected := s.successor.Roster.GetProtocol(); {
	case report.protocol != expected:
		return fmt.Sprintf("its binary speaks protocol %d, expected %d", report.protocol, expected)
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
