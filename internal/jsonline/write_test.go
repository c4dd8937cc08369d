package jsonline

import (
	"strings"
	"testing"
)

func TestMarshalWriteEqualsMarshalAcrossItsWrites(t *testing.T) {
	var texts []string
	for length := range 500 {
		texts = append(texts, strings.Repeat("\u2028a\u0085", length))
	}
	expected, err := Marshal(texts)
	if err != nil {
		t.Fatal(err)
	}
	var actual strings.Builder
	if err := MarshalWrite(&actual, texts); err != nil || actual.String() != string(expected) {
		t.Errorf("MarshalWrite gives %d bytes and the error %v, expected the %d bytes of Marshal", actual.Len(), err, len(expected))
	}
}
