package releasetime

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Review is a list of verified links, to which other members' copies add earlier confirmations.
type Review struct {
	roster *evidence.Roster
	links  []evidence.Delivery
	// indexes locates each link by its confirmation digest.
	indexes map[evidence.Digest]int
	// releases and isQuestioned have an element for each link.
	releases     []evidence.Time
	isQuestioned []bool
}

// NewReview returns the Review of a copy of links.
func NewReview(roster *evidence.Roster, links []evidence.Delivery) *Review {
	review := &Review{
		roster: roster, links: slices.Clone(links), indexes: map[evidence.Digest]int{},
		releases: make([]evidence.Time, len(links)), isQuestioned: make([]bool, len(links)),
	}
	for index, link := range links {
		review.indexes[roster.ComputeConfirmationDigest(link.Ready.Digest)] = index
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

// AddCertificates applies those of certificates that prove an earlier release. If one of them has an invalid signature, it applies none.
func (r *Review) AddCertificates(certificates []*evidence.Certificate) error {
	links, releases := slices.Clone(r.links), slices.Clone(r.releases)
	var used []wire.Message
	for _, certificate := range certificates {
		isUsed := false
		for _, digest := range certificate.Entries {
			index, exists := r.indexes[digest]
			if !exists || !r.isQuestioned[index] {
				continue
			}
			offered := evidence.Delivery{Link: links[index].Link, Certificate: certificate}
			if release := ComputeRelease(r.roster, offered); release < releases[index] {
				links[index], releases[index], isUsed = offered, release, true
			}
		}
		if isUsed {
			used = append(used, &wire.Certificate{Certificate: certificate})
		}
	}
	if len(used) == 0 {
		return nil
	}
	if err := wire.NewVerifier(r.roster).Prepare(used...).Run(); err != nil {
		return err
	}
	r.links = links
	r.updateQuestions()
	return nil
}
