package evidence_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/jsonline"
)

func TestRecordJSON(t *testing.T) {
	record := evidence.Record{
		Sender: "node-7", Sequence: 42, Content: evidence.Content{ID: "halt-8841", Topic: "halt", Body: []byte("XYZ halted")},
		Interval: evidence.Interval{Earliest: startTime + 1_200_000, Latest: startTime + 4_900_000},
	}
	expected := `{"sender":"node-7","sequence":42,"id":"halt-8841","topic":"halt","body":"XYZ halted",` +
		`"interval":{"earliest":"2027-01-06T14:30:00.001200000Z","latest":"2027-01-06T14:30:00.004900000Z"},` +
		`"digest":"` + strings.Repeat("0", 64) + `"}`
	if actual := requireValue(json.Marshal(record)); string(actual) != expected {
		t.Errorf("JSON is %s, expected %s", actual, expected)
	}
	var decoded evidence.Record
	if err := json.Unmarshal([]byte(`{"cursor":"abc",`+expected[1:]), &decoded); err != nil ||
		!decoded.Equal(&record.Content) || decoded.Interval != record.Interval {
		t.Errorf("record with a cursor decodes as %+v with error %v, expected %+v", decoded, err, record)
	}
}

func TestRecordJSONRejectsAnAmbiguousBody(t *testing.T) {
	for document, expected := range map[string]string{
		`{}`:                           "body is missing",
		`{"body":"","body_base64":""}`: "both set",
		`{"body":"a","body":"b"}`:      "duplicate",
		`{"body_base64":"QQ"}`:         "is not base64",
		`{"body_base64":"QQ==\n"}`:     "is not base64",
		`{"body_base64":"__8="}`:       "is not base64",
	} {
		checkErrorContains(t, new(evidence.Record).UnmarshalJSON([]byte(document)), expected)
	}
}

// FuzzRecordJSON compares the handwritten encoder with the reflective one, and with the decoder.
func FuzzRecordJSON(f *testing.F) {
	f.Add("", "", []byte{}, uint64(0))
	f.Add("a\"\\\x00<\u2028", "😀", []byte("\x7f\r\n\u00e9"), uint64(evidence.MaxSequence))
	f.Add("id", "name", []byte{0xed, 0xa0, 0x80}, uint64(1))
	for size := range 100 { // covers the boundaries of the vector encoder
		f.Add("id", "", bytes.Repeat([]byte{0xfb, 0xff, byte(size), 0x3e}, size)[:size], uint64(1))
	}
	f.Fuzz(func(t *testing.T, label, headerName string, body []byte, sequence uint64) {
		_ = new(evidence.Record).UnmarshalJSON(body)
		record := evidence.Record{Sender: "node-0", Sequence: sequence, Content: evidence.Content{ID: label, Topic: label, Body: body}}
		if headerName != "" {
			record.Headers = map[string]string{headerName: label, "m": ""}
			record.Refs = []evidence.Ref{{Sender: "a", Sequence: sequence}, {Sender: "b", Sequence: 1}}
		}
		if record.Validate() != nil {
			return
		}
		encoded := requireValue(record.MarshalJSON())
		expected := bytes.TrimSpace(requireValue(jsonline.Marshal(evidence.NewRecordJSON(&record))))
		if !bytes.Equal(encoded, expected) {
			t.Errorf("JSON is %s, expected %s", encoded, expected)
		}
		var decoded evidence.Record
		if err := decoded.UnmarshalJSON(encoded); err != nil ||
			decoded.ComputeDigest(evidence.Digest{}) != record.ComputeDigest(evidence.Digest{}) {
			t.Errorf("%s decodes as %+v with error %v", encoded, decoded, err)
		}
	})
}

func BenchmarkAppendJSONMembers(b *testing.B) {
	record := evidence.Record{
		Sender: "node-7", Sequence: 42,
		Content:  evidence.Content{ID: "halt-8841", Topic: "halt", Body: bytes.Repeat([]byte("XYZ halted"), 30)},
		Interval: evidence.Interval{Earliest: startTime + 1_200_000, Latest: startTime + 4_900_000},
	}
	var buffer []byte
	b.ReportAllocs()
	for b.Loop() {
		buffer = record.AppendJSONMembers(buffer[:0])
	}
}
