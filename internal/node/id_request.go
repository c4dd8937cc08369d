package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/idlookup"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// idRequest is a peer's query for its ids in one epoch.
type idRequest struct {
	*idlookup.Query
	part   *history.Part
	sender int
	// memberCount is that of the current roster.
	memberCount int
	// receivedAt is a reading of the node's counter.
	receivedAt time.Duration
}

func (b *backfiller) handleIDQuery(peer int, part *history.Part, data []byte) error {
	query, err := idlookup.ParseQuery(data)
	sender, isMember := part.File.Roster.FindMember(b.node.roster.Members[peer].Name)
	if !isMember {
		return errors.Join(err, fmt.Errorf("id query is for epoch %d, expected one that has the member", part.File.Roster.Epoch))
	}
	if err == nil {
		b.idSupplier.enqueueFetch(peer, idRequest{
			Query: query, part: part, sender: sender, memberCount: b.node.roster.GetMemberCount(), receivedAt: b.node.counter.Read(),
		})
	}
	return err
}

func (r idRequest) buildReply(ctx context.Context) ([]byte, error) {
	scope := store.IDScope{Sender: r.sender, MinHeight: r.MinHeight, MaxHeight: r.MaxHeight}
	isProven := scope.MinHeight >= r.part.Store.GetSkippedHeight(r.sender) || r.part.Store.HasProvenOlderChain(r.sender)
	matches, searchedHeight, err := findMatches(ctx, r.part, scope, r.IDs)
	if !isProven {
		searchedHeight = scope.MinHeight
	}
	reply := idlookup.Reply{Nonce: r.Nonce, SearchedHeight: searchedHeight, Matches: matches}
	return reply.Append(encodeBackfillPrefix(r.part)), err
}

// getProgress always rises, since no reply shows what the next query must have.
func (r idRequest) getProgress() uint64 { return uint64(r.receivedAt) }

// computeMinCharge lets a member use half of the time for the lookups of new ids, since its publishes wait
// for the replies. Longer work, which reads many links, gets an equal share.
func (r idRequest) computeMinCharge(buildTime time.Duration) int {
	const maxTimePerID = 500 * time.Microsecond // about three times the usual
	lookupTime := min(buildTime, time.Duration(len(r.IDs))*maxTimePerID)
	charged := 2*lookupTime/time.Duration(min(r.memberCount, maxIdleShareCount)) + buildTime - lookupTime
	return int(charged.Seconds() * supplyBytesPerSecond)
}
