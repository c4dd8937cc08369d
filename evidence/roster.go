package evidence

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"regexp"
	"time"
	"unicode/utf8"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// MaxMemberCount is the size limit of a roster.
const MaxMemberCount = 4096

// MaxSmallGroupSize is the largest n at which a group can afford work for each pair of members.
// A larger group has longer default timeouts, and samples its peers.
const MaxSmallGroupSize = 100

const maxLegalNameSize = 255

var memberNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)

// IsMemberName reports whether a roster can have a member with name.
func IsMemberName(name string) bool { return memberNamePattern.MatchString(name) }

// Member is one firm. Its index in Roster.Members identifies it in signed messages.
type Member struct {
	Name      string
	LegalName string
	// IdentityKey is kept offline and signs only rosters.
	IdentityKey PublicKey
	// NodeKey signs entries, votes and readings, and authenticates peer connections.
	NodeKey PublicKey
}

// Limits are the group-wide parameters. All members enforce the same values.
type Limits struct {
	// MaxStampWidth bounds the width of a bulletin's interval.
	MaxStampWidth time.Duration
	// MaxReadingWidth bounds the width of a clock reading that counts in a round.
	MaxReadingWidth time.Duration
	// BlockLifetime bounds how long a block can gather votes. A starting node waits this long.
	BlockLifetime time.Duration
	// WindowBytes bounds one sender's undelivered payload bytes at a voter. WindowBytes >= MaxPayloadSize.
	WindowBytes int64
	// SenderBytesPerSecond bounds the sustained payload rate of one sender.
	SenderBytesPerSecond int64
	// StampWindow is the width of every link's stamp. It is 0 in a three-phase epoch.
	StampWindow time.Duration
}

// ComputeDefaultLimits returns the limits that suit a group of memberCount members.
func ComputeDefaultLimits(memberCount int) Limits {
	limits := Limits{
		MaxStampWidth:        30 * time.Second,
		MaxReadingWidth:      500 * time.Millisecond,
		BlockLifetime:        2 * time.Second,
		WindowBytes:          int64(min(2<<20, max(3*MaxPayloadSize, (128<<20)/max(memberCount, 1)))),
		SenderBytesPerSecond: 32 << 20,
		StampWindow:          8 * time.Millisecond,
	}
	if memberCount > MaxSmallGroupSize {
		limits.MaxReadingWidth, limits.BlockLifetime = 4*time.Second, 10*time.Second
		// Every echo waits for the part of the width of trusted time that exceeds the window. That width grows with the group.
		limits.StampWindow = max(50*time.Millisecond, time.Duration(memberCount/5)*time.Millisecond)
	}
	return limits
}

func (l Limits) validateRanges() error {
	for _, limit := range []struct {
		name             string
		value, low, high time.Duration
	}{
		{"max_stamp_width", l.MaxStampWidth, time.Second, time.Hour},
		{"max_reading_width", l.MaxReadingWidth, time.Millisecond, time.Minute},
		{"block_lifetime", l.BlockLifetime, 100 * time.Millisecond, time.Minute},
	} {
		if limit.value < limit.low || limit.value > limit.high {
			return fmt.Errorf("%s is %s, expected %s to %s", limit.name, limit.value, limit.low, limit.high)
		}
	}
	// A block arrives at the end of its stamp, and must not have expired by then.
	if maxWindow := min(l.MaxStampWidth, l.BlockLifetime) / 2; l.StampWindow < 0 || l.StampWindow > maxWindow {
		return fmt.Errorf("stamp_window is %s, expected at most half of max_stamp_width and block_lifetime: %s", l.StampWindow, maxWindow)
	}
	if l.WindowBytes < MaxPayloadSize || l.WindowBytes > MaxWindowBytes {
		return fmt.Errorf("window_bytes is %d, expected %d to %d", l.WindowBytes, MaxPayloadSize, MaxWindowBytes)
	}
	if l.SenderBytesPerSecond < 1<<10 || l.SenderBytesPerSecond > 1<<32 {
		return fmt.Errorf("sender_bytes_per_second is %d, expected %d to %d", l.SenderBytesPerSecond, 1<<10, int64(1<<32))
	}
	return nil
}

// MaxWindowBytes is the largest valid Limits.WindowBytes.
const MaxWindowBytes = 4 << 20

// RosterTerms is the part of a roster that the members sign.
type RosterTerms struct {
	// ClusterID is random, and the same in every epoch.
	ClusterID Digest
	// Epoch is 1 for the first roster.
	Epoch uint64
	// PreviousDigest is the digest of epoch Epoch-1, or zero in epoch 1.
	PreviousDigest Digest
	Limits         Limits
	Members        []Member

	// Start is 0 or, in epoch 1, a time before which the group did not exist.
	Start Time
	// Protocol is 0 for DefaultProtocol, or a later version of the peer protocol. It changes no rule for evidence.
	Protocol uint64
	// IsSelfSuccessor marks a roster with the members and limits of its predecessor, which only the predecessor's closing authorizes.
	// After a three-phase epoch, it adds a StampWindow. Only a self-successor can raise Protocol.
	IsSelfSuccessor bool
	// Recovery is zero unless IsSelfSuccessor is set.
	Recovery
}

// appendSigned appends the bytes that the roster digest hashes:
//
//	"quorate" | version u8 | TagRoster | cluster id [32] | epoch u64 | previous digest [32]
//	max stamp width, max reading width, block lifetime (ns), window bytes, sender bytes per second: u64 each
//	member count u32 | members: name bytes8 | legal name bytes8 | identity key [32] | node key [32]
//	in version 2: the encoding of appendOptionalTerms
func (t *RosterTerms) appendSigned(buffer []byte) []byte {
	buffer = AppendDigest(append(append(buffer, "quorate"...), byte(t.getVersion()), byte(TagRoster)), t.ClusterID)
	buffer = AppendDigest(codec.AppendUint64(buffer, t.Epoch), t.PreviousDigest)
	for _, limit := range []int64{
		int64(t.Limits.MaxStampWidth), int64(t.Limits.MaxReadingWidth), int64(t.Limits.BlockLifetime),
		t.Limits.WindowBytes, t.Limits.SenderBytesPerSecond,
	} {
		buffer = codec.AppendUint64(buffer, uint64(limit))
	}
	buffer = codec.AppendList(buffer, t.Members, func(buffer []byte, member Member) []byte {
		buffer = codec.AppendBytes8(codec.AppendBytes8(buffer, member.Name), member.LegalName)
		return append(append(buffer, member.IdentityKey[:]...), member.NodeKey[:]...)
	})
	return t.appendOptionalTerms(buffer)
}

// Roster is validated RosterTerms. It is immutable and safe for concurrent use.
type Roster struct {
	RosterTerms
	digest   Digest
	nodeKeys keyTables
	indexes  map[string]int
}

// NewRoster validates terms.
func NewRoster(terms RosterTerms) (*Roster, error) {
	if len(terms.Members) < 1 || len(terms.Members) > MaxMemberCount {
		return nil, fmt.Errorf("roster has %d members, expected 1 to %d", len(terms.Members), MaxMemberCount)
	}
	if terms.Epoch == 0 || (terms.Epoch == 1) != (terms.PreviousDigest == Digest{}) {
		return nil, fmt.Errorf("epoch is %d and previous_digest is %s: epochs start at 1, and only epoch 1 has a zero previous_digest",
			terms.Epoch, terms.PreviousDigest)
	}
	if err := cmp.Or(terms.Limits.validateRanges(), terms.validateOptionalTerms()); err != nil {
		return nil, err
	}
	roster := &Roster{RosterTerms: terms, indexes: map[string]int{}}
	keyOwners := map[PublicKey]string{}
	cacheValidKeys(terms.Members)
	for _, member := range terms.Members {
		if err := roster.addMember(member, keyOwners); err != nil {
			return nil, fmt.Errorf("member %q: %w", member.Name, err)
		}
	}
	roster.digest, roster.nodeKeys = sha256.Sum256(terms.appendSigned(nil)), newKeyTables(terms.Members)
	return roster, nil
}

func (r *Roster) addMember(member Member, keyOwners map[PublicKey]string) error {
	if !memberNamePattern.MatchString(member.Name) {
		return fmt.Errorf("name does not match %s", memberNamePattern)
	}
	if _, exists := r.indexes[member.Name]; exists {
		return fmt.Errorf("name appears twice")
	}
	if member.LegalName == "" || len(member.LegalName) > maxLegalNameSize || !utf8.ValidString(member.LegalName) {
		return fmt.Errorf("legal_name %q is not 1 to %d bytes of UTF-8", member.LegalName, maxLegalNameSize)
	}
	for _, key := range []PublicKey{member.IdentityKey, member.NodeKey} {
		if owner, exists := keyOwners[key]; exists {
			return fmt.Errorf("key %x is already a key of member %q", key[:], owner)
		}
		keyOwners[key] = member.Name
	}
	if err := member.IdentityKey.validateEncoding(); err != nil {
		return fmt.Errorf("identity_key: %w", err)
	}
	if err := member.NodeKey.validateEncoding(); err != nil {
		return fmt.Errorf("node_key: %w", err)
	}
	r.indexes[member.Name] = len(r.indexes)
	return nil
}

// GetDigest returns the hash of the signed terms.
func (r *Roster) GetDigest() Digest { return r.digest }

// FindMember returns the index of the member called name.
func (r *Roster) FindMember(name string) (index int, found bool) {
	index, found = r.indexes[name]
	return index, found
}

// GetMemberCount returns n.
func (r *Roster) GetMemberCount() int { return len(r.Members) }

// IsLargeGroup reports whether n exceeds MaxSmallGroupSize.
func (r *Roster) IsLargeGroup() bool { return len(r.Members) > MaxSmallGroupSize }

// GetFaultBound returns f = (n-1)/3, the number of faulty members that the group tolerates.
func (r *Roster) GetFaultBound() int { return (len(r.Members) - 1) / 3 }

// GetQuorumSize returns q = (n+f)/2 + 1.
// Invariant: two quorums share at least f+1 members, so at least one is honest.
func (r *Roster) GetQuorumSize() int { return (len(r.Members)+r.GetFaultBound())/2 + 1 }

// ReadMember reads a u16 member index. It returns 0 on error.
func (r *Roster) ReadMember(reader *Reader) int {
	index := int(reader.ReadUint16())
	if index >= len(r.Members) {
		reader.Failf("member index is %d, roster has %d members", index, len(r.Members))
		return 0
	}
	return index
}

// AppendMember appends the encoding that ReadMember reads.
func AppendMember(buffer []byte, index int) []byte { return codec.AppendUint16(buffer, uint16(index)) }
