package api

import (
	"context"
	"encoding/binary"
	"errors"
	"net/http"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// frameWriter writes the frames of one request for links.
type frameWriter struct {
	response http.ResponseWriter
	store    *store.Store
	// heights has, by sender, that of the last link that was written.
	heights []uint64
	// frameBytes covers a frame above writeThreshold until it is written.
	frameBytes *lease
}

// readLinks returns those of the next frame. While frameLimits is exhausted, that has at most writeThreshold bytes,
// or is the shortest certified run. The error is a *client.Problem.
func (w *frameWriter) readLinks(ctx context.Context) ([]evidence.Delivery, error) {
	task := timeslice.GetTask(ctx)
	for maxSize := wire.MaxSupplyBytes; ; maxSize = writeThreshold {
		if err := task.AcquireSlice(ctx); err != nil {
			return nil, toStorageProblem(err)
		}
		links, err := w.store.ReadDeliveries(w.heights, maxSize)
		if err != nil {
			return nil, toStorageProblem(err)
		}
		size := min(int64(store.ComputeDeliveriesSize(links)), frameLimits.capacity)
		if size <= writeThreshold || w.frameBytes.tryToCover(size) {
			return links, nil
		} else if maxSize == writeThreshold { // The wait holds no links, so they are read again.
			task.ReleaseSlice()
			w.frameBytes.releaseUnits()
			if err := w.frameBytes.acquireUnits(ctx, size); err != nil {
				return nil, err
			}
		}
	}
}

// writeFrame writes: size u32 | a wire.Supply. It does not retain links during the write.
func (w *frameWriter) writeFrame(links []evidence.Delivery) error {
	const sizeLength = 4
	defer w.frameBytes.releaseUnits()
	for _, link := range links {
		w.heights[link.Ready.Sender] = link.Ready.Height
	}
	frame := make([]byte, sizeLength, sizeLength+store.ComputeDeliveriesSize(links))
	frame = wire.Append(frame, &wire.Supply{Purpose: wire.PurposeCatchUp, Deliveries: links})
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-sizeLength))
	w.response.Header()["Content-Type"] = binaryContentType
	deadlineError := extendWriteDeadline(w.response, 0)
	_, err := w.response.Write(frame)
	return errors.Join(deadlineError, err, http.NewResponseController(w.response).Flush())
}
