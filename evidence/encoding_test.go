package evidence_test

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// fuzzEncoding checks that read never panics, and that each value has only one encoding.
func fuzzEncoding[T any](f *testing.F, read func(*codec.Reader) T, appendValue func([]byte, T) []byte, seeds ...T) {
	f.Helper()
	for _, seed := range seeds {
		data := appendValue(nil, seed)
		reader := codec.NewReader(data)
		read(reader)
		requireSuccess(reader.Finish())
		f.Add(data)
		f.Add(data[:len(data)/2])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := codec.NewReader(data)
		if value := read(reader); reader.Finish() == nil && !bytes.Equal(appendValue(nil, value), data) {
			t.Errorf("%x is a second encoding of %+v", data, value)
		}
	})
}

func FuzzReadEntry(f *testing.F) {
	h := newSampleHistory()
	link := h.getChain(0, 1)[0]
	fuzzEncoding(f, h.ReadEntry, evidence.AppendEntry, h.deliveries[0].Subject, link.Subject,
		evidence.Entry(link.Ready), evidence.Entry(link.GetBatch().StripPayload()))
}

func FuzzReadTwoPhaseEntry(f *testing.F) {
	h := newTwoPhaseHistory()
	fuzzEncoding(f, h.ReadEntry, evidence.AppendEntry,
		evidence.Entry(h.deliveries[0].Ready), evidence.Entry(h.signTimedBatch(h.now)))
}

func FuzzReadCertificate(f *testing.F) {
	h := deliverWithRejection()
	fuzzEncoding(f, h.ReadCertificate, evidence.AppendCertificate, h.deliveries[0].Echo, h.getChain(3, 1)[0].Echo)
}

func FuzzReadDeliveries(f *testing.F) {
	h := newSampleHistory()
	f.Add(evidence.AppendDeliveries(nil, h.getChain(1, 2)))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := codec.NewReader(data)
		deliveries := h.ReadDeliveries(reader, 8)
		if reader.Finish() != nil {
			return
		}
		for _, delivery := range deliveries {
			if delivery.Extends(delivery.GetHead()) || !h.Certifies(delivery.Echo, delivery.Ready.Subject) {
				t.Errorf("link %+v extends itself or is not certified", delivery.Link)
			}
		}
	})
}

func FuzzScanPayload(f *testing.F) {
	f.Add(newSampleHistory().getChain(0, 1)[0].GetBatch().Payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		if _, err := evidence.SummarizePayload(payload); err != nil {
			return
		}
		var encoded []byte
		requireSuccess(evidence.ScanPayload(payload, func(_ int, bulletin evidence.Bulletin) bool {
			encoded = evidence.AppendBulletin(encoded, &bulletin)
			return true
		}))
		if !bytes.Equal(encoded, payload) {
			t.Errorf("%x is a second encoding of the payload %x", payload, encoded)
		}
	})
}

func FuzzTimeText(f *testing.F) {
	for _, seed := range []int64{0, -1, math.MinInt64, math.MaxInt64, int64(startTime) + 1_200_000} {
		f.Add(seed, "2027-01-06T14:30:00,001200000Z")
	}
	f.Add(int64(1), "2262-04-11T23:47:16.854775808Z")
	f.Add(int64(1), "2016-12-31T23:59:60.000000000Z")
	f.Fuzz(func(t *testing.T, nanoseconds int64, text string) {
		var parsed evidence.Time
		original := evidence.Time(nanoseconds)
		formatted := requireValue(original.MarshalText())
		if err := parsed.UnmarshalText(formatted); err != nil || parsed != original ||
			string(formatted) != original.ToTime().Format("2006-01-02T15:04:05.000000000Z") {
			t.Errorf("time %d has the text %s, which parses as %d with error %v", original, formatted, parsed, err)
		}
		if parsed.UnmarshalText([]byte(text)) == nil && parsed.String() != text {
			t.Errorf("%q is a second text of %s", text, parsed)
		}
	})
}

func TestReadCertificateRejectsMalformedInput(t *testing.T) {
	h := newHistory(4)
	for expected, edit := range map[string]func(*evidence.Certificate){
		"has 2 votes, quorum is 3": func(c *evidence.Certificate) { c.Votes = c.Votes[:2] },
		"voter 0 follows voter 0":  func(c *evidence.Certificate) { c.Votes[1] = c.Votes[0] },
		"voter 1 follows voter 3":  func(c *evidence.Certificate) { c.Votes[0].Voter = 3 },
		"member index is 4":        func(c *evidence.Certificate) { c.Votes[2].Voter = 4 },
		"interval is inverted":     func(c *evidence.Certificate) { c.Votes[0].Interval.Earliest = math.MaxInt64 },
		"ends with a zero byte":    func(c *evidence.Certificate) { c.Votes[0].Rejected = []byte{1, 0} },
		"is longer than 128 bytes": func(c *evidence.Certificate) { c.Votes[0].Reject(evidence.MaxBlockEntryCount) },
		"has no entry":             func(c *evidence.Certificate) { c.Entries = nil },
		"has one entry twice":      func(c *evidence.Certificate) { c.Entries = append(c.Entries, c.Entries[0]) },
		"entry count is 1025":      func(c *evidence.Certificate) { c.Entries = make([]evidence.Digest, 1025) },
	} {
		certificate := h.Certify(h.now, h.deliveries[0].Subject)
		edit(certificate)
		reader := codec.NewReader(evidence.AppendCertificate(nil, certificate))
		h.ReadCertificate(reader)
		checkErrorContains(t, reader.Finish(), expected)
	}
}

func TestRelabeledVotesFailTheSignatureCheck(t *testing.T) {
	h := newHistory(7)
	certificate := h.Certify(h.now, h.deliveries[0].Subject)
	for index := range certificate.Votes {
		certificate.Votes[index].Voter++
	}
	reader := codec.NewReader(evidence.AppendCertificate(nil, certificate))
	checks := h.AppendCertificateChecks(nil, h.ReadCertificate(reader))
	if reader.Finish() != nil || len(checks) != len(certificate.Votes) || h.VerifySignatures(checks) ||
		slices.ContainsFunc(checks, h.VerifySignature) {
		t.Errorf("parse error is %v, expected none, and %d checks that all fail", reader.Err(), len(certificate.Votes))
	}
}

func TestReadEntryRejectsMalformedBatches(t *testing.T) {
	h := newHistory(4)
	for expected, edit := range map[string]func(*evidence.Batch){
		"incarnation is 0":                   func(b *evidence.Batch) { b.Incarnation = 0 },
		"first sequence is 0":                func(b *evidence.Batch) { b.FirstSequence = 0 },
		"first sequence is 9007199254740992": func(b *evidence.Batch) { b.FirstSequence = evidence.MaxSequence + 1 },
		"batch has count 0":                  func(b *evidence.Batch) { b.Count = 0 },
		"and size 294913":                    func(b *evidence.Batch) { b.Size = evidence.MaxPayloadSize + 1 },
		"payload has 1 bytes":                func(b *evidence.Batch) { b.Payload = b.Payload[:1] },
	} {
		batch := h.signBatch(0, newTextContent("halt"))
		edit(batch)
		reader := codec.NewReader(evidence.AppendEntry(nil, batch))
		h.ReadEntry(reader)
		checkErrorContains(t, reader.Finish(), expected)
	}
}

func TestBatchRejectsItsLastBulletinRepeated(t *testing.T) {
	h := newHistory(4)
	batch := h.signBatch(0, newTextContent("a"), newTextContent("b"), newTextContent("c"))
	forged := *batch
	forged.Payload = slices.Concat(batch.Payload, batch.Payload[2*len(batch.Payload)/3:])
	checkErrorContains(t, forged.CheckPayload(), "batch signs")
	if summary := requireValue(evidence.SummarizePayload(forged.Payload)); summary.Root == batch.Root || batch.CheckPayload() != nil {
		t.Error("the forged payload has the real root, or the real payload is rejected")
	}
}

func TestContentLimits(t *testing.T) {
	largest := evidence.Content{
		ID: strings.Repeat("i", evidence.MaxLabelSize), Topic: strings.Repeat("t", evidence.MaxLabelSize), Headers: map[string]string{},
		Refs: slices.Repeat([]evidence.Ref{{Sender: strings.Repeat("s", 63), Sequence: evidence.MaxSequence}}, evidence.MaxRefCount),
		Body: make([]byte, evidence.MaxBodySize),
	}
	// Short names give the most length prefixes.
	for index := range evidence.MaxHeadersSize / 2 {
		largest.Headers[string([]byte{byte(index / 128), byte(index % 128)})] = ""
	}
	if _, err := evidence.SummarizePayload(evidence.AppendBulletin(nil, &evidence.Bulletin{Content: largest})); err != nil {
		t.Errorf("the largest bulletin does not fit a payload: %v", err)
	}
	for expected, content := range map[string]evidence.Content{
		"body has 262145 bytes":   {Body: append(largest.Body, 0)},
		"id has 129 bytes":        {ID: largest.ID + "i"},
		`topic "\xff" is not`:     {Topic: "\xff"},
		"names must not be empty": {Headers: map[string]string{"": "value"}},
		"headers has 4097 bytes":  {Headers: map[string]string{"n": strings.Repeat("v", evidence.MaxHeadersSize)}},
		"refs has 17 items":       {Refs: append(largest.Refs, largest.Refs[0])},
		"refs[0].sender":          {Refs: []evidence.Ref{{Sender: "Node 1", Sequence: 1}}},
		"refs[0].sequence is 0":   {Refs: []evidence.Ref{{Sender: "node-1"}}},
	} {
		checkErrorContains(t, content.Validate(), expected)
	}
}
