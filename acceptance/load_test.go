package acceptance

import (
	"bufio"
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// topics has the empty topic, and ones that contain another.
var topics = []string{"halt", "", "h", "halt2", "1halt", "é"}

// newBody returns a unique body that starts with the true time.
func newBody() string {
	padding := strings.Repeat("x", rand.IntN(1<<rand.IntN(15)))
	return fmt.Sprint(getTrueTime().UnixNano(), " ", cryptorand.Text(), padding)
}

func parseCreationTime(body string) time.Time {
	prefix, _, _ := strings.Cut(body, " ")
	nanoseconds, _ := strconv.ParseInt(prefix, 10, 64) // checkRecords reports a body that no client sent
	return time.Unix(0, nanoseconds).UTC()
}

// runPublisher sends single bulletins and batches, up to maxDelay apart, until ctx ends. It retries those
// with ids until they are delivered, and sends the others once.
func runPublisher(ctx context.Context, h *history, n *node, maxDelay time.Duration) {
	for sleepRandomly(ctx, maxDelay) {
		hasID, bodies := rand.IntN(3) > 0, make([]string, max(1, rand.IntN(24)-16))
		contents := make([]object, len(bodies))
		for index := range bodies {
			bodies[index] = newBody()
			contents[index] = object{"body": bodies[index], "topic": pickItem(topics)}
			if hasID {
				contents[index]["id"] = cryptorand.Text()
			}
		}
		for !sendPublish(h, n, contents, bodies) && hasID && ctx.Err() == nil {
			time.Sleep(50 * time.Millisecond)
		}
	}
}

// runDeadlinePublisher sends bulletins with deadlines, and repeats each until an answer or its outcome is final.
func runDeadlinePublisher(ctx context.Context, h *history, n *node) {
	for sleepRandomly(ctx, time.Second) {
		body, id, notAfter := newBody(), cryptorand.Text(), getTrueTime().Add(rand.N(3*time.Second))
		content := object{"body": body, "id": id, "topic": "", "not_after": notAfter.Format(timeLayout)}
		h.limitLatest(body, notAfter)
		for !sendPublish(h, n, []object{content}, []string{body}) && sleepRandomly(ctx, 100*time.Millisecond) {
			var answer outcome
			if json.Unmarshal(n.sendRequest("/v1/outcome?id="+id, "").body, &answer) == nil && answer.State == "dropped" {
				h.countAnswer("dropped")
				h.limitLatest(body, time.Time{})
				break
			}
		}
	}
}

// sendPublish reports whether the answer is final.
func sendPublish(h *history, n *node, contents []object, bodies []string) (isFinal bool) {
	path, request := "/v1/bulletins", contents[0]
	if len(contents) > 1 {
		path, request = path+"/batch", object{"bulletins": contents}
	}
	result := n.sendRequest(path+"?timeout="+pickItem([]string{"1s", "1s", "5s"}), encodeJSON(request))
	h.addAttempt(result, bodies...)
	if result.status == 0 || result.isRefusal() || result.code == "outcome_unknown" {
		return false
	}
	if result.code == "expired" && contents[0]["not_after"] != nil {
		h.limitLatest(bodies[0], time.Time{})
		return true
	}
	if len(contents) == 1 {
		result.body = fmt.Appendf(nil, `{"bulletins":[%s]}`, result.body)
	}
	var list recordList
	if result.status/100 != 2 || json.Unmarshal(result.body, &list) != nil || len(list.Bulletins) != len(bodies) {
		h.addViolation("contract: %v", result)
		return true
	}
	for index, published := range list.Bulletins {
		id, _ := contents[index]["id"].(string)
		hasContent := *published.Body == bodies[index] && published.Topic == contents[index]["topic"] && published.ID == id
		if published.Sender != n.name || !hasContent || index > 0 && published.Sequence <= list.Bulletins[index-1].Sequence {
			h.addViolation("integrity: item %d of %v", index, result)
		}
		// A node that has lost its disk since the first attempt may take the record of an id from a peer, without storing it.
		creationTime := parseCreationTime(bodies[index])
		h.addRecord(published)
		h.addClaim(n, "a record", creationTime)
		h.setLastServed(n, servedRecord{published.reference, result.sendTime, n.hasLostDataSince(creationTime)})
	}
	return true
}

// subscriber follows one node across all faults, by cursor, and by sequences after a 410.
type subscriber struct {
	cursor     string
	cursorTime time.Time // when the request that returned cursor was sent

	mutex     sync.Mutex
	sequences map[string]int // the last one received from each sender
}

func newSubscriber() *subscriber { return &subscriber{sequences: map[string]int{}} }

// visitorName is the member that only some epochs of a Byzantine run have.
const visitorName = "elm"

func formatAfterQuery(sequences map[string]int) string {
	var items []string
	for sender, sequence := range sequences {
		items = append(items, fmt.Sprint(sender, ":", sequence))
	}
	return "after=" + strings.Join(items, ",")
}

// followStream reads one connection, and ends it at random to exercise more cursors.
func (s *subscriber) followStream(ctx context.Context, w *workload, n *node) {
	query, sendTime := formatCursorQuery(s.cursor), getTrueTime()
	if s.cursor == "" {
		query = formatAfterQuery(s.sequences)
	}
	reply, err := n.openRequest(ctx, "/v1/stream?"+query, "")
	if err != nil {
		return
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		// A node that has lost its disk may not know the visitor yet, if the position names it.
		_, namesVisitor := s.sequences[visitorName]
		isExplained := reply.StatusCode == http.StatusGone ||
			reply.StatusCode == http.StatusServiceUnavailable && s.cursor == "" && namesVisitor
		if body, _ := io.ReadAll(reply.Body); !isExplained || !n.hasLostDataSince(s.cursorTime) {
			w.addViolation("cursor: %s answered %s with %s", n.name, query, body)
		}
		s.cursor = ""
		return
	}
	for reader := bufio.NewReader(reply.Body); rand.IntN(100*max(1, len(w.cluster.nodes)/7)) > 0; {
		data, err := reader.ReadBytes('\n')
		if err != nil {
			return
		}
		var line streamLine
		if err := json.Unmarshal(data, &line); err != nil {
			w.addViolation("contract: %s streamed %s: %v", n.name, data, err)
		}
		s.cursor, s.cursorTime = line.Cursor, sendTime
		if line.Progress != nil {
			s.cursor = line.Progress.Cursor
			continue
		}
		w.addServedRecord(n, line.record, sendTime)
		w.deadlines.addDelivery(line.reference)
		if previous := s.advanceSequence(line.reference); line.Sequence != previous+1 {
			w.addViolation("order: %s streamed %v after sequence %d, for %s", n.name, line.reference, previous, query)
		}
	}
}

// advanceSequence notes the receipt of r, and returns the highest earlier sequence of its sender.
func (s *subscriber) advanceSequence(r reference) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.sequences[r.Sender]
	s.sequences[r.Sender] = max(previous, r.Sequence)
	return previous
}

func (s *subscriber) getSequence(sender string) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sequences[sender]
}

func (s *subscriber) hasReceived(r reference) bool { return s.getSequence(r.Sender) >= r.Sequence }
