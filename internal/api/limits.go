package api

import (
	"math"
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
	smallTLSBufferSize = 5 << 10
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

const (
	// sharedMemorySize bounds what all pools take above their reserved units. It admits each full pool alone. With
	// an overdraft, the reserved units and the collector's garbage, it keeps a member of a small group near 256 MiB.
	sharedMemorySize = 88 << 20
	// An overdraft admits new connections while requests in progress fill sharedMemorySize. Those with TLS arrive more slowly.
	plainOverdraftSize, tlsOverdraftSize = 16 << 20, 8 << 20
	// An idle connection takes these sizes, and attachedSize more while net/http reads a request from it.
	plainConnectionSize, tlsConnectionSize, attachedSize = 7 << 10, 12 << 10, 16 << 10
	// A request whose write blocks takes blockedWriteSize more than an idle connection. A stream also has its chunk and its position.
	blockedWriteSize, stalledStreamSize = 48 << 10, 96 << 10
	// reservedTokenlessCount connections of tokenlessLimits are not closed for memory, so that monitors keep theirs.
	reservedTokenlessCount = 64
)

var (
	// computeConnectionLimits adds the memoryCost.
	connectionLimits          = poolLimits{unit: "connections", capacity: 8192, stallTimeout: uploadStallTimeout}
	anonymousConnectionLimits = poolLimits{
		unit: "connections without a token", capacity: 2048,
		waitTimeout: 2 * anonymousTimeout, stallTimeout: anonymousTimeout, isAgeLimited: true,
	}
	// tokenlessLimits has the anonymous connections that have sent a request. The others may be publishers in a slow handshake.
	tokenlessLimits = poolLimits{capacity: math.MaxInt64, stallTimeout: anonymousTimeout, isAgeLimited: true}

	uploadLimits = poolLimits{unit: "bytes of publish requests", capacity: totalBudgetSize, stallTimeout: uploadStallTimeout}
	// A large body is in memory up to three times: as JSON, decoded, and encoded for its batches.
	// With this reservation the largest one fits beside all streams and 2,500 TLS connections, which never yield.
	largeUploadLimits = poolLimits{
		unit: "bytes of large publish requests", capacity: largeBudgetSize,
		waitTimeout: uploadStallTimeout, stallTimeout: uploadStallTimeout,
	}.withReclaimableCost(3, 8<<20)
	// uploadMemoryLimits has the memory of publish requests that largeUploadLimits has not. Only the budget bounds it.
	uploadMemoryLimits = poolLimits{capacity: math.MaxInt64, stallTimeout: uploadStallTimeout}.withReclaimableCost(1, 10<<20)
	// responseLimits has no waitTimeout, since a request holds its time slice when it learns the size.
	responseLimits = poolLimits{
		unit: "bytes of large responses in progress", capacity: 32 << 20, stallTimeout: readStallTimeout,
	}.withReclaimableCost(1, 2<<20)
	// frameLimits is separate from responseLimits, so that followers that catch up cause no refusal of a record.
	frameLimits = newSlotLimits("bytes of large frames of links", 16<<20, readStallTimeout).withReclaimableCost(1, 2<<20)
	// anonymousConnectionLimits bounds the headers of the other connections, which therefore cannot exhaust this.
	headerLimits = poolLimits{
		unit: "bytes of large request headers", capacity: 24 << 20, stallTimeout: readStallTimeout,
	}.withReclaimableCost(1, 1<<20)
	// A write that blocks outside every other limit takes about 50 KiB. At the limit, the one that has stalled longest ends.
	blockedWriteLimits = poolLimits{
		unit: "blocked writes", capacity: 512, memoryCost: memoryCost{unitSize: blockedWriteSize, reservedCount: 32},
	}
	// blockedReadLimits has the resumed connections that wait for the rest of a header, or of a refused body.
	// Only the budget bounds it. The one that has stalled longest then ends.
	blockedReadLimits = poolLimits{capacity: math.MaxInt64, memoryCost: memoryCost{unitSize: attachedSize, reservedCount: 256}}
	// Only the budget bounds waiterLimits. A request that finds no memory to wait with is refused at once.
	waiterLimits = poolLimits{capacity: math.MaxInt64, memoryCost: memoryCost{unitSize: 2 * attachedSize, reservedCount: 64}}
	// A connection keeps the buffer of its largest TLS record. One that finds no capacity is closed after its response.
	tlsBufferLimits = poolLimits{
		unit: "bytes of large TLS buffers", capacity: 24 << 20, memoryCost: memoryCost{unitSize: 1, reservedCount: 2 << 20},
	}

	streamLimits = newStreamLimits("streams", 512).withReclaimableCost(stalledStreamSize, 32)
	// A follower has no votes that its subscribers could delay. All its streams would not fit in sharedMemorySize.
	followerStreamLimits = newStreamLimits("streams", 2048).withReclaimableCost(stalledStreamSize, 1280)
	// A follower holds one stream of links and one attestation request, and fetches beside them.
	evidenceLimits = newStreamLimits("concurrent requests of followers", 192).withReclaimableCost(blockedWriteSize, 48)
	lookupLimits   = newSlotLimits("concurrent lookups", 128, readStallTimeout).withReclaimableCost(blockedWriteSize, 32)
	// statusLimits is separate from lookupLimits, so that readers cannot hide the node's state from its operator.
	statusLimits = newSlotLimits("concurrent status and round requests", 32, readStallTimeout)
	queryLimits  = newSlotLimits("concurrent searches", 8, readStallTimeout)
	scrapeLimits = newSlotLimits("concurrent scrapes", 4, uploadStallTimeout)
	// An export cannot resume, so it is not ended earlier for another one.
	exportLimits = newSlotLimits("concurrent exports", 4, transferTimeout)
)

func (l poolLimits) withReclaimableCost(unitSize, reservedCount int64) poolLimits {
	l.memoryCost = memoryCost{unitSize: unitSize, reservedCount: reservedCount, isReclaimable: true}
	return l
}

// computeConnectionLimits is not reclaimable, since the next publish of an idle connection would have an unknown outcome.
func computeConnectionLimits(hasTLS bool) poolLimits {
	limits := connectionLimits
	limits.memoryCost = memoryCost{unitSize: plainConnectionSize, reservedCount: maxAttachedCount, overdraftSize: plainOverdraftSize}
	if hasTLS {
		limits.unitSize, limits.overdraftSize = tlsConnectionSize, tlsOverdraftSize
	}
	return limits
}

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
