package scenario

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Values of Event.Direction.
const (
	inbound  = "inbound"
	outbound = "outbound"
)

// Faults holds the faults in force at one member, each with the event that caused it.
type Faults map[Action]*Event

// Has reports whether any of the faults is in force.
func (f Faults) Has(faults ...Action) bool {
	return slices.ContainsFunc(faults, func(fault Action) bool { return f[fault] != nil })
}

// IsImpairing reports whether any fault in force takes the member out of the load and the measurement.
func (f Faults) IsImpairing() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(f)), (*Event).IsImpairing)
}

// GetCoreCount returns the Cores of the Pin in force, or 0.
func (f Faults) GetCoreCount() int {
	if event := f[Pin]; event != nil {
		return event.Cores
	}
	return 0
}

// VictimGroup is the name of the group that holds Role.Victims.
const VictimGroup = "victims"

// Role tells a node how to misbehave, and whom. The zero value is that of an honest node.
type Role struct {
	Behavior string
	// Faulty are the Byzantine members in the order of their selection, and Honest the others in that of their positions.
	Faulty, Honest []int
	// Victims are the last f of Honest. All other members together are just a quorum if n = 3f+1.
	Victims []int
	// Seed is that of the scenario. State leaves it 0.
	Seed uint64
}

// State selects the targets of events, and tracks the faults that they leave. It has no side effects.
type State struct {
	// positions lists all members, starting with the relay at the start of the load.
	positions []int
	faults    []Faults
	// hasHadTwin and targetedAt are indexed by member. targetedAt is the eventCount of its last fault.
	hasHadTwin []bool
	targetedAt []int
	eventCount int
	// role is that of the Byzantine members, without Behavior, as of the last Byzantine event.
	role   Role
	groups map[string][]int
}

// NewState returns the state before the first event. positions has every member once.
func NewState(positions []int) *State {
	state := &State{
		positions: positions, hasHadTwin: make([]bool, len(positions)), targetedAt: make([]int, len(positions)),
		groups: map[string][]int{},
	}
	for range positions {
		state.faults = append(state.faults, Faults{})
	}
	return state
}

// IsByzantine reports whether member has a behavior, or has had a twin.
func (s *State) IsByzantine(member int) bool {
	return s.faults[member].Has(Byzantine) || s.hasHadTwin[member]
}

// GetFaulty returns the members that were Byzantine after the last Byzantine event.
func (s *State) GetFaulty() []int { return s.role.Faulty }

// GetRole returns the role of member.
func (s *State) GetRole(member int) Role {
	event, role := s.faults[member][Byzantine], s.role
	if event == nil {
		return Role{}
	}
	role.Behavior = event.Behavior
	return role
}

// GetFaults returns a copy of the faults in force at member.
func (s *State) GetFaults(member int) Faults { return maps.Clone(s.faults[member]) }

// Apply returns the targets of event and updates their faults. currentRelay matters only if event.Relay is set.
func (s *State) Apply(event *Event, currentRelay int) []int {
	targets := s.selectTargets(event, currentRelay)
	s.groups[event.Name] = targets
	s.eventCount++
	for _, member := range targets {
		if fault := event.Action.GetFault(); fault != "" {
			s.faults[member][fault], s.targetedAt[member] = event, s.eventCount
			s.hasHadTwin[member] = s.hasHadTwin[member] || fault == Twin
		}
		maps.DeleteFunc(s.faults[member], func(fault Action, cause *Event) bool { return !cause.Permanent && event.endsFault(fault) })
	}
	if event.Action == Byzantine {
		s.updateRole(targets)
	}
	return targets
}

func (e *Event) endsFault(fault Action) bool {
	if e.Action == Restart {
		return fault == Kill || fault == Pause || fault == Freeze
	}
	return e.Action == Repair && (e.Fault == "" || e.Fault.GetFault() == fault)
}

func (s *State) updateRole(targets []int) {
	isReplaced := func(member int) bool { return !s.faults[member].Has(Byzantine) || slices.Contains(targets, member) }
	faulty := append(slices.DeleteFunc(slices.Clone(s.role.Faulty), isReplaced), targets...)
	honest := slices.DeleteFunc(slices.Clone(s.positions), func(member int) bool { return slices.Contains(faulty, member) })
	s.role = Role{Faulty: faulty, Honest: honest, Victims: honest[max(0, len(honest)-FaultBound.Evaluate(len(s.faults))):]}
	s.groups[VictimGroup] = s.role.Victims
}

func (s *State) selectTargets(event *Event, currentRelay int) []int {
	switch {
	case len(event.Members) > 0:
		return slices.Compact(slices.Sorted(slices.Values(event.Members)))
	case event.Group != "" && event.Count.IsZero():
		return s.groups[event.Group]
	case event.Group != "":
		group := s.groups[event.Group]
		return group[:min(len(group), event.Count.Evaluate(len(s.faults)))]
	case event.Count.IsZero() && event.Action == Upgrade:
		return nil
	case event.Count.IsZero() && event.Relay:
		return []int{currentRelay}
	case event.Count.IsZero():
		return slices.DeleteFunc(slices.Clone(s.positions), func(member int) bool {
			return event.Action == Restart && !s.faults[member].Has(Kill)
		})
	}
	// A lower priority is selected first.
	getPriority := func(member int) int {
		isFaulty := len(s.faults[member]) > 0
		switch {
		case event.Relay && member == currentRelay && (!isFaulty || event.Action != Byzantine):
			return -1
		case isFaulty:
			return math.MaxInt32
		case event.Repeat > 0:
			return s.targetedAt[member]
		}
		return 0
	}
	candidates := slices.SortedStableFunc(slices.Values(s.positions), func(a, b int) int { return getPriority(a) - getPriority(b) })
	return candidates[:event.Count.Evaluate(len(s.faults))]
}

// findBoundary returns the event of fault at member, unless peer has the fault from the same event.
func (s *State) findBoundary(fault Action, member, peer int) *Event {
	if event := s.faults[member][fault]; event != s.faults[peer][fault] {
		return event
	}
	return nil
}

// IsBlocked reports whether a partition stops the traffic from sender to receiver.
func (s *State) IsBlocked(sender, receiver int) bool {
	atSender, atReceiver := s.findBoundary(Partition, sender, receiver), s.findBoundary(Partition, receiver, sender)
	return atSender != nil && atSender.Direction != inbound || atReceiver != nil && atReceiver.Direction != outbound
}

// GetDelay returns the delay that is added to the traffic between two members.
func (s *State) GetDelay(member, peer int) (delay time.Duration) {
	for _, event := range []*Event{s.findBoundary(Slow, member, peer), s.findBoundary(Slow, peer, member)} {
		if event != nil {
			delay = max(delay, event.Delay.Duration)
		}
	}
	return delay
}

// CountConnected returns how many running members, member included, can both receive
// from member and send to it, directly or through others.
func (s *State) CountConnected(member int) int {
	reachable := s.findReachable(member, s.IsBlocked)
	count := 0
	for peer := range s.findReachable(member, func(from, to int) bool { return s.IsBlocked(to, from) }) {
		if reachable[peer] {
			count++
		}
	}
	return count
}

func (s *State) findReachable(member int, isBlocked func(from, to int) bool) map[int]bool {
	reachable, queue := map[int]bool{member: true}, []int{member}
	remaining := slices.DeleteFunc(slices.Clone(s.positions), func(peer int) bool {
		return s.faults[peer].Has(Kill, Pause, Freeze) && !s.faults[peer].Has(Twin)
	})
	for ; len(queue) > 0; queue = queue[1:] {
		remaining = slices.DeleteFunc(remaining, func(peer int) bool {
			if isBlocked(queue[0], peer) {
				return false
			}
			reachable[peer], queue = true, append(queue, peer)
			return true
		})
	}
	return reachable
}
