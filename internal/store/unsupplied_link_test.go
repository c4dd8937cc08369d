package store

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

func TestLinkThatNoPeerSuppliesDelaysNoOtherSender(t *testing.T) {
	t.Parallel()
	var links []evidence.Delivery
	heads := make([]evidence.Head, testGroup.GetMemberCount())
	for sender := range 2 {
		links = append(links, testGroup.Deliver(heads, startTime, testGroup.SignOpening(sender, 1, heads[sender]))...)
		batch := testGroup.SignBatch(sender, heads[sender], startTime, evidence.Content{})
		links = append(links, testGroup.Deliver(heads, startTime, batch)...)
	}
	store, err := openStore(newTestOptions(vfs.NewMem()), smallTuning)
	requireNoError(t, err)
	_, err = store.StartAbove(links, startTime.Add(time.Minute))
	requireNoError(t, err)
	_, err = store.FetchOlderLinks(t.Context(), func(context.Context, []uint64) ([]evidence.Delivery, error) { return links[:3], nil })
	requireNoError(t, err)
	page, err := store.Query(t.Context(), Query{Filter: Filter{SkipsUnfetched: true}, Limit: len(links)})
	requireNoError(t, errors.Join(err, store.Close()))
	if len(page.Records) == 0 {
		err = errors.New("the store has no record, expected that of member 0")
	}
	knownbug.ExpectFailure(t, "K70", err)
}
