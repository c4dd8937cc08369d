package transport

import (
	"runtime"
	"time"
)

const (
	// maxRecordSize is the plaintext size limit of a TLS record.
	maxRecordSize = 16 << 10
	// maxBufferedSize bounds the TLS records that one system call writes.
	maxBufferedSize = 128 << 10
	// maxFlushSize bounds the plaintext of those records. The rest is for their overhead and for TLS's own records.
	maxFlushSize = maxBufferedSize - maxRecordSize
	// directWriteInterval is the least time between two writes on a caller's goroutine. It is several times their
	// duration, so the copies of a message to many peers are written in parallel. See journal/peer-path.md.
	directWriteInterval = 500 * time.Microsecond
)

// computeDirectWriteBurst lets the caller write all copies of a message itself if two processors
// leave none for further writers. With one, that includes a message to every member.
func computeDirectWriteBurst(memberCount int) time.Duration {
	const copyCount = 12
	switch runtime.GOMAXPROCS(0) {
	case 1:
		return time.Duration(max(copyCount, memberCount)) * directWriteInterval
	case 2:
		return copyCount * directWriteInterval
	default:
		return directWriteInterval
	}
}

// sendMessage queues message, and reports whether it is within the queue's bounds. It never blocks.
func (c *connection) sendMessage(message []byte) bool {
	isQueued, isWriter := c.queue.pushMessage(message)
	if isWriter {
		c.startWriting(false)
	}
	return isQueued
}

// startWriting never blocks. The caller is the queue's writer. isSerial exempts the write from directWriteInterval.
func (c *connection) startWriting(isSerial bool) {
	if c.queue.takeBatch(&c.batch) && !c.tryWriteBatch(isSerial) {
		go c.runWriter()
	}
}

// tryWriteBatch writes c.batch on the caller's goroutine, which saves the wake-up of a thread. It returns
// false if work remains for runWriter: the batch is large, it closely follows another, the socket is full, or more was queued meanwhile.
func (c *connection) tryWriteBatch(isSerial bool) bool {
	network := c.peer.network
	if c.batch.getSizeBound() > maxFlushSize ||
		!isSerial && !network.directWriteLimiter.TryCharge(directWriteInterval, network.directWriteBurst) {
		return false
	}
	if err := c.encryptBatch(); err != nil {
		c.abort(err)
		return true
	}
	return c.socket.tryFlushRecords() && !c.queue.takeBatch(&c.batch)
}

// runWriter writes what remains of c.batch, and then the queue until that is empty.
func (c *connection) runWriter() {
	for hasBatch := true; hasBatch; hasBatch = c.queue.takeBatch(&c.batch) {
		err := c.encryptBatch()
		if err == nil {
			err = c.socket.flushRecords()
		}
		if err != nil {
			c.abort(err)
			return
		}
	}
}

// encryptBatch moves the frames of c.batch to the socket's buffer, in full TLS records.
// It blocks only to flush after each maxFlushSize bytes.
func (c *connection) encryptBatch() error {
	batch := &c.batch
	defer batch.discardFrames()
	buffer := acquireBuffer(min(batch.getSizeBound(), maxRecordSize))
	defer releaseBuffer(buffer)
	record, encryptedSize := *buffer, 0
	if batch.isHeartbeatDue {
		record = appendHeartbeat(record, batch.heartbeat)
	}
	for _, message := range batch.messages {
		var header [frameHeaderSize]byte
		for _, data := range [][]byte{appendMessageHeader(header[:0], len(message)), message} {
			for len(record)+len(data) > cap(record) {
				copiedCount := copy(record[len(record):cap(record)], data)
				_, err := c.stream.Write(record[:cap(record)])
				if encryptedSize += cap(record); err == nil && encryptedSize%maxFlushSize == 0 {
					err = c.socket.flushRecords()
				}
				if err != nil {
					return err
				}
				record, data = record[:0], data[copiedCount:]
			}
			record = append(record, data...)
		}
	}
	_, err := c.stream.Write(record)
	return err
}
