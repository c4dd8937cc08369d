package report

import (
	"net/http"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/checker"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
)

// The rules that a scenario adds to those of package checker.
const (
	// Availability requires that a member without a fault serves every request, outside outages.
	Availability checker.Rule = "availability"
	// Expectation covers the settings of scenario.Expectations.
	Expectation checker.Rule = "expectation"
)

func (b *builder) failf(rule checker.Rule, exchange history.Exchange, format string, arguments ...any) {
	b.Violations.Addf(rule, "%s: "+format,
		append([]any{checker.FormatLocation(b.run.Setup, exchange.Member, exchange.Span.Start)}, arguments...)...)
}

func (b *builder) checkExpectations() {
	b.checkAvailability()
	b.checkLimits()
	if b.plan.Expect.LevelOffAfter.Duration > 0 {
		b.checkLevelOff("peak RSS", func(usage history.Usage) int64 { return usage.PeakRSSBytes })
		b.checkLevelOff("pending data on disk", func(usage history.Usage) int64 { return usage.PendingDiskBytes })
	}
	for _, refusal := range b.plan.Expect.Refusals {
		if refusal.Service != scenario.ServiceTime {
			checkRefusal(b, refusal, scenario.ServicePublish, b.run.Publishes,
				func(publish history.Publish) history.Exchange { return publish.Exchange })
		}
		if refusal.Service != scenario.ServicePublish {
			checkRefusal(b, refusal, scenario.ServiceTime, b.run.TimeAnswers,
				func(answer history.TimeAnswer) history.Exchange { return answer.Exchange })
		}
	}
	for _, status := range b.plan.Expect.Statuses {
		b.checkStatus(status)
	}
}

func (b *builder) checkAvailability() {
	for index := range b.run.Publishes {
		publish := &b.run.Publishes[index]
		isAllowed := publish.IsSuccess() || b.plan.Expect.AllowOverload && publish.StatusCode == http.StatusTooManyRequests
		if publish.IsLoad && !isAllowed && b.isServiceDue(publish.Member, b.getRequestSpan(publish)) {
			b.failf(Availability, publish.Exchange, "a publish got %s", formatOutcome(publish.Exchange))
		}
	}
	for _, answer := range b.run.TimeAnswers {
		if !answer.IsSuccess() && b.isServiceDue(answer.Member, answer.Span) && !b.run.IsChangingRoster(answer.Span) {
			b.failf(Availability, answer.Exchange, "a time request (fresh=%t) got %s", answer.IsFresh, formatOutcome(answer.Exchange))
		}
	}
}

func (b *builder) checkLimits() {
	expect, p99 := b.plan.Expect, b.Load.Latency.P99
	if expect.MaxP99From.Duration > 0 {
		p99 = 0
		for _, second := range b.Load.Timeline[min(int(expect.MaxP99From.Seconds()), len(b.Load.Timeline)):] {
			p99 = max(p99, second.Latency.P99)
		}
	}
	for _, limit := range []struct {
		name     string
		measured load.Latency
		limit    scenario.Duration
	}{
		{"max_p99", p99, expect.MaxP99},
		{"max_stall", b.Load.LongestStall, expect.MaxStall},
		{"max_time_width", b.TimeWidth.P99, expect.MaxTimeWidth},
		{"catch_up_within", b.CatchUp.Max, expect.CatchUpWithin},
	} {
		if limit.limit.Duration > 0 && limit.measured > load.Latency(limit.limit.Duration) {
			b.Violations.Addf(Expectation, "%s is %s, measured %s", limit.name, limit.limit, limit.measured)
		}
	}
	if expect.MaxBacklogGrowth > 0 && b.Load.BacklogGrowth > expect.MaxBacklogGrowth {
		b.Violations.Addf(Expectation, "max_backlog_growth is %g, measured %.1f", expect.MaxBacklogGrowth, b.Load.BacklogGrowth)
	}
	if expect.MaxRelayChanges > 0 && b.Resources.RelayChanges.Median > float64(expect.MaxRelayChanges) {
		b.Violations.Addf(Expectation, "max_relay_changes is %d, measured %.0f", expect.MaxRelayChanges, b.Resources.RelayChanges.Median)
	}
	if expect.MaxRSSMiB > 0 && b.Resources.PeakRSSMiB.Max > float64(expect.MaxRSSMiB) {
		b.Violations.Addf(Expectation, "max_rss_mib is %d, measured %.1f", expect.MaxRSSMiB, b.Resources.PeakRSSMiB.Max)
	}
}

// checkLevelOff compares each honest member's peaks of a size before and after LevelOffAfter.
func (b *builder) checkLevelOff(subject string, getBytes func(history.Usage) int64) {
	const slackDivisor, slackBytes = 4, 16 * mebibyte
	from, before, after := b.plan.Expect.LevelOffAfter, map[int]int64{}, map[int]int64{}
	for _, usage := range b.run.Usages {
		peaks := after
		if usage.At < b.run.Setup.LoadStart+from.Duration {
			peaks = before
		}
		peaks[usage.Member] = max(peaks[usage.Member], getBytes(usage))
	}
	for member := range b.conditions {
		if b.conditions.IsHonest(member) && after[member] > before[member]+before[member]/slackDivisor+slackBytes {
			b.Violations.Addf(Expectation, "%s: %s rose from %d MiB to %d MiB after level_off_after",
				checker.FormatLocation(b.run.Setup, member, b.run.Setup.LoadStart+from.Duration),
				subject, before[member]/mebibyte, after[member]/mebibyte)
		}
	}
}

// checkRefusal requires 503 for the requests that lie within the window, and at least one such request.
func checkRefusal[T any](
	b *builder, expected scenario.RefusalExpectation, service string, requests []T,
	getExchange func(T) history.Exchange,
) {
	window, refusalCount := b.convertWindow(expected.Window), 0
	for _, request := range requests {
		exchange := getExchange(request)
		switch {
		case !window.Contains(exchange.Span) || b.conditions.HasAny(exchange.Member, exchange.Span, history.Byzantine):
		case b.conditions.HasAny(exchange.Member, exchange.Span, history.Impaired) != expected.AtImpaired:
		case exchange.StatusCode == http.StatusServiceUnavailable:
			refusalCount++
		case exchange.StatusCode == 0 && expected.AtImpaired: // the process is down
		case service == scenario.ServicePublish &&
			(exchange.StatusCode == http.StatusOK || exchange.StatusCode == http.StatusConflict): // a known id
		default:
			b.failf(Expectation, exchange, "a %s request got %s, expected 503", service, formatOutcome(exchange))
		}
	}
	if refusalCount == 0 {
		b.Violations.Addf(Expectation, "no %s request was refused from %s to %s", service, expected.From, b.plan.GetEnd(expected.Window))
	}
}

func (b *builder) checkStatus(expected scenario.StatusExpectation) {
	window, statusCount := b.convertWindow(expected.Window), 0
	for _, status := range b.run.Statuses {
		if !window.Contains(status.Span) || b.conditions.HasAny(status.Member, status.Span, history.Impaired) {
			continue
		}
		statusCount++
		checkCount := func(subject string, actualCount int, count scenario.Count) {
			if expectedCount := count.Evaluate(b.plan.Nodes); !count.IsZero() && actualCount != expectedCount {
				b.failf(Expectation, status.Exchange, "status names %d %s, expected %d", actualCount, subject, expectedCount)
			}
		}
		checkCount("bad sources", len(status.BadSources), expected.BadSources)
		checkCount("equivocators", len(status.Equivocators), expected.Equivocators)
		if expected.IsLive && !status.IsLive && b.isServiceDue(status.Member, status.Span) {
			b.failf(Expectation, status.Exchange, "status has live = false, expected true")
		}
	}
	if statusCount == 0 {
		b.Violations.Addf(Expectation, "no status was sampled from %s to %s", expected.From, b.plan.GetEnd(expected.Window))
	}
}
