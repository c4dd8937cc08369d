// Package checkpoint makes and keeps checkpoints: a quorum's signatures of what the group had delivered at a time.
//
// Member is a deterministic state machine with no I/O, clock reads or goroutines. Any member may collect a checkpoint, in O(n) messages.
// In each Period in which the group has advanced, the member whose random delay ends first does so, and announces it to all.
package checkpoint

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// Period is the span of trusted time for which a member keeps one checkpoint.
const Period = time.Minute

func computePeriodIndex(instant evidence.Time) int64 { return int64(instant) / int64(Period) }

// View is the state of a live member. The caller reads its fields in this order, and does not modify them afterwards.
type View struct {
	// Delivered and Digests are the heads on disk, and PastHeads has those before them.
	Delivered []evidence.ChainLength
	Digests   []evidence.Digest
	PastHeads interface {
		Contains(sender int, head evidence.Position) bool
	}
	Time evidence.Interval
	// MayBeStale is true if a common freeze could have left Time.Latest behind. No checkpoint is signed then: see HasRequest.
	MayBeStale bool
	// ListLockedHeights returns, by sender, the height of the delivered links and of those that the member
	// had locked by lockedBy and still holds. It returns nil if the member is no longer live.
	ListLockedHeights func(lockedBy evidence.Time) []uint64
}

// Output is the effects of the inputs since the previous one.
type Output struct {
	Transfers []Transfer
	// Kept is the checkpoint of a new period, for the Log, or nil.
	Kept *evidence.Checkpoint
}

// Member is one member's part in the protocol. Times named now are values of its monotonic counter.
type Member struct {
	roster *evidence.Roster
	self   int
	signer evidence.Signer
	random *rand.Rand
	output Output

	witness, attestationWitness witness
	// attestation is nil while none is collected, and attested receives its result.
	attestation *collection
	attested    chan *evidence.Checkpoint
	// collection and survey are nil while none is in progress.
	collection *collection
	survey     *survey
	// kept is the last checkpoint for the Log, and latest the one with the greatest Earliest. Either may be nil.
	kept, latest *evidence.Checkpoint
	// delivered is the last argument of SetDelivered, and offered the latest checkpoint that it covers. Either may be nil.
	delivered []evidence.ChainLength
	offered   *evidence.Checkpoint
	// epochStart is the argument of SetEpochStart. extended is the last demanded checkpoint that is not narrow
	// because it lasts until then, or nil. It is neither kept nor offered.
	epochStart evidence.Time
	extended   *evidence.Checkpoint
	// demanded is the Earliest that callers need, until a collection starts for it.
	demanded evidence.Time
	// dueAt is when this member collects the current period's checkpoint, or 0 if the period needs none.
	dueAt time.Duration
	// timeLimit is the last argument of SetTimeLimit.
	timeLimit evidence.Time
	// historyBytes is the last argument of SetHistoryBytes.
	historyBytes uint64
}

// NewMember returns the state machine of member self, whose Log ends with kept or is empty.
func NewMember(roster *evidence.Roster, self int, signer evidence.Signer, seed [32]byte, kept *evidence.Checkpoint) *Member {
	return &Member{
		roster: roster, self: self, signer: signer, random: rand.New(rand.NewChaCha8(seed)),
		witness: make(witness, roster.GetMemberCount()), kept: kept, latest: kept, offered: kept, timeLimit: math.MaxInt64,
		attestationWitness: make(witness, roster.GetMemberCount()),
	}
}

// TakeOutput returns and clears the effects.
func (m *Member) TakeOutput() Output {
	output := m.output
	m.output = Output{}
	return output
}

// SetEpochStart takes the least Latest that verifiers accept. It is in the future if the sources were ahead at the previous closing.
// A demanded checkpoint then lasts until it, which is true: Latest is only an upper bound of the deliveries.
func (m *Member) SetEpochStart(start evidence.Time) { m.epochStart = start }

// GetLatest returns the verified checkpoint with the greatest Earliest. If that ends before the epoch's start,
// it returns the last demanded one. The result may be nil.
func (m *Member) GetLatest() *evidence.Checkpoint {
	if m.latest == nil || m.latest.Latest < m.epochStart || m.extended != nil && m.extended.Earliest > m.latest.Earliest {
		return m.extended
	}
	return m.latest
}

// Demand asks for a checkpoint whose Earliest is at least earliest. Repeat it until GetLatest has one.
func (m *Member) Demand(earliest evidence.Time) { m.demanded = max(m.demanded, earliest) }

// SetTimeLimit takes an upper bound of the true time, and comes before each other input. A checkpoint with a later Earliest was
// signed under a wrong time, and is false. The member adopts none, and reports whether it has discarded one.
func (m *Member) SetTimeLimit(limit evidence.Time) (hasDiscarded bool) {
	if m.extended != nil && m.extended.Earliest > limit {
		m.extended = nil
	}
	if m.timeLimit = limit; m.latest == nil || m.latest.Earliest <= limit {
		return false
	}
	if m.kept != nil && m.kept.Earliest > limit {
		m.kept = nil
	}
	m.latest, m.offered = m.kept, nil
	m.updateOffered()
	return true
}

// SetHistoryBytes sets the size of this member's stored bulletins of all epochs, for the peers' surveys.
func (m *Member) SetHistoryBytes(size uint64) { m.historyBytes = size }

// StartSurvey starts to look for the peers' latest checkpoint, if the history reaches threshold. It does not ask ignoredPeers.
func (m *Member) StartSurvey(threshold Threshold, ignoredPeers ...int) {
	m.survey = &survey{roster: m.roster, threshold: threshold, hasAnswered: make([]bool, m.roster.GetMemberCount())}
	for _, peer := range ignoredPeers {
		m.survey.hasAnswered[peer] = true
	}
	isOmitted := func(peer int) bool { return peer == m.self || m.survey.hasAnswered[peer] }
	if peers := slices.DeleteFunc(m.random.Perm(m.roster.GetMemberCount()), isOmitted); len(peers) > surveySampleSize {
		m.survey.sample = peers[:surveySampleSize]
	}
}

// FinishSurvey ends the survey if it is complete.
func (m *Member) FinishSurvey(now time.Duration) (result Start, isComplete bool) {
	if !m.survey.isComplete(now) {
		return Start{}, false
	}
	result, m.survey = m.survey.getResult(), nil
	return result, true
}

// HandleConnection notes that peer has become reachable.
func (m *Member) HandleConnection(peer int) {
	if peer != m.self && m.survey.needsAnswer(peer) {
		m.sendMessage(peer, encodeQuery(m.survey.threshold))
	}
}

func (m *Member) sendQueries(now time.Duration) {
	m.survey.retryAt = now + m.roster.Limits.BlockLifetime
	for peer := range m.roster.Members {
		m.HandleConnection(peer)
	}
}

// HasRequest reports whether a checkpoint awaits this member's signature, and so a View without MayBeStale.
func (m *Member) HasRequest() bool {
	return slices.ContainsFunc(m.witness, func(slot witnessSlot) bool { return slot.request != nil })
}

// Tick does all that depends on time or on view, which is nil unless the member is live. It returns true
// if the next call should follow within milliseconds. So should one after Demand, and after a message for which NeedsTick holds.
func (m *Member) Tick(now time.Duration, view *View) (isBusy bool) {
	if m.survey != nil && now >= m.survey.retryAt {
		m.sendQueries(now)
	}
	isAttesting := m.tickAttestations(now, view)
	if view == nil {
		m.collection, m.dueAt, m.demanded = nil, 0, 0
		return false
	}
	m.scheduleCollection(now, view)
	if m.collection != nil {
		if statement := m.collection.startAttempt(now, view); statement != nil {
			m.witness[m.self].request = statement
			m.broadcastMessage(encodeRequest(statement))
		}
	}
	return m.DecideRequests(view) || m.collection != nil || isAttesting
}

// DecideRequests is the part of Tick that signs checkpoints, and reports whether any still waits.
// view may be older than that of the last Tick.
func (m *Member) DecideRequests(view *View) (hasPending bool) {
	return m.witness.decideRequests(view, m.signStatement)
}

func (m *Member) scheduleCollection(now time.Duration, view *View) {
	if latest := m.GetLatest(); latest != nil && latest.Earliest >= m.demanded {
		m.demanded = 0
	}
	if m.collection != nil && now < m.collection.endAt {
		return
	}
	m.collection = nil
	switch {
	case !m.needsCheckpoint(view):
		m.dueAt = 0
	case m.dueAt == 0:
		// The first two of n delays are a quarter of a block lifetime apart on average, which a collection rarely takes.
		m.dueAt = now + 1 + time.Duration(m.random.Int64N(int64(m.roster.GetMemberCount())*int64(m.roster.Limits.BlockLifetime/4)))
	}
	if m.demanded != 0 || m.dueAt != 0 && now >= m.dueAt {
		if m.collection = newCollection(m.roster, now, max(m.demanded, view.Time.Earliest)); m.demanded != 0 {
			m.collection.minLatest = m.epochStart
		}
		m.dueAt, m.demanded = 0, 0
	}
}

// needsCheckpoint reports whether the current period has none, and the group has advanced or a day has begun since the last.
// So the files of a day and its neighbors prove that day, even if the group is idle.
func (m *Member) needsCheckpoint(view *View) bool {
	if m.kept == nil {
		return slices.ContainsFunc(view.Delivered, func(length evidence.ChainLength) bool { return length.LastSequence > 0 })
	}
	margin := 2 * m.roster.Limits.BlockLifetime // The checkpoint that ends a period is that much later.
	computeDayIndex := func(instant evidence.Time) int64 { return int64(instant.Add(-margin)) / int64(24*time.Hour) }
	return computePeriodIndex(view.Time.Earliest) > computePeriodIndex(m.kept.Earliest) &&
		(!coversLengths(m.kept.Lengths, view.Delivered) || computeDayIndex(view.Time.Earliest) > computeDayIndex(m.kept.Earliest))
}

// isNarrow reports whether checkpoint is no wider than one of an honest collector with usual clocks. A quorum signs any width.
func isNarrow(roster *evidence.Roster, checkpoint *evidence.Checkpoint) bool {
	limits := roster.Limits
	return checkpoint.GetWidth() <= (collectionLifetimeCount+attemptLifetimeCount)*limits.BlockLifetime+2*limits.MaxReadingWidth
}

// shouldKeep reports whether checkpoint is narrow and of a new period.
func (m *Member) shouldKeep(checkpoint *evidence.Checkpoint) bool {
	isNewPeriod := m.kept == nil || computePeriodIndex(checkpoint.Earliest) > computePeriodIndex(m.kept.Earliest)
	return isNewPeriod && isNarrow(m.roster, checkpoint)
}

// adoptCheckpoint records a verified checkpoint, and reports whether it is for the Log.
func (m *Member) adoptCheckpoint(checkpoint *evidence.Checkpoint) bool {
	if checkpoint.Earliest > m.timeLimit {
		return false
	}
	if m.latest == nil || checkpoint.Earliest > m.latest.Earliest {
		m.latest = checkpoint
		m.updateOffered()
	}
	if !m.shouldKeep(checkpoint) {
		return false
	}
	m.kept, m.output.Kept, m.dueAt = checkpoint, checkpoint, 0
	return true
}

func (m *Member) signStatement(collector int, statement *evidence.CheckpointStatement) {
	signature := m.signer.Sign(m.roster.BuildCheckpointMessage(statement))
	if collector == m.self {
		_ = m.addSignature(statement.Latest, evidence.MemberSignature{Member: m.self, Signature: signature}) // It is valid.
	} else {
		m.sendMessage(collector, encodeSignature(statement, signature))
	}
}

func (m *Member) addSignature(latest evidence.Time, signed evidence.MemberSignature) error {
	if m.collection == nil {
		return nil
	}
	checkpoint, err := m.collection.addSignature(latest, signed)
	if checkpoint != nil {
		hasEpochStart := checkpoint.Earliest < m.epochStart && m.epochStart <= checkpoint.Latest
		if m.collection = nil; hasEpochStart && !isNarrow(m.roster, checkpoint) {
			m.extended = checkpoint
		} else if m.adoptCheckpoint(checkpoint) {
			m.broadcastMessage(encodeAnnouncement(checkpoint))
		}
	}
	return err
}

// HandleMessage takes a message of peer for which IsOwnKind holds, and does not retain it. signatureCount
// estimates the work that it causes, in signature checks. An error means that peer is faulty.
func (m *Member) HandleMessage(now time.Duration, peer int, data []byte) (signatureCount int, err error) {
	// A request costs a signature and a view, and a query the bytes of a checkpoint.
	const requestCost = 4
	reader, quorumSize := codec.NewReader(data[1:]), m.roster.GetQuorumSize()
	switch data[0] {
	case kindRequest:
		if statement := m.roster.ReadCheckpointStatement(reader, true); reader.Finish() == nil {
			m.witness[peer].request = &statement
		}
		return requestCost, reader.Finish()
	case kindSignature:
		latest, signed := evidence.Time(reader.ReadUint64()), evidence.MemberSignature{Member: peer}
		if reader.ReadInto(signed.Signature[:]); reader.Finish() != nil {
			return 0, reader.Finish()
		}
		return 1, m.addSignature(latest, signed)
	case kindAnnouncement:
		checkpoint := m.roster.ReadCheckpoint(reader, true)
		if err := reader.Finish(); err != nil || !m.shouldKeep(checkpoint) {
			return 0, err
		}
		if err = m.roster.VerifyCheckpoint(checkpoint); err == nil {
			m.adoptCheckpoint(checkpoint)
		}
		return quorumSize, err
	case kindQuery:
		return quorumSize, m.handleQuery(peer, reader)
	case kindAnswer:
		return m.handleAnswer(now, peer, reader)
	case kindAttestationRequest:
		return requestCost, m.handleAttestationRequest(peer, reader)
	case kindAttestationSignature:
		return 1, m.handleAttestationSignature(peer, reader)
	}
	return 0, fmt.Errorf("message kind is %d, expected %d to %d", data[0], kindRequest, kindAttestationSignature)
}

func (m *Member) handleQuery(peer int, reader *codec.Reader) error {
	minBulletinCount, isLarge, offered := reader.ReadUint64(), m.historyBytes >= reader.ReadUint64(), m.offered
	if err := reader.Finish(); err != nil {
		return err
	}
	if !isLarge && offered != nil && offered.CountBulletins() < minBulletinCount {
		offered = nil
	}
	m.sendMessage(peer, encodeAnswer(isLarge, offered))
	return nil
}

func (m *Member) handleAnswer(now time.Duration, peer int, reader *codec.Reader) (signatureCount int, err error) {
	isLarge, checkpoint := reader.ReadBool(), readOptional(m.roster, reader)
	if err := reader.Finish(); err != nil || !m.survey.needsAnswer(peer) {
		return 0, err
	}
	if m.survey.recordAnswer(now, peer, isLarge); m.survey.isImprovement(checkpoint) {
		if signatureCount, err = m.roster.GetQuorumSize(), m.roster.VerifyCheckpoint(checkpoint); err == nil {
			m.survey.best, m.survey.bestPeer = checkpoint, peer
			m.adoptCheckpoint(checkpoint)
		}
	}
	if m.survey.tryExtend() {
		m.sendQueries(now)
	}
	return signatureCount, err
}

func (m *Member) sendMessage(peer int, data []byte) {
	m.output.Transfers = append(m.output.Transfers, Transfer{To: peer, Data: data})
}

func (m *Member) broadcastMessage(data []byte) {
	for peer := range m.roster.Members {
		if peer != m.self {
			m.sendMessage(peer, data)
		}
	}
}
