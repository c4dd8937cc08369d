package transport

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// Until its transfer ends, a faulty peer looks like an honest one, so a node must hold a large message to and from
// each of f peers, or let honest ones wait for their timeouts. The messages beyond the memory budgets are in scratch files.

var errNoScratchFiles = errors.New("no scratch files are configured")

// scratchFiles counts the space of the open scratch files.
type scratchFiles struct {
	// createFile is Config.CreateScratchFile.
	createFile func(totalBytes int64) (disk.File, error)
	totalBytes atomic.Int64
}

// scratchFile has room for one message of size bytes.
type scratchFile struct {
	disk.File
	owner *scratchFiles
	size  int64
}

func (s *scratchFiles) openFile(size int) (*scratchFile, error) {
	if s.createFile == nil {
		return nil, errNoScratchFiles
	}
	file, err := s.createFile(s.totalBytes.Add(int64(size)))
	if err != nil {
		s.totalBytes.Add(-int64(size))
		return nil, err
	}
	return &scratchFile{File: file, owner: s, size: int64(size)}, nil
}

func (f *scratchFile) releaseFile() {
	_ = f.Close() // Nothing needs its content.
	f.owner.totalBytes.Add(-f.size)
}

// receiveThroughFile takes memory for a message only once file has all of it.
func (c *connection) receiveThroughFile(reader io.Reader, file *scratchFile) error {
	defer file.releaseFile()
	budget, size := c.peer.network.receiveBudget, int(file.size)
	timeout := budget.limits.slowFrameTimeout
	timer := time.AfterFunc(timeout, func() { c.abort(fmt.Errorf("a large message did not arrive within %s", timeout)) })
	_, err := io.CopyN(file, reader, file.size)
	if timer.Stop(); err != nil {
		return err
	} else if err := budget.complete.Acquire(c.lifetime, int64(computeBufferSize(size))); err != nil {
		return err
	}
	defer budget.complete.Release(int64(computeBufferSize(size)))
	buffer := acquireBuffer(size)
	defer releaseBuffer(buffer)
	message := (*buffer)[:size:size]
	if _, err := file.ReadAt(message, 0); err != nil {
		return fmt.Errorf("read a large message from its scratch file: %w", err)
	}
	return c.deliverMessage(message)
}

// overflowMessages holds the messages that empty send queues accept beyond maxTotalQueueBytes.
type overflowMessages struct {
	scratch *scratchFiles
	// maxResidentBytes bounds those in memory. A message for several peers counts once.
	maxResidentBytes int

	mutex         sync.Mutex
	byData        map[overflowKey]*overflowMessage
	residentBytes int
}

type overflowKey struct {
	start weak.Pointer[byte]
	size  int
}

type overflowMessage struct {
	owner *overflowMessages
	key   overflowKey
	// Either data or file is nil.
	data           []byte
	file           *scratchFile
	referenceCount int
}

// acquireMessage fails if data fits neither the memory nor the disk.
func (o *overflowMessages) acquireMessage(data []byte) (*overflowMessage, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	key := overflowKey{weak.Make(&data[0]), len(data)}
	message := o.byData[key]
	if message == nil {
		message = &overflowMessage{owner: o, key: key}
		if o.residentBytes+len(data) <= o.maxResidentBytes {
			message.data, o.residentBytes = data, o.residentBytes+len(data)
		} else if err := message.writeFile(data); err != nil {
			return nil, err
		}
		o.byData[key] = message
	}
	message.referenceCount++
	return message, nil
}

func (m *overflowMessage) writeFile(data []byte) (err error) {
	if m.file, err = m.owner.scratch.openFile(len(data)); err != nil {
		return err
	} else if _, err = m.file.Write(data); err != nil {
		m.file.releaseFile()
	}
	return err
}

// releaseMessage does nothing if m is nil.
func (m *overflowMessage) releaseMessage() {
	if m == nil {
		return
	}
	m.owner.mutex.Lock()
	defer m.owner.mutex.Unlock()
	if m.referenceCount--; m.referenceCount > 0 {
		return
	}
	delete(m.owner.byData, m.key)
	if m.owner.residentBytes -= len(m.data); m.file != nil {
		m.file.releaseFile()
	}
}

// writeFrame writes the frame of m to writer.
func (m *overflowMessage) writeFrame(writer *recordWriter) error {
	if m.file == nil {
		return writer.writeMessage(m.data)
	} else if _, err := writer.Write(appendMessageHeader(nil, m.key.size)); err != nil {
		return err
	}
	escaping := *writer // The writer of other batches stays on the stack.
	defer func() { *writer = escaping }()
	_, err := io.CopyN(&escaping, io.NewSectionReader(m.file, 0, m.file.size), m.file.size)
	return err
}
