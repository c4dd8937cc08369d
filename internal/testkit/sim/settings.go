package sim

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// settings are the parameters that stay fixed during a simulation.
type settings struct {
	roster *evidence.Roster
	// maxDelay bounds the one-way delay of a healthy connection, and maxSyncTime the sync of a healthy disk.
	maxDelay, maxSyncTime time.Duration
	// siteDelay is added to the one-way delay between three sites, which have the members by their index modulo 3.
	siteDelay time.Duration
	// maxSupplyLength is the number of links from which a catch-up reply is cut short.
	maxSupplyLength int
	// encodesMessages passes honest messages through package wire too, which is slower than sharing pointers.
	encodesMessages bool
	// runsClockProtocol takes trusted time from package clock, and not from an oracle.
	runsClockProtocol bool
	// runsPeerLayer passes all messages through packages dissemination and admission. The hooks of
	// the simulation do not see those that travel through a tree.
	runsPeerLayer bool
	// forcesCollectors is that of broadcast.Config.
	forcesCollectors bool
	// maxResidentBytes is that of broadcast.Config.
	maxResidentBytes int64
	// hasDeadlines gives some batches of the load a deadline.
	hasDeadlines bool
	// skipsChecks is for measurements of the largest groups, in which the checker would take most of the time.
	skipsChecks bool
	// defect is zero except in the tests of the checker.
	defect defect
}

// defect is a deliberate error in the simulated node, which the checker must detect.
type defect int

const (
	confirmsBeforeSync defect = iota + 1
	servesStaleTime
	ignoresFaultBound
)

func drawSettings(random *rand.Rand) settings {
	memberCount := drawElement(random, 4, 4, 4, 4, 4, 4, 5, 5, 6, 7, 7, drawElement(random, 1, 2, 3, 7, 8, 10))
	return settings{
		roster:            getRoster(memberCount, drawElement(random, 200*time.Millisecond, 400*time.Millisecond)),
		maxDelay:          drawElement(random, 200*time.Microsecond, 2*time.Millisecond, 15*time.Millisecond),
		maxSyncTime:       drawElement(random, 200*time.Microsecond, 3*time.Millisecond, 15*time.Millisecond),
		maxSupplyLength:   drawElement(random, 1, 8, 1000),
		encodesMessages:   random.IntN(16) == 0,
		runsClockProtocol: random.IntN(16) == 0,
	}
}

// selectPeerLayer gives a fifth of the seeds the peer layer, and one in fifty a group that is large enough for a tree.
func (s *settings) selectPeerLayer(seed uint64) {
	const treeMemberCount = 25
	s.runsPeerLayer = seed%5 == 4
	if seed%50 == 49 {
		s.roster = getRoster(treeMemberCount, s.roster.Limits.BlockLifetime)
	}
}

type rosterKey struct {
	memberCount   int
	blockLifetime time.Duration
}

// rosters caches the immutable rosters, whose keys take longer to derive than a schedule takes to run.
var rosters = struct {
	sync.Mutex
	byKey map[rosterKey]*evidence.Roster
}{byKey: map[rosterKey]*evidence.Roster{}}

// getRoster returns a roster with short limits, so that a short schedule reaches them.
func getRoster(memberCount int, blockLifetime time.Duration) *evidence.Roster {
	rosters.Lock()
	defer rosters.Unlock()
	key := rosterKey{memberCount, blockLifetime}
	if rosters.byKey[key] == nil {
		limits := evidence.ComputeDefaultLimits(memberCount)
		limits.BlockLifetime, limits.MaxStampWidth, limits.WindowBytes = blockLifetime, 5*blockLifetime, evidence.MaxPayloadSize
		rosters.byKey[key] = testroster.NewGroupWithLimits(memberCount, limits).Roster
	}
	return rosters.byKey[key]
}

// validSignature stands for any signature that verifies. The zero value stands for one that does not.
var validSignature = evidence.Signature{1}

type placeholderSigner struct{}

// Sign returns validSignature.
func (placeholderSigner) Sign([]byte) evidence.Signature { return validSignature }

func findInvalidSigners(verification broadcast.Verification) (members []int) {
	for _, check := range verification.Checks {
		if check.Signature != validSignature {
			members = append(members, check.Member)
		}
	}
	return members
}

func findInvalidVoters(certificate *evidence.Certificate) (voters []int) {
	for index := range certificate.Votes {
		if vote := &certificate.Votes[index]; vote.Signature != validSignature {
			voters = append(voters, vote.Voter)
		}
	}
	return voters
}
