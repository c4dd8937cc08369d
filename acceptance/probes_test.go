package acceptance

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"
)

// Each probe sends a few requests during the faults, and adds what they violate to the history.

// decodeSuccess returns false unless result has status 200 and decodes into value.
func (w *workload) decodeSuccess(result response, value any) bool {
	if result.status != http.StatusOK {
		return false
	}
	err := json.Unmarshal(result.body, value)
	if err != nil {
		w.addViolation("contract: %v: %v", result, err)
	}
	return err == nil
}

// isUnavailable reports whether result is a broken connection, or a refusal that damage to n's disk explains.
func (n *node) isUnavailable(result response) bool {
	return result.status == 0 || result.code == "storage_unavailable" && n.wasDamaged.Load()
}

// pickOldRecord returns a record of any age.
func (w *workload) pickOldRecord() (record, bool) {
	recent, isFound := w.pickObservation()
	if !isFound {
		return record{}, false
	}
	observed, isFound := w.getObservation(reference{recent.record.Sender, 1 + rand.IntN(recent.record.Sequence)})
	return observed.record, isFound
}

func (w *workload) probeTime(n *node, isFresh bool) {
	c, result := w.cluster, n.sendRequest(fmt.Sprint("/v1/time?fresh=", isFresh), "")
	w.addTimeAnswer(result)
	var answer timeAnswer
	if !w.decodeSuccess(result, &answer) {
		return
	}
	minRoundTime := result.sendTime
	if !isFresh {
		minRoundTime = minRoundTime.Add(-c.maxRoundAge)
	}
	w.addClaim(n, result.description, minRoundTime)
	if !answer.Round.overlapsRange(minRoundTime, result.receiveTime) {
		w.addViolation("round age: %v, expected a round after %s", result, formatTime(minRoundTime))
	}
	if !isFresh && rand.IntN(50) > 0 {
		return
	}
	var detail round
	roundResult := n.sendRequest("/v1/time/rounds/"+url.PathEscape(answer.Round.ID), "")
	if w.decodeSuccess(roundResult, &detail) {
		w.countAnswer("round")
		expected, maxCoverage := recomputeRound(detail, c.faultBound)
		if expected != answer.Round.interval || maxCoverage < len(c.nodes)-c.faultBound {
			w.addViolation("round rule: %v, expected %v with coverage %d", result, expected, maxCoverage)
		}
	} else if roundResult.status != 0 && n.startTime.Load() < result.sendTime.UnixNano() && !n.hasRestartedItselfSince(result.sendTime) {
		w.addViolation("round retention: %v", roundResult)
	}
}

// executionPattern matches what a node logs after it has closed its API, and before it executes a staged binary.
var executionPattern = regexp.MustCompile(`(?m)^time=(\S+) level=INFO msg="executing the staged binary"`)

// hasRestartedItselfSince takes a true time. Such a restart does not change n.startTime.
func (n *node) hasRestartedItselfSince(instant time.Time) bool {
	log, _ := os.ReadFile(n.directory + ".log") // A missing log shows no restart.
	hostTime := hostOrigin.Add(instant.Sub(trueOrigin)).Truncate(time.Millisecond)
	return slices.ContainsFunc(executionPattern.FindAllSubmatch(log, -1), func(match [][]byte) bool {
		loggedTime, err := time.Parse(time.RFC3339, string(match[1]))
		return err == nil && !loggedTime.Before(hostTime)
	})
}

// probeRecord asks for a recent record, or for the last one that was confirmed before n started.
func (w *workload) probeRecord(n *node) {
	startTime := time.Unix(0, n.startTime.Load())
	observed, isFound := w.findObservationBefore(startTime)
	if !isFound || rand.IntN(2) == 0 {
		observed, isFound = w.pickObservation()
	}
	if !isFound {
		return
	}
	var received record
	switch result := n.sendRequest(observed.record.getPath(), ""); {
	case w.decodeSuccess(result, &received):
		w.addServedRecord(n, received, result.sendTime)
	case result.code == "not_delivered" && observed.receiveTime.Before(result.sendTime):
		w.addViolation("completeness: %v, for a record that was confirmed before the request", result)
	case !n.isUnavailable(result) && result.code != "not_delivered" && result.code != "catching_up" && result.code != "no_quorum":
		w.addViolation("contract: %v", result)
	}
}

// probeDurability requires that n has the last record that it served, also before it catches up after a restart.
func (w *workload) probeDurability(n *node) {
	served, isFound := w.getLastServed(n)
	if !isFound {
		return
	}
	if result := n.sendRequest(served.getPath(), ""); result.status == http.StatusOK {
		w.countAnswer("durability")
	} else if isSkipped := served.mayBeSkipped && result.code == "catching_up"; !isSkipped && !n.isUnavailable(result) &&
		!n.hasLostDataSince(served.sendTime) {
		w.addViolation("durability: %v, for a record that the node had served", result)
	}
}

// probeProof verifies a proof from a random node, through the file proofPath.
func (w *workload) probeProof(t *testing.T, proofPath string) {
	t.Helper()
	expected, isFound := w.pickOldRecord()
	if !isFound {
		return
	}
	var proof struct{ Bulletin record }
	result := pickItem(w.cluster.nodes).sendRequest(expected.getPath()+"/proof", "")
	if !w.decodeSuccess(result, &proof) {
		if result.status != 0 && result.code != "not_delivered" && !result.isRefusal() {
			w.addViolation("contract: %v", result)
		}
		return
	}
	w.countAnswer("proof")
	w.addRecord(proof.Bulletin)
	if err := os.WriteFile(proofPath, result.body, 0o600); err != nil {
		t.Error(err)
	}
	output, err := newCommand(t.Context(), t, "verify", "--roster", w.cluster.rosterPath, proofPath).CombinedOutput()
	if err != nil || proof.Bulletin.reference != expected.reference {
		w.addViolation("proof: %v: %v: %s", result, err, output)
	}
}

// probeID repeats the id of a delivered bulletin, with the same and with other content.
func (w *workload) probeID() {
	first, isFound := w.pickOldRecord()
	if !isFound || first.ID == "" || !slices.ContainsFunc(w.cluster.nodes, func(n *node) bool { return n.name == first.Sender }) {
		return
	}
	for body, expectedStatus := range map[string]int{*first.Body: http.StatusOK, "other": http.StatusConflict} {
		content := object{"id": first.ID, "topic": first.Topic, "body": body}
		result := w.cluster.getNode(first.Sender).sendRequest("/v1/bulletins?timeout=1s", encodeJSON(content))
		if result.status == 0 || result.isRefusal() || result.code == "outcome_unknown" {
			continue
		}
		w.countAnswer("id")
		var repeated record
		if result.status != expectedStatus || w.decodeSuccess(result, &repeated) && repeated.Digest != first.Digest {
			w.addViolation("idempotence: %v, expected status %d because of %v", result, expectedStatus, first.reference)
		}
	}
}

// drawFilter returns search parameters that match example, and the equivalent predicate.
func drawFilter(example record) (query string, isMatch func(record) bool) {
	start, end := example.Interval.Latest.Time, example.Interval.Latest.Add(rand.N(5*time.Second))
	switch kind := rand.IntN(3); {
	case kind == 0 && example.ID != "":
		return "id=" + example.ID, func(r record) bool { return r.ID == example.ID }
	case kind == 1 && example.Topic != "":
		return "topic=" + url.QueryEscape(example.Topic), func(r record) bool { return r.Topic == example.Topic }
	default:
		query = "from_time=" + start.Format(timeLayout) + "&to_time=" + end.Format(timeLayout)
		return query, func(r record) bool { return r.Interval.overlapsRange(start, end) }
	}
}

// probeSearch requires that pages of random size have, in order, each match of one sender
// that n has streamed to s, or that any node had confirmed before.
func (w *workload) probeSearch(n *node, s *subscriber) {
	example, isFound := w.pickOldRecord()
	if !isFound {
		return
	}
	query, isMatch := drawFilter(example)
	path := "/v1/bulletins?sender=" + example.Sender + "&" + query
	confirmedSequence, startTime := max(s.getSequence(example.Sender), example.Sequence), getTrueTime()
	isListed, previous := map[int]bool{}, 0
	for token, hasPage := "", true; hasPage; hasPage = token != "" {
		var page recordList
		result := n.sendRequest(fmt.Sprintf("%s&limit=%d&page_token=%s", path, 1+rand.IntN(200), url.QueryEscape(token)), "")
		if !w.decodeSuccess(result, &page) {
			isTokenLost := token != "" && result.status/100 == 4 && n.hasLostDataSince(startTime)
			if result.status != 0 && !result.isRefusal() && !isTokenLost {
				w.addViolation("contract: %v", result)
			}
			return
		}
		for _, listed := range page.Bulletins {
			if listed.Sender != example.Sender || !isMatch(listed) || listed.Sequence <= previous {
				w.addViolation("search: %s has %v after sequence %d", result.description, listed, previous)
			}
			isListed[listed.Sequence], previous = true, listed.Sequence
			w.addRecord(listed)
		}
		token = page.NextPageToken
	}
	w.countAnswer("search")
	for sequence := 1; sequence <= confirmedSequence; sequence++ {
		observed, _ := w.getObservation(reference{example.Sender, sequence})
		if !isListed[sequence] && isMatch(observed.record) {
			w.addViolation("search: %s %s omits sequence %d", n.name, path, sequence)
			return
		}
	}
}
