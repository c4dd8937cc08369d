package upstream

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/chainproof"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const initialWindowLength, maxWindowLength = 64, 4096

// entryFetcher gets the ready entries for one call of Tracer.ProveLinks.
type entryFetcher struct {
	connection *Connection
	roster     *evidence.Roster
	// windowLength is the number of each sender's links that fetchFromLinks requests. It adapts to what fits a frame.
	windowLength uint64
}

// fetchEntries is a chainproof.FetchEntriesFunc. The fourth release lacks /v1/evidence/entries, and its links have the same entries.
func (f *entryFetcher) fetchEntries(ctx context.Context, firstHeights, lastHeights []uint64) ([]*evidence.Ready, error) {
	data, err := f.connection.FetchBody(ctx, "/v1/evidence/entries",
		url.Values{"epoch": {fmt.Sprint(f.roster.Epoch)}, "first": {formatList(firstHeights)}, "last": {formatList(lastHeights)}})
	if err != nil && ctx.Err() == nil {
		return f.fetchFromLinks(ctx, firstHeights, lastHeights)
	}
	reader := codec.NewReader(data)
	entries := chainproof.ReadEntries(f.roster, reader)
	return entries, cmp.Or(err, reader.Finish())
}

// fetchFromLinks returns the entries of one frame, in descending order. A frame ascends, and helps only if it reaches one of lastHeights.
func (f *entryFetcher) fetchFromLinks(ctx context.Context, firstHeights, lastHeights []uint64) (entries []*evidence.Ready, _ error) {
	connection := &Connection{OpenResponse: f.connection.OpenResponse, DropsCoveredCertificates: true}
	isLast := func(link evidence.Delivery) bool { return link.Ready.Height == lastHeights[link.Ready.Sender] }
	for ; f.windowLength > 0; f.windowLength /= 2 {
		heights := slices.Repeat([]uint64{wire.SkipSender}, len(firstHeights))
		for sender, first := range firstHeights {
			if last := lastHeights[sender]; first > 0 && first <= last {
				heights[sender] = last - min(last-first+1, f.windowLength)
			}
		}
		links, err := connection.fetchFrame(ctx, f.roster, heights)
		if err != nil {
			return nil, err
		} else if slices.ContainsFunc(links, isLast) {
			for _, link := range slices.Backward(links) {
				entries = append(entries, link.Ready)
			}
			f.windowLength = min(f.windowLength+f.windowLength/4+1, maxWindowLength)
			break
		}
	}
	return entries, nil
}
