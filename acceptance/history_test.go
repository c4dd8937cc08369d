package acceptance

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"sort"
	"strings"
	"sync"
	"testing"
	"time"
)

const maxStampWidth = 30 * time.Second // the documented default

// history holds what clients sent and received, and judges it against the promises.
// A bulletin is identified by its body, which is unique.
type history struct {
	mutex        sync.Mutex
	attempts     map[string][]response // by body, in order
	observations map[reference]observation
	references   []reference // the keys of observations
	rounds       map[string]interval
	// maxLatests bounds the intervals of some bodies. The zero time stands for a bulletin that was reported as dropped.
	maxLatests   map[string]time.Time
	lastServed   map[*node]servedRecord
	claims       map[*node][]quorumClaim
	isolations   []isolation
	answerCounts map[string]int
	violations   []string
}

// observation is the first copy of a record that any client received.
type observation struct {
	record      record
	receiveTime time.Time
}

// servedRecord is a record that a node returned, and so must have on disk.
type servedRecord struct {
	reference
	sendTime time.Time // of the request that returned it
	// mayBeSkipped is true if the node may have taken the record from a peer, and still has to fetch it.
	mayBeSkipped bool
}

func newHistory() *history {
	return &history{
		attempts: map[string][]response{}, observations: map[reference]observation{}, rounds: map[string]interval{},
		lastServed: map[*node]servedRecord{}, claims: map[*node][]quorumClaim{}, answerCounts: map[string]int{},
		maxLatests: map[string]time.Time{},
	}
}

func formatTime(instant time.Time) string { return instant.Format("15:04:05.000") }

func (h *history) countAnswer(kind string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.answerCounts[kind]++
}

// addViolation takes a format that starts with the name of the violated rule and a colon.
func (h *history) addViolation(format string, arguments ...any) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.violations = append(h.violations, fmt.Sprintf(format, arguments...)+" (at "+formatTime(getTrueTime())+")")
}

func (h *history) addAttempt(result response, bodies ...string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.answerCounts[fmt.Sprint("publish ", result.status, " ", result.code)]++
	result.body = nil
	for _, body := range bodies {
		h.attempts[body] = append(h.attempts[body], result)
	}
}

func (h *history) limitLatest(body string, maxLatest time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.maxLatests[body] = maxLatest
}

func (h *history) addRecord(received record) {
	h.mutex.Lock()
	first, isKnown := h.observations[received.reference]
	if !isKnown {
		h.observations[received.reference] = observation{received, getTrueTime()}
		h.references = append(h.references, received.reference)
	}
	h.mutex.Unlock()
	if isKnown && !reflect.DeepEqual(first.record, received) {
		h.addViolation("agreement: received both %v and %v", first.record, received)
	}
}

// addServedRecord adds a record that n returned to a request of sendTime.
func (h *history) addServedRecord(n *node, received record, sendTime time.Time) {
	h.addRecord(received)
	h.addClaim(n, "a record", parseCreationTime(*received.Body))
	h.setLastServed(n, servedRecord{reference: received.reference, sendTime: sendTime})
}

func (h *history) setLastServed(n *node, served servedRecord) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lastServed[n] = served
}

func (h *history) getLastServed(n *node) (servedRecord, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	served, isFound := h.lastServed[n]
	return served, isFound
}

func (h *history) addTimeAnswer(result response) {
	var answer timeAnswer
	if result.status == 0 || result.code == "time_unavailable" {
		return
	}
	if json.Unmarshal(result.body, &answer) != nil || !answer.overlapsRange(result.sendTime, result.receiveTime) {
		h.addViolation("time: %v, and true time is in [%v, %v]", result, result.sendTime, result.receiveTime)
	}
	h.mutex.Lock()
	h.answerCounts["time"]++
	other, isKnown := h.rounds[answer.Round.ID]
	h.rounds[answer.Round.ID] = answer.Round.interval
	h.mutex.Unlock()
	if isKnown && !other.overlapsRange(answer.Round.Earliest.Time, answer.Round.Latest.Time) {
		h.addViolation("round overlap: %v, and another answer had %v", result, other)
	}
}

// pickObservation returns one of the 50 newest observations.
func (h *history) pickObservation() (observation, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.references) == 0 {
		return observation{}, false
	}
	return h.observations[h.references[len(h.references)-1-rand.IntN(min(50, len(h.references)))]], true
}

func (h *history) getObservation(r reference) (observation, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	observed, isFound := h.observations[r]
	return observed, isFound
}

func (h *history) listObservations() []observation {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Collect(maps.Values(h.observations))
}

// findObservationBefore returns the newest observation that is older than limit.
func (h *history) findObservationBefore(limit time.Time) (observation, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	olderCount := sort.Search(len(h.references), func(index int) bool {
		return !h.observations[h.references[index]].receiveTime.Before(limit)
	})
	if olderCount == 0 {
		return observation{}, false
	}
	return h.observations[h.references[olderCount-1]], true
}

func (h *history) isReceivedBy(s *subscriber) bool {
	h.mutex.Lock()
	references := h.references // only appended to
	h.mutex.Unlock()
	return !slices.ContainsFunc(references, func(r reference) bool { return !s.hasReceived(r) })
}

// checkRecords compares every observed record with the requests for its body. All clients must have stopped.
func (h *history) checkRecords() {
	referenceByBody := map[string]reference{}
	for _, observed := range h.observations {
		r := observed.record
		if other, isRepeated := referenceByBody[*r.Body]; isRepeated {
			h.addViolation("idempotence: %v was also delivered as %v", r, other)
		}
		referenceByBody[*r.Body] = r.reference
		if maxLatest, isLimited := h.maxLatests[*r.Body]; isLimited && r.Interval.Latest.After(maxLatest) {
			h.addViolation("deadline: %v was reported as dropped, or ends after its not_after %v", r, maxLatest)
		}
		isAccepted, hasTrueTime := false, false
		if strings.Contains(*r.Body, faultyMarker) {
			h.answerCounts["record of a faulty sender"]++
			isAccepted, hasTrueTime = true, r.Interval.overlapsRange(parseCreationTime(*r.Body), observed.receiveTime)
		}
		for _, attempt := range h.attempts[*r.Body] {
			if attempt.status == http.StatusCreated || attempt.status == http.StatusGatewayTimeout || attempt.status == 0 {
				isAccepted = true
				// After a broken connection, the node may read the request later than the client gave up.
				hasTrueTime = hasTrueTime || r.Interval.overlapsRange(attempt.sendTime, attempt.receiveTime) ||
					attempt.status == 0 && r.Interval.overlapsRange(attempt.sendTime, observed.receiveTime)
			}
		}
		switch {
		case !isAccepted:
			h.addViolation("refusal: %v was delivered, and no request for it was accepted: %v", r, h.attempts[*r.Body])
		case !hasTrueTime || r.Interval.Latest.Sub(r.Interval.Earliest.Time) > maxStampWidth:
			h.addViolation("bulletin interval: %v is too wide, or overlaps no accepted request: %v", r, h.attempts[*r.Body])
		}
	}
}

func TestHistoryCheckerDetectsViolations(t *testing.T) {
	t.Parallel()
	now, body := getTrueTime(), "x"
	valid := record{reference: reference{"node-0", 1}, Body: &body, Interval: interval{timestamp{now}, timestamp{now}}}
	conflicting, repeated := valid, valid
	conflicting.Digest, repeated.Sequence = "other", 2
	accepted := response{status: http.StatusCreated, sendTime: now, receiveTime: now}
	for name, test := range map[string]struct {
		attempt        response
		second         record
		violationCount int
	}{
		"valid":       {accepted, valid, 0},
		"agreement":   {accepted, conflicting, 1},
		"idempotence": {accepted, repeated, 1},
		"refusal":     {response{status: http.StatusServiceUnavailable, sendTime: now, receiveTime: now}, valid, 1},
		"interval":    {response{status: http.StatusCreated, sendTime: now.Add(1), receiveTime: now.Add(2)}, valid, 1},
	} {
		h := newHistory()
		h.addAttempt(test.attempt, body)
		h.addRecord(valid)
		h.addRecord(test.second)
		h.checkRecords()
		checkEqual(t, "violation count for "+name, len(h.violations), test.violationCount)
	}
}
