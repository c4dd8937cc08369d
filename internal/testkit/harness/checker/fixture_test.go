package checker_test

import (
	"net/http"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

const (
	memberCount = 4
	origin      = evidence.Time(2_000_000_000e9)
)

func convertMilliseconds(count int) time.Duration { return time.Duration(count) * time.Millisecond }

func newExchange(member, statusCode int, startMillisecond, endMillisecond int) history.Exchange {
	return history.Exchange{
		Member: member, StatusCode: statusCode, Span: timeline.Span{
			Start: convertMilliseconds(startMillisecond), End: convertMilliseconds(endMillisecond),
		},
	}
}

func newInterval(earliestMillisecond, latestMillisecond int) evidence.Interval {
	return evidence.Interval{
		Earliest: origin.Add(convertMilliseconds(earliestMillisecond)),
		Latest:   origin.Add(convertMilliseconds(latestMillisecond)),
	}
}

func addCondition(run *history.History, member int, condition history.Condition, startMillisecond, endMillisecond int) {
	run.Changes = append(run.Changes,
		history.Change{Member: member, Condition: condition, At: convertMilliseconds(startMillisecond), IsActive: true},
		history.Change{Member: member, Condition: condition, At: convertMilliseconds(endMillisecond)})
}

// newValidHistory returns a run without violations. Member 0 publishes ids 1 and 2 at 100 and
// 200 ms, is refused id 3, and repeats id 1 with the same and with other content.
func newValidHistory() *history.History {
	run := &history.History{
		Setup: history.Setup{
			MemberCount: memberCount, TrueTime: timeline.TrueTime{Origin: origin}, MaxStampWidth: 30 * time.Second,
			MaxRoundAge: 2 * time.Second,
		},
		Cutoff: 10 * time.Second,
		Publishes: []history.Publish{
			{Exchange: newExchange(0, http.StatusCreated, 100, 120), ID: 1, ContentHash: 11, Sequence: 1, RecordHash: 101},
			{Exchange: newExchange(0, http.StatusCreated, 200, 220), ID: 2, ContentHash: 12, Sequence: 2, RecordHash: 102},
			{Exchange: newExchange(0, http.StatusServiceUnavailable, 300, 301), ID: 3, ContentHash: 13},
			{Exchange: newExchange(0, http.StatusOK, 400, 401), ID: 1, ContentHash: 11, Sequence: 1, RecordHash: 101},
			{Exchange: newExchange(0, http.StatusConflict, 500, 501), ID: 1, ContentHash: 99},
		},
		Records: []history.Record{
			{Sequence: 1, ID: 1, ContentHash: 11, RecordHash: 101, Interval: newInterval(99, 105)},
			{Sequence: 2, ID: 2, ContentHash: 12, RecordHash: 102, Interval: newInterval(199, 205)},
		},
		Reads: []history.Read{{Exchange: newExchange(1, http.StatusOK, 600, 601), Sequence: 2, RecordHash: 102}},
		TimeAnswers: []history.TimeAnswer{
			{
				Exchange: newExchange(1, http.StatusOK, 5000, 5001), Interval: newInterval(4999, 5002), RoundID: "a",
				RoundInterval: newInterval(4895, 4908),
			},
			{
				Exchange: newExchange(2, http.StatusOK, 5010, 5011), Interval: newInterval(5009, 5012), RoundID: "a",
				RoundInterval: newInterval(4895, 4908),
			},
		},
		Rounds: []history.Round{{
			Exchange: newExchange(1, http.StatusOK, 5000, 5005), ID: "a", Interval: newInterval(4898, 4908),
			CountedReadings: []evidence.Interval{
				newInterval(4890, 4910), newInterval(4895, 4908), newInterval(4898, 4912), newInterval(4905, 4906),
			},
		}},
		Statuses: []history.Status{{Exchange: newExchange(1, http.StatusOK, 6000, 6001)}},
	}
	for member := range memberCount {
		run.Streams = append(run.Streams, history.Stream{Member: member, Deliveries: history.Deliveries{
			{At: 119 * time.Millisecond, Sequence: 1, RecordHash: 101}, {At: 219 * time.Millisecond, Sequence: 2, RecordHash: 102},
		}})
	}
	return run
}

// addRecord delivers a third record of member 0 everywhere.
func addRecord(run *history.History, id uint64, contentHash history.Hash) {
	run.Records = append(run.Records, history.Record{
		Sequence: 3, ID: id, ContentHash: contentHash, RecordHash: 103, Interval: newInterval(700, 705),
	})
	for member := range memberCount {
		run.Streams = append(run.Streams, history.Stream{
			Member: member, Deliveries: history.Deliveries{{At: time.Second, Sequence: 3, RecordHash: 103}},
		})
	}
}

// addRecordAtOneMember delivers a first record of the Byzantine member 2 only at member.
func addRecordAtOneMember(run *history.History, member int) {
	addCondition(run, 2, history.Byzantine, 0, 1e6)
	run.Records = append(run.Records, history.Record{Sender: 2, Sequence: 1, RecordHash: 201, Interval: newInterval(700, 705)})
	run.Streams = append(run.Streams, history.Stream{
		Member: member, Deliveries: history.Deliveries{{At: time.Second, Sender: 2, Sequence: 1, RecordHash: 201}},
	})
}
