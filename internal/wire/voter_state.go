package wire

// VoterState is a member's own report of whether its state includes all votes that it has cast.
type VoterState uint8

const (
	// VoterIntact has not rejoined yet, and runs on the data directory on which it last voted, as far as it can tell.
	VoterIntact VoterState = iota
	// VoterRejoined has completed its rejoin.
	VoterRejoined
	// VoterEmpty started on an empty data directory, and has not rejoined since.
	VoterEmpty
	// VoterRestored started on a copy of a data directory, and has not rejoined since.
	VoterRestored
)

// HasAllVotes reports whether the member's locks and heads cover every vote that it has cast.
func (s VoterState) HasAllVotes() bool { return s == VoterIntact || s == VoterRejoined }
