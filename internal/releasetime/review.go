package releasetime

import (
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Review is a list of verified links, to which other members' copies add earlier confirmations.
type Review struct {
	roster   *evidence.Roster
	links    []evidence.Delivery
	verifier *wire.Verifier
	// releases and isQuestioned have an element for each link.
	releases     []evidence.Time
	isQuestioned []bool
}

// NewReview returns the Review of a copy of links.
func NewReview(roster *evidence.Roster, links []evidence.Delivery) *Review {
	review := &Review{
		roster: roster, links: slices.Clone(links), verifier: wire.NewVerifier(roster),
		releases: make([]evidence.Time, len(links)), isQuestioned: make([]bool, len(links)),
	}
	review.updateQuestions()
	return review
}

// updateQuestions selects the suspect links, and one window above each, where another copy can have its certificate.
func (r *Review) updateQuestions() {
	InheritConfirmations(r.roster, r.links)
	visitReleases(r.roster, r.links, func(index int, release evidence.Time, isSuspect bool) {
		r.releases[index], r.isQuestioned[index] = release, isSuspect
	})
	endHeights := map[int]uint64{}
	for index, link := range r.links {
		if r.isQuestioned[index] {
			endHeights[link.Ready.Sender] = link.Ready.Height + chain.MaxLength
		}
		r.isQuestioned[index] = link.Ready.Height < endHeights[link.Ready.Sender]
	}
}

// GetLinks returns the links with the best certificates so far.
func (r *Review) GetLinks() []evidence.Delivery { return r.links }

// ListQuestions returns the next questions about the links from index first on, and the index of each one's link.
func (r *Review) ListQuestions(first int) (questions []Question, indexes []int) {
	for index := first; index < len(r.links) && len(questions) < MaxQuestionCount; index++ {
		if ready := r.links[index].Ready; r.isQuestioned[index] {
			questions = append(questions, Question{Sender: ready.Sender, Height: ready.Height, Release: r.releases[index]})
			indexes = append(indexes, index)
		}
	}
	return questions, indexes
}

// HasQuestions reports whether a link is suspect.
func (r *Review) HasQuestions() bool { return slices.Contains(r.isQuestioned, true) }

// AddAnswers applies those of answers that prove an earlier release. indexes is the result of ListQuestions
// for their query. It stops at the first forged certificate, so a faulty peer costs the check of only one.
func (r *Review) AddAnswers(indexes []int, answers []*evidence.Certificate) (err error) {
	if len(answers) > len(indexes) {
		return fmt.Errorf("reply has %d answers, query had %d questions", len(answers), len(indexes))
	}
	hasChanged := false
	for position, answer := range answers {
		index := indexes[position]
		offered := evidence.Delivery{Link: r.links[index].Link, Certificate: answer}
		if ComputeRelease(r.roster, offered) >= r.releases[index] {
			continue
		}
		if err = r.verifier.Prepare(&wire.Certificate{Certificate: answer}).Run(); err != nil {
			break
		}
		r.links[index], hasChanged = offered, true
	}
	if hasChanged {
		r.updateQuestions()
	}
	return err
}
