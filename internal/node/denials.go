package node

import (
	"context"
	"crypto/sha256"
	"errors"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// kindDenial is the content of a KindBackfill that answers a fetch of which the peer can supply no link:
// hashHeights of the fetch | optionally a store.GapHint: sender u16 | height u64.
const kindDenial = 140

// denial is a peer's kindDenial about the epoch of part.
type denial struct {
	part          *history.Part
	heightsDigest evidence.Digest
	// hints has at most one element.
	hints []store.GapHint
}

func hashHeights(heights []uint64) evidence.Digest {
	return sha256.Sum256(codec.AppendList(nil, heights, codec.AppendUint64))
}

func (f storeFetch) buildDenial(isDamaged bool) []byte {
	message := append(append(encodeBackfillPrefix(f.part), kindDenial), f.heightsDigest[:]...)
	if isDamaged {
		if hint, err := f.store.FindGapHint(f.Heights); err == nil {
			return codec.AppendUint64(evidence.AppendMember(message, hint.Sender), hint.Height)
		}
	}
	return message
}

func (b *backfiller) handleDenial(peer int, part *history.Part, content []byte) error {
	reader := codec.NewReader(content[1:])
	received := &denial{part: part, heightsDigest: evidence.ReadDigest(reader)}
	if len(reader.GetRemaining()) > 0 {
		received.hints = []store.GapHint{{Sender: part.File.Roster.ReadMember(reader), Height: reader.ReadUint64()}}
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	b.lastDenials[peer].Store(received)
	return nil
}

// newUnsuppliedError takes the denials with which askedPeers have answered the fetch of part above heights.
func (b *backfiller) newUnsuppliedError(part *history.Part, heights []uint64, askedPeers []int) error {
	unsupplied, heightsDigest := &store.UnsuppliedError{AskedPeers: askedPeers}, hashHeights(heights)
	for _, peer := range askedPeers {
		if last := b.lastDenials[peer].Swap(nil); last != nil && last.part == part && last.heightsDigest == heightsDigest {
			unsupplied.Hints, unsupplied.DenyingPeers = append(unsupplied.Hints, last.hints...), append(unsupplied.DenyingPeers, peer)
		}
	}
	return unsupplied
}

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
				if height != wire.SkipSender && l.addDenials(epochSender{epoch: epoch, sender: sender}, height, unsupplied) {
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
