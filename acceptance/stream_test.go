package acceptance

import (
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"testing"
)

func formatCursorQuery(cursor string) string { return "cursor=" + url.QueryEscape(cursor) }

// publishAlternately has node-0 and node-1 publish in turn. Every running node delivers in that order.
func publishAlternately(t *testing.T, c *cluster, recordCount int) (records []record) {
	t.Helper()
	for index := range recordCount {
		records = append(records, c.nodes[index%2].publishBulletin(t,
			object{"topic": string(rune('a' + index%3)), "body": "x\ny"}, http.StatusCreated))
		for _, n := range c.nodes {
			if n.process != nil {
				n.waitForRecords(t, records[index])
			}
		}
	}
	return records
}

func TestStreamStartsAtEachKindOfPosition(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n := c.nodes[2]
	initial := n.openStream(t, "from=start").readLine(t).Progress
	records := publishAlternately(t, c, 6)
	fromNow := n.openStream(t, "from=now")
	nowCursor := fromNow.readLine(t).Progress.Cursor
	records = append(records, publishAlternately(t, c, 1)...)

	fromNow.checkRecords(t, "from=now", records[6])
	fromNow.waitUntilLive(t)
	n.openStream(t, formatCursorQuery(nowCursor)).checkRecords(t, "cursor of from=now", records[6])
	n.openStream(t, formatCursorQuery(initial.Cursor)).checkRecords(t, "cursor of an empty node", records...)
	fromStart := n.openStream(t, "from=start")
	n.openStream(t, formatCursorQuery(fromStart.readLine(t).Progress.Cursor)).checkRecords(t, "first progress cursor", records...)
	_, cursors := fromStart.readRecords(t, 6)
	for index, cursor := range cursors {
		n.openStream(t, formatCursorQuery(cursor)).checkRecords(t, "record cursor", records[index+1:]...)
	}
	n.openStream(t, "from=start&sender=node-1").checkRecords(t, "sender filter", records[1], records[3], records[5])
	n.openStream(t, "from=start&topic=a&sender=node-0").checkRecords(t, "both filters", records[0], records[6])
	n.openStream(t, "after=node-0:3,node-1:0").checkRecords(t, "after", records[1], records[3], records[5], records[6])

	fromNow.waitUntilLive(t)
	checkProblem(t, n.sendRequest("/v1/stream?after=node-0:5,node-1:3", ""), http.StatusGone, "position_invalid")
	later := publishAlternately(t, c, 3)
	n.openStream(t, "after=node-0:5,node-1:3").checkRecords(t, "after a sequence that is delivered by now", later[1:]...)

	batch := n.publishBatch(t, object{"body": "1"}, object{"body": "2"}, object{"body": "3"})
	_, cursors = n.openStream(t, "after=node-2:1&sender=node-2").readRecords(t, 1)
	n.openStream(t, formatCursorQuery(cursors[0])).checkRecords(t, "cursor inside a batch", batch[2])
}

// A subscriber that recovered from a 410 with after= stores cursors again, and later resumes with a cursor alone.
func TestCursorOfStreamWithAfterResumesWithoutRepeats(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n, records := c.nodes[2], publishAlternately(t, c, 7)
	expected := []record{records[1], records[3], records[5], records[6]}
	feed := n.openStream(t, "after=node-0:3")
	n.openStream(t, formatCursorQuery(feed.readLine(t).Progress.Cursor)).checkRecords(t, "after the progress cursor", expected...)
	_, cursors := feed.readRecords(t, 3)
	for index, cursor := range cursors {
		n.openStream(t, formatCursorQuery(cursor)).checkRecords(t, "after a record cursor", expected[index+1:]...)
	}
}

func TestStreamServesServerSentEvents(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	records := publishAlternately(t, c, 2)
	readEvent := func(feed stream) (id string, line streamLine) {
		for {
			text, err := feed.reader.ReadString('\n')
			requireNoError(t, err)
			switch name, value, _ := strings.Cut(strings.TrimSuffix(text, "\n"), ":"); name {
			case "id":
				id = strings.TrimPrefix(value, " ")
			case "data":
				line = streamLine{}
				requireNoError(t, json.Unmarshal([]byte(value), &line))
			case "":
				if line.Sender != "" {
					return id, line
				}
			}
		}
	}
	id, line := readEvent(c.nodes[0].openStream(t, "from=start", "Accept", "text/event-stream"))
	checkEqual(t, "first event", line.record, records[0])
	checkEqual(t, "event id", id, line.Cursor)
	_, line = readEvent(c.nodes[0].openStream(t, "from=start", "Accept", "text/event-stream, */*;q=0.1", "Last-Event-ID", id))
	checkEqual(t, "event after Last-Event-ID", line.record, records[1])
}
