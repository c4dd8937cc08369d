package observer

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// deskTopicIndex selects the only topic that a desk may publish and read.
const deskTopicIndex = 1

// revocationDelay is the documented time for which a node may still accept a removed token.
const revocationDelay = 500 * time.Millisecond

// Desk is a client with a named token at the node of Owner. It needs extended probes.
type Desk struct {
	Owner *Observer
	// TokenPath is the node's token_file, and DataDirectory its data_dir.
	TokenPath, DataDirectory string
	// IsEnabled is false while the node's answers prove nothing.
	IsEnabled func() bool
}

// Run gives the desk token in place of any earlier one, and probes the node with it until ctx ends.
// It requires that the node refuses previousToken, unless that is empty.
func (d Desk) Run(ctx context.Context, token, previousToken string) {
	topic := d.Owner.getTopic(deskTopicIndex)
	text := fmt.Appendf(nil, "%s\n%s name=desk publish-topic=%s read-topic=%[3]s id-prefix=%s\n",
		d.Owner.client.token, token, topic, idPrefix)
	if err := textfile.Replace(d.TokenPath, text); err != nil {
		d.Owner.RecordAnomaly(d.Owner.member, "cannot add a token: %v", err)
		return
	}
	desk, revoked, replacedAt := d.newObserver(token), d.newObserver(previousToken), time.Now()
	defer desk.Close()
	defer revoked.Close()
	probes := []func(context.Context, *rand.Rand){
		desk.probeSearch, desk.probeTimeOrder, desk.probeReplay, desk.probeForeignRecord,
		func(ctx context.Context, _ *rand.Rand) { d.probePublish(ctx, desk) },
		func(ctx context.Context, random *rand.Rand) { d.probeRefusal(ctx, random, desk) },
	}
	random := rand.New(rand.NewPCG(d.Owner.Seed, uint64(d.Owner.member)))
	for isRunning := true; isRunning; isRunning = wait.ForDuration(ctx, time.Duration(random.Int64N(int64(minProbeInterval)))) {
		if !d.IsEnabled() {
			continue
		}
		if previousToken != "" && time.Since(replacedAt) > revocationDelay &&
			revoked.requireRefusal(ctx, "/v1/status", nil, http.StatusUnauthorized) {
			previousToken = ""
		}
		probes[random.IntN(len(probes))](ctx, random)
	}
}

func (d Desk) newObserver(token string) *Observer {
	created := d.Owner.NewObserver(d.Owner.member, d.Owner.client.address, token)
	created.readTopic = d.Owner.getTopic(deskTopicIndex)
	return created
}

// newBulletin returns one whose topic has topicIndex.
func (d Desk) newBulletin(topicIndex uint64) bulletin {
	content := d.Owner.newProbe(topicCount)
	for content.id%topicCount != topicIndex {
		content.id++
	}
	return content
}

// probePublish requires that a data directory has the audit line of each bulletin that it has acknowledged.
func (d Desk) probePublish(ctx context.Context, desk *Observer) {
	content := d.newBulletin(deskTopicIndex)
	before, err := os.Stat(d.DataDirectory)
	if exchange := desk.publishUnmeasured(ctx, content); err != nil || !exchange.IsSuccess() {
		return
	}
	paths, _ := filepath.Glob(filepath.Join(d.DataDirectory, "audit", "*.jsonl")) // The pattern is valid.
	isLogged := slices.ContainsFunc(paths, func(path string) bool {
		lines, _ := os.ReadFile(path) // An unreadable file has no line.
		return bytes.Contains(lines, fmt.Appendf(nil, "%q", formatID(content.id)))
	})
	if after, err := os.Stat(d.DataDirectory); !isLogged && err == nil && os.SameFile(before, after) {
		desk.RecordAnomaly(desk.member, "acknowledged %s of a named token, expected its line in the audit log", formatID(content.id))
	}
}

// probeRefusal sends a request beyond the desk's rights. The history lacks its bulletin, so a delivery of that is a violation too.
func (d Desk) probeRefusal(ctx context.Context, random *rand.Rand, desk *Observer) {
	paths := []string{"/v1/export", "/v1/upgrade", "/v1/bulletins?topic=" + desk.getTopic(deskTopicIndex+1)}
	if index := random.IntN(2 * len(paths)); index < len(paths) {
		desk.requireRefusal(ctx, paths[index], nil, http.StatusForbidden)
		return
	}
	path, body := new(requestBuffers).encodeRequest(desk.Session, d.newBulletin(deskTopicIndex+1), []history.Publish{{}})
	desk.requireRefusal(ctx, path, body, http.StatusForbidden)
}

// requireRefusal reports whether the node has answered.
func (o *Observer) requireRefusal(ctx context.Context, path string, body []byte, expectedStatus int) bool {
	exchange, _ := o.exchangeRequest(ctx, path, body, func([]byte) error { return nil })
	status := exchange.StatusCode
	if status == 0 || status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests {
		return false
	} else if status != expectedStatus {
		o.RecordAnomaly(o.member, "answered %s of a desk with %d %s, expected %d", path, status, exchange.ProblemCode, expectedStatus)
	}
	return true
}

// probeForeignRecord requests a record of any topic, and requires that the node serves only those of readTopic.
func (o *Observer) probeForeignRecord(ctx context.Context, random *rand.Rand) {
	sender := random.IntN(len(o.heads))
	path := fmt.Sprintf("/v1/bulletins/%s/%d", o.Roster.Members[sender].Name, max(1, o.heads[sender].Load()))
	o.exchangeRequest(ctx, path, nil, func(body []byte) error {
		var record struct {
			Topic string `json:"topic"`
		}
		if err := json.Unmarshal(body, &record); err != nil || record.Topic == o.readTopic {
			return err
		}
		return fmt.Errorf("its topic is %q, expected the desk's, %q", record.Topic, o.readTopic)
	})
}

// applyReadTopic makes filter describe what the node must apply for the token. encodeQuery omits that topic.
func (o *Observer) applyReadTopic(filter *history.Filter) {
	if o.readTopic != "" {
		filter.Topic, filter.TopicPrefix = o.readTopic, ""
	}
}
