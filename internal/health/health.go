// Package health has the state that the API reads from a member and from a follower alike.
package health

// State decides how a member or a follower answers requests.
type State struct {
	// CaughtUp is true once the node has rejoined after its start or a failed write, and has all closed epochs.
	CaughtUp bool
	// Live is true while the node is caught up, reaches a quorum, has trusted time, and
	// is known to lag behind its peers by less than broadcast.ComputeMaxLag.
	Live       bool
	HasQuorum  bool
	HasTime    bool
	HasStorage bool
	// CanPublish implies HasQuorum, HasTime and HasStorage, and that the node's opening entry is delivered.
	CanPublish bool
	// HasConflict is true while one of Status.Conflicts is confirmed. CaughtUp is then false.
	HasConflict bool
	// IsComparing is true while reads must wait, because the peers may yet contradict the links with which the node has started.
	IsComparing bool
}
