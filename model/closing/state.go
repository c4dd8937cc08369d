// Package closing is an abstract model of the end of an epoch, with an explicit-state checker. It shares no code with the product.
//
// One sender has one link, whose ready certificate can reach any member at any step. The members confirm that link
// until they seal, and then agree on a closing: one of two successors, and whether the link belongs to the epoch.
//
// The network and the proposers are the scheduler: any member can be offered any closing in any ballot that has not
// expired. Byzantine members have no state: they complete any certificate, and report nothing in a rejoin.
//
// RecoveryChecker has a second model, of a group that restores its backups.
//
// Not modeled: clocks, the draw of a proposer, and progress while liars are active.
package closing

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	maxHonestCount = 6
	maxBallotCount = 3
	// valueCount is two successors times two heights.
	valueCount = 4
)

// Config bounds the executions.
type Config struct {
	MemberCount, LiarCount, BallotCount int
	// RestartCount bounds the restarts that keep the disk, and WipeCount those that do not.
	// A wiped member counts among the f faulty ones until it has rejoined.
	RestartCount, WipeCount int
	// HasFirstRelease starts from the ready locks that the first release has left. It requires WipeCount == 0.
	HasFirstRelease bool
	Mutation        Mutation
}

// Mutation removes one clause of the protocol.
type Mutation string

// The mutations. The zero value is the protocol.
const (
	ConfirmAfterSeal           Mutation = "confirm after seal"
	IgnoreSealedHeight         Mutation = "ignore sealed height"
	PrepareWithoutLink         Mutation = "prepare without link"
	IgnoreLock                 Mutation = "ignore lock"
	NeverUnlock                Mutation = "never unlock"
	UnlockByOlderBallot        Mutation = "unlock by older ballot"
	CommitAfterLaterPrepare    Mutation = "commit after later prepare"
	SkipRestartWait            Mutation = "skip restart wait"
	RejoinWithoutSeal          Mutation = "rejoin without seal"
	RejoinWithoutLock          Mutation = "rejoin without lock"
	RejoinWithoutLink          Mutation = "rejoin without link"
	IgnoreInheritedLock        Mutation = "ignore inherited lock"
	ReleaseOnOneDenial         Mutation = "release on one denial"
	NeverReleaseClaim          Mutation = "never release claim"
	ForgetCertifiedClaim       Mutation = "forget certified claim"
	TrustOneClaim              Mutation = "trust one claim"
	RequireLinkWithCertificate Mutation = "require link with certificate"
)

func (c *Config) getFaultBound() int  { return (c.MemberCount - 1) / 3 }
func (c *Config) getQuorumSize() int  { return (c.MemberCount+c.getFaultBound())/2 + 1 }
func (c *Config) getHonestCount() int { return c.MemberCount - c.LiarCount }

// value is a closing. Bit 0 is the sender's height, and bit 1 selects the successor.
type value uint8

func (v value) getHeight() uint8 { return uint8(v & 1) }

func (v value) String() string { return fmt.Sprintf("(successor %c, height %d)", 'A'+rune(v>>1), v&1) }

// prepared is a prepare certificate. Ballot 0 means none.
type prepared struct {
	ballot uint8
	value  value
}

// votes has the bit of each ballot and value that a member has ever signed. No restart clears it.
type votes uint16

func getVoteBit(ballot uint8, voted value) votes { return 1 << ((ballot-1)*valueCount + uint8(voted)) }

type member struct {
	// height, isSealed and best are on disk. height is 1 if the member holds the certified link.
	height   uint8
	isSealed bool
	best     prepared
	// hasReadyLock is on disk. claimsLock is true from a rejoin that ends with it until f+1 members deny it.
	hasReadyLock, claimsLock bool

	// sealedHeight <= height. It bounds every link that the member has confirmed.
	sealedHeight uint8
	lock         prepared
	// lastBallot is the highest ballot signed since the start, and lastPrepared the highest one prepared.
	lastBallot, lastPrepared uint8
	isRejoining, isWiped     bool

	hasConfirmed      bool
	prepares, commits votes
}

type state struct {
	members [maxHonestCount]member
	// expiredBallot and all lower ballots take no more signatures.
	expiredBallot           uint8
	isDelivered, isUpgraded bool
	restartCount, wipeCount uint8
}

func (m *member) encodeFields() (encoded uint64) {
	for _, flag := range []bool{m.isSealed, m.isRejoining, m.isWiped, m.hasConfirmed, m.hasReadyLock, m.claimsLock} {
		if encoded <<= 1; flag {
			encoded++
		}
	}
	for _, field := range []uint8{
		m.height, m.sealedHeight, m.lastBallot, m.lastPrepared, m.best.ballot, uint8(m.best.value), m.lock.ballot, uint8(m.lock.value),
	} {
		encoded = encoded<<2 | uint64(field)
	}
	return encoded<<32 | uint64(m.prepares)<<16 | uint64(m.commits)
}

// computeFingerprint is the same for all permutations of the members.
func (s *state) computeFingerprint(config *Config) uint64 {
	var fields [maxHonestCount]uint64
	for index := range config.getHonestCount() {
		fields[index] = s.members[index].encodeFields()
	}
	slices.SortFunc(fields[:], cmp.Compare)
	fingerprint := uint64(s.expiredBallot)<<24 | uint64(s.restartCount)<<16 | uint64(s.wipeCount)<<8
	if s.isDelivered {
		fingerprint++
	}
	for _, field := range fields {
		fingerprint = mixBits(mixBits(fingerprint) + field)
	}
	return fingerprint
}

// mixBits is the finalizer of SplitMix64.
func mixBits(bits uint64) uint64 {
	bits = (bits ^ bits>>30) * 0xbf58476d1ce4e5b9
	bits = (bits ^ bits>>27) * 0x94d049bb133111eb
	return bits ^ bits>>31
}

// hasQuorum reports whether the liars and the members for which isCounted holds are a quorum.
func (s *state) hasQuorum(config *Config, isCounted func(*member) bool) bool {
	count := config.LiarCount
	for index := range config.getHonestCount() {
		if isCounted(&s.members[index]) {
			count++
		}
	}
	return count >= config.getQuorumSize()
}

func (s *state) isPrepared(config *Config, certificate prepared) bool {
	return certificate.ballot > 0 &&
		s.hasQuorum(config, func(m *member) bool { return m.prepares&getVoteBit(certificate.ballot, certificate.value) != 0 })
}

// listDecisions returns the distinct values that have a commit certificate.
func (s *state) listDecisions(config *Config) (decisions []value) {
	for decided := range value(valueCount) {
		for ballot := uint8(1); int(ballot) <= config.BallotCount; ballot++ {
			if s.hasQuorum(config, func(m *member) bool { return m.commits&getVoteBit(ballot, decided) != 0 }) {
				decisions = append(decisions, decided)
				break
			}
		}
	}
	return decisions
}
