// Package releasetime selects the certificates that give delivered links their earliest release times.
//
// No digest covers the choice of a link's ready or confirmation certificate. A faulty supplier can therefore
// omit or replace them in a valid chain, and only another member's copy shows that.
//
// In each list of links that this package takes, the links of one sender are consecutive and in ascending order.
package releasetime

import (
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
)

// Unproven is the release time of a link that has none.
const Unproven evidence.Time = math.MaxInt64

// ComputeRelease returns the release time that link's own certificate proves.
func ComputeRelease(roster *evidence.Roster, link evidence.Delivery) evidence.Time {
	if release := roster.ComputeRelease(link); release != nil {
		return release.Latest
	}
	return Unproven
}

// isPrompt reports whether release lets link meet every cutoff that its interval meets.
func isPrompt(roster *evidence.Roster, link evidence.Delivery, release evidence.Time) bool {
	return release <= link.Stamp.Latest.Add(roster.Limits.BlockLifetime)
}

// HasPromptRelease reports whether link's own certificate proves a prompt release time.
func HasPromptRelease(roster *evidence.Roster, link evidence.Delivery) bool {
	return isPrompt(roster, link, ComputeRelease(roster, link))
}

// visitReleases calls visit for each link, from the last to the first, with the release time of the first certificate at
// or above it. A link is suspect if that time is not prompt, or if that certificate is more than a window away.
func visitReleases(roster *evidence.Roster, links []evidence.Delivery, visit func(index int, release evidence.Time, isSuspect bool)) {
	// run is the links from the last visited one up to a certificate.
	type run struct {
		release     evidence.Time
		linkCount   int
		payloadSize int64
	}
	runs := map[int]run{}
	for index, link := range slices.Backward(links) {
		current, exists := runs[link.Ready.Sender]
		if !exists || link.Certificate != nil {
			current = run{release: ComputeRelease(roster, link)}
		}
		current.linkCount, current.payloadSize = current.linkCount+1, current.payloadSize+chain.GetPayloadSize(link.Subject)
		runs[link.Ready.Sender] = current
		isLong := current.linkCount > chain.MaxLength || current.payloadSize > roster.Limits.WindowBytes
		visit(index, current.release, isLong || !isPrompt(roster, link, current.release))
	}
}

// HasSuspectLink reports whether another member's copy of links may have certificates that change a verdict on a cutoff.
func HasSuspectLink(roster *evidence.Roster, links []evidence.Delivery) (hasSuspect bool) {
	visitReleases(roster, links, func(index int, _ evidence.Time, isSuspect bool) {
		// No bulletin takes its release time from the entry that opens a chain.
		isFirstOpening := links[index].Ready.Height == 1 && links[index].GetOpening() != nil
		hasSuspect = hasSuspect || isSuspect && !isFirstOpening
	})
	return hasSuspect
}

// InheritConfirmations removes, in place, each certificate that hides a descendant's earlier release time, as long as
// the links without a certificate fit one window.
func InheritConfirmations(roster *evidence.Roster, links []evidence.Delivery) {
	chains := map[int][]*evidence.Delivery{}
	for index, link := range links {
		chains[link.Ready.Sender] = append(chains[link.Ready.Sender], &links[index])
	}
	for _, senderLinks := range chains {
		inheritWithinChain(roster, senderLinks)
	}
}

func inheritWithinChain(roster *evidence.Roster, links []*evidence.Delivery) {
	// The link at coverIndex has the next certificate, which proves release.
	coverIndex, release, hasOpening := len(links), Unproven, false
	for index, link := range slices.Backward(links) {
		if link.Certificate != nil {
			own := ComputeRelease(roster, *link)
			// An opening entry follows the links of the first release, which would look late where nothing is known.
			mayBeOfFirstRelease := own == Unproven && hasOpening && !isPrompt(roster, *link, release)
			if release < own && !mayBeOfFirstRelease && fitsWindowWithout(roster, links[:coverIndex+1], index) {
				link.Certificate = nil
			} else {
				coverIndex, release, hasOpening = index, own, false
			}
		}
		hasOpening = hasOpening || link.GetOpening() != nil
	}
}

// fitsWindowWithout reports whether the last run of links fits one window without the certificate at index, which precedes it.
func fitsWindowWithout(roster *evidence.Roster, links []*evidence.Delivery, index int) bool {
	for index > 0 && links[index-1].Certificate == nil {
		index--
	}
	var run []*evidence.Link
	for _, link := range links[index:] {
		run = append(run, link.Link)
	}
	return chain.FitsWindow(roster, run)
}
