//go:build !race

package sim

import (
	"fmt"
	"runtime"
	"syscall"
	"testing"

	filesystem "github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/offload"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testheap"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Each faulty sender leaves its largest chain unconfirmed. The node can create no scratch file, and completes no write.
// TestUnconfirmedLinksOfALargeGroupFitTheMemoryLimit is the control with a working disk.
func TestLocksFitTheMemoryLimitWhileTheDiskIsFull(t *testing.T) {
	const memberCount, faultyCount, maxSize = 301, 64, 256 << 20
	node, attemptCount := &storedNode{certificateNode: newCertificateNode(t, memberCount)}, 0
	node.pool = offload.NewPool(node.Roster, testedMember, func() (filesystem.File, error) {
		attemptCount++
		return nil, syscall.ENOSPC
	})
	defer node.pool.Close()
	initialSize, nonce := testheap.MeasureSize(), node.restart()
	for _, peer := range node.ranking {
		node.answer(peer, nonce, wire.Summary{})
	}
	lockCount := 0
	for _, sender := range node.ranking[:faultyCount] {
		node.engine.Step(node.readNow(), otherMember, &wire.Supply{Locks: node.signLargestChain(sender)})
		node.engine.TakeOutput()
		lockCount += node.engine.GetStreamStatus(sender).LockCount
	}
	size := testheap.MeasureSize() - initialSize
	if runtime.KeepAlive(node); attemptCount == 0 {
		t.Fatalf("%d locks cause no attempt to create a scratch file, expected one", lockCount)
	}
	var violation error
	if size > maxSize {
		violation = fmt.Errorf("the node retains %d MiB for %d locks, expected at most %d MiB", size>>20, lockCount, maxSize>>20)
	}
	knownbug.ExpectFailure(t, "K25", violation)
}
