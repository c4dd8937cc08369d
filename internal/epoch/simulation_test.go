package epoch

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/election"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

var seedCount = flag.Int("seeds", 24, "number of seeds for each simulated group")

const (
	tickInterval = 10 * time.Millisecond
	startTime    = evidence.Time(1_800_000_000e9)
	// maxHeight is the length of the chain of sender 0. The other senders have no link.
	maxHeight = 6
)

// process is a Closer with a stand-in for its broadcast engine: the locks of sender 0, and the rule of a rejoin.
type process struct {
	*Closer
	member int
	// A silent process sends only its status.
	isLiar, isSilent bool
	// locks, preparedLinks and stored are on disk.
	locks         []evidence.Delivery
	preparedLinks map[evidence.Digest]*evidence.Link
	stored        *Report
	// isRejoining is true until q-1 members have answered, which they can from rejoinAt on.
	isRejoining, isWiped bool
	rejoinAt             time.Duration

	needsRecovery, hasPostdatedLinks bool
	missingLinks                     []evidence.Loss
	skippedPeers                     []int
}

type transfer struct {
	arrivesAt time.Duration
	from, to  *process
	data      []byte
}

// simulation runs each liar as two processes with one key, which heed no lock and reach different members.
type simulation struct {
	t          *testing.T
	random     *rand.Rand
	epoch      testroster.Epoch
	successors []*evidence.RosterFile
	// links is a chain of sender 0.
	links     []evidence.Delivery
	decoder   *Decoder
	processes []*process
	transfers []transfer
	now       time.Duration
	// faultsEndAt is when losses, long delays, restarts and the liars' messages end.
	faultsEndAt time.Duration
	// confirmedHeight is the highest that a quorum has confirmed.
	confirmedHeight uint64
	// commitVoters holds the honest voters of each commit block, which decidedTerms describes once the liars can complete it.
	commitVoters map[evidence.Digest]map[int]bool
	decidedTerms *evidence.ClosingTerms
	liarCount    int
}

func newSimulation(t *testing.T, seed, memberCount, liarCount int) *simulation {
	t.Helper()
	return newSimulationOf(t, seed, testroster.NewFirstEpoch(memberCount), liarCount)
}

func newSimulationOf(t *testing.T, seed int, epoch testroster.Epoch, liarCount int) *simulation {
	t.Helper()
	memberCount := epoch.GetMemberCount()
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), epoch: epoch,
		commitVoters: map[evidence.Digest]map[int]bool{}, liarCount: liarCount,
	}
	s.successors = []*evidence.RosterFile{s.epoch.NewSuccessor(nil, []string{"elm"}).File, s.epoch.NewSuccessor(nil, []string{"fir"}).File}
	s.decoder = NewDecoder(s.epoch.File)
	for round := range evidence.Time(maxHeight) {
		s.links = extendLocks(epoch.Group, s.links, round)
	}
	for index := range memberCount + liarCount {
		started := &process{member: index % memberCount, isLiar: index%memberCount < liarCount}
		started.preparedLinks = map[evidence.Digest]*evidence.Link{}
		s.startProcess(started)
		s.processes = append(s.processes, started)
	}
	return s
}

func (s *simulation) getNow() Now {
	now, margin := startTime.Add(s.now), time.Duration(s.random.IntN(2e6))
	return Now{Counter: s.now, HasTime: true, Time: evidence.Interval{Earliest: now.Add(-margin), Latest: now.Add(margin)}}
}

func (s *simulation) startProcess(p *process) {
	key := s.epoch.NodeKeys[p.member]
	config := Config{RosterFile: s.epoch.File, Self: p.member, Signer: key, Lottery: election.NewLottery(s.epoch.Roster, p.member, key)}
	config.ListMissingLinks = func(bool) ([]evidence.Loss, bool) { return p.missingLinks, false }
	config.SkippedPeers, config.HasPostdatedLinks = p.skippedPeers, func() bool { return p.hasPostdatedLinks }
	if p.Closer != nil {
		config.GetPin = p.GetPin
	}
	config.KeepAbandonedLocks = func([]evidence.Delivery) bool { return true }
	config.Seed[0] = byte(s.random.Uint32())
	config.StoreLinks = func(links []evidence.Delivery) bool {
		for _, link := range links {
			p.preparedLinks[link.Ready.Digest] = link.Link
		}
		return true
	}
	p.Closer = NewCloser(config, p.stored, s.getNow())
}

func (s *simulation) hasFaults() bool { return s.now < s.faultsEndAt }

func (s *simulation) listChains(locks []evidence.Delivery) []Chain {
	chains := make([]Chain, s.epoch.GetMemberCount())
	if s.epoch.IsTwoPhase() {
		chains[0].Locks = locks
	} else {
		AddReadyLocks(s.epoch.Roster, chains, chain.UnwrapLinks(locks))
	}
	return chains
}

// finishInput carries out the effects of an input in the order that the package requires.
func (s *simulation) finishInput(p *process) {
	output := p.TakeOutput()
	if p.stored = p.GetReport(); p.isLiar {
		if p.lockedBallot = 0; p.report != nil && s.random.IntN(64) == 0 {
			p.report = &Report{Successor: s.successors[s.random.IntN(2)]}
		}
		if p.senders != nil {
			p.senders[0].sealedHeight = 0
		}
	}
	for _, outgoing := range output.Messages {
		if vote, isVote := outgoing.Message.(*Vote); isVote && vote.Phase == PhaseCommit && !p.isLiar {
			s.recordCommit(p, vote)
		}
		s.sendMessage(p, outgoing)
	}
}

func (s *simulation) sendMessage(from *process, outgoing Outgoing) {
	if _, isStatus := outgoing.Message.(*Status); from.isSilent && !isStatus {
		return
	}
	data := outgoing.Message.Append(nil)
	for _, to := range s.processes {
		if to.member == from.member || outgoing.To != AllPeers && outgoing.To != to.member {
			continue
		}
		delay := time.Duration(s.random.IntN(5e6))
		switch fault := s.random.IntN(6); {
		case !s.hasFaults() && from.isLiar, s.hasFaults() && fault == 0:
			continue
		case s.hasFaults() && fault == 1:
			delay *= 300
		}
		s.transfers = append(s.transfers, transfer{arrivesAt: s.now + delay, from: from, to: to, data: data})
	}
}

// recordCommit checks every closing that the liars could complete, whether or not a member sees it.
func (s *simulation) recordCommit(p *process, vote *Vote) {
	if s.commitVoters[vote.BlockDigest] == nil {
		s.commitVoters[vote.BlockDigest] = map[int]bool{}
	}
	s.commitVoters[vote.BlockDigest][p.member] = true
	if terms := p.ballot.prepared.Terms; len(s.commitVoters[vote.BlockDigest])+s.liarCount >= s.epoch.GetQuorumSize() {
		if s.decidedTerms != nil && fmt.Sprint(terms) != fmt.Sprint(s.decidedTerms) {
			s.t.Fatalf("both %v and %v are decided", s.decidedTerms, terms)
		}
		s.decidedTerms = terms
	}
}

// confirmLinks counts the liars and each member that has rejoined and is not sealed.
func (s *simulation) confirmLinks() {
	heights := slices.Repeat([]uint64{maxHeight}, s.liarCount)
	for _, p := range s.processes {
		if !p.isLiar && !p.isRejoining && p.GetReport() == nil {
			heights = append(heights, uint64(len(p.locks)))
		}
	}
	if slices.Sort(heights); len(heights) >= s.epoch.GetQuorumSize() {
		s.confirmedHeight = max(s.confirmedHeight, heights[len(heights)-s.epoch.GetQuorumSize()])
	}
	if s.decidedTerms != nil && s.decidedTerms.Heads[0].Height < s.confirmedHeight {
		s.t.Fatalf("the closing has height %d, and height %d is confirmed", s.decidedTerms.Heads[0].Height, s.confirmedHeight)
	}
}

// rejoinProcess takes the answers of random honest members. The liars give the rest of the q-1, and report nothing.
func (s *simulation) rejoinProcess(p *process) {
	missingCount := s.epoch.GetQuorumSize() - 1 - s.liarCount
	for _, index := range s.random.Perm(len(s.processes)) {
		if peer := s.processes[index]; missingCount > 0 && peer != p && !peer.isLiar {
			missingCount--
			if p.locks = s.links[:max(len(p.locks), len(peer.locks))]; peer.GetReport() != nil {
				p.Step(s.getNow(), peer.member, &Answer{Report: peer.GetReport()})
			}
		}
	}
	p.isRejoining, p.isWiped = false, false
}

func (s *simulation) injectFault() {
	p, faultCount := s.processes[s.random.IntN(len(s.processes))], s.liarCount
	for _, other := range s.processes {
		if other.isWiped {
			faultCount++
		}
	}
	switch choice := s.random.IntN(200); {
	case choice < 30:
		p.locks = s.links[:min(len(p.locks)+1, maxHeight)]
	case choice < 32:
		_ = p.ProposeSuccessor(s.getNow(), s.successors[choice%2]) // A sealed member refuses the other successor.
	case choice < 33 && !p.isLiar:
		if faultCount < s.epoch.GetFaultBound() {
			p.locks, p.stored, p.isWiped = nil, nil, true
			clear(p.preparedLinks)
		}
		s.startProcess(p)
		p.isRejoining, p.rejoinAt = true, s.now+s.epoch.Limits.BlockLifetime
	}
	s.finishInput(p)
}

func (s *simulation) runTick() {
	s.now += tickInterval
	if s.hasFaults() {
		s.injectFault()
	}
	pending := s.transfers
	s.transfers = nil
	for _, next := range pending {
		if next.arrivesAt > s.now {
			s.transfers = append(s.transfers, next)
			continue
		}
		message, err := s.decoder.Decode(next.from.member, next.data)
		if err != nil {
			s.t.Fatal(err)
		}
		next.to.Step(s.getNow(), next.from.member, message)
		s.finishInput(next.to)
	}
	for _, p := range s.processes {
		if p.isRejoining && s.now >= p.rejoinAt {
			s.rejoinProcess(p)
		}
		if p.isRejoining {
			p.Tick(s.getNow(), nil)
		} else {
			p.SetRecoveryNeed(s.getNow(), p.needsRecovery)
			p.Tick(s.getNow(), s.listChains(p.locks))
		}
		// A member that has decided would leave the epoch. Going on gives a second decision its chance.
		if s.hasFaults() {
			p.decision = nil
		}
		s.finishInput(p)
	}
	s.confirmLinks()
}

// runUntilDecided returns the first decision of an honest member, which the others would fetch from it.
func (s *simulation) runUntilDecided(deadline time.Duration) *evidence.RosterFile {
	for s.now < deadline {
		s.runTick()
		for _, p := range s.processes {
			if decision := p.GetDecision(); decision != nil && !p.isLiar {
				return decision
			}
		}
	}
	s.t.Fatalf("no decision after %s", s.now)
	return nil
}

func TestOneClosingCoversEveryConfirmedLink(t *testing.T) {
	for _, group := range []struct{ memberCount, liarCount int }{{4, 0}, {4, 1}, {7, 1}, {7, 2}} {
		t.Run(fmt.Sprintf("%d members, %d liars", group.memberCount, group.liarCount), func(t *testing.T) {
			t.Parallel()
			for seed := range *seedCount {
				s := newSimulation(t, seed, group.memberCount, group.liarCount)
				for s.faultsEndAt = time.Duration(2+seed%8) * 2 * time.Second; s.hasFaults(); {
					s.runTick()
				}
				last := s.processes[group.memberCount-1]
				_ = last.ProposeSuccessor(s.getNow(), s.successors[0]) // It may be sealed in favor of the other one.
				decision := s.runUntilDecided(s.now + 15*time.Second)
				adopted, err := s.epoch.File.ParseSuccessor(decision.EncodeLastEpoch())
				if err != nil || fmt.Sprint(&adopted.PreviousClosing.ClosingTerms) != fmt.Sprint(s.decidedTerms) {
					t.Fatalf("seed %d: decision is %v with the error %v, expected %v", seed, decision.PreviousClosing, err, s.decidedTerms)
				}
			}
		})
	}
}

func TestLiarsThatWinTheDrawAndStaySilentCostFewBallots(t *testing.T) {
	t.Parallel()
	var durations []time.Duration
	for seed := range *seedCount {
		s := newSimulation(t, seed, 13, 4)
		s.now = time.Duration(seed) * 7919 * time.Millisecond
		proposedAt := s.now
		for _, p := range s.processes {
			if err := p.ProposeSuccessor(s.getNow(), s.successors[0]); err != nil {
				t.Fatal(err)
			}
			p.isLiar, p.isSilent = false, p.isLiar
		}
		s.runUntilDecided(proposedAt + 4*time.Second)
		durations = append(durations, s.now-proposedAt)
	}
	slices.Sort(durations)
	t.Logf("median %s, p99 %s, maximum %s", durations[len(durations)/2], durations[len(durations)*99/100], durations[len(durations)-1])
}

func TestSealedMemberRefusesASecondSuccessor(t *testing.T) {
	s := newSimulation(t, 0, 4, 0)
	for index, expected := range []bool{true, false, true} {
		if err := s.processes[0].ProposeSuccessor(s.getNow(), s.successors[index%2]); (err == nil) != expected {
			t.Errorf("proposal %d has the error %v", index, err)
		}
	}
}

// hasPrepared reports whether member 1, at height, prepares a proposal of member 0 without a certificate for proposedHeight.
func hasPrepared(t *testing.T, height, proposedHeight uint64, answer *Answer) bool {
	t.Helper()
	s := newSimulation(t, 0, 4, 0)
	voter, ballot := s.processes[1], startTime.Add(s.epoch.Limits.BlockLifetime)
	s.now = s.epoch.Limits.BlockLifetime / 16
	voter.Step(s.getNow(), 2, answer)
	voter.Tick(s.getNow(), s.listChains(s.links[:height]))
	terms := &evidence.ClosingTerms{Successor: s.successors[0].Roster.GetDigest(), Heads: make([]evidence.Position, 4)}
	terms.Heads[0] = getLockTip(s.links[:proposedHeight])
	voter.Step(s.getNow(), 0, &Status{Ballot: ballot, Ticket: s.processes[0].Lottery.DrawTicket(computeTerm(ballot))})
	voter.Step(s.getNow(), 0, &Proposal{Ballot: ballot, Report: Report{Successor: s.successors[0], Terms: terms}})
	isVote := func(outgoing Outgoing) bool {
		_, isVote := outgoing.Message.(*Vote)
		return isVote
	}
	if slices.ContainsFunc(voter.TakeOutput().Messages, isVote) {
		t.Error("the member prepared before a quorum had joined the ballot")
	}
	voter.Step(s.getNow(), 2, &Status{Ballot: ballot})
	return slices.ContainsFunc(voter.TakeOutput().Messages, isVote)
}

func TestPrepareRule(t *testing.T) {
	successor := testroster.NewFirstEpoch(4).NewSuccessor(nil, nil).File
	sealed := &Answer{Report: &Report{Successor: successor}}
	certificate := &evidence.Certificate{BlockHeader: evidence.BlockHeader{Expiry: 1}}
	locked := &Answer{Report: &Report{Successor: successor, Certificate: certificate}}
	for description, test := range map[string]struct {
		proposedHeight uint64
		answer         *Answer
		expected       bool
	}{
		"the member's own heads":              {2, sealed, true},
		"heads below its sealed ones":         {1, sealed, false},
		"heads that it does not hold":         {3, sealed, false},
		"terms against a lock from an answer": {2, locked, false},
	} {
		if actual := hasPrepared(t, 2, test.proposedHeight, test.answer); actual != test.expected {
			t.Errorf("%s: prepared is %t, expected %t", description, actual, test.expected)
		}
	}
}

func FuzzDecode(f *testing.F) {
	first := testroster.NewFirstEpoch(4)
	report := Report{Successor: first.NewSuccessor(nil, nil).File}
	terms := &evidence.ClosingTerms{Successor: report.Successor.Roster.GetDigest(), Heads: make([]evidence.Position, 4)}
	for _, message := range []Message{
		&Status{Heights: make([]uint64, 4)}, &ReportRequest{}, &report, &Answer{Report: &report}, &Vote{},
		&InventoryRequest{}, &InventoryReply{}, &LockRequest{}, &LockReply{Locks: extendLocks(first.Group, nil, 1)},
		&Proposal{Report: Report{Successor: report.Successor, Terms: terms}},
	} {
		f.Add(message.Append(nil))
	}
	f.Fuzz(func(_ *testing.T, data []byte) {
		if message, err := NewDecoder(first.File).Decode(0, data); err == nil {
			key := first.NodeKeys[1]
			config := Config{RosterFile: first.File, Self: 1, Signer: key, Lottery: election.NewLottery(first.Roster, 1, key)}
			closer := NewCloser(config, &report, Now{})
			closer.Tick(Now{}, make([]Chain, 4))
			closer.Step(Now{}, 0, message)
		}
	})
}
