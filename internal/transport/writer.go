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
	writer := recordWriter{connection: c, record: *buffer}
	if batch.isHeartbeatDue {
		writer.record = appendHeartbeat(writer.record, batch.heartbeat)
	}
	if batch.overflow != nil {
		if err := batch.overflow.writeFrame(&writer); err != nil {
			return err
		}
	}
	for _, message := range batch.messages {
		if err := writer.writeMessage(message); err != nil {
			return err
		}
	}
	_, err := c.stream.Write(writer.record)
	return err
}

// recordWriter encrypts record whenever more data follows its capacity.
type recordWriter struct {
	*connection
	record        []byte
	encryptedSize int
}

func (w *recordWriter) writeMessage(message []byte) error {
	var header [frameHeaderSize]byte
	_, err := w.Write(appendMessageHeader(header[:0], len(message)))
	if err == nil {
		_, err = w.Write(message)
	}
	return err
}

// Write implements io.Writer.
func (w *recordWriter) Write(data []byte) (int, error) {
	rest := data
	for len(w.record)+len(rest) > cap(w.record) {
		copiedCount := copy(w.record[len(w.record):cap(w.record)], rest)
		_, err := w.stream.Write(w.record[:cap(w.record)])
		if w.encryptedSize += cap(w.record); err == nil && w.encryptedSize%maxFlushSize == 0 {
			err = w.socket.flushRecords()
		}
		if err != nil {
			return len(data) - len(rest), err
		}
		w.record, rest = w.record[:0], rest[copiedCount:]
	}
	w.record = append(w.record, rest...)
	return len(data), nil
}
