package api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// deliverKeyed delivers one batch of items, each TOPIC/KEY/BODY.
func (f *fixture) deliverKeyed(sender int, items ...string) {
	f.t.Helper()
	var contents []evidence.Content
	for _, item := range items {
		fields := strings.Split(item, "/")
		headers := map[string]string{evidence.KeyHeader: fields[1]}
		contents = append(contents, evidence.Content{Topic: fields[0], Headers: headers, Body: []byte(fields[2])})
	}
	requireValue(f.deliverBatch(sender, contents...))(f.t)
}

// deliverHalts delivers a1 a2 at 00:00, b1 at 00:01, c1 c2 c3 at 00:02, and d1, a correction of a1, at 00:03.
func (f *fixture) deliverHalts() *fixture {
	f.deliverKeyed(0, "halt.us/XYZ/a1", "halt.eu/ABC/a2")
	f.deliverKeyed(1, "halt.us/XYZ/b1")
	f.deliverKeyed(2, "price/XYZ/c1", "halt.eu/DEF/c2", "halt.eu/DEF/c3")
	requireValue(f.deliverBatch(3, evidence.Content{Body: []byte("d1"), Refs: []evidence.Ref{{Sender: "node-0", Sequence: 1}}}))(f.t)
	return f
}

func TestSearchesByKeyRefTopicsAndTime(t *testing.T) {
	f := startFixture(t).deliverHalts()
	for query, expected := range map[string]string{
		"key=XYZ":                          "a1 b1 c1 []",
		"key=XYZ&order=time_desc":          "c1 b1 a1 []",
		"ref=node-0:1":                     "d1 []",
		"ref=node-0:2":                     " []",
		"topic=price&topic=halt.us":        "a1 b1 c1 []",
		"topic=price&topic_prefix=halt.e":  "a2 c1 c2 c3 []",
		"order=time_desc&limit=3":          "d1 c3 c2 []",
		"latest_per_key=true":              "a2 c1 c3 [DEF]",
		"latest_per_key=true&key=XYZ":      "c1 []",
		"latest_per_key=true&topic=absent": " []",
		"latest_per_key=true&topic_prefix=halt&order=time_desc": "c3 b1 a2 [DEF]",
		"latest_per_key=true&as_of=2030-01-01T00:00:30Z":        "a1 a2 []",
	} {
		page := decodeResponse[client.Page](f.sendRequest("GET /v1/bulletins?"+query, "").requireStatus(200))
		expectEqual(t, "result of "+query, fmt.Sprint(joinBodies(page.Records), " ", page.OverlappingKeys), expected)
		expectEqual(t, query+" is complete", page.CompleteThrough != nil, true)
		hasPosition := (strings.Contains(query, "order") || strings.Contains(query, "latest")) && !strings.Contains(query, "as_of")
		expectEqual(t, query+" has a position", page.Position != nil, hasPosition)
	}
}

func readBodies(t *testing.T, subscription *client.Subscription, count int) string {
	t.Helper()
	defer subscription.Close()
	var records []evidence.Record
	for len(records) < count {
		if event := requireValue(subscription.ReadEvent())(t); event.Record != nil {
			records = append(records, *event.Record)
		}
	}
	return joinBodies(records)
}

func TestPagesAreOfOneStateAndAStreamContinuesFromIt(t *testing.T) {
	f := startFixture(t).deliverHalts()
	var records []evidence.Record
	var position *client.Position
	for page, err := range f.client.QueryPages(t.Context(), client.Query{TopicPrefix: "halt", LatestPerKey: true, PageSize: 1}) {
		records, position = append(records, requireValue(page, err)(t).Records...), page.Position
		f.deliverKeyed(1, "price/XYZ/other", fmt.Sprint("halt.us/XYZ/new", len(records)))
	}
	expectEqual(t, "state", joinBodies(records), "a2 b1 c3")
	subscription := requireValue(f.client.Subscribe(t.Context(), client.SubscribeOptions{TopicPrefix: "halt", Position: *position}))(t)
	expectEqual(t, "changes", readBodies(t, subscription, 3), "new1 new2 new3")
}

func TestStreamsByKeyTopicsAndTime(t *testing.T) {
	f := startFixture(t).deliverHalts()
	f.deliverKeyed(0, "halt.eu/ABC/a3")
	for expected, options := range map[string]client.SubscribeOptions{
		"a2 a3":          {Key: "ABC"},
		"a1 b1 c1":       {Topic: "price", Topics: []string{"halt.us"}},
		"a2 c2 c3 a3":    {TopicPrefix: "halt.e"},
		"c1 c2 c3 d1 a3": {FromTime: new(startTime.Add(90 * time.Second))},
	} {
		subscription := requireValue(f.client.Subscribe(t.Context(), options))(t)
		expectEqual(t, "stream", readBodies(t, subscription, len(strings.Fields(expected))), expected)
	}
}

func TestSearchInTimeOrderFollowsTheRulesForCompleteAnswers(t *testing.T) {
	const target = "GET /v1/bulletins?latest_per_key=true&limit=1"
	f := newFixture(t).deliverHalts()
	f.status.CaughtUp, f.status.Live = false, false
	f.startServer().sendRequest(target, "").expectProblem(client.CodeCatchingUp, "not caught up")
	first := decodeResponse[client.Page](f.sendRequest(target+"&allow_stale=true", "").requireStatus(200))
	f.updateState(func() { f.status.CaughtUp, f.status.Live = true, true })
	f.sendRequest(target+"&page_token="+first.NextPageToken, "").expectProblem(client.CodeInvalidRequest, "partial search")
	second := decodeResponse[client.Page](f.sendRequest(target+"&allow_stale=true&page_token="+first.NextPageToken, "").requireStatus(200))
	expectEqual(t, "both pages may be partial", first.MayBePartial && second.MayBePartial && second.CompleteThrough == nil, true)

	skipping := startSkippingFixture(t)
	skipping.sendRequest(target, "").expectProblem(client.CodeCatchingUp, "still fetching")
	partial := decodeResponse[client.Page](skipping.sendRequest(target+"&allow_stale=true", "").requireStatus(200))
	expectEqual(t, "the answer is partial and has no position", partial.MayBePartial && partial.Position == nil, true)
	token := decodeResponse[client.Page](f.sendRequest(target, "").requireStatus(200)).NextPageToken
	skipping.sendRequest(target+"&page_token="+token, "").expectProblem(client.CodeCursorInvalid, "start again")
}

func TestPageTokenOfANodeThatIsAheadIsNotInvalid(t *testing.T) {
	const target = "GET /v1/bulletins?order=time&limit=1&allow_stale=true"
	ahead, behind := startFixture(t), startFixture(t)
	ahead.deliverTexts(0, "", "first", "second")
	token := "&page_token=" + decodeResponse[client.Page](ahead.sendRequest(target, "").requireStatus(200)).NextPageToken
	behind.updateState(func() { behind.status.Live = false })
	behind.sendRequest(target+token, "").expectProblem(client.CodeCatchingUp, "page_token")
	behind.updateState(func() {
		behind.status.Live, behind.catchUp = true, func() { behind.deliverTexts(0, "", "first", "second") }
	})
	expectEqual(t, "record count", len(decodeResponse[client.Page](behind.sendRequest(target+token, "").requireStatus(200)).Records), 1)
}

func TestPartialSearchOmitsTheSameBulletinsAtEachNode(t *testing.T) {
	const target = "GET /v1/bulletins?latest_per_key=true&limit=1&allow_stale=true&page_token="
	// startNode returns a node that has skipped the first skippedCount bulletins of node-1. Those are the latest of XYZ.
	startNode := func(skippedCount int) *fixture {
		f, resumedAt := newFixture(t), startTime.Add(time.Minute)
		links := f.group.Deliver(f.heads, resumedAt, f.group.SignOpening(1, 1, f.heads[1]))
		for _, key := range []string{"XYZ", "XYZ", ""} {
			content := evidence.Content{Headers: map[string]string{evidence.KeyHeader: key}, Body: []byte("resumed")}
			links = append(links, f.group.Deliver(f.heads, resumedAt, f.group.SignBatch(1, f.heads[1], resumedAt, content))...)
		}
		if skippedCount > 0 {
			requireValue(f.store.StartAt(links[skippedCount+1:skippedCount+2], resumedAt))(t)
			links = links[skippedCount+2:]
		}
		requireNoError(t, f.store.Commit([]store.Write{{Deliveries: links}}))
		f.deliverKeyed(0, "halt/XYZ/halted", "halt/ABC/halted")
		return f.startServer()
	}
	listKeys := func(first, others *fixture) (keys string) {
		for node, token := first, ""; keys == "" || token != ""; node = others {
			page := decodeResponse[client.Page](node.sendRequest(target+token, "").requireStatus(200))
			keys, token = keys+page.Records[0].GetKey()+" ", page.NextPageToken
		}
		return keys
	}
	skippingOne, skippingBoth := startNode(1), startNode(2)
	expectEqual(t, "keys", listKeys(skippingBoth, startNode(0)), "XYZ ABC ")
	expectEqual(t, "keys", listKeys(skippingBoth, skippingOne), "XYZ ABC ")
	token := decodeResponse[client.Page](skippingOne.sendRequest(target, "").requireStatus(200)).NextPageToken
	skippingBoth.sendRequest(target+token, "").expectProblem(client.CodeCatchingUp, "still fetching")
}
