package voter

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// echoes records in which rounds a member has echoed which links of one sender. An echo covers its link's ancestors.
// It is not stored: the wait at a start outlasts every round that it can have.
type echoes struct {
	// byHeight starts at the height above the delivered head.
	byHeight []echo
	// excludedRound is the highest round of an echo that conflicts with a delivered link, and so with all later ones.
	excludedRound evidence.Time
}

// echo has the link of the highest round at one height. rivalRound is the highest round of any other link there, or 0.
type echo struct {
	digest            evidence.Digest
	round, rivalRound evidence.Time
}

func (e *echo) getRivalRound(digest evidence.Digest) evidence.Time {
	if e.digest == digest {
		return e.rivalRound
	}
	return e.round
}

// getRivalRound returns the highest round of an echo that conflicts with links, which continue from the delivered head, or 0.
func (e *echoes) getRivalRound(links []*evidence.Link) evidence.Time {
	round := e.excludedRound
	for index, link := range links[:min(len(links), len(e.byHeight))] {
		round = max(round, e.byHeight[index].getRivalRound(link.Ready.Digest))
	}
	return round
}

// hasRival reports whether the last echo at the height with index is not that of the link with digest.
func (e *echoes) hasRival(index int, digest evidence.Digest) bool {
	return index < len(e.byHeight) && e.byHeight[index].digest != digest
}

// recordEcho requires round > getRivalRound(links).
func (e *echoes) recordEcho(links []*evidence.Link, round evidence.Time) {
	for index, link := range links {
		if index == len(e.byHeight) {
			e.byHeight = append(e.byHeight, echo{})
		}
		known, digest := &e.byHeight[index], link.Ready.Digest
		*known = echo{digest: digest, round: max(known.round, round), rivalRound: known.getRivalRound(digest)}
	}
}

// advanceHead follows the delivery of the link with digest.
func (e *echoes) advanceHead(digest evidence.Digest) {
	if len(e.byHeight) > 0 {
		e.excludedRound = max(e.excludedRound, e.byHeight[0].getRivalRound(digest))
		e.byHeight = slices.Delete(e.byHeight, 0, 1)
	}
}
