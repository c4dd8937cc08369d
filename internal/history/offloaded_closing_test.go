package history

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testheap"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

const windowBatchCount = 7

func buildBody(sender int) []byte { return bytes.Repeat([]byte{byte(sender)}, evidence.MaxBodySize) }

// offloadWindows returns a window of locks of each sender but the first, and advances heads.
func offloadWindows(group *testroster.Group, target *store.Store, heads []evidence.Head) (locks []evidence.Delivery) {
	for sender := 1; sender < len(heads); sender++ {
		for index := range windowBatchCount + 1 {
			stamp := now + evidence.Time(index)
			var subject evidence.Entry = group.SignOpening(sender, 1, evidence.Head{})
			if index > 0 {
				subject = group.SignBatch(sender, heads[sender], stamp, evidence.Content{Body: buildBody(sender)})
			}
			lock := evidence.Delivery{Link: group.SignLink(heads[sender], subject, group.Certify(stamp, subject))}
			if heads[sender] = lock.GetHead(); index == windowBatchCount && group.IsTwoPhase() {
				lock.Certificate = group.Certify(stamp, lock.Ready)
			}
			target.WaitForScratchWrites()
			locks = append(locks, target.GetOffloadPool().OffloadLink(lock))
		}
	}
	return locks
}

// The closing has a window of locks of every other sender, whose stamps overlap, so they are delivered in one write.
// The test is not parallel, since it measures the process's memory.
func TestClosingOfFullWindowsTakesLittleMemory(t *testing.T) {
	const memberCount, maxPeakSize = 61, 64 << 20
	for _, group := range []*testroster.Group{testroster.NewGroup(memberCount), testroster.NewThreePhaseGroup(memberCount)} {
		t.Run(fmt.Sprint("two phases ", group.IsTwoPhase()), func(t *testing.T) {
			epoch := testroster.Epoch{Group: group, File: group.NewRosterFile()}
			opened := requireValue(Open(store.Options{Directory: t.TempDir()}, "node-0", epoch.File))
			defer opened.Close()
			part, heads, initialSize := opened.GetLastPart(), epoch.GetStartHeads(), testheap.MeasureSize()
			locks := offloadWindows(group, part.Store, heads)
			peakSize := testheap.MeasurePeakSize(func() {
				adopted := epoch.Adopt(epoch.NewSuccessor(nil, nil), heads, now).File
				if err := errors.Join(part.StorePreparedLinks(locks), opened.AddEpochs(adopted)); err != nil {
					t.Fatal(err)
				}
				requireValue(part.DeliverStoredLinks())
			}) - initialSize
			if t.Logf("the peak is %d MiB", peakSize>>20); peakSize > maxPeakSize {
				t.Errorf("the peak is %d bytes, expected at most %d", peakSize, maxPeakSize)
			}
			for sender := 1; sender < memberCount; sender++ {
				if record := requireValue(part.Store.GetRecord(sender, windowBatchCount)); !bytes.Equal(record.Body, buildBody(sender)) {
					t.Errorf("the last bulletin of sender %d has another body", sender)
				}
			}
		})
	}
}
