package observer

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
)

const (
	// Deadlines are log-uniform, so that some pass before, during and after the delivery, and some during an outage.
	minDeadline, maxDeadline = 10 * time.Millisecond, 3 * time.Second
	maxDeadlineBatchSize     = 4
)

// drawAttempt returns an earlier bulletin of the member, or id 0. One of two draws is among those whose outcome was unknown.
func (o *Observer) drawAttempt(random *rand.Rand) bulletin {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if count := len(o.undecided); count > 0 && random.IntN(2) == 0 {
		return o.undecided[drawRecentIndex(random, count)]
	}
	content, _ := o.attempts.drawItem(random)
	return content
}

// repeatAttempt publishes an earlier id again, whatever became of it. One of four requests has a deadline that has passed.
func (o *Observer) repeatAttempt(ctx context.Context, random *rand.Rand) {
	var publish history.Publish
	if random.IntN(4) == 0 {
		publish.NotAfter = o.TrueTime.ComputeInterval(o.Clock.GetNow()).Earliest
	}
	if content := o.drawAttempt(random); content.id != 0 {
		o.publishBulletins(ctx, content, []history.Publish{publish})
	}
}

// probeDeadlines publishes one new bulletin or a batch, each item with its own not_after.
// One of three requests times out at once, so that the request for its outcome meets a pending bulletin.
func (o *Observer) probeDeadlines(ctx context.Context, random *rand.Rand) {
	publishes, now := make([]history.Publish, 1+random.IntN(maxDeadlineBatchSize)), o.TrueTime.ComputeInterval(o.Clock.GetNow())
	for index := range publishes {
		factor := math.Pow(float64(maxDeadline/minDeadline), random.Float64())
		publishes[index].NotAfter = now.Latest.Add(time.Duration(float64(minDeadline) * factor))
	}
	if random.IntN(3) == 0 {
		publishes[0].Timeout = time.Millisecond
	}
	if content := o.newProbe(len(publishes)); !o.publishBulletins(ctx, content, publishes).IsSuccess() {
		o.probeOutcome(ctx, random, content)
	}
}

func (o *Observer) probeOutcome(ctx context.Context, random *rand.Rand, content bulletin) {
	outcome, path := history.Outcome{ID: content.id}, "/v1/outcome?id="+formatID(content.id)
	if content.sentAt != 0 && random.IntN(2) == 0 {
		path += "&from_time=" + content.sentAt.String()
	}
	outcome.Exchange, _ = o.exchangeRequest(ctx, path, nil, func(body []byte) error {
		var response struct {
			State    client.State   `json:"state"`
			Bulletin jsontext.Value `json:"bulletin"`
		}
		err := json.Unmarshal(body, &response)
		outcome.IsDropped = response.State == client.StateDropped
		if err != nil || outcome.IsDropped || response.State == client.StatePending {
			return err
		}
		record, err := o.scanRecord(response.Bulletin)
		if err != nil || response.State != client.StateDelivered || int(record.Sender) != o.member ||
			!bytes.Contains(response.Bulletin, []byte(`"id":"`+formatID(outcome.ID)+`"`)) {
			return fmt.Errorf("state is %q, expected pending, dropped, or delivered with this member's record of the id", response.State)
		}
		outcome.Sequence, outcome.RecordHash = record.Sequence, record.RecordHash
		return nil
	})
	if outcome.IsSuccess() {
		o.Recorder.Record(func(h *history.History) { h.Outcomes = append(h.Outcomes, outcome) })
	}
}
