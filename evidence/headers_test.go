package evidence

import (
	"bytes"
	"maps"
	"strconv"
	"testing"

	"pgregory.net/rapid"
)

func TestPackedHeadersGiveTheSameResults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawHeaders := rapid.MapOfN(rapid.StringN(1, 2, -1), rapid.StringN(0, 2, -1), 0, 5)
		plain, other := Record{Content: Content{Headers: drawHeaders.Draw(t, "headers")}}, Content{Headers: drawHeaders.Draw(t, "other")}
		packed := plain
		packed.PackHeaders()
		if packed.Validate() != nil || !packed.Equal(&plain.Content) || packed.Equal(&other) != plain.Equal(&other) ||
			packed.ComputeDigest(Digest{}) != plain.ComputeDigest(Digest{}) ||
			!bytes.Equal(packed.AppendJSONMembers(nil), plain.AppendJSONMembers(nil)) ||
			!maps.Equal(NewRecordJSON(&packed).Headers, plain.Headers) {
			t.Fatalf("packed record is %s, expected it to equal %s", packed.AppendJSONMembers(nil), plain.AppendJSONMembers(nil))
		}
		err := ScanPayload(AppendBulletin(nil, &Bulletin{Content: packed.Content}), func(_ int, scanned Bulletin) bool {
			if !maps.Equal(scanned.Headers, plain.Headers) {
				t.Errorf("scanned headers are %q, expected %q", scanned.Headers, plain.Headers)
			}
			return true
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}

func TestPayloadSummaryAllocatesNothingForEachHeader(t *testing.T) {
	const headerCount, maxAllocationCount = 1000, 20
	bulletin := Bulletin{Content: Content{Headers: map[string]string{}}}
	for index := range headerCount {
		bulletin.Headers[strconv.Itoa(index)] = "v"
	}
	payload := AppendBulletin(nil, &bulletin)
	allocationCount := testing.AllocsPerRun(10, func() {
		if _, err := SummarizePayload(payload); err != nil {
			t.Error(err)
		}
	})
	if allocationCount > maxAllocationCount {
		t.Errorf("SummarizePayload allocates %.0f times, expected at most %d", allocationCount, maxAllocationCount)
	}
}
