package api

import (
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

var benchmarkBody = strings.Repeat("Zm9vYmFy", 75) // 600 bytes

// discardResponse is an http.ResponseWriter without a connection.
func BenchmarkParseContent(b *testing.B) {
	request := []byte(`{"id":"halt-8841","topic":"halt","body":"` + benchmarkBody + `"}`)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := ParseContent(request); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkEncodeStreamLine(b *testing.B) {
	records := []store.StoredRecord{{Record: evidence.Record{
		Sender: "node-7", Sequence: 42, Content: evidence.Content{ID: "halt-8841", Topic: "halt", Body: []byte(benchmarkBody)},
		Interval: evidence.Interval{Earliest: startTime + 1_234_567, Latest: startTime + 4_567_891},
	}}}
	writer := &streamWriter{}
	b.ReportAllocs()
	var buffer []byte
	for b.Loop() {
		buffer = writer.appendRecord(buffer[:0], &records[0])
	}
}
