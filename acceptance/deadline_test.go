package acceptance

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

type outcome struct {
	State    string
	Bulletin *record
}

// waitForOutcome returns the first answer that is not "pending".
func (n *node) waitForOutcome(t *testing.T, id string) (result outcome) {
	t.Helper()
	waitUntil(t, id+" is settled", func() bool {
		result = decodeResponse[outcome](t, n.waitForSuccess(t, "/v1/outcome?id="+id), http.StatusOK)
		return result.State != "pending"
	})
	return result
}

// startPublish returns once content is pending at n, or is answered with anything but a refusal.
func (n *node) startPublish(t *testing.T, content object) <-chan response {
	t.Helper()
	result := make(chan response, 1)
	go func() { result <- n.sendRequest("/v1/bulletins?timeout=80s", encodeJSON(content)) }()
	waitUntil(t, "the publish is pending or answered", func() bool {
		return len(result) > 0 || n.sendRequest(fmt.Sprint("/v1/outcome?id=", content["id"]), "").status == http.StatusOK
	})
	return result
}

func formatDeadline(duration time.Duration) string {
	return getTrueTime().Add(duration).Format(timeLayout)
}

// runWithInterruptions calls test for each further fault that a sender can have while it is cut off.
func runWithInterruptions(t *testing.T, test func(t *testing.T, name string, interrupt func(sender *node))) {
	t.Helper()
	for name, interrupt := range map[string]func(t *testing.T, sender *node){
		"partition": func(*testing.T, *node) {},
		"pause":     func(_ *testing.T, sender *node) { signalNodes(syscall.SIGSTOP, sender) },
		"kill":      func(_ *testing.T, sender *node) { killNodes(sender) },
		"wipe": func(t *testing.T, sender *node) {
			t.Helper()
			killNodes(sender)
			replaceData(t, sender, "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, name, func(sender *node) {
				interrupt(t, sender)
				time.Sleep(deadlineDelay)
				if sender.process == nil {
					startNodes(t, sender)
				}
				if name != "pause" {
					result := sender.sendRequest("/v1/outcome?id=other", "")
					checkProblem(t, result, http.StatusServiceUnavailable, "no_quorum", "catching_up")
				}
			})
		})
	}
}

const deadlineDelay = 3 * time.Second

func TestDeadlineThatPassesInAnOutageDropsTheBulletin(t *testing.T) {
	t.Parallel()
	runWithInterruptions(t, func(t *testing.T, name string, interrupt func(sender *node)) {
		t.Helper()
		c := startCluster(t, 4)
		sender := c.nodes[1]
		first := sender.publishBatch(t, object{"id": "first", "body": "x", "not_after": formatDeadline(time.Hour)})[0]
		// The batch leaves the sender, and can arrive only after the deadline.
		sender.link.isStalled.Store(true)
		halt := object{"id": "halt", "body": "x", "not_after": formatDeadline(deadlineDelay)}
		haltResult := sender.startPublish(t, halt)
		plainResult := sender.startPublish(t, object{"id": "plain", "body": "x"})
		interrupt(sender)
		isAnsweredInOutage := len(haltResult) > 0
		if isAnsweredInOutage && name == "partition" { // A standby could have delivered the id.
			checkProblem(t, <-haltResult, http.StatusServiceUnavailable, "no_quorum", "time_unavailable", "catching_up")
		}
		sender.link.isStalled.Store(false)
		signalNodes(syscall.SIGCONT, sender)

		checkEqual(t, "outcome of halt", sender.waitForOutcome(t, "halt"), outcome{State: "dropped"})
		if !isAnsweredInOutage && (name == "partition" || name == "pause") {
			if result := <-haltResult; !result.isRefusal() {
				checkProblem(t, result, http.StatusGone, "expired")
			}
		}
		checkEqual(t, "outcome of first", sender.waitForOutcome(t, "first"), outcome{"delivered", &first})
		checkProblem(t, sender.sendUntilAccepted(t, "/v1/bulletins", encodeJSON(halt)), http.StatusGone, "expired")
		if result := <-plainResult; (name == "partition" || name == "pause") && !result.isRefusal() {
			decodeResponse[record](t, result, http.StatusCreated)
		}
		records := sender.publishBatch(t, object{"id": "plain", "body": "x"}, object{"id": "last", "body": "x"})
		checkEqual(t, "sequences", []int{records[0].Sequence, records[1].Sequence}, []int{2, 3})
		c.nodes[2].waitForRecords(t, records...)
		if name == "partition" {
			checkProblem(t, publishWithoutIDInPartition(t, sender), http.StatusGone, "expired")
			checkEqual(t, "next sequence", sender.publishBatch(t, object{"id": "next", "body": "x"})[0].Sequence, 4)
		}
	})
}

// publishWithoutIDInPartition returns the answer to a request whose deadline passes while sender is cut off. It starts
// again after a refusal, since a busy machine can delay the request until the partition is known.
func publishWithoutIDInPartition(t *testing.T, sender *node) (result response) {
	t.Helper()
	waitUntil(t, "a publish in a partition is admitted", func() bool {
		sender.waitForOutcome(t, "other")
		sender.link.isStalled.Store(true)
		content, healed := object{"body": "x", "not_after": formatDeadline(deadlineDelay)}, make(chan struct{})
		time.AfterFunc(deadlineDelay, func() {
			sender.link.isStalled.Store(false)
			close(healed)
		})
		result = sender.sendRequest("/v1/bulletins?timeout=80s", encodeJSON(content))
		<-healed
		return !result.isRefusal()
	})
	return result
}

// The sender receives nothing. The others deliver its batch in time, unless it was their relay.
func TestBulletinThatIsDeliveredWithoutItsSenderIsNotReportedAsDropped(t *testing.T) {
	t.Parallel()
	runWithInterruptions(t, func(t *testing.T, _ string, interrupt func(sender *node)) {
		t.Helper()
		c := startCluster(t, 4)
		sender := c.nodes[1]
		for _, n := range c.nodes {
			n.link.mutedPeer.Store(sender.link)
		}
		notAfter := getTrueTime().Add(deadlineDelay)
		haltResult := sender.startPublish(t, object{"id": "halt", "body": "x", "not_after": notAfter.Format(timeLayout)})
		interrupt(sender)
		for _, n := range c.nodes {
			n.link.mutedPeer.Store(nil)
		}
		signalNodes(syscall.SIGCONT, sender)

		halt, result := sender.waitForOutcome(t, "halt"), <-haltResult
		last := sender.publishBatch(t, object{"id": "last", "body": "x"})[0]
		if t.Logf("halt is %s, after status %d", halt.State, result.status); halt.State == "dropped" {
			checkEqual(t, "sequence of last", last.Sequence, 1)
			checkEqual(t, "halt is confirmed", result.status == http.StatusCreated, false)
			return
		}
		checkEqual(t, "halt is denied", result.status == http.StatusGone || result.isRefusal(), false)
		checkEqual(t, "halt is late", halt.Bulletin.Interval.Latest.After(notAfter), false)
		c.nodes[2].waitForRecords(t, *halt.Bulletin, last)
	})
}

type deadlineAttempt struct {
	id       string
	notAfter time.Time
	status   int
	// state is that of an outcome request right after the publish, or empty if it was refused.
	state string
}

// runDeadlineClient publishes one bulletin after another, with deadlines up to maxDelay ahead, or without if that is 0.
func runDeadlineClient(ctx context.Context, t *testing.T, sender *node, name string, maxDelay time.Duration) (attempts []deadlineAttempt) {
	t.Helper()
	for ; ctx.Err() == nil; sleepRandomly(ctx, 10*time.Millisecond) {
		attempt := deadlineAttempt{id: fmt.Sprint(name, "-", len(attempts))}
		content := object{"id": attempt.id, "body": "x"}
		if maxDelay > 0 {
			attempt.notAfter = getTrueTime().Add(rand.N(maxDelay))
			content["not_after"] = attempt.notAfter.Format(timeLayout)
		}
		result := sender.sendRequest("/v1/bulletins?timeout=1s", encodeJSON(content))
		if attempt.status = result.status; result.status == http.StatusGatewayTimeout || result.status == 0 {
			if answer := sender.sendRequest("/v1/outcome?id="+attempt.id, ""); answer.status == http.StatusOK {
				attempt.state = decodeResponse[outcome](t, answer, http.StatusOK).State
			}
		}
		attempts = append(attempts, attempt)
	}
	return attempts
}

func TestDeadlinesHoldUnderRandomFaults(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	maxDelays := []time.Duration{0, 0, 50 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second}
	attempts := make([][]deadlineAttempt, len(c.nodes)*len(maxDelays))
	var clients sync.WaitGroup
	for index := range attempts {
		clients.Go(func() {
			sender, maxDelay := c.nodes[index%len(c.nodes)], maxDelays[index/len(c.nodes)]
			attempts[index] = runDeadlineClient(ctx, t, sender, fmt.Sprint("client", index), maxDelay)
		})
	}
	injector := faultInjector{cluster: c, history: newHistory(), random: newFaultRandom(t, len(c.nodes)), backups: map[*node]string{}}
	for range *faultCount {
		time.Sleep(injector.drawDuration(time.Second))
		injector.injectFault(t)
		waitUntilReady(t, c.nodes...)
	}
	cancel()
	clients.Wait()

	// Each sender's last bulletin follows all others.
	delivered, recordCount := map[string]record{}, 0
	for _, n := range c.nodes {
		recordCount += n.publishBulletin(t, object{"id": n.name, "body": "last"}, http.StatusCreated).Sequence
	}
	records, _ := c.nodes[0].openStream(t, "from=start").readRecords(t, recordCount)
	for _, current := range records {
		delivered[current.ID] = current
	}
	checkEqual(t, "number of distinct ids", len(delivered), recordCount)
	countByStatus := map[int]int{}
	for _, attempt := range slices.Concat(attempts...) {
		countByStatus[attempt.status]++
		current, isDelivered := delivered[attempt.id]
		isConfirmed := attempt.status == http.StatusCreated || attempt.state == "delivered"
		isDenied := attempt.status/100 == 4 || attempt.status == http.StatusServiceUnavailable || attempt.state == "dropped"
		isLate := isDelivered && !attempt.notAfter.IsZero() && current.Interval.Latest.After(attempt.notAfter)
		isWronglyExpired := attempt.notAfter.IsZero() && attempt.status == http.StatusGone
		if isConfirmed && !isDelivered || isDenied && isDelivered || isLate || isWronglyExpired {
			t.Errorf("attempt %+v contradicts the record %v", attempt, current)
		}
	}
	t.Logf("attempts by status: %v", countByStatus)
}

func TestOutcomeNeverDeniesAnIDOfSkippedHistory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n := c.nodes[0]
	old := publishLinks(t, "old", 100, n, c.nodes[1])[0]
	restartAfter(t, c, 26*time.Hour)
	recent := publishLinks(t, "recent", 100, n, c.nodes[1])[0]
	wipeNode(t, c, n, "--catch-up-limit", "100", "--fetch-history=false")
	waitUntilReady(t, n)
	checkEqual(t, "outcome of an old id", n.waitForOutcome(t, "old0"), outcome{"delivered", &old})
	checkEqual(t, "outcome of a recent id", n.waitForOutcome(t, "recent0"), outcome{"delivered", &recent})
	checkEqual(t, "outcome of an absent id", n.waitForOutcome(t, "absent"), outcome{State: "dropped"})
}
