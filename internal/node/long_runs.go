package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/transport"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The reply to a fetch ends with a certificate, so a long run of links without one may not fit a message. The peer then
// offers it, and the node downloads its encoding in fragments. These are messages within KindBackfill.
const (
	kindRunOffer         = 130 // size u64 | is backfill u8 | the wire.Fetch
	kindRunFragmentQuery = 131 // offset u64 | is backfill u8 | the wire.Fetch
	kindRunFragment      = 132 // offset u64 | data
)

// runOffer is a peer's statement that its reply to fetch has size bytes.
type runOffer struct {
	part  *history.Part
	fetch *wire.Fetch
	size  uint64
	// isBackfill is true for a fetch of the backfiller, and false for one of the engine.
	isBackfill bool
}

type runFragment struct {
	peer   int
	offset uint64
	data   []byte
}

// runFetcher downloads one offered reply at a time.
//
// A faulty peer can strip the certificates of a chain of any length, and no fragment proves itself. So a download is
// at most as large as the offers of f+1 peers, one of which really stores such a run.
type runFetcher struct {
	node      *Node
	signal    chan struct{}
	fragments chan runFragment

	mutex sync.Mutex
	// offers and maxSizes are indexed by peer: its latest offer that is not downloaded yet, or nil, and the size of its largest.
	offers   []*runOffer
	maxSizes []uint64
	// askedPeer is the peer whose fragment is expected, or -1.
	askedPeer int
}

func newRunFetcher(node *Node) *runFetcher {
	memberCount := node.roster.GetMemberCount()
	return &runFetcher{
		node: node, signal: make(chan struct{}, 1), fragments: make(chan runFragment, 1),
		offers: make([]*runOffer, memberCount), maxSizes: make([]uint64, memberCount), askedPeer: -1,
	}
}

func encodeRunMessage(kind byte, value uint64, subject runOffer) []byte {
	message := codec.AppendUint64(append(encodeBackfillPrefix(subject.part), kind), value)
	return wire.Append(codec.AppendBool(message, subject.isBackfill), subject.fetch)
}

// selectReply returns what to send for the encoded supply of linkCount links, which starts with f.prefix.
func (f storeFetch) selectReply(supply []byte, linkCount int) []byte {
	encoding := supply[len(f.prefix):]
	if f.fragmentOffset != nil {
		rest := encoding[min(*f.fragmentOffset, uint64(len(encoding))):]
		header := codec.AppendUint64(append(encodeBackfillPrefix(f.part), kindRunFragment), *f.fragmentOffset)
		return append(header, rest[:min(len(rest), wire.MaxSupplyBytes)]...)
	} else if linkCount <= wire.MaxSupplyLinkCount &&
		(len(supply) <= transport.MaxMessageSize || len(supply) <= wire.ComputeMaxChainSize(f.part.File.Roster)) {
		return supply
	}
	return encodeRunMessage(kindRunOffer, uint64(len(encoding)), runOffer{part: f.part, fetch: f.Fetch, isBackfill: f.prefix != nil})
}

// handleMessage reports whether content is an expected fragment.
func (r *runFetcher) handleMessage(peer int, part *history.Part, content []byte) (isExpected bool, _ error) {
	reader := codec.NewReader(content[1:])
	value := reader.ReadUint64()
	if content[0] == kindRunFragment {
		return r.acceptFragment(peer, value, reader.GetRemaining()), reader.Err()
	}
	isBackfill := reader.ReadBool()
	message, err := wire.Decode(part.File.Roster, peer, reader.GetRemaining())
	fetch, isFetch := message.(*wire.Fetch)
	if err = errors.Join(err, reader.Err()); err != nil || !isFetch || !isBackfill && part.Store != r.node.store {
		return false, errors.Join(err, errors.New("message about a long run has no fetch of its epoch"))
	} else if content[0] == kindRunFragmentQuery {
		r.node.backfiller.supplier.enqueueFetch(peer, storeFetch{Fetch: fetch, store: part.Store, part: part, fragmentOffset: &value})
		return false, nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.offers[peer] = &runOffer{part: part, fetch: fetch, size: value, isBackfill: isBackfill}
	r.maxSizes[peer] = max(r.maxSizes[peer], value)
	wait.SendSignal(r.signal)
	return false, nil
}

func (r *runFetcher) acceptFragment(peer int, offset uint64, data []byte) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if peer != r.askedPeer {
		return false
	}
	r.askedPeer = -1
	select {
	case r.fragments <- runFragment{peer: peer, offset: offset, data: slices.Clone(data)}:
	default:
	}
	return true
}

// takeOffer returns peer's offer if f+1 peers have made one of at least its size, and otherwise nil.
func (r *runFetcher) takeOffer(peer int) (offer *runOffer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.offers[peer] != nil {
		sizes := slices.Sorted(slices.Values(r.maxSizes))
		if r.offers[peer].size <= sizes[len(sizes)-1-r.node.roster.GetFaultBound()] {
			offer, r.offers[peer] = r.offers[peer], nil
		}
	}
	return offer
}

// runDownloads gives each peer one turn in a pass, so that a slow one only delays the others.
func (r *runFetcher) runDownloads(ctx context.Context) {
	for {
		if _, ok := wait.ForValue(ctx, r.signal); !ok {
			return
		}
		for _, peer := range rand.Perm(len(r.offers)) {
			if offer := r.takeOffer(peer); offer != nil {
				r.node.inboxes.logInvalidMessage(peer, r.fetchRun(ctx, peer, *offer))
			}
		}
	}
}

func (r *runFetcher) fetchRun(ctx context.Context, peer int, offer runOffer) error {
	var encoding []byte
	for offset := uint64(0); offset < offer.size; offset = uint64(len(encoding)) {
		data := r.fetchFragment(ctx, peer, offer, offset)
		if expected := min(offer.size-offset, wire.MaxSupplyBytes); uint64(len(data)) != expected {
			return fmt.Errorf("fragment at offset %d of a long run has %d bytes, expected %d", offset, len(data), expected)
		}
		encoding = append(encoding, data...)
	}
	supply, err := wire.DecodeLongSupply(offer.part.File.Roster, encoding)
	if err != nil {
		return err
	} else if offer.isBackfill {
		return r.node.backfiller.acceptSupply(peer, offer.part, supply)
	} else if err := r.node.verifier.Prepare(supply).Run(); err != nil {
		return err
	}
	if r.node.backfiller.mayPrecedeFork() {
		for _, links := range r.node.backfiller.listCertifiedLinks(supply) {
			*links = r.node.backfiller.removeOtherBranches(ctx, offer.part, *links)
		}
	}
	r.node.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) { engine.Step(now, peer, supply) })
	return nil
}

// fetchFragment returns nil after a timeout. It repeats its query, which this node's next fetch replaces at the peer.
func (r *runFetcher) fetchFragment(ctx context.Context, peer int, offer runOffer, offset uint64) []byte {
	const retryInterval = time.Second
	ctx, cancel := context.WithTimeout(ctx, maxBackfillTimeout)
	defer cancel()
	for ctx.Err() == nil {
		r.mutex.Lock()
		r.askedPeer = peer
		r.mutex.Unlock()
		r.node.send(peer, encodeRunMessage(kindRunFragmentQuery, offset, offer))
		select {
		case fragment := <-r.fragments:
			if fragment.peer == peer && fragment.offset == offset {
				return fragment.data
			}
		case <-time.After(retryInterval):
		case <-ctx.Done():
		}
	}
	return nil
}
