package evidence_test

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestTwoQuorumsShareAnHonestMember(t *testing.T) {
	for memberCount := 1; memberCount <= 64; memberCount++ {
		roster := testroster.NewGroup(memberCount)
		quorumSize, faultBound := roster.GetQuorumSize(), roster.GetFaultBound()
		if sharedCount := 2*quorumSize - memberCount; sharedCount <= faultBound || sharedCount > faultBound+2 ||
			quorumSize > memberCount-faultBound {
			t.Errorf("quorum of %d members is %d with fault bound %d, expected the smallest safe and reachable size",
				memberCount, quorumSize, faultBound)
		}
	}
}

func TestLinkExtendsOnlyItsPredecessor(t *testing.T) {
	h := newSampleHistory()
	for _, link := range h.deliveries {
		for _, other := range h.deliveries {
			expected := link.Ready.Sender == other.Ready.Sender && link.Ready.Height == other.Ready.Height+1
			if link.Extends(other.GetHead()) != expected {
				t.Errorf("Extends returns %t for link %+v and head %+v", !expected, link.Ready, other.GetHead())
			}
		}
	}
}

func TestLinkOfAFaultySenderDoesNotExtendTheHead(t *testing.T) {
	h := newSampleHistory()
	head := h.heads[1]
	for name, edit := range map[string]func(*evidence.Head){
		"skipped sequence":      func(head *evidence.Head) { head.LastSequence++ },
		"repeated sequence":     func(head *evidence.Head) { head.LastSequence-- },
		"skipped height":        func(head *evidence.Head) { head.Height++ },
		"another predecessor":   func(head *evidence.Head) { head.Digest[0]++ },
		"earlier incarnation":   func(head *evidence.Head) { head.Incarnation-- },
		"another opening entry": func(head *evidence.Head) { head.Opening[0]++; head.Incarnation-- },
	} {
		claimed := head
		edit(&claimed)
		for _, subject := range []evidence.Entry{
			h.SignBatch(1, claimed, h.now, newTextContent("halt")), h.SignOpening(1, claimed.Incarnation+1, claimed),
		} {
			if link := h.SignLink(claimed, subject, h.Certify(h.now, subject)); link.Extends(head) || !link.Extends(claimed) {
				t.Errorf("%s: link of %T extends the real head, or not the claimed one", name, subject)
			}
		}
	}
}

func TestNewLinkRejectsMismatchedParts(t *testing.T) {
	h := newSampleHistory()
	opening, batch := h.deliveries[0].Link, h.getChain(0, 1)[0].Link
	for name, test := range map[string]struct {
		link *evidence.Link
		edit func(*evidence.Ready)
	}{
		"subject":               {batch, func(ready *evidence.Ready) { ready.Subject[0]++ }},
		"certificate":           {batch, func(ready *evidence.Ready) { ready.Certificate[0]++ }},
		"sender":                {batch, func(ready *evidence.Ready) { ready.Sender++ }},
		"incarnation":           {batch, func(ready *evidence.Ready) { ready.Incarnation++ }},
		"batch's opening":       {batch, func(ready *evidence.Ready) { ready.Opening[0]++ }},
		"opening's digest":      {opening, func(ready *evidence.Ready) { ready.Opening[0]++ }},
		"opening's height":      {opening, func(ready *evidence.Ready) { ready.Height++ }},
		"opening's predecessor": {opening, func(ready *evidence.Ready) { ready.Predecessor[0]++ }},
	} {
		ready := *test.link.Ready
		test.edit(&ready)
		if _, err := h.NewLink(&ready, test.link.Subject, test.link.Echo); err == nil {
			t.Errorf("NewLink accepts a ready entry with the wrong %s", name)
		}
	}
	_, err := h.NewLink(evidence.NewReady(h.heads[0], batch.Subject, opening.Echo), batch.Subject, opening.Echo)
	checkErrorContains(t, err, "lacks 3 votes")
}
