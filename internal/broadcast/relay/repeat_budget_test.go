package relay

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

// The voters lack the parent of a whole block of batches for a second, as after a change of relay.
func TestCertificateOfTheFirstRejectedBatchExemptsItsDescendantsFromTheRepeatBudget(t *testing.T) {
	const batchCount, bodySize = 12, 64 << 10
	r := startRelay(t, 4)
	r.pacer.byteLimit = 2 * batchCount * bodySize
	batches := r.buildBatches(roletest.Sender, batchCount, bodySize)
	r.submit(batches...)
	roletest.RequireEqual(t, "entry count of the first block", len(r.rejectBlocks(time.Second)[0].Proposed), batchCount)
	r.runFor(r.Limits.BlockLifetime)
	r.submit(batches[0])
	roletest.RequireElements(t, "entries of the retry", listEntries(r.drainBlocks()...), batches[0])
	r.submit(batches[1:]...)
	roletest.RequireElements(t, "entries after its certificate", listEntries(r.drainBlocks()...), batches[1:]...)
}
