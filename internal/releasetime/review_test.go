package releasetime

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

const startTime = evidence.Time(1_800_000_000 * time.Second)

// group has three phases, so that a link can have a certificate and no release time.
var group = testroster.NewThreePhaseGroup(4)

// buildChain returns links with ready certificates, one in each interval. Those at index 0 and at openingIndexes are opening entries.
func buildChain(count int, interval time.Duration, openingIndexes ...int) (links []evidence.Delivery) {
	heads := make([]evidence.Head, group.GetMemberCount())
	for index := range count {
		now, subject := startTime.Add(time.Duration(index)*interval), evidence.Entry(group.SignOpening(0, heads[0].Incarnation+1, heads[0]))
		if index > 0 && !slices.Contains(openingIndexes, index) {
			subject = group.SignBatch(0, heads[0], now, evidence.Content{Body: []byte("halt")})
		}
		links = append(links, group.Deliver(heads, now, subject)...)
	}
	return links
}

func confirmLink(link evidence.Delivery, delay time.Duration) *evidence.Certificate {
	return group.Confirm(link.Stamp.Latest.Add(delay), link.Ready)
}

func listCertifiedIndexes(links []evidence.Delivery) (indexes []int) {
	for index, link := range links {
		if link.Certificate != nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestInheritConfirmations(t *testing.T) {
	for name, test := range map[string]struct {
		links    []evidence.Delivery
		expected []int
	}{
		"late, without an opening entry": {buildChain(4, time.Minute), []int{3}},
		"prompt, after an opening entry": {buildChain(4, time.Millisecond, 2), []int{3}},
		"late, after an opening entry":   {buildChain(4, time.Minute, 2), []int{0, 1, 3}},
		"beyond one window":              {buildChain(chain.MaxBatchCount+2, time.Millisecond), []int{0, 1, chain.MaxBatchCount + 1}},
	} {
		last := &test.links[len(test.links)-1]
		last.Certificate = confirmLink(*last, time.Millisecond)
		InheritConfirmations(group.Roster, test.links)
		if actual := listCertifiedIndexes(test.links); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: certificates are at %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestReviewRestoresPromptReleases(t *testing.T) {
	for name, replaceCertificate := range map[string]func(evidence.Delivery) *evidence.Certificate{
		"ready certificates": func(link evidence.Delivery) *evidence.Certificate { return link.Certificate },
		"no certificates":    func(evidence.Delivery) *evidence.Certificate { return nil },
		"late confirmations": func(link evidence.Delivery) *evidence.Certificate { return confirmLink(link, time.Hour) },
	} {
		links := buildChain(100, 100*time.Millisecond)
		offered := make([]*evidence.Certificate, len(links))
		for index, link := range links {
			if links[index].Certificate = replaceCertificate(link); index%2 == 1 {
				offered[index] = confirmLink(link, time.Millisecond)
			}
		}
		links[99].Certificate = offered[99]
		review := NewReview(group.Roster, links)
		if !HasSuspectLink(group.Roster, links) || !review.HasQuestions() {
			t.Errorf("%s: no link is suspect", name)
		}
		_, indexes := review.ListQuestions(0)
		err := review.AddAnswers(indexes, offered)
		if err != nil || review.HasQuestions() || HasSuspectLink(group.Roster, review.GetLinks()) {
			t.Errorf("%s: error is %v, and certificates are at %v, expected prompt releases",
				name, err, listCertifiedIndexes(review.GetLinks()))
		}
	}
}

func TestReviewRefusesForgedAndLaterCertificates(t *testing.T) {
	links := buildChain(2, time.Millisecond)
	links[0].Certificate, links[1].Certificate = nil, confirmLink(links[1], time.Minute)
	review, forged := NewReview(group.Roster, links), confirmLink(links[1], time.Millisecond)
	forged.Votes[0].Signature[0] ^= 1
	if review.AddAnswers([]int{1}, []*evidence.Certificate{group.NewCertificate(forged.BlockHeader, forged.Votes)}) == nil {
		t.Error("a forged certificate is accepted")
	}
	useless := []*evidence.Certificate{confirmLink(links[0], time.Hour), group.Certify(startTime, links[1].Ready)}
	if err := review.AddAnswers([]int{0, 1}, useless); err != nil || !slices.Equal(review.GetLinks(), links) {
		t.Errorf("error is %v, and certificates are at %v, expected no change", err, listCertifiedIndexes(review.GetLinks()))
	}
}

func TestMessagesSurviveTheirEncoding(t *testing.T) {
	query := &Query{Nonce: 7, Questions: []Question{{Sender: 3, Height: 9, Release: Unproven}}}
	if parsed, err := ParseQuery(group.Roster, query.Append(nil)); err != nil || !reflect.DeepEqual(parsed, query) {
		t.Errorf("query is %+v with error %v, expected %+v", parsed, err, query)
	}
	certificate := buildChain(1, 0)[0].Certificate
	reply := &Reply{Nonce: 7, Answers: []*evidence.Certificate{certificate, nil, certificate}}
	if parsed, err := ParseReply(group.Roster, reply.Append(nil)); err != nil || !slices.Equal(parsed.Append(nil), reply.Append(nil)) {
		t.Errorf("reply is %+v with error %v, expected %+v", parsed, err, reply)
	}
	if _, err := ParseReply(group.Roster, (&Reply{Nonce: 7}).Append(nil)); err == nil {
		t.Error("a reply without an answer is accepted")
	}
}
