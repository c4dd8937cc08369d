package store

import (
	"bytes"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestLogHoldsEachPayloadOnceAndForgetsDeliveredEntries(t *testing.T) {
	t.Parallel()
	load, encoder := newReferenceLoad(), newLogEncoder(nil)
	var log []byte
	var delivered []*evidence.Batch
	for range 50 {
		write := load.generateWrite()
		log = encoder.appendWrites(log, []Write{write})
		for _, delivery := range write.Deliveries {
			if batch := delivery.GetBatch(); batch != nil {
				delivered = append(delivered, batch)
			}
		}
	}
	for _, batch := range delivered {
		if count := bytes.Count(log, batch.Payload); count != 1 {
			t.Fatalf("log has %d copies of a payload, expected 1", count)
		}
	}
	keyCount := 0
	for _, entries := range encoder.knownEntries.senders {
		keyCount += len(entries.batches) + len(entries.readies)
	}
	if expected := len(load.echoed) + 2*len(load.readied); len(delivered) == 0 || keyCount != expected {
		t.Errorf("encoder has %d keys after %d deliveries, expected the %d undelivered ones", keyCount, len(delivered), expected)
	}
}
