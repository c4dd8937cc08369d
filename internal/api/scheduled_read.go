package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

// writeCost approximates the processor time of one write to a socket, which may block and so runs outside of slices.
const writeCost = 25 * time.Microsecond

type handlerFunc = func(http.ResponseWriter, *http.Request, *parameters) error

// scheduleRead returns a handler that runs handle in time slices of class, and that ends the
// connection once the request's token is revoked. handle must release its slice before any wait but a write.
func (s *Server) scheduleRead(class timeslice.Class, handle handlerFunc) handlerFunc {
	return func(response http.ResponseWriter, request *http.Request, query *parameters) (err error) {
		// The context ends when the client leaves or the node stops. Neither is a fault of the disk.
		defer func(ctx context.Context) {
			if err != nil && ctx.Err() != nil {
				panic(http.ErrAbortHandler)
			}
		}(request.Context())
		task := s.history.GetScheduler().NewTask(class)
		defer task.ReleaseSlice()
		ctx, cancel := context.WithCancel(timeslice.WithTask(request.Context(), task))
		defer cancel()
		request = request.WithContext(ctx)
		defer s.watchToken(request, query.token).Stop()
		scheduled := &scheduledResponse{
			ResponseWriter: response, ctx: ctx, task: task, bodyBytes: s.responses.newLease(getConnection(request)),
		}
		defer scheduled.bodyBytes.releaseUnits()
		// A stream acquires its slices when it has records to read.
		if scheduled.isResumed = class != timeslice.Stream; scheduled.isResumed {
			if err := task.AcquireSlice(ctx); err != nil {
				return toStorageProblem(err)
			}
		}
		if err := handle(scheduled, request, query); err != nil {
			return err
		}
		return cmp.Or(scheduled.refusal, scheduled.interruption)
	}
}

// watchToken closes the connection if the token of request is revoked, expires or gets other read topics before the
// request ends, even during a blocked write. It returns the timer of the first check.
func (s *Server) watchToken(request *http.Request, original *token) *time.Timer {
	return time.AfterFunc(reloadInterval, func() {
		if request.Context().Err() != nil {
			return
		}
		current, err := s.tokens.authorizeRequest(request, roleReadTopics)
		if err == nil && slices.Equal(current.ReadTopics, original.ReadTopics) {
			s.watchToken(request, original)
		} else {
			getConnection(request).Close()
		}
	})
}

// scheduledResponse releases the task's slice for each write, so that a slow client holds none.
type scheduledResponse struct {
	http.ResponseWriter
	ctx  context.Context
	task *timeslice.Task
	// isResumed is true if more of the response is computed after a write.
	isResumed bool
	// bodyBytes covers a large body that was computed whole.
	bodyBytes *lease
	// refusal is not nil if that body is discarded. Nothing was written then.
	refusal error
	// interruption is not nil if ctx has ended between two writes. The body may then be truncated.
	interruption error
}

func (r *scheduledResponse) WriteHeader(status int) {
	size, err := strconv.ParseInt(r.Header().Get("Content-Length"), 10, 64)
	if r.isResumed = r.isResumed && err != nil; size > writeThreshold {
		r.refusal = r.bodyBytes.acquireUnits(r.ctx, size)
	}
	if r.refusal == nil {
		_ = extendWriteDeadline(r.ResponseWriter, 0) // The read may have outlasted WriteTimeout. Only a closed connection fails.
		r.ResponseWriter.WriteHeader(status)
	}
}

func (r *scheduledResponse) Write(data []byte) (int, error) {
	if r.refusal != nil {
		return 0, r.refusal
	}
	r.task.AddCost(writeCost)
	r.task.ReleaseSlice()
	size, err := r.ResponseWriter.Write(data)
	return size, r.resumeTask(err)
}

// FlushError serves http.ResponseController.
func (r *scheduledResponse) FlushError() error {
	r.task.ReleaseSlice()
	return r.resumeTask(http.NewResponseController(r.ResponseWriter).Flush())
}

// resumeTask follows a write that has returned writeError.
func (r *scheduledResponse) resumeTask(writeError error) error {
	if writeError != nil || !r.isResumed {
		return writeError
	}
	r.interruption = r.task.AcquireSlice(r.ctx)
	return r.interruption
}

// Unwrap serves http.ResponseController.
func (r *scheduledResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }
