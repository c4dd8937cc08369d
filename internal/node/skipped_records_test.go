package node

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// Two of 61 members run. Each other one has restarted three times since its only bulletin, which member 1 has skipped.
func TestConcurrentResumesGetTheSkippedRecordsOfALargeGroup(t *testing.T) {
	t.Parallel()
	const memberCount, resumeCount = 61, 40
	c, heads, now := newCluster(t, memberCount), make([]evidence.Head, memberCount), evidence.Time(time.Now().Add(-time.Hour).UnixNano())
	var links []evidence.Delivery
	sequences := map[int]uint64{}
	for round := range 5 {
		for sender := 2; sender < memberCount; sender++ {
			if sequences[sender] = 1; round == 1 {
				links = append(links, c.Deliver(heads, now, c.SignBatch(sender, heads[sender], now, buildContents("halt")...))...)
			} else {
				links = append(links, c.Deliver(heads, now, c.SignOpening(sender, heads[sender].Incarnation+1, heads[sender]))...)
			}
		}
	}
	c.hosts = c.hosts[:2]
	skipping := c.hosts[1]
	opened, err := store.Open(store.Options{
		Directory: skipping.settings.DataDirectory, Roster: c.Roster, Self: 1, FS: disktest.Adapt(skipping.disk),
	})
	c.requireNoError(err)
	_, err = opened.StartAt(slices.Clone(links[len(links)-len(sequences):]), now)
	c.requireNoError(errors.Join(err, opened.Close()))
	c.storeLinks(c.hosts[0], links)
	c.startNode(c.hosts[0])
	c.startNode(skipping)
	c.waitUntil("all skipped records in each resume", func() bool {
		var resumes sync.WaitGroup
		recordCounts := make([]int, resumeCount)
		for index := range recordCounts {
			resumes.Go(func() { recordCounts[index] = len(skipping.FetchRecords(t.Context(), sequences)) })
		}
		resumes.Wait()
		return slices.Min(recordCounts) == len(sequences)
	})
}
