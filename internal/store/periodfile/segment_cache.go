package periodfile

import (
	"slices"
	"sync"
)

// maxCachedSegmentCount bounds the memory of decoded segments, which have about 1 MiB each.
const maxCachedSegmentCount = 8

type cachedSegment struct {
	*Segment
	directory *Directory
}

// segmentCache belongs to the process, so that its size does not depend on the number of epochs.
var segmentCache struct {
	mutex sync.Mutex
	// segments are the recently read ones, the latest first.
	segments []cachedSegment
}

func (d *Directory) cacheSegment(segment *Segment) {
	segmentCache.mutex.Lock()
	defer segmentCache.mutex.Unlock()
	kept := segmentCache.segments[:min(len(segmentCache.segments), maxCachedSegmentCount-1)]
	segmentCache.segments = slices.Insert(kept, 0, cachedSegment{Segment: segment, directory: d})
}

func (d *Directory) findCachedSegment(ordinal uint64) *Segment {
	segmentCache.mutex.Lock()
	defer segmentCache.mutex.Unlock()
	segments := segmentCache.segments
	index := slices.IndexFunc(segments, func(cached cachedSegment) bool { return cached.directory == d && cached.Contains(ordinal) })
	if index < 0 {
		return nil
	}
	found := segments[index]
	copy(segments[1:], segments[:index])
	segments[0] = found
	return found.Segment
}

// findCachedFile returns a segment with the index of the file that has ordinal, or nil.
func (d *Directory) findCachedFile(ordinal uint64) *Segment {
	segmentCache.mutex.Lock()
	defer segmentCache.mutex.Unlock()
	for _, cached := range segmentCache.segments {
		if cached.directory == d && cached.index != nil && cached.File.Contains(ordinal) {
			return cached.Segment
		}
	}
	return nil
}

func (d *Directory) clearCache() {
	segmentCache.mutex.Lock()
	defer segmentCache.mutex.Unlock()
	segmentCache.segments = slices.DeleteFunc(segmentCache.segments, func(cached cachedSegment) bool { return cached.directory == d })
}
