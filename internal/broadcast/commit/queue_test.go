package commit_test

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/commit"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

func TestActionWaitsForEveryEarlierChange(t *testing.T) {
	queue := commit.NewQueue()
	var order []int
	schedule := func(number int) { queue.RunAfterSync(func() { order = append(order, number) }) }
	schedule(1)
	queue.EditWrite(0).IsSnapshot = true
	schedule(2)
	roletest.RequireEqual(t, "HasWrite", queue.HasWrite(), true)
	roletest.RequireEqual(t, "IsSnapshot", queue.TakeWrite().IsSnapshot, true)
	schedule(3)
	roletest.RequireEqual(t, "HasWrite", queue.HasWrite(), false)
	queue.EditWrite(0)
	schedule(4)
	roletest.RequireElements(t, "actions before a sync", order, 1)
	roletest.RequireEqual(t, "IsSnapshot", queue.ConfirmSync().IsSnapshot, true)
	roletest.RequireElements(t, "actions after one sync", order, 1, 2, 3)
	queue.TakeWrite()
	queue.ConfirmSync()
	roletest.RequireElements(t, "actions after two syncs", order, 1, 2, 3, 4)
}

func TestUnsyncedBytesCountPayloadsActionsAndEachCertificateOncePerWrite(t *testing.T) {
	f := roletest.New(t, 61)
	certificate := f.Certify(f.GetTime(), f.BuildOpening(roletest.Sender, 1, nil))
	certificateSize, previous := int64(certificate.EstimateMemory()), int64(0)
	requireGrowth := func(minimum int64) {
		t.Helper()
		roletest.RequireBetween(t, "growth", f.Writes.GetUnsyncedBytes()-previous, minimum, minimum+1<<10)
		previous = f.Writes.GetUnsyncedBytes()
	}
	f.Writes.EditWrite(1<<20, certificate, nil)
	requireGrowth(1<<20 + certificateSize)
	f.Writes.EditWrite(0, certificate)
	requireGrowth(1)
	f.Writes.RunAfterSync(func() {})
	requireGrowth(1)
	f.Writes.TakeWrite()
	f.Writes.EditWrite(0, certificate)
	requireGrowth(certificateSize)
	f.Writes.ConfirmSync()
	f.SyncWrite()
	roletest.RequireEqual(t, "unsynced bytes", f.Writes.GetUnsyncedBytes(), 0)
}

func TestSecondWriteInProgressPanics(t *testing.T) {
	queue := commit.NewQueue()
	queue.EditWrite(0)
	queue.TakeWrite()
	defer func() { roletest.RequireEqual(t, "panic", recover() != nil, true) }()
	queue.TakeWrite()
}
