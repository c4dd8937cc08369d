package observer

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const (
	// probeIDBase plus an instant is the id of a probe, so a restarted harness process reuses none.
	probeIDBase       = 1 << 60
	probeBodySize     = 64
	maxUndecidedCount = 256
	retryInterval     = 100 * time.Millisecond
	concurrentRetries = 32
)

// bulletin identifies generated content. A bodySize of 0 is drawn from the id.
type bulletin struct {
	id       uint64
	bodySize int
	// sentAt is a true time before the first request with id, or 0 until then.
	sentAt evidence.Time
}

// bufferPool holds the *requestBuffers of requests in flight.
var bufferPool = sync.Pool{New: func() any { return new(requestBuffers) }}

type requestBuffers struct{ request, body []byte }

// Publish sends one request of the load.
func (o *Observer) Publish(ctx context.Context, request load.Request) {
	first := bulletin{id: request.FirstID, bodySize: request.BodySize}
	template := history.Publish{IsLoad: true, Scheduled: request.Scheduled, ShapeIndex: request.ShapeIndex}
	o.publishBulletins(ctx, first, slices.Repeat([]history.Publish{template}, request.Count))
}

// PublishProbe publishes one new bulletin that is checked but not measured, and reports whether it was delivered.
func (o *Observer) PublishProbe(ctx context.Context) bool {
	return o.publishUnmeasured(ctx, o.newProbe(1)).IsSuccess()
}

// newProbe returns the first of count bulletins with new, consecutive ids.
func (o *Observer) newProbe(count int) bulletin {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	id := max(o.nextProbeID, uint64(probeIDBase+o.Clock.GetNow().Start))
	o.nextProbeID = id + uint64(count)
	return bulletin{id: id, bodySize: probeBodySize}
}

func (o *Observer) publishUnmeasured(ctx context.Context, content bulletin) history.Exchange {
	return o.publishBulletins(ctx, content, []history.Publish{{}})
}

// encodeRequest returns the request for publishes, and sets their ids and content hashes.
func (b *requestBuffers) encodeRequest(session *Session, first bulletin, publishes []history.Publish) (path string, request []byte) {
	const batchPrefix, batchSuffix = `{"bulletins":[`, `]}`
	b.request = append(b.request[:0], batchPrefix...)
	for index := range publishes {
		publish := &publishes[index]
		publish.ID = first.id + uint64(index)
		b.body = load.AppendBody(b.body[:0], session.Seed, publish.ID, first.bodySize)
		publish.ContentHash, publish.BodySize = computeHash(b.body), len(b.body)
		b.request = strconv.AppendUint(append(b.request, `{"id":"`+idPrefix...), publish.ID, 10)
		b.request = session.appendLabels(b.request, publish.ID)
		if publish.NotAfter != 0 {
			b.request = append(append(b.request, `","not_after":"`...), publish.NotAfter.String()...)
		}
		b.request = append(base64.StdEncoding.AppendEncode(append(b.request, `","body_base64":"`...), b.body), `"},`...)
	}
	if b.request = b.request[:len(b.request)-len(",")]; len(publishes) == 1 {
		return "/v1/bulletins", b.request[len(batchPrefix):]
	}
	return "/v1/bulletins/batch", append(b.request, batchSuffix...)
}

// publishBulletins sends one request with consecutive ids, one for each of publishes, which it completes and records.
func (o *Observer) publishBulletins(ctx context.Context, first bulletin, publishes []history.Publish) history.Exchange {
	buffers := bufferPool.Get().(*requestBuffers)
	defer bufferPool.Put(buffers)
	first.sentAt = cmp.Or(first.sentAt, o.TrueTime.ComputeInterval(o.Clock.GetNow()).Earliest)
	path, request := buffers.encodeRequest(o.Session, first, publishes)
	if timeout := publishes[0].Timeout; timeout > 0 {
		path += "?timeout=" + timeout.String()
	}
	exchange, wasSent := o.exchangeRequest(ctx, path, request, func(body []byte) error { return o.parseAcknowledgement(body, publishes) })
	for index := range publishes {
		publish := &publishes[index]
		if publish.Exchange = exchange; exchange.StatusCode == http.StatusMultiStatus {
			if publish.StatusCode = http.StatusCreated; publish.Sequence == 0 {
				publish.StatusCode, publish.ProblemCode = http.StatusGone, "expired"
			}
		}
		if wasSent && o.HasExtendedProbes {
			o.attempts.addItem(bulletin{publish.ID, first.bodySize, first.sentAt})
		}
	}
	if wasSent || publishes[0].IsLoad {
		o.Recorder.Record(func(h *history.History) { h.Publishes = append(h.Publishes, publishes...) })
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if exchange.IsSuccess() {
		o.lastAcknowledged = first
	} else if wasSent && !exchange.IsRefusal() && len(o.undecided) < maxUndecidedCount {
		o.undecided = append(o.undecided, first)
	}
	return exchange
}

type recordList struct {
	Bulletins       []jsontext.Value `json:"bulletins"`
	Dropped         []int            `json:"dropped"`
	NextPageToken   string           `json:"next_page_token"`
	CompleteThrough *evidence.Time   `json:"complete_through"`
	OverlappingKeys []string         `json:"overlapping_keys"`
	Position        *client.Position `json:"position"`
}

// parseAcknowledgement sets the Sequence and RecordHash of publishes.
func (o *Observer) parseAcknowledgement(body []byte, publishes []history.Publish) error {
	list := recordList{Bulletins: []jsontext.Value{body}}
	if len(publishes) > 1 {
		list = recordList{}
		if err := json.Unmarshal(body, &list); err != nil {
			return err
		}
	}
	var delivered []*history.Publish
	for index := range publishes {
		if publishes[index].NotAfter == 0 || !slices.Contains(list.Dropped, index) {
			delivered = append(delivered, &publishes[index])
		}
	}
	if len(list.Bulletins) != len(delivered) {
		return fmt.Errorf("response has %d records, expected %d", len(list.Bulletins), len(delivered))
	}
	for index, text := range list.Bulletins {
		record, err := o.scanRecord(text)
		if err != nil {
			return err
		}
		if int(record.Sender) != o.member || index > 0 && record.Sequence <= delivered[index-1].Sequence {
			return fmt.Errorf("record %d has sender %d and sequence %d, expected sender %d and request order",
				index, record.Sender, record.Sequence, o.member)
		}
		delivered[index].Sequence, delivered[index].RecordHash = record.Sequence, record.RecordHash
		o.confirmed.raiseHead(o.member, record.Sequence)
	}
	return nil
}

// repeatAcknowledged publishes the id of an acknowledged bulletin again, with the same or with other content.
func (o *Observer) repeatAcknowledged(ctx context.Context, changesContent bool) {
	o.mutex.Lock()
	content := o.lastAcknowledged
	o.mutex.Unlock()
	if changesContent {
		content.bodySize = content.bodySize%2 + 1 // differs from the previous size, and from every drawn size
	}
	if content.id != 0 {
		o.publishUnmeasured(ctx, content)
	}
}

// FinishPublishing retries the publishes with an unknown outcome, then publishes the
// member's final bulletin. It returns false if ctx ends before all have succeeded.
func (o *Observer) FinishPublishing(ctx context.Context) bool {
	publishUntilDecided := func(content bulletin) bool {
		return wait.ForCondition(ctx, retryInterval, func() bool {
			exchange := o.publishUnmeasured(ctx, content)
			return exchange.IsSuccess() || exchange.ProblemCode == "id_conflict"
		})
	}
	o.mutex.Lock()
	undecided := o.undecided
	o.mutex.Unlock()
	var retries errgroup.Group
	retries.SetLimit(concurrentRetries)
	for _, content := range undecided {
		retries.Go(func() error {
			publishUntilDecided(content)
			return ctx.Err()
		})
	}
	return retries.Wait() == nil && publishUntilDecided(bulletin{id: history.FinalID, bodySize: probeBodySize})
}

// WaitForFinalBulletin returns the sequence of the final bulletin of sender, once a query at this node finds it.
func (o *Observer) WaitForFinalBulletin(ctx context.Context, sender int) (sequence uint64, found bool) {
	query := url.Values{"sender": {o.Roster.Members[sender].Name}, "id": {formatID(history.FinalID)}}
	found = wait.ForCondition(ctx, retryInterval, func() bool {
		o.exchangeRequest(ctx, "/v1/bulletins?"+query.Encode(), nil, func(body []byte) error {
			var list recordList
			if err := json.Unmarshal(body, &list); err != nil || len(list.Bulletins) == 0 {
				return err
			}
			record, err := o.scanRecord(list.Bulletins[0])
			sequence = record.Sequence
			return err
		})
		return sequence > 0
	})
	return sequence, found
}
