package model

// maxVoterCount bounds the honest voters of a configuration.
const maxVoterCount = 8

// Config is a group, an adversary and the bounds of an execution.
type Config struct {
	MemberCount int
	// ByzantineCount members vote and answer arbitrarily. With the voters that have
	// lost state and not yet rejoined, they never exceed f.
	ByzantineCount int
	// IsSenderByzantine lets the sender sign any tree of links. An honest sender
	// follows the protocol, but may restart with an empty or outdated disk at any step.
	IsSenderByzantine bool
	// LinkCount bounds the links that the sender builds. LinkCount <= 10.
	LinkCount uint16
	// MaxIncarnation and MaxBatchSize bound the links of a Byzantine sender.
	MaxIncarnation, MaxBatchSize uint8
	// WindowSize bounds the chain that a voter accepts above its head. It is 0 for no bound.
	WindowSize int
	// RestartCount bounds the restarts of all voters, with or without loss of state.
	RestartCount uint8
	// OmitsIntactRestarts spends RestartCount only on wipes and rollbacks, which shrinks the state space.
	OmitsIntactRestarts bool
	// OmitsStops checks Totality only for recoveries in which no honest voter has stopped for good.
	OmitsStops bool
	// BackupCount bounds the disk copies that a restart can roll back to.
	BackupCount uint8
	// Mutation is zero for the protocol as designed.
	Mutation Mutation
}

func (c *Config) getFaultBound() int { return (c.MemberCount - 1) / 3 }
func (c *Config) getVoterCount() int { return c.MemberCount - c.ByzantineCount }
func (c *Config) getVoters() set     { return 1<<c.getVoterCount() - 1 }

func (c *Config) getAnswerCount() int {
	if c.Mutation == CountOneAnswerFewer {
		return c.getQuorumSize() - 2
	}
	return c.getQuorumSize() - 1
}

func (c *Config) getQuorumSize() int {
	if c.Mutation == QuorumIs2FPlus1 {
		return 2*c.getFaultBound() + 1
	}
	return (c.MemberCount+c.getFaultBound())/2 + 1
}

// Mutation is one deliberate defect of the protocol.
type Mutation string

// Mutations of the quorum and of the voter's rules.
const (
	QuorumIs2FPlus1           Mutation = "the quorum is 2f+1 at every size"
	NeverRelease              Mutation = "an opening's certificate releases no lock"
	ReleaseWithoutCertificate Mutation = "an opening releases locks without its certificate"
	ReleaseOnChain            Mutation = "a certificate also releases locks on its chain"
	ReleaseAnyIncarnation     Mutation = "a certificate also releases locks of later incarnations"
	ReleaseDescendants        Mutation = "a released lock takes its descendants with it"
	SkipChainCertificates     Mutation = "the certificates in an opening's chain are not applied"
	EchoOpeningAtPromise      Mutation = "a second opening of the promised number is echoed"
	EchoOpeningIgnoringLocks  Mutation = "an opening is echoed against ready locks"
	EchoOpeningPastAFork      Mutation = "an opening is echoed against the locks of a fork that no honest voter has certified"
	EchoOpeningIgnoringHead   Mutation = "an opening is echoed against the certified head"
	EchoBatchBelowPromise     Mutation = "a batch below the promise is echoed"
	EchoCertifiedSequence     Mutation = "a batch of certified sequences is echoed"
	EchoBatchIgnoringLocks    Mutation = "a batch is echoed against echo locks"
	CompareEchoLocksByNumber  Mutation = "an echo lock blocks the batches of another opening of its number"
	AcceptReadyBelowPromise   Mutation = "a ready entry below the promise is accepted"
	AcceptReadyIgnoringLocks  Mutation = "a ready entry is accepted against ready locks"
	KeepContradictedLocks     Mutation = "a new head keeps the locks that it contradicts"
)

// Mutations of confirmation.
const (
	DeliverUnconfirmed    Mutation = "a ready certificate delivers, and lock holders resubmit"
	CountFewConfirmations Mutation = "q-1 confirmations deliver"
	ConfirmReadyLock      Mutation = "a ready lock is confirmed without its certificate"
	ConfirmOnlyAtPromise  Mutation = "a link below the promise is not confirmed"
	ConfirmOnlyUnforked   Mutation = "a voter that abstains from a fork does not confirm"
	IgnoreWindow          Mutation = "a chain beyond the window is accepted"
	ImplyOneLinkMore      Mutation = "a ready certificate delivers the lowest link of its window"
	ReadRejoiningHead     Mutation = "the head of a voter that has not rejoined counts for completeness"
)

// Mutations of rejoin.
const (
	SkipExpiryWait      Mutation = "a starting voter does not wait for its blocks to expire"
	TrustNonEmptyDisk   Mutation = "a voter with a non-empty disk does not rejoin"
	CountOneAnswerFewer Mutation = "a rejoin needs only q-2 answers"
	CountLateAnswers    Mutation = "an answer counts from a process that started after the query"
	MergeNoHead         Mutation = "a rejoin does not merge heads"
	MergeHeadAsLock     Mutation = "a rejoin merges an undelivered head only as a ready lock"
	AwaitHeadDelivery   Mutation = "an answer counts only once its head is delivered"
	MergeNoReadyLocks   Mutation = "a rejoin does not merge ready locks"
	MergeNoEchoLocks    Mutation = "a rejoin does not merge echo locks"
	MergeNoPromise      Mutation = "a rejoin does not merge promises"
	MergeOnePromise     Mutation = "a rejoin keeps one of two openings of the promised number"
	MergeOneReadyLock   Mutation = "a rejoin keeps one of two conflicting ready locks"
)

// Mutations of the sender.
const (
	FillWindow          Mutation = "the sender takes the last link of its window while faults continue"
	OmitNonce           Mutation = "an opening has no nonce"
	ReopenFromLongest   Mutation = "the sender continues from the longest lock, not the highest"
	IgnoreEqualNumber   Mutation = "the sender does not reopen above another opening of its own number"
	IgnoreOffChainLocks Mutation = "the sender does not reopen for a lock off its chain"
)
