package acceptance

import (
	"bufio"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"sort"
	"sync"
	"time"
)

// A node that is ready or live must have each record that meets either condition:
//   - any client received it more than max_round_age plus stalenessMargin ago;
//   - its deadline in deliveryDeadlines, the documented bound, has passed.
const stalenessMargin = time.Second

// deliveryDeadlines gives each record a deadline of maxLag after minDeliveryCount nodes have streamed it.
type deliveryDeadlines struct {
	minDeliveryCount int
	maxLag           time.Duration

	mutex          sync.Mutex
	deliveryCounts map[reference]int
	deadlines      map[reference]time.Time
	references     []reference // the keys of deadlines, in order of time
}

func newDeliveryDeadlines(c *cluster) *deliveryDeadlines {
	d := &deliveryDeadlines{deliveryCounts: map[reference]int{}, deadlines: map[reference]time.Time{}}
	d.minDeliveryCount, d.maxLag = len(c.nodes)-c.quorumSize+1, 2500*time.Millisecond
	if nodeCount := len(c.nodes); nodeCount > 100 {
		d.minDeliveryCount, d.maxLag = 2*nodeCount/3, min(time.Duration(nodeCount)*40*time.Millisecond, 10*time.Second)
	}
	return d
}

func (d *deliveryDeadlines) addDelivery(r reference) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.deliveryCounts[r]++; d.deliveryCounts[r] == d.minDeliveryCount {
		d.deadlines[r], d.references = getTrueTime().Add(d.maxLag), append(d.references, r)
	}
}

func (d *deliveryDeadlines) isDue(r reference, instant time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	deadline, isFound := d.deadlines[r]
	return isFound && deadline.Before(instant)
}

func (d *deliveryDeadlines) findLastDue(instant time.Time) (reference, bool) {
	d.mutex.Lock()
	references := d.references // only appended to
	d.mutex.Unlock()
	dueCount := sort.Search(len(references), func(index int) bool { return !d.isDue(references[index], instant) })
	if dueCount == 0 {
		return reference{}, false
	}
	return references[dueCount-1], true
}

// isLive returns the value in the first progress line of a new stream.
func (n *node) isLive(ctx context.Context) bool {
	reply, err := n.openRequest(ctx, "/v1/stream?from=now", "")
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	var line streamLine
	data, err := bufio.NewReader(reply.Body).ReadBytes('\n')
	return err == nil && json.Unmarshal(data, &line) == nil && line.Progress != nil && *line.Progress.Live
}

// probeStaleness requires that a node which is ready or live lacks no old record. A slow node passes by being neither.
func (w *workload) probeStaleness(ctx context.Context, n *node) {
	claim, sendTime := pickItem([]string{"live", "ready", "ready", "ready"}), getTrueTime()
	if claim == "live" && !n.isLive(ctx) || claim == "ready" && n.sendRequest("/readyz", "").status != http.StatusOK {
		return
	}
	w.countAnswer(claim)
	w.addClaim(n, claim, sendTime.Add(-w.cluster.maxRoundAge))
	limit := sendTime.Add(-w.cluster.maxRoundAge - stalenessMargin)
	var missing []reference
	requestRecord := func(r reference, isFound bool) {
		if isFound && n.sendRequest(r.getPath(), "").code == "not_delivered" {
			missing = append(missing, r)
		}
	}
	old, isFound := w.findObservationBefore(limit)
	requestRecord(old.record.reference, isFound)
	requestRecord(w.deadlines.findLastDue(sendTime))
	if len(missing) == 0 && rand.IntN(8) == 0 {
		if next := w.probeStatus(n); !n.hasLostDataSince(sendTime) {
			missing = next
		}
	}
	for _, r := range missing {
		observed, isFound := w.getObservation(r)
		if isDue := w.deadlines.isDue(r, sendTime); isDue || isFound && observed.receiveTime.Before(limit) {
			rule := map[bool]string{true: "lag bound", false: "staleness"}[isDue]
			w.addViolation("%s: %s was %s without %v, which was confirmed %v earlier",
				rule, n.name, claim, r, sendTime.Sub(observed.receiveTime))
		}
	}
}

type misbehavior struct{ Member string }

type nodeStatus struct {
	Relay        string
	DuplicateKey bool `json:"duplicate_key"`
	Misbehavior  []misbehavior
	Senders      []struct {
		Member            string
		DeliveredSequence int `json:"delivered_sequence"`
	}
}

// probeStatus requires that n accuses no honest member. It returns each sender's first record that n has not delivered.
func (w *workload) probeStatus(n *node) (next []reference) {
	var status nodeStatus
	w.decodeSuccess(n.sendRequest("/v1/status", ""), &status)
	isHonest := func(accused misbehavior) bool { return !w.cluster.getNode(accused.Member).hasEquivocated.Load() }
	if status.DuplicateKey || slices.ContainsFunc(status.Misbehavior, isHonest) {
		w.addViolation("verdict: %s has duplicate_key %t, misbehavior %.99v", n.name, status.DuplicateKey, status.Misbehavior)
	}
	for _, sender := range status.Senders {
		next = append(next, reference{sender.Member, sender.DeliveredSequence + 1})
	}
	return next
}
