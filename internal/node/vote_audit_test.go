package node

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// Member 3 is the sender, and members 0 to 2 vote. Each case without a proof is a state that a power loss can leave.
func TestOnlyASignatureThatFollowsALostSyncProvesARollback(t *testing.T) {
	t.Parallel()
	const voter, sender, now = 0, 3, evidence.Time(1 << 60)
	for _, group := range []*testroster.Group{testroster.NewGroup(4), testroster.NewThreePhaseGroup(4)} {
		buildLink := func(head evidence.Head, subject evidence.Entry, round evidence.Time) *evidence.Link {
			return group.SignLink(head, subject, group.Certify(round, subject))
		}
		echo := func(link *evidence.Link) []evidence.Delivery {
			return []evidence.Delivery{{Link: link, Certificate: group.Certify(now+1, link.Ready)}}
		}
		opened := buildLink(evidence.Head{}, group.SignOpening(sender, 1, evidence.Head{}), now)
		head := opened.GetHead()
		batch := group.SignBatch(sender, head, now, evidence.Content{Body: []byte("halt")})
		link, rival := buildLink(head, batch, now), buildLink(head, batch, now-1)
		confirmed := []evidence.Delivery{{Link: link, Certificate: group.Confirm(now, link.Ready)}}
		// Only voter accepts the ready item of this block, so a rival can still outrank link.
		mixed := group.CertifyDigests(now, link.Ready.Digest, group.ComputeConfirmationDigest(link.Ready.Digest))
		for index := 1; index < len(mixed.Votes); index++ {
			mixed.Votes[index].Rejected = []byte{0b10}
		}
		mixed = &evidence.Certificate{BlockHeader: mixed.BlockHeader, Votes: mixed.Votes}
		for name, test := range map[string]struct {
			self             int
			head             evidence.Head
			stored, supplied []evidence.Delivery
			expected         bool
		}{
			"echo of an opening":               {self: voter, supplied: echo(opened)},
			"echo of a batch":                  {voter, head, nil, echo(link), false},
			"ready vote":                       {voter, head, nil, confirmed, true},
			"ready vote with a lock":           {voter, head, echo(link), confirmed, false},
			"ready vote for a delivered link":  {voter, link.GetHead(), nil, confirmed, false},
			"ready vote with an earlier rival": {voter, head, echo(rival), confirmed, true},
			"ready vote without a quorum":      {voter, head, nil, []evidence.Delivery{{Link: link, Certificate: mixed}}, false},
			"own batch of a lost opening":      {self: sender, supplied: echo(link), expected: true},
			"own batch of a locked opening":    {self: sender, stored: echo(opened), supplied: echo(link)},
			"own opening":                      {self: sender, supplied: echo(opened)},
			"own link without an own vote":     {sender, head, nil, confirmed, false},
		} {
			state := store.State{Heads: make([]evidence.Head, 4), Locks: store.Locks{Certified: test.stored}}
			state.Heads[sender] = test.head
			audit := voteAudit{roster: group.Roster, self: test.self, getPreparedTerms: func() *evidence.ClosingTerms { return nil }}
			audit.loadState(&state)
			for _, write := range []store.Write{{Locks: store.Locks{Certified: test.supplied}}, {Deliveries: test.supplied}} {
				if actual := audit.provesRollback(&write); actual != test.expected {
					t.Errorf("%s, IsTwoPhase %t: provesRollback is %t, expected %t", name, group.IsTwoPhase(), actual, test.expected)
				}
			}
		}
	}
}

// A member commits to terms with a prepare certificate without holding their heads. Any peer can push those after its restart.
func TestCommitVoteProvesARollbackOnlyOfASealWithoutItsTerms(t *testing.T) {
	t.Parallel()
	const voter, sender, now = 0, 3, evidence.Time(1 << 60)
	group := testroster.NewGroup(4)
	opening := group.SignOpening(sender, 1, evidence.Head{})
	link := group.SignLink(evidence.Head{}, opening, group.Certify(now, opening))
	terms := &evidence.ClosingTerms{Heads: []evidence.Position{sender: link.GetHead().Position}}
	closing := group.CertifyDigests(now, group.BuildClosingBlock(terms, now).Entries...)
	for name, test := range map[string]struct {
		prepared    *evidence.ClosingTerms
		certificate *evidence.Certificate
		expected    bool
	}{
		"commit vote with its terms":    {terms, closing, false},
		"commit vote without its terms": {nil, closing, true},
		"commit vote with other terms":  {&evidence.ClosingTerms{Heads: make([]evidence.Position, 4)}, closing, true},
		"ready vote with terms":         {terms, group.Confirm(now, link.Ready), true},
	} {
		audit := voteAudit{roster: group.Roster, self: voter, getPreparedTerms: func() *evidence.ClosingTerms { return test.prepared }}
		audit.loadState(&store.State{Heads: make([]evidence.Head, 4)})
		write := store.Write{Deliveries: []evidence.Delivery{{Link: link, Certificate: test.certificate}}}
		if actual := audit.provesRollback(&write); actual != test.expected {
			t.Errorf("%s: provesRollback is %t, expected %t", name, actual, test.expected)
		}
	}
}
