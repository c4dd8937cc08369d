// Package jsonlimittest measures the memory that a parser takes for malformed JSON.
package jsonlimittest

import (
	"fmt"
	"runtime"
	"testing"
)

// BuildLargeObject returns an object of a few megabytes with short, distinct names.
func BuildLargeObject() string {
	text := []byte("{")
	for index := range 300_000 {
		text = fmt.Appendf(text, `"%x":0,`, index)
	}
	return string(text) + `"":0}`
}

// RequireCheapRefusal fails the test unless parse refuses document with allocations of a small multiple of its size.
// It counts those of the whole process, so the test must not be parallel.
func RequireCheapRefusal(t *testing.T, document string, parse func(data []byte) error) {
	t.Helper()
	const maxSizeFactor = 12
	var before, after runtime.MemStats
	data := []byte(document)
	runtime.ReadMemStats(&before)
	err := parse(data)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; err == nil || allocatedBytes > maxSizeFactor*uint64(len(data)) {
		t.Errorf("%.60s: parsing %d bytes allocates %d with the error %.200v, expected an error and at most %d times the size",
			document, len(data), allocatedBytes, err, maxSizeFactor)
	}
}
