// Package load generates open-loop load from a seed and summarizes its latency.
// It knows nothing of the system under test, which implements Target.
package load

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// The reference body sizes: uniform from minBodySize to maxSmallBodySize, and with
// largeBodyProbability log-uniform from there to maxLargeBodySize. The mean is 600 bytes.
const (
	minBodySize          = 25
	maxSmallBodySize     = 500
	maxLargeBodySize     = 64 << 10
	largeBodyProbability = 0.026
)

// Shape is one component of the load. A schedule superposes its shapes.
type Shape struct {
	// From and To bound the arrivals, relative to the start of the load.
	From, To time.Duration
	// Rate is the mean number of bulletins a second. Requests are Poisson arrivals.
	Rate float64
	// Burst is the number of bulletins that the busiest sender publishes at From.
	Burst int
	// BatchSize is the number of bulletins in a request; 0 means 1.
	BatchSize int
	// BodySize is the size of every body; 0 means the reference distribution.
	BodySize int
}

// Request publishes the bulletins with ids FirstID to FirstID+Count-1.
type Request struct {
	// Scheduled is when the request is due, relative to the start of the load.
	Scheduled time.Duration
	FirstID   uint64
	Count     int
	// ShapeIndex and BodySize come from the request's Shape.
	ShapeIndex, BodySize int
	// senderDraw is uniform in [0, 1), and 0 selects the busiest sender.
	senderDraw float64
}

// BuildSchedule returns the requests of shapes in ascending order of Scheduled. Ids are consecutive from 1.
func BuildSchedule(seed uint64, shapes []Shape) []Request {
	var requests []Request
	for shapeIndex, shape := range shapes {
		random := rand.New(rand.NewPCG(seed, uint64(shapeIndex)))
		batchSize := max(shape.BatchSize, 1)
		request := Request{Scheduled: shape.From, ShapeIndex: shapeIndex, BodySize: shape.BodySize}
		for remaining := shape.Burst; remaining > 0; remaining -= batchSize {
			request.Count = min(remaining, batchSize)
			requests = append(requests, request)
		}
		for shape.Rate > 0 {
			request.Scheduled += time.Duration(random.ExpFloat64() * float64(batchSize) / shape.Rate * float64(time.Second))
			if request.Scheduled >= shape.To {
				break
			}
			request.Count, request.senderDraw = batchSize, random.Float64()
			requests = append(requests, request)
		}
	}
	slices.SortStableFunc(requests, func(a, b Request) int { return cmp.Compare(a.Scheduled, b.Scheduled) })
	nextID := uint64(1)
	for index := range requests {
		requests[index].FirstID = nextID
		nextID += uint64(requests[index].Count)
	}
	return requests
}

// AppendBody appends the incompressible body of the bulletin with id. If size is 0,
// the size is drawn from the reference distribution.
func AppendBody(buffer []byte, seed, id uint64, size int) []byte {
	source := rand.NewPCG(^seed, id*0x9e3779b97f4a7c15)
	if size == 0 {
		size = drawBodySize(rand.New(source))
	}
	end := len(buffer) + size
	for buffer = slices.Grow(buffer, size+8); len(buffer) < end; {
		buffer = binary.LittleEndian.AppendUint64(buffer, source.Uint64())
	}
	return buffer[:end]
}

func drawBodySize(random *rand.Rand) int {
	if random.Float64() >= largeBodyProbability {
		return minBodySize + random.IntN(maxSmallBodySize-minBodySize+1)
	}
	return int(maxSmallBodySize * math.Pow(float64(maxLargeBodySize)/maxSmallBodySize, random.Float64()))
}
