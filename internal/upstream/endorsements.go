package upstream

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A trace runs beside the request for an endorsement after traceDelay: with distant members and a fast disk, it is the faster proof.
// If it gets no reply before the endorsement, it only takes bandwidth from the archive, so deferredTraceCount traces then start later.
const traceDelay, deferredTraceCount = 20 * time.Millisecond, 16

// proveLinks is Tracer.ProveLinks, which ends early if a quorum endorses the links that need a trace.
func (c *Connection) proveLinks(ctx context.Context, roster *evidence.Roster, heights []uint64, links []evidence.Delivery) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fetcher := &entryFetcher{connection: c, roster: roster, windowLength: initialWindowLength}
	// finished is nil until the trace needs entries, and is closed once isEndorsed is final.
	var finished chan struct{}
	isEndorsed, requestCount := false, 0
	err := c.Tracer.ProveLinks(ctx, roster, heights, links, func(ctx context.Context, first, last []uint64) ([]*evidence.Ready, error) {
		if finished == nil {
			finished = make(chan struct{})
			file := c.Tracer.GetRosterFile()
			list := listLastLinks(file, roster, links, first)
			go func() {
				defer close(finished)
				if isEndorsed = list != nil && c.confirmLinks(ctx, file.Roster, roster, list) == nil; isEndorsed {
					cancel()
				}
			}()
			c.delayTrace(ctx, finished)
		}
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		requestCount++
		return fetcher.fetchEntries(ctx, first, last)
	})
	if err == nil || finished == nil {
		return err
	} else if <-finished; !isEndorsed {
		return err
	} else if requestCount == 1 {
		c.Tracer.DeferredTraceCount.Store(deferredTraceCount)
	}
	return nil
}

// delayTrace returns early once finished is closed.
func (c *Connection) delayTrace(ctx context.Context, finished <-chan struct{}) {
	delay := traceDelay
	if c.Tracer.DeferredTraceCount.Add(-1) >= 0 {
		delay = c.Tracer.GetRosterFile().Roster.ComputeMaxLag() / 5
	}
	ctx, cancel := context.WithTimeout(ctx, delay)
	defer cancel()
	wait.ForValue(ctx, finished)
}

// listLastLinks returns the last of links of each sender with a positive item of firstHeights, which proves the earlier ones.
// It returns nil if their stamps do not identify them.
func listLastLinks(
	file *evidence.RosterFile, roster *evidence.Roster, links []evidence.Delivery, firstHeights []uint64,
) *attestation.LinkList {
	if !roster.IsTwoPhase() || !file.HasUniqueEchoes(roster.Epoch) {
		return nil
	}
	list, isListed := &attestation.LinkList{Epoch: roster.Epoch}, make([]bool, len(firstHeights))
	for _, link := range slices.Backward(links) {
		if sender := link.Ready.Sender; firstHeights[sender] > 0 && !isListed[sender] {
			if isListed[sender] = true; !roster.IsConfirmed(link) {
				return nil
			}
			list.Links = append(list.Links, attestation.StampedLink{Sender: sender, Height: link.Ready.Height, StampEnd: link.Stamp.Latest})
		}
	}
	slices.SortFunc(list.Links, func(a, b attestation.StampedLink) int { return a.Sender - b.Sender })
	rand.Read(list.Nonce[:])
	return list
}

// confirmLinks returns nil if a quorum of signers endorses list, which is of roster's epoch.
func (c *Connection) confirmLinks(ctx context.Context, signers, roster *evidence.Roster, list *attestation.LinkList) error {
	data, err := c.FetchEndorsement(ctx, roster, list)
	if err != nil {
		return err
	}
	return list.VerifyEndorsement(signers, data)
}

// FetchEndorsement returns the unverified endorsement of list, which is of roster's epoch, and in ascending order of sender.
func (c *Connection) FetchEndorsement(ctx context.Context, roster *evidence.Roster, list *attestation.LinkList) ([]byte, error) {
	heights := slices.Repeat([]uint64{wire.SkipSender}, roster.GetMemberCount())
	stampEnds := slices.Clone(heights)
	for _, link := range list.Links {
		heights[link.Sender], stampEnds[link.Sender] = link.Height, uint64(link.StampEnd)
	}
	return c.FetchBody(ctx, "/v1/evidence/endorsement", url.Values{
		"epoch": {fmt.Sprint(list.Epoch)}, "nonce": {list.Nonce.String()},
		"heights": {formatList(heights)}, "stamps": {formatList(stampEnds)},
	})
}
