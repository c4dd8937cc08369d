package broadcast

import (
	"encoding/binary"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// fence keeps two live processes with this member's key from superseding each other's opening entries.
// It serves liveness only: no safety property depends on it.
type fence struct {
	// isOwner is true while the last delivered opening entry of this member is one that this engine signed.
	isOwner bool
	// wasSuperseded is true once another opening entry has followed one of this engine. Its ready entry
	// was signed after this engine's, which proves that a second process ran.
	wasSuperseded bool
	// reportCount is the number of peers that see two live processes with this member's key.
	reportCount int
}

// SetDuplicateKeyReportCount records how many peers see two live processes with this member's key.
// The count matters only while GetWindow has no incarnation.
func (e *Engine) SetDuplicateKeyReportCount(reportCount int) {
	e.sender.fence.reportCount = reportCount
}

// IsFenced reports whether this process signs no opening entry, because a live process with the same key may own the stream.
//
// Faulty peers cannot fence a member that runs one process: that takes f+1 reports. Two processes that both reach
// a quorum share an honest peer, so one report keeps a superseded process fenced until the other one ends.
func (e *Engine) IsFenced() bool {
	fence := &e.sender.fence
	isReported := fence.reportCount > e.roster.GetFaultBound() || fence.wasSuperseded && fence.reportCount > 0
	return isReported && !fence.isOwner && e.streams[e.self].head.Incarnation > 0
}

// generateOpeningNonce returns a nonce that starts with processID, by which recordOpening recognizes it.
func (e *Engine) generateOpeningNonce() evidence.Digest {
	nonce := e.generateNonce()
	binary.BigEndian.PutUint64(nonce[:], e.processID)
	return nonce
}

// recordOpening takes each link of this member, in chain order, once no other link can take its height.
func (f *fence) recordOpening(link *evidence.Link, processID uint64) {
	if opening := link.GetOpening(); opening != nil {
		isOwn := binary.BigEndian.Uint64(opening.Nonce[:]) == processID
		f.isOwner, f.wasSuperseded = isOwn, f.wasSuperseded || f.isOwner && !isOwn
	}
}
