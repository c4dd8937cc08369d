package repair

import (
	"context"
	"errors"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// denialLog collects the denials of consecutive fetches, since one fetch asks only some peers. It is not safe for concurrent use.
type denialLog struct {
	// roster is that of the peers.
	roster      *evidence.Roster
	isReachable func(peer int) bool
	links       map[epochSender]deniedLink
}

type epochSender struct {
	epoch  uint64
	sender int
}

// deniedLink has the peers that were asked for a sender's link above height, and those that have denied it.
type deniedLink struct {
	height                   uint64
	askedPeers, denyingPeers map[int]bool
}

func newDenialLog(roster *evidence.Roster, isReachable func(peer int) bool) *denialLog {
	return &denialLog{roster: roster, isReachable: isReachable, links: map[epochSender]deniedLink{}}
}

// wrapFetch returns a function that calls fetch, and sets DeniedSenders in its store.UnsuppliedError.
func (l *denialLog) wrapFetch(epoch uint64, fetch store.FetchFunc) store.FetchFunc {
	return func(ctx context.Context, heights []uint64) ([]evidence.Delivery, error) {
		links, err := fetch(ctx, heights)
		if unsupplied, ok := errors.AsType[*store.UnsuppliedError](err); ok {
			for sender, height := range heights {
				if height != store.SkipSender && l.addDenials(epochSender{epoch: epoch, sender: sender}, height, unsupplied) {
					unsupplied.DeniedSenders = append(unsupplied.DeniedSenders, sender)
				}
			}
		}
		return links, err
	}
}

// addDenials reports whether a quorum with this node lacks the link above height, and each reachable peer was asked for it.
// A single peer can have the link, and a faulty one need not answer.
func (l *denialLog) addDenials(key epochSender, height uint64, unsupplied *store.UnsuppliedError) (isDenied bool) {
	link, exists := l.links[key]
	if !exists || link.height != height {
		link = deniedLink{height: height, askedPeers: map[int]bool{}, denyingPeers: map[int]bool{}}
		l.links[key] = link
	}
	for _, peer := range unsupplied.AskedPeers {
		link.askedPeers[peer] = true
	}
	for _, peer := range unsupplied.DenyingPeers {
		link.denyingPeers[peer] = true
	}
	for peer := range l.roster.Members {
		if !link.askedPeers[peer] && l.isReachable(peer) {
			return false
		}
	}
	return len(link.denyingPeers)+1 >= l.roster.GetQuorumSize()
}
