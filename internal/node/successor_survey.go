package node

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// maxSurveyRequestCount bounds the concurrent requests of an addressSurvey.
const maxSurveyRequestCount = 40

// confirmEpoch reports whether the node may run an engine. A process first surveys the members, because even an intact disk may be old.
func (f *successorFetcher) confirmEpoch(ctx context.Context) bool {
	node := f.node
	if previous := node.service.previous.Load(); previous == nil || !previous.successors.isConfirmed {
		// The transport's dials count as answers.
		node.network.WaitUntilSettled(ctx)
		f.survey.collectQuorum(ctx, f.askRosterAddress)
		f.hasFewAnswers.Store(int(f.survey.answerCount.Load()) <= node.roster.GetFaultBound())
		if node.service.getAdopted().Roster.Epoch != node.getAdoptedEpoch() {
			return false
		}
	}
	f.isConfirmed = true
	close(f.confirmedSignal)
	if err := node.settings.CheckPeerNames(); err != nil {
		node.logger.Warn("a setting has no effect in this epoch", "error", err)
	}
	return true
}

// completeSurvey asks the addresses that confirmEpoch has left without an answer.
func (f *successorFetcher) completeSurvey(ctx context.Context) {
	wait.ForValue(ctx, f.confirmedSignal)
	var delay time.Duration
	f.survey.collectRemaining(ctx, f.askRosterAddress, func() time.Duration { return f.node.network.AdvanceBackoff(&delay) })
}

func (f *successorFetcher) askRosterAddress(ctx context.Context, peer int) (hasAnswered bool) {
	address := f.node.settings.PeerAddresses[peer]
	if isCurrent, err := f.node.network.ProbeEpoch(ctx, address); isCurrent || err != nil {
		return isCurrent
	}
	_, isComplete := f.fetchEpochs(ctx, address)
	return isComplete
}

// handleDial counts a connection that this node opened as an answer: the process at address runs this epoch.
func (f *successorFetcher) handleDial(peer int, address string) {
	if address == f.node.settings.PeerAddresses[peer] {
		f.survey.recordAnswer(peer)
	}
}

// addressSurvey asks each member's address whether the node's epoch has closed, until that address has answered.
// The keys of a closed epoch may all have leaked, and their holders could connect as every member, so that no handshake would fail.
// They could also announce addresses, so only those of the roster count.
type addressSurvey struct {
	self int
	// hasAnswered is indexed by member.
	hasAnswered []atomic.Bool
	answerCount atomic.Int64
	// quorumContext ends once answerCount has reached requiredCount, which is q-1.
	requiredCount int64
	quorumContext context.Context
	reportQuorum  context.CancelFunc
}

type askFunc func(ctx context.Context, peer int) (hasAnswered bool)

func newAddressSurvey(roster *evidence.Roster, self int) *addressSurvey {
	s := &addressSurvey{self: self, hasAnswered: make([]atomic.Bool, roster.GetMemberCount())}
	s.requiredCount = int64(roster.GetQuorumSize() - 1)
	s.quorumContext, s.reportQuorum = context.WithCancel(context.Background())
	return s
}

func (s *addressSurvey) recordAnswer(peer int) {
	if !s.hasAnswered[peer].Swap(true) && s.answerCount.Add(1) >= s.requiredCount {
		s.reportQuorum()
	}
}

// listPending returns the peers without an answer in the reverse of the transport's order of dials, whose results count too.
func (s *addressSurvey) listPending() (peers []int) {
	memberCount := len(s.hasAnswered)
	for distance := memberCount - 1; distance > 0; distance-- {
		if peer := (s.self + distance) % memberCount; !s.hasAnswered[peer].Load() {
			peers = append(peers, peer)
		}
	}
	return peers
}

func (s *addressSurvey) askPeer(ctx context.Context, ask askFunc, peer int) {
	if ctx.Err() == nil && !s.hasAnswered[peer].Load() && ask(ctx, peer) {
		s.recordAnswer(peer)
	}
}

// collectQuorum returns once q-1 peers have answered, or each other one has failed once more.
func (s *addressSurvey) collectQuorum(ctx context.Context, ask askFunc) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.quorumContext, cancel)()
	var requests errgroup.Group
	requests.SetLimit(maxSurveyRequestCount)
	for _, peer := range s.listPending() {
		requests.Go(func() error {
			s.askPeer(ctx, ask, peer)
			return nil
		})
	}
	_ = requests.Wait() // No request returns an error.
}

// collectRemaining returns once all peers have answered. After each delay it asks all others, or only one if q-1 have answered.
func (s *addressSurvey) collectRemaining(ctx context.Context, ask askFunc, advanceDelay func() time.Duration) {
	for wait.ForDuration(ctx, advanceDelay()) {
		switch peers := s.listPending(); {
		case len(peers) == 0:
			return
		case s.quorumContext.Err() == nil:
			s.collectQuorum(ctx, ask)
		default:
			s.askPeer(ctx, ask, peers[rand.IntN(len(peers))])
		}
	}
}
