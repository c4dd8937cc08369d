package evidence_test

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestEntriesWithEqualPrefixesAreComparedInFull(t *testing.T) {
	header := evidence.BlockHeader{Entries: []evidence.Digest{{31: 1}, {0: 1}, {31: 2}}}
	if !header.IsWellFormed() {
		t.Error("a header with distinct entries is malformed, expected it to be well formed")
	}
	if header.Entries = append(header.Entries, header.Entries[0]); header.IsWellFormed() {
		t.Error("a header with a repeated entry is well formed, expected it to be malformed")
	}
}
