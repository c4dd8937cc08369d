package history

import "sync"

// Recorder collects observations from concurrent clients. The zero value is ready for use.
type Recorder struct {
	mutex    sync.Mutex
	fragment History
}

// Record calls update with exclusive access to the current fragment.
func (r *Recorder) Record(update func(*History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.fragment)
}

// TakeFragment returns the observations since the last call. Frequent calls keep the
// lists short, so that growing one never delays a client.
func (r *Recorder) TakeFragment() *History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fragment := r.fragment
	r.fragment = History{}
	return &fragment
}
