package faultnode

import (
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/counter"
)

// Counter is the raw counter with an adjustable rate. It never decreases.
type Counter struct {
	counter.Counter
	mutex sync.RWMutex
	// The value is baseValue + rate * (raw - baseRaw).
	baseValue, baseRaw time.Duration
	rate               float64
}

// NewCounter returns a counter with rate 1.
func NewCounter() *Counter { return &Counter{Counter: counter.NewRaw(), rate: 1} }

// Read implements counter.Counter.
func (c *Counter) Read() time.Duration {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.computeValue(c.Counter.Read())
}

// SetRate sets the counter's advance for each unit of true time, from now on.
func (c *Counter) SetRate(rate float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	raw := c.Counter.Read()
	c.baseValue, c.baseRaw, c.rate = c.computeValue(raw), raw, rate
}

func (c *Counter) computeValue(raw time.Duration) time.Duration {
	return c.baseValue + time.Duration(float64(raw-c.baseRaw)*c.rate)
}
