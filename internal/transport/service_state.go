package transport

// ServiceState is a member's own report of whether it votes and gives time, or the first reason why not.
// Heartbeats carry it. It informs operators and the check before a change of roster: no voting rule may depend on it.
type ServiceState uint8

// A connection starts with the zero value, so a process that starts reports nothing until it has caught up.
const (
	StateCatchingUp ServiceState = iota
	StateServing
	StateStorageUnavailable
	StateNoQuorum
	StateTimeUnavailable
	// StateSourceFailed: the member votes, but its time source or its counter is faulty.
	StateSourceFailed
	// StateFetchingHistory: the member votes and gives time, but holds no copy of some bulletins before its checkpoint.
	StateFetchingHistory
	// StateHistoryIncomplete: the same for bulletins that it has lost, cannot read, or does not fetch.
	StateHistoryIncomplete
	// StateHistoryUnavailable: the same for bulletins that it asks for, and that no peer supplies.
	StateHistoryUnavailable
	serviceStateCount
)

// IsVoting reports whether a member in state s votes.
func (s ServiceState) IsVoting() bool { return s == StateServing || s >= StateSourceFailed }

// String returns the name that the API uses.
func (s ServiceState) String() string {
	return [serviceStateCount]string{
		"catching_up", "serving", "storage_unavailable", "no_quorum", "time_unavailable", "source_failed", "fetching_history",
		"history_incomplete", "history_unavailable",
	}[s]
}

// SetServiceState sets the state that all peers receive within a tick.
func (n *Network) SetServiceState(state ServiceState) { n.serviceState.Store(uint32(state)) }

func (n *Network) getServiceState() ServiceState { return ServiceState(n.serviceState.Load()) }

// getServiceState returns the report of the newest reachable process of the member.
func (p *peer) getServiceState() (state ServiceState) {
	for _, connection := range p.getConnections() {
		if _, remote := connection.getViews(); connection.isReachable() {
			state = remote.serviceState
		}
	}
	return state
}
