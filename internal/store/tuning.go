package store

// tuning holds the size thresholds of a store. Tests shrink them to reach
// rotations, merges and segment boundaries with little data.
type tuning struct {
	// A log file is preallocated to a size that grows from minLogSize to maxLogSize.
	minLogSize, maxLogSize int64
	// flushSize is how much of the archive is buffered, on average, before a background write.
	flushSize int
	// maxBufferSize is the buffer size at which Commit waits for that write. maxBufferSize > flushSize.
	maxBufferSize int
	segmentSize   int64
	// maxMemtableCount is the number of index entries in memory that triggers a checkpoint.
	maxMemtableCount int
	pageSize         int
	// roundLinkCount bounds the links that a read examines between two checks of its context.
	roundLinkCount int
	// A period file ends once it has periodFileSize bytes, and one directory has the files of periodGroupSize links.
	periodFileSize  int
	periodGroupSize uint64
	// minCutSize is the least size of the archive between two cuts while no links are removed. 0 disables those cuts.
	minCutSize int64
}

var defaultTuning = tuning{
	minLogSize:       64 << 10,
	maxLogSize:       16 << 20,
	flushSize:        256 << 10,
	maxBufferSize:    16 << 20,
	segmentSize:      64 << 30,
	maxMemtableCount: 128 << 10,
	pageSize:         1000,
	roundLinkCount:   256,
	periodFileSize:   64 << 20,
	periodGroupSize:  1 << 24,
	minCutSize:       256 << 20,
}

// computeTuning starts the log large enough that the first seconds at peak load need no checkpoint.
// Groups too large for that, when all their nodes start on one disk, keep the small default.
func computeTuning(memberCount int) tuning {
	const maxMemberCount = 128
	computed := defaultTuning
	if memberCount <= maxMemberCount {
		computed.minLogSize = 4 << 20
	}
	return computed
}
