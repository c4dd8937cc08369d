package publish

import (
	"context"
	"crypto/rand"
	"math"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
)

// request is one call of Publish. It lives until its outcome is known, even if the caller has left.
type request struct {
	// firstIndexes holds the request's ids, which it has reserved until done is closed.
	firstIndexes map[string]int
	deadlines    deadlines
	client       *Client
	// flow is nil until the request is queued.
	flow *flow
	// items are the contents that are new, and encoded is their concatenated encoding.
	items    []item
	encoded  []byte
	accepted evidence.Time
	// admittedBy is at least the true time of the admission.
	admittedBy evidence.Time
	// ownedAtArrival is that of the request's call.
	ownedAtArrival history.Incarnation
	// incarnation is the one in which the ids of the queued items are known to be new, or 0.
	incarnation atomic.Uint64
	// The request is refused if none of it is sent within sendTimeout of queuedAt.
	queuedAt, sendTimeout time.Duration

	// The publisher's mutex guards these fields until done is closed.
	// droppedCount <= settledCount <= len(items).
	settledCount, droppedCount int
	isSent                     bool
	err                        error
	done                       chan struct{}
	// sendTimer is nil until the request is queued. expiryTimer also needs a deadline for each item.
	sendTimer, expiryTimer *time.Timer
}

func (r *request) getNotAfter(itemIndex int) evidence.Time {
	return r.deadlines.getNotAfter(r.items[itemIndex].contentIndex)
}

type item struct {
	contentIndex int
	id           string
	// end is the offset in request.encoded after this bulletin.
	end int
	// link delivered the bulletin, at batchIndex of its batch.
	link       *evidence.Link
	batchIndex int
	isDropped  bool
}

// ComputeSendTimeout leaves half of the caller's time for the delivery, so that an overload
// ends with a refusal and not with an unknown outcome.
func ComputeSendTimeout(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return max(time.Until(deadline)/2, maxQueueDelay)
	}
	return math.MaxInt64
}

// encodeItems also replaces each body in contents by its copy in encoded, which frees the original.
func (r *request) encodeItems(contents []evidence.Content, accepted evidence.Time) {
	const fieldsSizeEstimate, saltSize = 64, len(evidence.Bulletin{}.Salt)
	size := 0
	for _, item := range r.items {
		content := &contents[item.contentIndex]
		size += len(content.ID) + len(content.Topic) + len(content.Body) + fieldsSizeEstimate
	}
	salts := make([]byte, saltSize*len(r.items))
	rand.Read(salts)
	r.accepted, r.encoded = accepted, make([]byte, 0, size)
	for index := range r.items {
		bulletin := evidence.Bulletin{Content: contents[r.items[index].contentIndex], Accepted: accepted}
		copy(bulletin.Salt[:], salts[saltSize*index:])
		r.encoded = evidence.AppendBulletin(r.encoded, &bulletin)
		r.items[index].end = len(r.encoded)
	}
	for _, item := range r.items {
		body := &contents[item.contentIndex].Body
		*body = r.encoded[item.end-len(*body) : item.end : item.end]
	}
}

// segment is the items [from, to) of a request.
type segment struct {
	request  *request
	from, to int
}

func (s segment) getBytes() []byte {
	start := 0
	if s.from > 0 {
		start = s.request.items[s.from-1].end
	}
	return s.request.encoded[start:s.request.items[s.to-1].end]
}

// splitPrefix returns the longest prefix of s that has at most maxSize bytes, and the rest. Either may be empty.
func (s segment) splitPrefix(maxSize int) (prefix, rest segment) {
	prefix = segment{request: s.request, from: s.from, to: s.from}
	for prefix.to < s.to && len(segment{s.request, s.from, prefix.to + 1}.getBytes()) <= maxSize {
		prefix.to++
	}
	return prefix, segment{request: s.request, from: prefix.to, to: s.to}
}

func (s segment) isEmpty() bool { return s.from == s.to }
