package daemon

import (
	"cmp"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/config"
)

const (
	// maxLogQueueSize bounds the log output that waits for a slow reader.
	maxLogQueueSize = 1 << 20
	// logFlushTimeout is the longest that a stalled reader delays the exit.
	logFlushTimeout = time.Second
)

// LogWriter passes log lines to an output that may block or fail, and itself does neither. It drops the
// lines that exceed maxLogQueueSize, and logs their count once the output accepts data again.
type LogWriter struct {
	output io.Writer

	mutex        sync.Mutex
	queue        []byte
	droppedCount int
	logger       *slog.Logger
	// drained is nil unless a goroutine writes to output. It is closed when that goroutine ends.
	drained chan struct{}
}

// NewLogWriter returns a LogWriter. Call Flush before the process exits.
func NewLogWriter(output io.Writer) *LogWriter {
	return &LogWriter{output: output, logger: slog.New(slog.DiscardHandler)}
}

// NewLogger returns the logger that settings describe.
func (w *LogWriter) NewLogger(settings *config.Node) *slog.Logger {
	options := &slog.HandlerOptions{Level: settings.LogLevel}
	var handler slog.Handler = slog.NewTextHandler(w, options)
	if settings.LogFormat == "json" {
		handler = slog.NewJSONHandler(w, options)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.logger = slog.New(handler).With("node", cmp.Or(settings.GetName(), "follower"))
	return w.logger
}

// Write queues or drops one whole line.
func (w *LogWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue) >= maxLogQueueSize {
		w.droppedCount++
		return len(line), nil
	}
	w.queue = append(w.queue, line...)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	return len(line), nil
}

func (w *LogWriter) drainQueue() {
	for {
		w.mutex.Lock()
		lines, droppedCount, logger := w.queue, w.droppedCount, w.logger
		w.queue, w.droppedCount = nil, 0
		if len(lines) == 0 {
			close(w.drained)
			w.drained = nil
			w.mutex.Unlock()
			return
		}
		w.mutex.Unlock()
		if droppedCount > 0 {
			logger.Error("log lines were dropped, because the reader of standard error was too slow", "line_count", droppedCount)
		}
		_, _ = w.output.Write(lines) // There is no other output for the error.
	}
}

// Flush waits until the queued lines are written, for at most logFlushTimeout.
func (w *LogWriter) Flush() {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(logFlushTimeout):
		}
	}
}
