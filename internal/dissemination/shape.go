package dissemination

import "math"

// maxFanout is the number of copies above which one more hop costs less than the copies.
const maxFanout = 22

// Shape is that of a balanced tree over the other members: Fanout^Depth >= memberCount-1.
type Shape struct {
	Depth, Fanout int
}

// ComputeShape returns the least deep shape: one level up to 23 members, two up to 485, and three beyond.
func ComputeShape(memberCount int) Shape {
	const roundingMargin = 1e-9
	for depth := 1; ; depth++ {
		fanout := int(math.Ceil(math.Pow(float64(memberCount-1), 1/float64(depth)) - roundingMargin))
		if fanout <= maxFanout {
			return Shape{Depth: depth, Fanout: fanout}
		}
	}
}

// getMaxChildCount leaves room for all members below the honest forwarders.
func (s Shape) getMaxChildCount() int { return 2 * s.Fanout }
