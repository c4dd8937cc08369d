package transport

import (
	"sync"
	"sync/atomic"
)

// sendQueue holds one connection's unwritten frames, and appoints one writer at a time.
type sendQueue struct {
	// allowance is limits.peerAllowance, and totalBytes is Network.queuedBytes.
	allowance  int
	totalBytes *atomic.Int64
	overflows  *overflowMessages
	// startWriter starts a goroutine that calls takeBatch until it returns false.
	startWriter func()

	mutex sync.Mutex
	// overflow is nil, or precedes messages.
	overflow *overflowMessage
	messages [][]byte
	// queuedBytes covers messages and the batch being written, with queueEntryOverhead for each message.
	queuedBytes int
	// heartbeat is the latest value. It is sent ahead of messages if isHeartbeatDue.
	heartbeat      heartbeat
	isHeartbeatDue bool
	// isFlushDue makes the first batch exist even without a frame, so that the writer flushes the end of the handshake.
	isFlushDue bool
	// hasWriter is true whenever there is something to write.
	hasWriter bool
	// wasActive is true if a message was queued since the latest tick.
	wasActive bool
	isClosed  bool
}

// writeBatch is the work that the writer takes from the queue at once.
type writeBatch struct {
	overflow       *overflowMessage
	messages       [][]byte
	heartbeat      heartbeat
	isHeartbeatDue bool
	// queuedBytes is the batch's part of sendQueue.queuedBytes. It exceeds the size of the messages' frames.
	queuedBytes int
}

// getSizeBound returns an upper bound on the size of the batch's frames.
func (b *writeBatch) getSizeBound() int { return b.queuedBytes + frameHeaderSize + heartbeatBodySize }

// discardFrames empties the batch. It counts as queued until the next takeBatch.
func (b *writeBatch) discardFrames() {
	clear(b.messages)
	b.overflow.releaseMessage()
	b.overflow, b.messages, b.isHeartbeatDue = nil, b.messages[:0], false
}

// pushMessage queues message if it is within the bounds described at maxQueueBytes. If isWriter,
// the queue had no writer, and the caller must have takeBatch called until it returns false.
func (q *sendQueue) pushMessage(message []byte) (isQueued, isWriter bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	cost := len(message) + queueEntryOverhead
	switch {
	case q.isClosed:
		return false, false
	case q.queuedBytes+cost <= q.allowance, q.queuedBytes+cost <= maxQueueBytes && q.totalBytes.Load()+int64(cost) <= maxTotalQueueBytes:
		q.messages = append(q.messages, message)
	case q.queuedBytes > 0:
		return false, false
	default:
		var err error
		if q.overflow, err = q.overflows.acquireMessage(message); err != nil {
			return false, false
		}
	}
	q.wasActive = true
	q.addQueuedBytes(cost)
	isWriter, q.hasWriter = !q.hasWriter, true
	return true, isWriter
}

// tryBecomeWriter reports whether the queue had no writer. The caller then has the duty described at pushMessage.
func (q *sendQueue) tryBecomeWriter() (isWriter bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isWriter, q.hasWriter = !q.hasWriter, true
	return isWriter
}

func (q *sendQueue) pushHeartbeat(beat heartbeat) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.heartbeat, q.isHeartbeatDue = beat, true
	q.ensureWriter()
}

// requestHeartbeat repeats the latest heartbeat.
func (q *sendQueue) requestHeartbeat() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isHeartbeatDue = true
	q.ensureWriter()
}

// takeActivity reports whether a message was queued since its last call.
func (q *sendQueue) takeActivity() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	wasActive := q.wasActive
	q.wasActive = false
	return wasActive
}

// takeBatch releases the written batch and replaces it with the next. If there is none it
// returns false, and the writer must exit.
func (q *sendQueue) takeBatch(batch *writeBatch) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return false
	}
	q.addQueuedBytes(-batch.queuedBytes)
	reusable := batch.messages[:0]
	if cap(reusable) > maxRetainedQueueLength {
		reusable = nil
	}
	if q.overflow == nil && len(q.messages) == 0 && !q.isHeartbeatDue && !q.isFlushDue {
		q.messages, q.hasWriter, *batch = reusable, false, writeBatch{}
		return false
	}
	*batch = writeBatch{
		overflow: q.overflow, messages: q.messages, heartbeat: q.heartbeat, isHeartbeatDue: q.isHeartbeatDue, queuedBytes: q.queuedBytes,
	}
	q.overflow, q.messages, q.isHeartbeatDue, q.isFlushDue = nil, reusable, false, false
	return true
}

func (q *sendQueue) getQueuedBytes() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.queuedBytes
}

func (q *sendQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addQueuedBytes(-q.queuedBytes)
	q.overflow.releaseMessage()
	q.overflow, q.messages, q.isClosed = nil, nil, true
}

func (q *sendQueue) addQueuedBytes(delta int) {
	q.queuedBytes += delta
	q.totalBytes.Add(int64(delta))
}

func (q *sendQueue) ensureWriter() {
	if !q.hasWriter {
		q.hasWriter = true
		q.startWriter()
	}
}
