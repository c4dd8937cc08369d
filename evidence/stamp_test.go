package evidence_test

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// computeStampByBruteForce returns the smallest bounds that at least one honest vote does not
// exceed, whichever faultBound of the intervals are lies.
func computeStampByBruteForce(intervals []evidence.Interval, faultBound int) evidence.Stamp {
	stamp := evidence.Stamp{Earliest: math.MinInt64, Latest: math.MinInt64}
	for faultySet := range uint(1) << len(intervals) {
		if bits.OnesCount(faultySet) > faultBound {
			continue
		}
		firstHonest := evidence.Interval{Earliest: math.MaxInt64, Latest: math.MaxInt64}
		for index, interval := range intervals {
			if faultySet&(1<<index) == 0 {
				firstHonest = evidence.Interval{
					Earliest: min(firstHonest.Earliest, interval.Earliest),
					Latest:   min(firstHonest.Latest, interval.Latest),
				}
			}
		}
		stamp = evidence.Stamp{Earliest: max(stamp.Earliest, firstHonest.Earliest), Latest: max(stamp.Latest, firstHonest.Latest)}
	}
	return stamp
}

func drawInterval(t *rapid.T) evidence.Interval {
	bounds := rapid.OneOf(rapid.Int64Range(0, 20), rapid.Int64())
	first, second := evidence.Time(bounds.Draw(t, "bound")), evidence.Time(bounds.Draw(t, "bound"))
	return evidence.Interval{Earliest: min(first, second), Latest: max(first, second)}
}

func TestStampMatchesBruteForce(t *testing.T) {
	header := evidence.BlockHeader{}
	for index := range 10 {
		header.Entries = append(header.Entries, evidence.Digest{byte(index)})
	}
	for memberCount := 1; memberCount <= 11; memberCount++ {
		roster := testroster.NewGroup(memberCount).Roster
		rapid.Check(t, func(t *rapid.T) {
			entryIndex := rapid.IntRange(0, 9).Draw(t, "entry index")
			var accepting []evidence.Interval
			votes := make([]evidence.Vote, rapid.IntRange(roster.GetQuorumSize(), memberCount).Draw(t, "vote count"))
			for voter := range votes {
				votes[voter] = evidence.Vote{Voter: voter, Interval: drawInterval(t)}
				rejectedIndex := rapid.IntRange(0, 9).Draw(t, "rejected index")
				if votes[voter].Reject(rejectedIndex); rejectedIndex != entryIndex {
					accepting = append(accepting, votes[voter].Interval)
				}
			}
			stamp, err := roster.ComputeStamp(roster.NewCertificate(header, votes), header.Entries[entryIndex])
			if (err == nil) != (len(accepting) >= roster.GetQuorumSize()) {
				t.Fatalf("error is %v with %d accepting votes", err, len(accepting))
			}
			if expected := computeStampByBruteForce(accepting, roster.GetFaultBound()); err == nil &&
				(stamp != expected || stamp.Earliest > stamp.Latest) {
				t.Fatalf("stamp is %+v, expected %+v", stamp, expected)
			}
		})
	}
}

func TestIntervalContainsTheTimeOfAcceptance(t *testing.T) {
	roster, header := testroster.NewGroup(7).Roster, evidence.BlockHeader{Entries: []evidence.Digest{{1}}}
	rapid.Check(t, func(t *rapid.T) {
		const acceptanceTime = 10
		drawDelay := func() evidence.Time { return evidence.Time(rapid.IntRange(0, 10).Draw(t, "delay")) }
		votes, lastHonestTime := make([]evidence.Vote, roster.GetQuorumSize()), evidence.Time(0)
		for voter := range votes {
			if voter < roster.GetFaultBound() {
				votes[voter].Interval = drawInterval(t)
				continue
			}
			trueTime := acceptanceTime + drawDelay()
			votes[voter].Interval = evidence.Interval{Earliest: trueTime - drawDelay(), Latest: trueTime + drawDelay()}
			lastHonestTime = max(lastHonestTime, trueTime)
		}
		stamp := requireValue(roster.ComputeStamp(roster.NewCertificate(header, votes), header.Entries[0]))
		if interval := stamp.ComputeInterval(acceptanceTime - drawDelay()); interval.Earliest > acceptanceTime ||
			interval.Latest < acceptanceTime {
			t.Fatalf("interval of an honest sender is %+v, expected it to contain %d", interval, acceptanceTime)
		}
		if interval := stamp.ComputeInterval(math.MaxInt64); interval.Earliest > lastHonestTime {
			t.Fatalf("interval of a faulty sender is %+v, but honest members had all voted at %d", interval, lastHonestTime)
		}
	})
}

func TestStampWidthDoesNotOverflow(t *testing.T) {
	h := newHistory(4)
	batch := h.SignBatch(0, h.heads[0], math.MinInt64, newTextContent("backdated by more than the range of a duration"))
	echo := h.Certify(h.now, batch)
	_, err := h.NewLink(evidence.NewReady(h.heads[0], batch, echo), batch, echo)
	checkErrorContains(t, err, "width is "+time.Duration(math.MaxInt64).String())
	_, err = testroster.NewGroup(4).BuildLink(h.heads[0], batch, h.now)
	checkErrorContains(t, err, "width is "+time.Duration(math.MaxInt64).String())
}

// BenchmarkStampsOfCertificate builds a certificate of 100 entries and computes each stamp, as every node does.
func BenchmarkStampsOfCertificate(b *testing.B) {
	header := evidence.BlockHeader{}
	for index := range 100 {
		header.Entries = append(header.Entries, evidence.Digest{byte(index)})
	}
	for _, memberCount := range []int{61, 1000} {
		roster := testroster.NewGroup(memberCount).Roster
		votes := make([]evidence.Vote, roster.GetQuorumSize())
		for voter := range votes {
			earliest := evidence.Time(rand.Int32())
			interval := evidence.Interval{Earliest: earliest, Latest: earliest + 1000}
			votes[voter] = evidence.Vote{Voter: voter, Interval: interval}
		}
		b.Run(strconv.Itoa(memberCount), func(b *testing.B) {
			for b.Loop() {
				certificate := roster.NewCertificate(header, votes)
				for _, digest := range header.Entries {
					requireValue(roster.ComputeStamp(certificate, digest))
				}
			}
		})
	}
}

// buildContestedCertificate returns a certificate of all members and one entry, which one vote rejects.
func buildContestedCertificate(roster *evidence.Roster) *evidence.Certificate {
	votes := make([]evidence.Vote, roster.GetMemberCount())
	for voter := range votes {
		earliest := evidence.Time(rand.Int32())
		interval := evidence.Interval{Earliest: earliest, Latest: 2 * earliest}
		votes[voter] = evidence.Vote{Voter: voter, Interval: interval}
	}
	votes[0].Reject(0)
	return roster.NewCertificate(evidence.BlockHeader{Entries: []evidence.Digest{{1}}}, votes)
}

// A peer can make a node compute such a stamp for each link of a message, so it must not sort the votes again.
func TestStampOfRejectedEntryCopiesNoVotes(t *testing.T) {
	roster := testroster.NewGroup(1000).Roster
	certificate := buildContestedCertificate(roster)
	computeStamp := func() { requireValue(roster.ComputeStamp(certificate, certificate.Entries[0])) }
	if count := testing.AllocsPerRun(100, computeStamp); count != 0 {
		t.Errorf("ComputeStamp allocates %v times, expected 0", count)
	}
}

func BenchmarkStampOfRejectedEntry(b *testing.B) {
	for _, memberCount := range []int{61, 1000} {
		roster := testroster.NewGroup(memberCount).Roster
		certificate := buildContestedCertificate(roster)
		b.Run(strconv.Itoa(memberCount), func(b *testing.B) {
			for b.Loop() {
				requireValue(roster.ComputeStamp(certificate, certificate.Entries[0]))
			}
		})
	}
}
