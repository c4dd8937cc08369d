package node

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Member 3 is the sender, and members 0 to 2 vote. Each case without a proof is a state that a power loss can leave.
func TestOnlyASignatureThatFollowsALostSyncProvesARollback(t *testing.T) {
	t.Parallel()
	const voter, sender, now = 0, 3, evidence.Time(1 << 60)
	group := testroster.NewGroup(4)
	opening := group.SignOpening(sender, 1, evidence.Head{})
	opened := group.SignLink(evidence.Head{}, opening, group.Certify(now, opening))
	head := opened.GetHead()
	batch := group.SignBatch(sender, head, now, evidence.Content{Body: []byte("halt")})
	link, laterOpening := group.SignLink(head, batch, group.Certify(now, batch)), group.SignOpening(sender, 2, head)
	certified := []evidence.Delivery{{Link: link, Certificate: group.Certify(now, link.Ready)}}
	confirmed := []evidence.Delivery{{Link: link, Certificate: group.Confirm(now, link.Ready)}}
	var fullLocks store.Locks
	for range wire.MaxSummaryEchoLockCount {
		fullLocks.Batches = append(fullLocks.Batches, &evidence.Batch{Header: evidence.Header{Sender: sender}})
	}
	lockLinks := func(links ...*evidence.Link) store.Locks { return store.Locks{Links: links} }
	promise := func(openings ...*evidence.Opening) store.Locks { return store.Locks{Openings: openings} }
	echoLock, readyCertified := store.Locks{Batches: []*evidence.Batch{batch}}, store.Locks{Certified: certified}
	equivocation := store.Locks{Equivocations: []evidence.Equivocation{{First: link.Ready, Second: link.Ready}}}
	for name, test := range map[string]struct {
		self             int
		head             evidence.Head
		stored, supplied store.Locks
		expected         bool
	}{
		"echo of an opening":            {self: voter, supplied: lockLinks(opened), expected: true},
		"echo of a promised opening":    {self: voter, stored: promise(opening), supplied: lockLinks(opened)},
		"echo of a batch":               {voter, head, store.Locks{}, lockLinks(link), true},
		"echo of a locked batch":        {voter, head, echoLock, lockLinks(link), false},
		"echo below the promise":        {voter, head, promise(laterOpening), lockLinks(link), false},
		"echo with full locks":          {voter, head, fullLocks, lockLinks(link), false},
		"ready vote":                    {voter, head, echoLock, readyCertified, true},
		"ready vote with a lock":        {voter, head, lockLinks(link), readyCertified, false},
		"ready vote below the promise":  {voter, head, promise(laterOpening), readyCertified, false},
		"ready vote for an equivocator": {voter, head, equivocation, readyCertified, false},
		"confirmation":                  {voter, head, lockLinks(link), store.Locks{Certified: confirmed}, true},
		"confirmation of a stored link": {voter, head, readyCertified, store.Locks{Certified: confirmed}, false},
		"own batch of a lost opening":   {self: sender, stored: promise(opening), supplied: echoLock, expected: true},
		"own link of a lost opening":    {self: sender, stored: promise(opening), supplied: readyCertified, expected: true},
		"own opening":                   {self: sender, supplied: lockLinks(opened)},
		"own link without an own vote":  {sender, head, store.Locks{}, store.Locks{Certified: confirmed}, false},
	} {
		state := store.State{Heads: make([]evidence.Head, 4), Locks: test.stored}
		state.Heads[sender] = test.head
		audit := voteAudit{roster: group.Roster, self: test.self}
		audit.loadState(&state)
		delivering := store.Write{Locks: test.supplied, Deliveries: test.supplied.Certified}
		delivering.Certified = nil
		for _, write := range []store.Write{{Locks: test.supplied}, delivering} {
			if actual := audit.provesRollback(&write); actual != test.expected {
				t.Errorf("%s: provesRollback is %t, expected %t", name, actual, test.expected)
			}
		}
	}
}
