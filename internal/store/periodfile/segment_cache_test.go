package periodfile

import "testing"

func TestAllDirectoriesShareOneBoundedCache(t *testing.T) {
	directories, segments := make([]*Directory, 3*maxCachedSegmentCount), map[*Directory]*Segment{}
	for index := range directories {
		directories[index] = &Directory{}
		segments[directories[index]] = &Segment{Span: Span{End: 1}}
		directories[index].cacheSegment(segments[directories[index]])
	}
	directories[len(directories)-1].clearCache()
	cachedCount := 0
	for index, directory := range directories {
		if cached := directory.findCachedSegment(0); cached == segments[directory] {
			cachedCount++
		} else if cached != nil {
			t.Errorf("directory %d gets the segment of another", index)
		}
	}
	if expected := maxCachedSegmentCount - 1; cachedCount != expected {
		t.Errorf("%d segments are cached, expected %d", cachedCount, expected)
	}
}
