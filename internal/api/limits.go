package api

import (
	"runtime"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

const (
	// defaultWaitTimeout is how long a publish waits for delivery, and a time request for a fresh round.
	defaultWaitTimeout = 10 * time.Second
	maxWaitTimeout     = 5 * time.Minute
	readHeaderTimeout  = 10 * time.Second
	// transferTimeout bounds reading a request, writing a response, and one write of an export.
	transferTimeout = 30 * time.Second
	// idleTimeout exceeds that of common clients, which therefore close first.
	idleTimeout     = 2 * time.Minute
	shutdownTimeout = time.Second
	// slotTimeout is how long a request waits for a slot of its endpoint before it gets 429.
	slotTimeout = time.Second
	// A client that has stalled this long loses its connection if another one needs what it holds.
	// A reader gets longer, since it may pause for its own work.
	uploadStallTimeout, readStallTimeout = time.Second, 5 * time.Second
	// anonymousTimeout leaves time for a TLS handshake and the first request.
	anonymousTimeout = 500 * time.Millisecond
)

const (
	// The header limit admits a cursor, an after parameter and checksums that list every member.
	baseHeaderSize = 16 << 10
	afterItemSize  = 256
	// net/http takes about 100 bytes for a header field, however short it is. The request line and an empty one enclose the fields.
	maxHeaderFieldCount = 100
	maxHeaderLineCount  = maxHeaderFieldCount + 2
	// smallHeaderSize is that of the buffer that net/http has for each connection.
	smallHeaderSize = 4 << 10
	// smallTLSBufferSize holds a handshake, or a request with a short bulletin.
	smallTLSBufferSize = 6 << 10
	// maxTLSBufferSize is reserved while a body is unread, since net/http discards one only after the handler's last decision.
	maxTLSBufferSize = 70 << 10

	// maxPublishSize admits the largest content with every byte escaped as \u00XX.
	maxPublishSize = 8 * evidence.MaxBodySize
	// requestOverhead and itemOverhead are the memory that a pending request and each of its bulletins take beside the body.
	requestOverhead, itemOverhead = 24 << 10, 640
	// Requests above bulkRequestSize use at most half of the processors for decoding, and are refused
	// undecoded during an overload. Otherwise they would delay votes and time rounds.
	bulkRequestSize = 16 << 10
	// Requests above smallRequestSize share largeBudgetSize, so they cannot starve the small ones.
	smallRequestSize = 128 << 10
	largeBudgetSize  = 2 * (client.MaxBatchSize + requestOverhead)
	totalBudgetSize  = largeBudgetSize + 32<<20
)

var (
	connectionLimits          = poolLimits{unit: "connections", capacity: 8192, stallTimeout: uploadStallTimeout}
	anonymousConnectionLimits = poolLimits{
		unit: "connections without a token", capacity: 2048,
		waitTimeout: 2 * anonymousTimeout, stallTimeout: anonymousTimeout, isAgeLimited: true,
	}
	uploadLimits      = poolLimits{unit: "bytes of publish requests", capacity: totalBudgetSize, stallTimeout: uploadStallTimeout}
	largeUploadLimits = poolLimits{
		unit: "bytes of large publish requests", capacity: largeBudgetSize,
		waitTimeout: uploadStallTimeout, stallTimeout: uploadStallTimeout,
	}
	// responseLimits has no waitTimeout, since a request holds its time slice when it learns the size.
	responseLimits = poolLimits{unit: "bytes of large responses in progress", capacity: 32 << 20, stallTimeout: readStallTimeout}
	// frameLimits is separate from responseLimits, so that followers that catch up cause no refusal of a record.
	frameLimits = newSlotLimits("bytes of large frames of links", 16<<20, readStallTimeout)
	// anonymousConnectionLimits bounds the headers of the other connections, which therefore cannot exhaust this.
	headerLimits = poolLimits{unit: "bytes of large request headers", capacity: 24 << 20, stallTimeout: readStallTimeout}
	// A write that blocks outside every other limit takes about 50 KiB. At the limit, the one that has stalled longest ends.
	blockedWriteLimits = poolLimits{unit: "blocked writes", capacity: 512}
	// A connection keeps the buffer of its largest TLS record. One that finds no capacity is closed after its response.
	tlsBufferLimits = poolLimits{unit: "bytes of large TLS buffers", capacity: 24 << 20}

	streamLimits = newStreamLimits("streams", 512)
	// A follower has no votes that its subscribers could delay.
	followerStreamLimits = newStreamLimits("streams", 2048)
	// A follower holds one stream of links and one attestation request, and fetches beside them.
	evidenceLimits = newStreamLimits("concurrent requests of followers", 192)
	lookupLimits   = newSlotLimits("concurrent lookups", 128, readStallTimeout)
	// statusLimits is separate from lookupLimits, so that readers cannot hide the node's state from its operator.
	statusLimits = newSlotLimits("concurrent status and round requests", 32, readStallTimeout)
	queryLimits  = newSlotLimits("concurrent searches", 8, readStallTimeout)
	scrapeLimits = newSlotLimits("concurrent scrapes", 4, uploadStallTimeout)
	// An export cannot resume, so it is not ended earlier for another one.
	exportLimits = newSlotLimits("concurrent exports", 4, transferTimeout)
)

func newSlotLimits(unit string, capacity int, stallTimeout time.Duration) poolLimits {
	return poolLimits{unit: unit, capacity: int64(capacity), waitTimeout: slotTimeout, stallTimeout: stallTimeout}
}

func newStreamLimits(unit string, capacity int) poolLimits {
	limits := newSlotLimits(unit, capacity, readStallTimeout)
	limits.detectsDeadHosts = true
	return limits
}

func computeDecoderLimits() poolLimits {
	return newSlotLimits("concurrently decoded publish requests", max(1, runtime.GOMAXPROCS(0)/2), transferTimeout)
}
