package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// lockReplacer is a faulty sender with hidden echo certificates of many stamps of the same entries, which continue from head.
type lockReplacer struct {
	*host
	head     evidence.Head
	subjects []evidence.Entry
	// hidden are the chains, in ascending order of their rounds.
	hidden [][]evidence.Delivery
}

// newLockReplacer signs batchCount batches of the greatest body size, or an opening entry if that is 0.
func newLockReplacer(sender *host, batchCount int) *lockReplacer {
	addConcealer(sender)
	r := &lockReplacer{host: sender, head: sender.disk.heads[sender.member]}
	if batchCount == 0 {
		r.subjects = append(r.subjects, sender.signOpening(r.head))
	}
	for head := r.head; len(r.subjects) < batchCount; head.LastSequence++ {
		r.subjects = append(r.subjects, sender.signBatch(head, sender.getTrueTime(), make([]byte, evidence.MaxBodySize)))
	}
	return r
}

// collectChain has the members echo another stamp of the entries, and keeps the certificate.
// Its block bypasses the budgets, as that of a relay does.
func (r *lockReplacer) collectChain(t *testing.T) {
	t.Helper()
	round, head := r.getTrueTime(), r.head
	var items wire.Items
	var locks []evidence.Delivery
	for _, subject := range r.subjects {
		link, err := r.roster.BuildLink(head, subject, round)
		if err != nil {
			t.Fatal(err)
		}
		head, items.Proposed, locks = link.GetHead(), append(items.Proposed, link), append(locks, evidence.Delivery{Link: link})
	}
	block := r.craftBlock(round, items, func(block *craftedBlock) {
		tip := &locks[len(locks)-1]
		if tip.Certificate = r.drawCertificate(block); r.roster.IsEchoed(*tip) {
			r.hidden = append(r.hidden, locks)
		}
	})
	for index := range block.votes {
		block.votes[index].Interval = evidence.Interval{Earliest: round, Latest: round}
	}
	r.runsPeerLayer = false
	r.adversary.sendCrafted(r.host, block.Block, listMembers(r.roster)...)
	r.runsPeerLayer = true
}

// revealChain pushes the next hidden chain, which costs less than in a block. It adds a block that takes the relay's privilege.
func (r *lockReplacer) revealChain(receivers ...int) {
	round := r.getTrueTime()
	link, err := r.roster.BuildLink(r.head, r.signOpening(r.head), round)
	if err == nil && len(r.hidden) > 0 {
		r.adversary.sendCrafted(r.host, &wire.Supply{Purpose: wire.PurposePush, Locks: r.hidden[0]}, receivers...)
		r.adversary.sendCrafted(r.host, wire.NewBlock(r.roster, r.member, round, buildProposal(link)), receivers...)
		r.hidden = r.hidden[1:]
	}
}

// measureReplacedLocks lets senderCount faulty senders leave the relay on one chain each, and replace those of the
// other members once in each interval. It returns the time for which an honest member is not current.
// From the first replacement on, each uplink takes byteTime for a byte.
func measureReplacedLocks(
	t *testing.T, memberCount, senderCount, batchCount int, interval, byteTime time.Duration,
) (behindTime time.Duration) {
	t.Helper()
	settings := buildHealthySettings(memberCount)
	settings.roster, settings.runsPeerLayer = testroster.NewGroup(memberCount).Roster, true
	s := newSimulation(settings, rand.New(rand.NewPCG(*firstSeed, 0)), nil)
	s.startHosts()
	s.runFor(2 * referenceLifetime)
	honest, faulty := s.listNextRelays(memberCount - senderCount)
	s.requireDelivery(t, faulty, 10*time.Second)
	s.runFor(time.Second)
	corruptHosts(faulty, indexSet{}, behaviors{})
	var replacers []*lockReplacer
	for _, sender := range faulty {
		replacers = append(replacers, newLockReplacer(sender, batchCount))
	}
	replacementCount := int(3 * broadcast.ComputeMaxLag(s.roster) / interval)
	for range 2 * replacementCount {
		for _, replacer := range replacers {
			replacer.collectChain(t)
		}
		s.runFor(interval)
	}
	for _, replacer := range replacers {
		if len(replacer.hidden) <= replacementCount {
			t.Fatalf("%s has %d hidden chains, expected over %d", replacer, len(replacer.hidden), replacementCount)
		}
		replacer.revealChain(honest[0].member)
	}
	s.network.byteTime = byteTime
	others := slices.DeleteFunc(listMembers(s.roster), func(member int) bool { return member == honest[0].member })
	for range replacementCount {
		for _, replacer := range replacers {
			replacer.revealChain(others...)
		}
		if s.runFor(interval); slices.ContainsFunc(honest, func(h *host) bool { return !h.isCurrent() }) {
			behindTime += interval
		}
	}
	return behindTime
}

// The intervals of the large chains are about the least that the members' budgets for a peer admit.
func TestMembersStayCurrentWhileSendersReplaceTheirLocks(t *testing.T) {
	for _, test := range []struct {
		memberCount, senderCount, batchCount int
		interval                             time.Duration
	}{
		{4, 1, 1, 50 * time.Millisecond},
		{4, 1, 2, 150 * time.Millisecond},
		{4, 1, 3, 200 * time.Millisecond},
		{13, 4, 0, 25 * time.Millisecond},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			behindTime := measureReplacedLocks(t, test.memberCount, test.senderCount, test.batchCount, test.interval, 0)
			if behindTime > 0 {
				t.Errorf("an honest member is not current for %s, expected 0", behindTime)
			}
		})
	}
}

// Only the uplinks of the faulty senders matter: they then reach the members in turn, and their votes come late.
func TestMembersStayCurrentWhileSendersReplaceTheirLocksInTurn(t *testing.T) {
	t.Parallel()
	const interval, gigabitByteTime = 200 * time.Millisecond, 8 * time.Nanosecond
	if behindTime := measureReplacedLocks(t, 13, 4, 3, interval, gigabitByteTime); behindTime > 0 {
		t.Fatalf("an honest member is not current for %s at 1 Gbit/s, expected 0", behindTime)
	}
	var violation error
	if behindTime := measureReplacedLocks(t, 13, 4, 3, interval, 5*gigabitByteTime); behindTime > 0 {
		violation = fmt.Errorf("an honest member is not current for %s at 200 Mbit/s, expected 0", behindTime)
	}
	knownbug.ExpectFailure(t, "F715", violation)
}
