package catchup

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/linkorder"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Ledger holds back the confirmed links of a member that is not current.
type Ledger interface {
	// SetHolding says whether further links wait for ReleaseLinks.
	SetHolding(isHolding bool)
	// ReleaseLinks delivers the result of linkorder.Queue.TakeLinks.
	ReleaseLinks(isAwaited func(sender int) bool, horizon evidence.Time) (isAtHorizon bool)
}

// Sequencer decides when confirmed links are delivered: at once while the member is current, and otherwise in the order of
// their stamps. That order needs to know which senders have further links, and only a quorum can tell: a survey asks it.
type Sequencer struct {
	member *local.Member
	chains Chains
	ledger Ledger
	held   *linkorder.Queue
	poll   *Poll
	// currentSince is at least the true time since which the member has been current, or 0.
	currentSince evidence.Time
	// hasCoveredOutage is true once the member has every link that n-q+1 honest members had delivered by currentSince.
	hasCoveredOutage bool
	// survey is nil until a link waits. While currentSince is not 0, it has started after that time.
	survey      *survey
	requestRate ratelimit.Bucket
	nextPeer    int
	surveyCount uint64
	// mergedSize is the size of held after the last merge, or 0 if the survey has changed since. A merge takes n steps or more.
	mergedSize int64
}

// survey collects the heights up to which the members have confirmed each chain.
type survey struct {
	nonce uint64
	// horizon is a time, or the stamp of a link, that precedes every request.
	horizon evidence.Time
	// replies and dueAt are indexed by member. A reply is nil until it arrives.
	replies [][]uint64
	dueAt   []time.Duration
	// bounds is nil until q members have replied, or takeCertificate sets it.
	// It has each sender's q-th smallest height, which includes every link that n-q+1
	// honest members had delivered before the requests. Once all honest members have replied, one of them can supply it.
	bounds      []uint64
	replyCount  int
	hasNewReply bool
	// If usesCertificates, each certificate of the poll for a request after the counter value certifiedAt gives bounds too.
	usesCertificates bool
	certifiedAt      time.Duration
}

// NewSequencer returns the Sequencer of a member that is not current. chains counts the links in held as delivered.
func NewSequencer(member *local.Member, chains Chains, ledger Ledger, held *linkorder.Queue, poll *Poll) *Sequencer {
	return &Sequencer{member: member, chains: chains, ledger: ledger, held: held, poll: poll, nextPeer: member.Self}
}

// StartInput precedes each input. A member that has just become current can still lack the links of one maximal lag,
// so it goes on holding until the poll or a survey has covered that instant. Under load the poll needs several surveys.
func (s *Sequencer) StartInput() {
	if now := s.member.Now; now.Counter >= s.poll.GetCurrentUntil() {
		s.currentSince, s.hasCoveredOutage = 0, false
	} else if s.currentSince == 0 && now.HasTime {
		s.currentSince, s.survey, s.mergedSize = now.Time.Latest, nil, 0
		s.poll.DemandCompleteness(s.currentSince)
	} else if s.currentSince != 0 && !s.hasCoveredOutage && s.poll.GetCompleteThrough() >= s.currentSince {
		s.stopHolding()
	}
	s.ledger.SetHolding(!s.hasCoveredOutage)
}

func (s *Sequencer) stopHolding() {
	s.hasCoveredOutage, s.survey = true, nil
	s.ledger.ReleaseLinks(func(int) bool { return false }, linkorder.NoHorizon)
	s.ledger.SetHolding(false)
}

// FinishInput delivers the links that no longer wait.
func (s *Sequencer) FinishInput() {
	if s.held.IsEmpty() || s.held.GetSize() == s.mergedSize {
		return
	}
	defer func() { s.mergedSize = s.held.GetSize() }()
	switch {
	case s.survey == nil || s.survey.bounds == nil:
		// Neither an opening entry nor a link that precedes the next one of every sender needs a survey.
		s.ledger.ReleaseLinks(func(int) bool { return true }, linkorder.NoHorizon)
	case s.currentSince != 0 && hasReached(s.chains, Claim{Heights: s.survey.bounds, IsDelivered: true}):
		s.stopHolding()
	case s.ledger.ReleaseLinks(s.isAwaited, s.survey.horizon):
		s.survey = nil
	default:
		return
	}
	if s.survey == nil && !s.held.IsEmpty() {
		s.startSurvey()
	}
	s.sendRequests()
}

func (s *Sequencer) isAwaited(sender int) bool {
	return s.chains.GetDeliveredHeight(sender) < s.survey.bounds[sender]
}

func (s *Sequencer) startSurvey() {
	memberCount := s.member.Roster.GetMemberCount()
	s.surveyCount++
	s.survey = &survey{
		// The nonces of the poll are above ProcessID.
		nonce: s.member.ProcessID - s.surveyCount, horizon: s.held.FindLatestStamp(),
		replies: make([][]uint64, memberCount), dueAt: make([]time.Duration, memberCount),
	}
	if s.member.Now.HasTime {
		s.survey.horizon = max(s.survey.horizon, s.member.Now.Time.Earliest)
	}
	s.recordReply(s.member.Self, listHeights(s.chains, memberCount, true))
	// After a stall all members hold links, and their n² requests would prolong it.
	if now := s.member.Now; (now.HasTime || now.IsHostBusy) && s.poll.collector != nil && s.member.VoterState == wire.VoterRejoined {
		s.survey.usesCertificates, s.survey.certifiedAt = true, now.Counter
		s.survey.dueAt = slices.Repeat([]time.Duration{now.Counter + 2*ComputeMaxLag(s.member.Roster)}, memberCount)
	}
}

// takeCertificate lowers the bounds to the next certificate's heights, which cover all that was delivered before
// its request. A faulty collector's can be too high, so the later ones count too.
func (s *Sequencer) takeCertificate() {
	survey := s.survey
	certificate, requestedAt := s.poll.findCertificateAfter(survey.certifiedAt)
	if survey.certifiedAt = requestedAt; certificate == nil {
		return
	}
	s.poll.verifyLater(certificate, func(isValid bool) {
		if !isValid {
			return
		} else if survey.bounds == nil {
			survey.bounds = slices.Clone(certificate.Heights)
		}
		s.mergedSize = 0
		for sender, height := range certificate.Heights {
			survey.bounds[sender] = min(survey.bounds[sender], height)
		}
	})
}

// Tick counts the replies beyond the first quorum, which outvote false heights, and repeats requests.
func (s *Sequencer) Tick() {
	s.mergedSize = 0
	if s.survey != nil && s.survey.usesCertificates {
		s.takeCertificate()
	}
	if s.survey != nil && s.survey.hasNewReply && s.survey.replyCount >= s.member.Roster.GetQuorumSize() {
		s.computeBounds()
	}
	s.sendRequests()
}

func (s *Sequencer) sendRequests() {
	member, now := s.member, s.member.Now.Counter
	if s.survey == nil || s.held.IsEmpty() || member.IsYieldingToRound() {
		return
	}
	for range s.survey.dueAt {
		if peer := s.nextPeer; member.IsReachablePeer(peer) && now >= s.survey.dueAt[peer] {
			if !s.requestRate.TryCharge(now, demandInterval, 2*time.Duration(len(s.survey.dueAt))*demandInterval) {
				return
			}
			s.survey.dueAt[peer] = now + ComputeMaxLag(member.Roster)/4
			member.Send(peer, &wire.ProgressRequest{Nonce: s.survey.nonce, IsSurvey: true})
		}
		s.nextPeer = (s.nextPeer + 1) % len(s.survey.dueAt)
	}
}

// HandleRequest needs no rejoin, since a rejoin needs the catch-up that waits for the reply.
func (s *Sequencer) HandleRequest(peer int, request *wire.ProgressRequest) {
	s.member.Send(peer, &wire.Progress{Nonce: request.Nonce, Heights: listHeights(s.chains, s.member.Roster.GetMemberCount(), true)})
}

// HandleReply ignores the replies to the poll and to earlier surveys.
func (s *Sequencer) HandleReply(peer int, progress *wire.Progress) {
	if s.survey != nil && progress.Nonce == s.survey.nonce {
		s.recordReply(peer, progress.Heights)
	}
}

// recordReply replaces an earlier reply of member, which may since have lost its disk.
func (s *Sequencer) recordReply(member int, heights []uint64) {
	survey := s.survey
	if survey.replies[member] == nil {
		survey.replyCount++
	}
	survey.replies[member], survey.hasNewReply = heights, true
	if survey.bounds == nil && survey.replyCount == s.member.Roster.GetQuorumSize() {
		survey.bounds = slices.Repeat([]uint64{wire.SkipSender}, len(heights))
		s.computeBounds()
	}
}

// computeBounds never raises a bound, so that no member can prolong a wait.
func (s *Sequencer) computeBounds() {
	survey := s.survey
	survey.hasNewReply, s.mergedSize = false, 0
	heights := make([]uint64, 0, survey.replyCount)
	for sender, bound := range survey.bounds {
		if !s.isAwaited(sender) {
			continue
		}
		heights = heights[:0]
		for _, reply := range survey.replies {
			if reply != nil {
				heights = append(heights, reply[sender])
			}
		}
		slices.Sort(heights)
		survey.bounds[sender] = min(bound, heights[s.member.Roster.GetQuorumSize()-1])
	}
}
