package observer

import (
	"math"
	"math/rand/v2"
	"sync"
)

// sampleList holds the items from which a probe draws. It is safe for concurrent use.
type sampleList[T any] struct {
	mutex sync.Mutex
	items []T
}

func (l *sampleList[T]) addItem(item T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.items = append(l.items, item)
}

func (l *sampleList[T]) drawItem(random *rand.Rand) (item T, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.items) == 0 {
		return item, false
	}
	return l.items[drawRecentIndex(random, len(l.items))], true
}

// drawRecentIndex returns an index below count whose distance from count is log-uniform.
func drawRecentIndex(random *rand.Rand, count int) int {
	return max(0, count-int(math.Pow(float64(count+1), random.Float64())))
}
