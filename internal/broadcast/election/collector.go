package election

import (
	"math/rand/v2"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// collectorCount members collect the complaints of a slot. With f faulty members, 0.14% of the slots have no honest one.
	collectorCount = 6
	// keptComplaintCount complaints of each member cover the differences between the members' clocks and delays.
	keptComplaintCount = 16
)

// ComputeSlot returns the number of the span of trusted time that has instant. Only the complaints of one slot count together.
func ComputeSlot(roster *evidence.Roster, instant evidence.Time) int64 {
	return int64(instant) / int64(2*local.ComputeTiming(roster).MinTimeout)
}

// ListCollectors returns the members that get a complaint: the same random ones at every
// member, and relay unless it is local.NoMember. A relay that is only slow has the fastest tree.
func ListCollectors(roster *evidence.Roster, term uint64, slot int64, relay int) (collectors []int) {
	random, memberCount := rand.New(rand.NewPCG(uint64(slot), term)), roster.GetMemberCount()
	for len(collectors) < min(collectorCount, memberCount) {
		if drawn := random.IntN(memberCount); !slices.Contains(collectors, drawn) {
			collectors = append(collectors, drawn)
		}
	}
	if relay != local.NoMember && !slices.Contains(collectors, relay) {
		collectors = append(collectors, relay)
	}
	return collectors
}

// collector turns the complaints that this member receives into certificates.
type collector struct {
	roster *evidence.Roster
	// complaints is indexed by member, oldest first.
	complaints [][]*wire.Complaint
}

// addComplaint returns the certificate that added completes, or nil.
func (c *collector) addComplaint(added *wire.Complaint) *wire.TermCertificate {
	kept := c.complaints[added.Member]
	c.complaints[added.Member] = append(slices.Delete(kept, 0, max(0, len(kept)+1-keptComplaintCount)), added)
	isEqual := func(other *wire.Complaint) bool { return other.Term == added.Term && other.Slot == added.Slot }
	var matching []*wire.Complaint
	for _, complaints := range c.complaints {
		if index := slices.IndexFunc(complaints, isEqual); index >= 0 {
			matching = append(matching, complaints[index])
		}
	}
	threshold := wire.ComputeComplaintThreshold(c.roster, added.Term)
	if len(matching) < threshold {
		return nil
	}
	certificate := &wire.TermCertificate{Term: added.Term, Slot: added.Slot}
	for _, complaint := range matching[:threshold] {
		certificate.Signatures = append(certificate.Signatures, complaint.MemberSignature)
	}
	return certificate
}
