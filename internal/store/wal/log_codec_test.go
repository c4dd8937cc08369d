package wal

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// Each write locks one link of every sender, locks the previous write's links again, and delivers those of the one before.
// Each chain starts with an opening entry.
func TestLogHoldsEachPayloadOnceAndForgetsDeliveredEntries(t *testing.T) {
	t.Parallel()
	const memberCount, writeCount, now = 7, 50, evidence.Time(1_800_000_000e9)
	group, heads, encoder := testroster.NewGroup(memberCount), make([]evidence.Head, memberCount), new(logEncoder)
	writes := make([]durable.Write, writeCount+2)
	for round := range writeCount {
		var subjects []evidence.Entry
		for sender, head := range heads {
			if round == 0 {
				subjects = append(subjects, group.SignOpening(sender, 1, head))
				continue
			}
			subjects = append(subjects, group.SignBatch(sender, head, now, evidence.Content{Body: fmt.Append(nil, round, sender)}))
		}
		writes[round+2].Deliveries = group.Deliver(heads, now, subjects...)
		for _, delivery := range writes[round+2].Deliveries {
			for offset := range 2 {
				lock := evidence.Delivery{Link: delivery.Link, Certificate: group.Certify(now+evidence.Time(offset), delivery.Ready)}
				writes[round+offset].Certified = append(writes[round+offset].Certified, lock)
			}
		}
	}
	var log []byte
	for index := range writeCount {
		var err error
		if log, err = encoder.appendWrites(log, writes[index:index+1]); err != nil {
			t.Fatal(err)
		}
	}
	for _, write := range writes[:writeCount] {
		for _, lock := range write.Certified {
			if lock.GetBatch() == nil {
				continue
			} else if count := bytes.Count(log, lock.GetBatch().Payload); count != 1 {
				t.Fatalf("log has %d copies of a payload, expected 1", count)
			}
		}
	}
	keyCount := 0
	for _, entries := range encoder.knownEntries.senders {
		keyCount += len(entries.batches) + len(entries.readies)
	}
	if expected := 4 * memberCount; keyCount != expected {
		t.Errorf("encoder has %d keys, expected the %d of the undelivered batches and ready entries", keyCount, expected)
	}
}
