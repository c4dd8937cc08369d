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
		b.idSupplier.enqueueFetch(peer, idRequest{Query: query, part: part, sender: sender, receivedAt: b.node.counter.Read()})
	}
	return err
}

func (r idRequest) buildReply(ctx context.Context) ([]byte, error) {
	scope := store.IDScope{Sender: r.sender, MinHeight: r.MinHeight, MaxHeight: r.MaxHeight}
	matches, searchedHeight, err := findMatches(ctx, r.part, scope, r.IDs)
	reply := idlookup.Reply{Nonce: r.Nonce, SearchedHeight: searchedHeight, Matches: matches}
	return reply.Append(encodeBackfillPrefix(r.part)), err
}

// getProgress always rises, since no reply shows what the next query must have.
func (r idRequest) getProgress() uint64 { return uint64(r.receivedAt) }

// computeMinCharge lets one of 64 members use half of the time, since its publishes wait for the replies.
func (idRequest) computeMinCharge(buildTime time.Duration) int {
	return int(buildTime.Seconds() * supplyBytesPerSecond * 2 / maxIdleShareCount)
}
