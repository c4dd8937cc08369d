package api

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/timearg"
)

// parameters reads a request's query parameters. An empty parameter is the same as an absent one.
// A reader of an invalid parameter sets err, which the handler checks before it uses any result.
type parameters struct {
	history *history.History
	// token is that of the request, or nil at a public endpoint.
	token *token
	// names are the parameters that the endpoint accepts.
	names  []string
	values url.Values
	err    error
	// completeness is nil until Server.setCompleteness sets it.
	completeness *client.Completeness
	// needsCurrentStore makes confirmCompleteness wait for the peers even if the request allows a stale answer.
	needsCurrentStore bool
	// hasAwaitedUploads is true once the publish requests that preceded this request are decoded.
	hasAwaitedUploads bool
	// unknownSender is the name in the request that is in no roster of history, if that is the handler's error.
	unknownSender string
}

func (p *parameters) parseQuery(rawQuery string) (err error) {
	if rawQuery == "" {
		return nil
	}
	if p.values, err = url.ParseQuery(rawQuery); err != nil {
		return newInvalidRequest("query %.200q is malformed: %v", rawQuery, err)
	}
	for _, name := range slices.Sorted(maps.Keys(p.values)) {
		switch values := p.values[name]; {
		case !slices.Contains(p.names, name):
			return newInvalidRequest("parameter %.100q is unknown, expected %s", name, cmp.Or(strings.Join(p.names, ", "), "none"))
		case len(values) > 1 && name != "topic":
			return newInvalidRequest("parameter %s appears %d times, expected once", name, len(values))
		case !utf8.ValidString(strings.Join(values, ",")):
			return newInvalidRequest("parameter %s is %.100q, expected UTF-8", name, strings.Join(values, ","))
		}
	}
	return nil
}

func (p *parameters) recordError(name, value, expected string) {
	if p.err == nil {
		p.err = newInvalidRequest("parameter %s is %.100q, expected %s", name, value, expected)
	}
}

func (p *parameters) readText(name string) string { return p.values.Get(name) }

// readLabel reads an id or a topic.
func (p *parameters) readLabel(name string) string {
	return p.checkSize(name, p.readText(name), evidence.MaxLabelSize)
}

func (p *parameters) checkSize(name, text string, maxSize int) string {
	if len(text) > maxSize {
		p.recordError(name, text, fmt.Sprintf("at most %d bytes", maxSize))
	}
	return text
}

// readFilter reads those of a filter's parameters that the endpoint accepts, and adds the token's read topics.
func (p *parameters) readFilter() store.Filter {
	filter := store.Filter{
		Sender: p.readSender(), ID: p.readLabel("id"), TopicPrefix: p.readLabel("topic_prefix"),
		Key: p.checkSize("key", p.readText("key"), evidence.MaxHeadersSize),
	}
	for _, topic := range p.values["topic"] {
		if p.checkSize("topic", topic, evidence.MaxLabelSize) != "" {
			filter.Topics = append(filter.Topics, topic)
		}
	}
	if count := len(filter.Topics); count > store.MaxTopicCount && p.err == nil {
		p.err = newInvalidRequest("parameter topic appears %d times, expected at most %d: use topic_prefix", count, store.MaxTopicCount)
	}
	if text := p.readText("ref"); text != "" {
		var err error
		if filter.Ref, err = client.ParseRef(text); err != nil {
			p.recordError("ref", text, "SENDER:SEQUENCE, such as node-0:42")
		}
		p.findMember("ref", filter.Ref.Sender)
	}
	if timeRange, isBounded := p.readTimeRange(); isBounded {
		filter.Range = &timeRange
	}
	p.err = cmp.Or(p.err, p.token.restrictFilter(&filter))
	return filter
}

func (p *parameters) readChoice(name string, choices ...string) string {
	text := p.readText(name)
	if text != "" && !slices.Contains(choices, text) {
		p.recordError(name, text, strings.Join(choices, " or "))
	}
	return text
}

func (p *parameters) readBool(name string) bool { return p.readChoice(name, "true", "false") == "true" }

func (p *parameters) readPositiveInteger(name string, defaultValue uint64) uint64 {
	if text := p.readText(name); text != "" {
		return p.parsePositiveInteger(name, text)
	}
	return defaultValue
}

// parsePositiveInteger saturates at evidence.MaxSequence, which no sender reaches.
func (p *parameters) parsePositiveInteger(name, text string) uint64 {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || value == 0 {
		p.recordError(name, text, "a positive 64-bit integer")
	}
	return min(value, evidence.MaxSequence)
}

// readTimeout reads a duration such as 500ms, or a number of seconds.
func (p *parameters) readTimeout() time.Duration {
	text := p.readText("timeout")
	if text == "" {
		return defaultWaitTimeout
	}
	timeout, err := time.ParseDuration(text)
	if err != nil && strings.Trim(text, "0123456789.") == "" {
		timeout, err = time.ParseDuration(text + "s")
	}
	if err != nil || timeout <= 0 || timeout > maxWaitTimeout {
		p.recordError("timeout", text, "a positive duration such as 2s or 500ms, up to "+maxWaitTimeout.String())
	}
	return timeout
}

// readSender returns a sender index, or nil if the parameter is absent.
func (p *parameters) readSender() *int {
	if name := p.readText("sender"); name != "" {
		return new(p.findMember("sender", name))
	}
	return nil
}

func (p *parameters) findMember(parameterName, memberName string) int {
	index, isFound := p.history.FindSender(memberName)
	if !isFound && p.err == nil {
		p.unknownSender = memberName
		p.recordError(parameterName, memberName, "the name of a member, such as "+p.history.GetLastPart().File.Roster.Members[0].Name)
	}
	return index
}

// readAfter returns the sequences of the after parameter by sender index. undone has those of unknown senders up to the sequence
// floor: a restore may have undone their addition, and a sender that this node has missed continues above the floor.
func (p *parameters) readAfter() (after map[int]uint64, undone client.Sequences) {
	sequences, err := client.ParseSequences(p.readText("after"))
	if err != nil && p.err == nil {
		p.err = newInvalidRequest("parameter after: %v", err)
	}
	after, undone = make(map[int]uint64, len(sequences)), client.Sequences{}
	floor := p.history.GetLastPart().File.GetSequenceFloor()
	for sender, sequence := range sequences {
		_, isKnown := p.history.FindSender(sender)
		if !isKnown && 0 < sequence && sequence <= floor && evidence.IsMemberName(sender) && len(undone) < evidence.MaxMemberCount {
			undone[sender] = sequence
		} else {
			after[p.findMember("after", sender)] = sequence
		}
	}
	return after, undone
}

var allTime = evidence.Interval{Earliest: math.MinInt64, Latest: math.MaxInt64}

// readTimeRange returns [from_time, to_time], in which an absent bound is the extreme value.
func (p *parameters) readTimeRange() (timeRange evidence.Interval, isBounded bool) {
	timeRange = evidence.Interval{Earliest: p.readTimeSpan("from_time").Earliest, Latest: p.readTimeSpan("to_time").Latest}
	if timeRange.Earliest > timeRange.Latest {
		p.recordError("to_time", p.readText("to_time"), "a time at or after from_time")
	}
	return timeRange, timeRange != allTime
}

// readTimeSpan returns the instant or the whole second that the parameter names. It saturates 1 ns inside allTime,
// which changes no comparison with a stamp: in an export's manifest, the extreme values mean that the bound is absent.
func (p *parameters) readTimeSpan(name string) evidence.Interval {
	text := p.readText(name)
	if text == "" {
		return allTime
	}
	span, isValid := timearg.ParseRFC3339(text)
	if !isValid {
		p.recordError(name, text, "RFC 3339, such as 2027-01-06T14:30:00Z, with a + encoded as %2B")
	}
	clampTime := func(instant evidence.Time) evidence.Time {
		return min(max(instant, allTime.Earliest+1), allTime.Latest-1)
	}
	return evidence.Interval{Earliest: clampTime(span.Earliest), Latest: clampTime(span.Latest)}
}
