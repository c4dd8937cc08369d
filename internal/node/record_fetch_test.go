package node

import "testing"

func TestPeersSupplyTheRecordsOfSeveralSenders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	expected := map[int]PublishResult{0: c.publishBulletins(c.hosts[0], "open", "halt")[1], 1: c.publishBulletins(c.hosts[1], "own")[0]}
	c.publishBulletins(c.hosts[0], "resume")
	c.requireStream(c.hosts[0], "open", "halt", "resume")
	c.requireStream(c.hosts[1], "own")
	c.waitUntil("the two delivered records", func() bool {
		records := c.hosts[3].FetchRecords(t.Context(), map[int]uint64{0: 2, 1: 1, 2: 1})
		return len(records) == 2 && records[0].Digest == expected[0].Digest && records[1].Digest == expected[1].Digest
	})
}
