package upstream

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/url"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
	"github.com/hillcrest-clearing/quorate/internal/chainproof"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

var errNoTrace = errors.New("the upstream supplies no ready entries")

func TestOnlyConfirmedLinksAreListedForAnEndorsement(t *testing.T) {
	first, now := testroster.NewFirstEpoch(4), evidence.Time(1_800_000_000*time.Second)
	heads, firstHeights := first.GetStartHeads(), []uint64{2, 0, 0, 0}
	links := first.Deliver(heads, now, first.SignOpening(0, 1, heads[0]))
	if list := listLastLinks(first.File, first.Roster, links, firstHeights); list == nil || len(list.Links) != 1 {
		t.Errorf("with a confirmation the list is %v, expected one link", list)
	}
	if list := listLastLinks(first.File, first.Roster, []evidence.Delivery{{Link: links[0].Link}}, firstHeights); list != nil {
		t.Errorf("without a confirmation the list is %v, expected none", list)
	}
}

// proveByEndorsement proves a link of the first of memberCount members at an upstream that supplies only an endorsement.
// The next epoch lacks the members in removed, and has new keys for those in renewed.
func proveByEndorsement(t *testing.T, memberCount int, removed, renewed []string) error {
	t.Helper()
	first, now := testroster.NewFirstEpoch(memberCount), evidence.Time(1_800_000_000*time.Second)
	heads := first.GetStartHeads()
	links := first.Deliver(heads, now, first.SignOpening(0, 1, heads[0]))
	first.Deliver(heads, now, first.SignBatch(0, heads[0], now, evidence.Content{}))
	second := first.Adopt(first.NewSuccessor(removed, renewed), heads, now)
	connection := &Connection{Tracer: &chainproof.Tracer{GetRosterFile: func() *evidence.RosterFile { return second.File }}}
	connection.OpenResponse = func(_ context.Context, path string, parameters url.Values) (io.ReadCloser, error) {
		list := attestation.LinkList{Epoch: 1, Links: []attestation.StampedLink{{Height: 1, StampEnd: links[0].Stamp.Latest}}}
		if path != "/v1/evidence/endorsement" || list.Nonce.UnmarshalText([]byte(parameters.Get("nonce"))) != nil {
			return nil, errNoTrace
		}
		var signatures []evidence.MemberSignature
		for member, key := range second.NodeKeys[:second.GetQuorumSize()] {
			signatures = append(signatures, evidence.MemberSignature{Member: member, Signature: key.Sign(list.BuildMessage(second.Roster))})
		}
		return io.NopCloser(bytes.NewReader(evidence.AppendQuorumSignatures(nil, signatures))), nil
	}
	return connection.proveLinks(t.Context(), first.Roster, make([]uint64, memberCount), links)
}

// A rival link of the same height and round has the same endorsement.
func TestEndorsementProvesNoLinkIfItsRoundCanHaveTwoEchoCertificates(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount      int
		removed, renewed []string
		expected         error
	}{
		"same keys":                            {4, nil, nil, nil},
		"one added member":                     {4, nil, []string{"node-4"}, nil},
		"one retired key":                      {4, nil, []string{"node-1"}, errNoTrace},
		"forgeable epoch":                      {4, nil, []string{"node-1", "node-2"}, errNoTrace},
		"higher fault bound":                   {4, nil, []string{"node-4", "node-5", "node-6"}, errNoTrace},
		"removed member and lower fault bound": {7, []string{"node-6"}, nil, errNoTrace},
		"one retired key, larger intersection": {5, nil, []string{"node-1"}, nil},
	} {
		if err := proveByEndorsement(t, test.memberCount, test.removed, test.renewed); !errors.Is(err, test.expected) {
			t.Errorf("%s: the proof has the error %v, expected %v", name, err, test.expected)
		}
	}
}
