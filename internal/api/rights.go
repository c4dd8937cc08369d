package api

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// role is what an endpoint requires of a token. A token with read topics reaches only the endpoints that declare
// that they respect them, so an endpoint that ignores those topics returns it nothing.
type role int

const (
	// roleRead requires the right to read every topic.
	roleRead role = iota
	// roleReadTopics admits any token. The handler returns no record, or only those that passed restrictFilter or checkReadable.
	roleReadTopics
	// rolePublish requires a token of token_file. The handler calls checkPublishable, and returns only the request's own contents.
	rolePublish
	// roleOperate requires a token of token_file without topics or an id prefix.
	roleOperate
	rolePublic
)

func (t *token) newRefusal(format string, arguments ...any) *client.Problem {
	return newProblem(client.CodeForbidden, "token %s %s", t.client.Name, fmt.Sprintf(format, arguments...))
}

func (t *token) checkRole(required role) error {
	switch {
	case t.HasExpired():
		return newProblem(client.CodeUnauthorized, "token %s has expired at %s", t.Name, t.Expires.UTC().Format(time.RFC3339))
	case t.isReadOnly && (required == rolePublish || required == roleOperate):
		return newProblem(client.CodeForbidden, "the token is read-only: publish with a token of this node's token_file")
	case required == roleOperate && t.HasScope():
		return t.newRefusal("is limited to some topics or ids, and this request needs a token without such limits")
	case required == roleRead && len(t.ReadTopics) > 0:
		return t.newRefusal("may read only topics that start with one of %q, and this request needs all topics", t.ReadTopics)
	}
	return nil
}

// checkReadable takes the topic of a stored record, and does not reveal it.
func (t *token) checkReadable(topic string) error {
	if t.ReadTopics.MatchText(topic) {
		return nil
	}
	return t.newRefusal("may read only topics that start with one of %q, and the bulletin has another", t.ReadTopics)
}

// restrictFilter limits filter to the read topics. It refuses a topic or a topic prefix of which nothing would remain.
func (t *token) restrictFilter(filter *store.Filter) error {
	filter.AllowedTopicPrefixes = t.ReadTopics
	topics := filter.Topics
	hasTopicPrefix := func(allowed string) bool { return strings.HasPrefix(allowed, filter.TopicPrefix) }
	if filter.TopicPrefix != "" && !slices.ContainsFunc(t.ReadTopics, hasTopicPrefix) {
		topics = append(slices.Clip(topics), filter.TopicPrefix)
	}
	for _, topic := range topics {
		if !t.ReadTopics.MatchText(topic) {
			return t.newRefusal("may read only topics that start with one of %q, and the request names %q", t.ReadTopics, topic)
		}
	}
	return nil
}

func (t *token) checkPublishable(contents []evidence.Content) error {
	if t.Rate > 0 && int64(len(contents)) > t.Rate {
		problem := t.newRefusal("may publish %d bulletins a second, and the batch has %d: send smaller batches", t.Rate, len(contents))
		problem.MaxBatchCount = int(t.Rate)
		return problem
	}
	for index := range contents {
		if err := t.CheckTopic(contents[index].Topic); err != nil {
			return t.newRefusal("%v", err)
		} else if err := t.CheckID(contents[index].ID); err != nil {
			problem := t.newRefusal("%v", err)
			problem.IDPrefix = t.IDPrefix
			return problem
		}
	}
	return nil
}

// publishRates has a bucket of one second for each name, so a reload or a second token of that name adds no allowance.
type publishRates struct {
	startTime time.Time
	mutex     sync.Mutex
	buckets   map[string]ratelimit.Bucket
}

func (r *publishRates) chargeBulletins(sender *token, count int) error {
	if sender.Rate == 0 {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	bucket := r.buckets[sender.Name]
	if !bucket.TryCharge(time.Since(r.startTime), ratelimit.ComputeCost(int64(count), sender.Rate), time.Second) {
		return newProblem(client.CodeOverloaded, "token %s has exceeded its rate of %d bulletins a second: retry later",
			sender.Name, sender.Rate)
	}
	r.buckets[sender.Name] = bucket
	return nil
}
