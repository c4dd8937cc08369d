package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/releasetime"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

func TestReleaseQueryYieldsItsSlice(t *testing.T) {
	t.Parallel()
	confirmed, _ := buildConfirmedChain(20)
	store := openStoreWithLinks(t, vfs.NewMem(), confirmed)
	var questions []releasetime.Question
	for _, link := range confirmed {
		questions = append(questions, releasetime.Question{Height: link.Ready.Height, Release: releasetime.Unproven})
	}
	query, reader := store.GetScheduler().NewTask(timeslice.Peer), store.GetScheduler().NewTask(timeslice.Request)
	requireNoError(t, query.AcquireSlice(t.Context()))
	hasRead := make(chan error, 1)
	go func() {
		hasRead <- reader.AcquireSlice(t.Context())
		reader.ReleaseSlice()
	}()
	waitUntil(t, "another task gets a slice during a query", func() bool {
		reply, err := store.FindConfirmations(timeslice.WithTask(t.Context(), query), questions)
		if err != nil || len(reply.Answers) != len(questions) {
			t.Fatalf("result is %d answers and %v, expected %d answers", len(reply.Answers), err, len(questions))
		}
		return len(hasRead) > 0
	})
	query.ReleaseSlice()
	requireNoError(t, <-hasRead)
}
