package observer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

const (
	maxTimeRangeLength = 5 * time.Second
	replayDuration     = time.Second
)

// drawTimeRange returns a range of true time that ends at the present in one of two draws, and earlier in the run otherwise.
func (o *Observer) drawTimeRange(random *rand.Rand) *evidence.Interval {
	end := o.Clock.GetNow().End
	if random.IntN(2) == 0 {
		end = time.Duration(random.Float64() * float64(end))
	}
	return new(o.TrueTime.ComputeInterval(timeline.Span{Start: end - time.Duration(random.Int64N(int64(maxTimeRangeLength))), End: end}))
}

// drawSender returns history.AllSenders in one of two draws.
func (o *Observer) drawSender(random *rand.Rand) int {
	return max(history.AllSenders, random.IntN(2*len(o.heads))-len(o.heads))
}

// encodeQuery returns the parameters for the filter of listing, without its After.
func (o *Observer) encodeQuery(listing *history.Listing) url.Values {
	query := url.Values{}
	if listing.Sender != history.AllSenders {
		query.Set("sender", o.Roster.Members[listing.Sender].Name)
	}
	if listing.Topic != o.readTopic {
		query.Set("topic", listing.Topic)
	}
	if listing.TopicPrefix != "" {
		query.Set("topic_prefix", listing.TopicPrefix)
	}
	if listing.Key != "" {
		query.Set("key", listing.Key)
	}
	if ref := listing.Ref; ref.Sender != "" {
		query.Set("ref", fmt.Sprintf("%s:%d", ref.Sender, ref.Sequence))
	}
	if listing.Kind == history.TimeOrder {
		query.Set("order", string(listing.Order))
		query.Set("latest_per_key", strconv.FormatBool(listing.IsLatestPerKey))
	}
	if listing.AsOf != nil {
		query.Set("as_of", listing.AsOf.String())
	}
	if listing.ID != 0 {
		query.Set("id", formatID(listing.ID))
	}
	if listing.TimeRange != nil {
		query.Set("from_time", listing.TimeRange.Earliest.String())
	}
	if listing.TimeRange != nil && listing.TimeRange.Latest != math.MaxInt64 {
		query.Set("to_time", listing.TimeRange.Latest.String())
	}
	if listing.AllowsStale {
		query.Set("allow_stale", "true")
	}
	return query
}

func (o *Observer) recordListing(listing *history.Listing) {
	if listing.StatusCode != 0 {
		o.Recorder.Record(func(h *history.History) { h.Listings = append(h.Listings, *listing) })
	}
}

// appendRecord adds the record in text to listing.
func (o *Observer) appendRecord(listing *history.Listing, text []byte) error {
	record, err := o.scanRecord(text)
	if record.At = o.Clock.GetNow().End; err == nil {
		listing.Records = append(listing.Records, record)
	}
	return err
}

func (o *Observer) probeSearch(ctx context.Context, random *rand.Rand) {
	listing := history.Listing{Filter: history.Filter{Sender: o.drawSender(random)}, AllowsStale: random.IntN(4) == 0}
	switch random.IntN(4) {
	case 0:
		listing.ID = o.drawAttempt(random).id
	case 1:
		listing.Topic = o.getTopic(random.Uint64())
		fallthrough
	default:
		listing.TimeRange = o.drawTimeRange(random)
	}
	if random.IntN(4) == 0 {
		listing.Filter = o.drawLabelFilter(random, true)
	}
	o.searchRecords(ctx, listing, 20+random.IntN(200))
}

// drawLabelFilter returns a filter by key, by topics, by nothing else than the sender, or, if allowsRef, by reference.
func (o *Observer) drawLabelFilter(random *rand.Rand, allowsRef bool) history.Filter {
	filter := history.Filter{Sender: o.drawSender(random)}
	switch choice := random.IntN(5); {
	case choice < 2:
		filter.Key = o.getKey(random.Uint64())
	case choice == 2:
		filter.Topic, filter.TopicPrefix = o.getTopic(random.Uint64()), o.getTopic(random.Uint64())
	case choice == 3 && allowsRef:
		filter.Ref = o.listRefs(refInterval * random.Uint64N(refCount))[0]
	}
	return filter
}

// probeTimeOrder searches in time order: for the latest bulletin of each key, or else within a time range.
func (o *Observer) probeTimeOrder(ctx context.Context, random *rand.Rand) {
	listing := history.Listing{
		Kind: history.TimeOrder, Filter: o.drawLabelFilter(random, true), AllowsStale: random.IntN(4) == 0,
		Order: []client.Order{client.OrderTime, client.OrderTimeDescending}[random.IntN(2)], IsLatestPerKey: random.IntN(3) > 0,
	}
	if !listing.IsLatestPerKey {
		listing.TimeRange = o.drawTimeRange(random)
	} else if random.IntN(3) == 0 {
		listing.AsOf = &o.drawTimeRange(random).Latest
	}
	o.searchRecords(ctx, listing, 10+random.IntN(40))
}

// searchRecords reads all pages of the search that listing describes, and reports whether the node served them.
func (o *Observer) searchRecords(ctx context.Context, listing history.Listing, pageSize int) bool {
	o.applyReadTopic(&listing.Filter)
	query, generation := o.encodeQuery(&listing), o.generationStart.Load()
	query.Set("limit", strconv.Itoa(pageSize))
	listing.Kind, listing.Path = cmp.Or(listing.Kind, history.Search), "/v1/bulletins?"+query.Encode()
	for pageIndex := 0; pageIndex == 0 || listing.IsSuccess() && query.Get("page_token") != ""; pageIndex++ {
		exchange, _ := o.exchangeRequest(ctx, "/v1/bulletins?"+query.Encode(), nil, func(body []byte) error {
			var page recordList
			err := json.Unmarshal(body, &page)
			for index := 0; err == nil && index < len(page.Bulletins); index++ {
				err = o.appendRecord(&listing, page.Bulletins[index])
			}
			listing.CompleteThrough = page.CompleteThrough
			listing.OverlappingKeys = append(listing.OverlappingKeys, page.OverlappingKeys...)
			for index := len(listing.Position); page.Position != nil && index < len(o.Roster.Members); index++ {
				listing.Position = append(listing.Position, page.Position.After[o.Roster.Members[index].Name])
			}
			query.Set("page_token", page.NextPageToken)
			return err
		})
		if pageIndex > 0 {
			exchange.Span.Start, listing.CursorAt = listing.Span.Start, listing.Span.Start
		}
		listing.Exchange = exchange
	}
	if generation == o.generationStart.Load() {
		o.recordListing(&listing)
	}
	return listing.IsSuccess()
}

func (o *Observer) probeExport(ctx context.Context, random *rand.Rand) {
	listing := history.Listing{Filter: history.Filter{Sender: o.drawSender(random), TimeRange: o.drawTimeRange(random)}}
	isProven := listing.Sender == history.AllSenders && random.IntN(2) == 0
	listing.AllowsStale = !isProven && random.IntN(4) == 0
	o.exportRecords(ctx, listing, isProven)
}

// exportRecords verifies the export that listing describes with the first roster, and reports whether the node served it.
func (o *Observer) exportRecords(ctx context.Context, listing history.Listing, isProven bool) bool {
	query, generation := o.encodeQuery(&listing), o.generationStart.Load()
	if isProven {
		query.Set("prove_complete", "true")
	}
	listing.Kind, listing.Path = history.Export, "/v1/export?"+query.Encode()
	listing.Exchange, _ = o.exchangeRequest(ctx, listing.Path, nil, func(body []byte) error {
		parts, err := (&evidence.RosterFile{Roster: o.Roster}).VerifyExport(bytes.NewReader(body),
			func(_ *evidence.Roster, exported *evidence.ExportedBulletin) error {
				return o.appendRecord(&listing, exported.AppendJSONMembers([]byte("{")))
			})
		if err != nil {
			return err
		}
		listing.CompleteThrough = parts[len(parts)-1].Manifest.CompleteThrough
		proven := evidence.ComputeCompleteness(parts)
		if proven != nil && len(proven.Omissions) == 0 {
			listing.ProvenPeriod = &evidence.Interval{Latest: proven.DeliveredBy}
			if proven.After != nil {
				listing.ProvenPeriod.Earliest = *proven.After
			}
		} else if isProven && o.generationStart.Load() == 0 {
			return fmt.Errorf("its completeness is %+v, expected checkpoints and no omission", proven)
		}
		return nil
	})
	if generation == o.generationStart.Load() {
		o.recordListing(&listing)
	}
	return listing.IsSuccess()
}

// probeSyncLog verifies the synchronization log of the node's epoch with the first roster.
func (o *Observer) probeSyncLog(ctx context.Context) {
	o.exchangeRequest(ctx, "/v1/time/log", nil, func(body []byte) error {
		_, err := (&evidence.RosterFile{Roster: o.Roster}).VerifySyncLog(bytes.NewReader(body),
			func(*evidence.Roster, *evidence.Round) error { return nil })
		return err
	})
}

// probeReplay reads a stream from an earlier position: by its cursor if this node issued it, and by sequences otherwise.
func (o *Observer) probeReplay(ctx context.Context, random *rand.Rand) {
	start, found := o.positions.drawItem(random)
	if !found {
		return
	}
	listing := history.Listing{Kind: history.Replay, Filter: history.Filter{Sender: o.drawSender(random), After: start.sequences}}
	switch random.IntN(8) {
	case 0, 1:
		listing.Topic = o.getTopic(random.Uint64())
	case 2:
		listing.Filter = o.drawLabelFilter(random, false)
		listing.After = start.sequences
	case 3:
		listing.TimeRange = &evidence.Interval{Earliest: o.drawTimeRange(random).Earliest, Latest: math.MaxInt64}
	}
	o.applyReadTopic(&listing.Filter)
	query, generation := o.encodeQuery(&listing), o.generationStart.Load()
	if start.member == o.member {
		listing.CursorAt = start.issuedAt
		query.Set("cursor", start.cursor)
	} else {
		query.Set("after", o.formatSequences(start.sequences))
	}
	o.generationMutex.RLock()
	defer o.generationMutex.RUnlock()
	if generation != o.generationStart.Load() { // A follower cannot know of that restore yet.
		return
	}
	ctx, cancel := context.WithTimeout(ctx, replayDuration)
	defer cancel()
	listing.Member, listing.Path, listing.Span.Start = o.member, "/v1/stream?"+query.Encode(), o.Clock.GetNow().Start
	o.openStream(ctx, query, func(response *http.Response) {
		if listing.StatusCode = response.StatusCode; !listing.IsSuccess() {
			body, err := io.ReadAll(response.Body)
			if listing.ProblemCode = parseProblemCode(body); err != nil {
				listing.StatusCode = 0
			}
			return
		}
		reader := bufio.NewReader(response.Body)
		for line, err := reader.ReadBytes('\n'); err == nil; line, err = reader.ReadBytes('\n') {
			if !bytes.HasPrefix(line, []byte(progressPrefix)) && o.appendRecord(&listing, line) != nil {
				o.RecordAnomaly(o.member, "streamed %.100q, expected a record or a progress line", line)
			}
		}
	})
	listing.Span.End = o.Clock.GetNow().End
	o.recordListing(&listing)
}

// probeAbsence requests a record that the node may lack: a sender's newest at any node, the next one, or one in a gap.
func (o *Observer) probeAbsence(ctx context.Context, random *rand.Rand) {
	sender := random.IntN(len(o.heads))
	sequence := max(1, o.heads[sender].Load()+random.Uint64N(2))
	if gaps := o.listGaps(sender); len(gaps) > 0 && random.IntN(4) == 0 {
		gap := gaps[random.IntN(len(gaps))]
		sequence = []uint64{gap.First, gap.Last}[random.IntN(2)]
	}
	o.sendRead(ctx, history.Read{Sender: sender, Sequence: sequence, IsUnconfirmed: true})
}

// HasCompleteAnswers reports whether the node gives a 404, and a search and an export of all records since the last restore of the group.
func (o *Observer) HasCompleteAnswers(ctx context.Context) bool {
	const absentSequence = 1<<53 - 1
	listing := history.Listing{Filter: history.Filter{Sender: history.AllSenders}}
	return o.sendRead(ctx, history.Read{Sender: o.member, Sequence: absentSequence, IsUnconfirmed: true}) == http.StatusNotFound &&
		o.searchRecords(ctx, listing, client.MaxPageSize) && o.exportRecords(ctx, listing, false)
}
