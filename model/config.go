package model

const (
	maxLinkCount  = 4
	maxVoterCount = 7
	// infiniteRound is the round of a delivered link, and of a certificate of a three-phase epoch.
	infiniteRound = 7
)

// Config is a group, an adversary and the bounds of an execution.
type Config struct {
	MemberCount int
	// ByzantineCount members, with the voters that have lost state and not yet rejoined, never exceed f.
	ByzantineCount int
	// Parents has the parent of each link, which has a lower index, or -1 for the initial delivered head.
	Parents []int
	// Stamps has the round in which each link is fresh. If it is nil, each link is fresh in
	// every round, which includes the executions of all other values.
	Stamps []uint8
	// RoundCount < infiniteRound.
	RoundCount uint8
	// WipeCount bounds the restarts with an empty or outdated disk.
	WipeCount uint8
	// HasBackups lets each voter copy its disk once, and roll back to the copy.
	HasBackups bool
	// HasPowerLoss permits any number of restarts that lose unsynced locks.
	HasPowerLoss bool
	// HasSeals interleaves seals with other steps. Otherwise the properties seal all voters in each state.
	HasSeals bool
	// HasDeliveries lets a voter learn of a delivery.
	HasDeliveries bool
	// HasRivalDates lets an answer omit a lock for a time before the round of any conflicting certificate.
	HasRivalDates bool
	// IsUpgrade runs a three-phase epoch: a ready is its confirmation, and a seal is the start of the new binary.
	IsUpgrade bool
	// Mutation is zero for the protocol as designed.
	Mutation Mutation
}

// Mutation is one deliberate defect of the protocol.
type Mutation string

// Mutations of the quorum, echoes and locks.
const (
	QuorumIs2FPlus1     Mutation = "the quorum is 2f+1 at every size"
	EchoIgnoringLocks   Mutation = "a link is echoed against a lock"
	EchoTwiceInRound    Mutation = "a conflicting echo blocks only lower rounds"
	NeverReplace        Mutation = "no certificate replaces a lock"
	ReplaceByAnyRound   Mutation = "a certificate of a lower round replaces a lock"
	DropDescendants     Mutation = "a higher certificate of an ancestor drops its descendants"
	LockWithoutPayloads Mutation = "a certificate is adopted without its payloads"
	EvictBeforeSync     Mutation = "a replaced lock's payloads are evicted before the sync"
)

// Mutations of readies and delivery.
const (
	ReadyIgnoringEchoes   Mutation = "a ready is accepted against an echo"
	ReadyAboveLock        Mutation = "a ready is accepted for a round above the lock"
	ReadyWithoutLock      Mutation = "a ready is accepted for a link that is only echoed"
	ReadyInExpiredRound   Mutation = "a ready is accepted for an expired round"
	ReadyBeforeSync       Mutation = "a ready vote leaves before the sync"
	MixReadyRounds        Mutation = "the voters of one block get different rounds for a ready item"
	ForgetOutrankedEchoes Mutation = "a delivery erases the echoes that conflict with it"
	DeliverOnEchoes       Mutation = "an echo certificate delivers"
	CountFewReadies       Mutation = "q-1 readies deliver"
)

// Mutations of complete answers and rejoin.
const (
	AskOnce             Mutation = "the asker of a complete answer does not ask again"
	AnswerWhileSealed   Mutation = "a sealed voter's answer settles without the closing"
	AnswerBeforeRejoin  Mutation = "a voter answers before its rejoin ends"
	DateLocksAtRejoin   Mutation = "a merged lock counts as taken at the time of the rejoin"
	SkipExpiryWait      Mutation = "a starting voter does not wait for its rounds to expire"
	TrustNonEmptyDisk   Mutation = "a voter with a non-empty disk does not rejoin"
	CountOneAnswerFewer Mutation = "a rejoin needs only q-2 answers"
	CountLateAnswers    Mutation = "an answer counts from a process that started after the query"
	AwaitDelivery       Mutation = "an answer counts only once its locks are delivered"
	MergeNoLocks        Mutation = "a rejoin does not merge locks"
	MergeNoRounds       Mutation = "a rejoin does not raise the round of a link that it holds"
	MergeNoSeal         Mutation = "a rejoin does not inherit a seal"
)

// Mutations of the closing.
const (
	VoteAfterSeal       Mutation = "a sealed voter votes"
	CoverNoMergedLocks  Mutation = "a closing need not cover the locks that a sealed voter merged in its rejoin"
	CoverOutrankedLocks Mutation = "a closing must cover a sealed link that has been outranked"
	PreferHighestRound  Mutation = "a closing with a higher round need not cover a sealed link"
	MergeInArrivalOrder Mutation = "the proposer of a closing merges each seal once, in the order of arrival"
)
