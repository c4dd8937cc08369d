package wire_test

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const testTime evidence.Time = 2e18

// fixture is a group of four in which member 0 has delivered an opening entry and a batch.
type fixture struct {
	*testroster.Group
	opening, delivery evidence.Delivery
	batch             *evidence.Batch
}

func newFixture() *fixture {
	f := &fixture{Group: testroster.NewGroup(4)}
	heads := make([]evidence.Head, f.GetMemberCount())
	f.opening = f.Deliver(heads, testTime, f.SignOpening(0, 1, heads[0]))[0]
	f.batch = f.SignBatch(0, heads[0], testTime, evidence.Content{Topic: "halt", Body: []byte("ACME")})
	f.delivery = f.Deliver(heads, testTime, f.batch)[0]
	return f
}

// listMessages returns a valid message of each kind, as member 0 sends it.
func (f *fixture) listMessages() []wire.Message {
	entries := []evidence.Entry{f.opening.Subject, f.opening.Ready, f.batch}
	chain := []evidence.Delivery{{Link: f.opening.Link}, f.delivery}
	certificate, heights := f.delivery.Certificate, []uint64{1, 2, 3, wire.SkipSender}
	block := wire.NewBlock(f.Roster, 0, testTime.Add(f.Limits.BlockLifetime/2), entries)
	block.Previous, block.Links = certificate, chain[:1]
	summary := wire.Summary{
		Height:    1,
		Tips:      []wire.Tip{{Height: 2, Digest: f.delivery.Ready.Digest}},
		Promises:  []*evidence.Opening{f.opening.GetOpening()},
		EchoLocks: []*evidence.Batch{f.batch.StripPayload()},
		Fork:      []*evidence.Ready{f.opening.Ready, f.delivery.Ready},
	}
	return []wire.Message{
		&wire.Submit{Entries: entries, Links: chain[:1]},
		block,
		&wire.Vote{BlockDigest: certificate.BlockDigest, Vote: certificate.Votes[0]},
		&wire.Certificate{Certificate: certificate},
		&wire.Term{Requested: 7, IsOmitted: true, Ticket: &wire.Ticket{Member: 2, Output: evidence.Digest{9}, Proof: [80]byte{8}}},
		&wire.Comparison{Entries: entries[:2]},
		&wire.Heads{Heights: heights, SentAt: 7, CertifiedCounts: []uint64{0, 1, 0, 2}},
		&wire.Fetch{Purpose: wire.PurposeRepair, SizeShift: wire.MaxSizeShift, Heights: heights},
		&wire.Supply{Purpose: wire.PurposeCatchUp, HasMore: true, Deliveries: chain},
		&wire.Query{Nonce: evidence.Digest{1}},
		&wire.Answer{Nonce: evidence.Digest{1}, ProcessID: 2, State: wire.VoterRestored,
			Report: buildReport(summary, wire.Summary{Height: 300}, wire.Summary{}, wire.Summary{})},
		&wire.LockRequest{Nonce: evidence.Digest{1}, Sender: 3, Tip: evidence.Digest{2}},
		&wire.LockReply{Nonce: evidence.Digest{1}, ProcessID: 2, Summary: summary, Chain: chain[:1]},
		&wire.LinkRequest{},
		&wire.Probe{Nonce: 5},
		&wire.ProbeReply{Nonce: 5, Gap: 7},
		&wire.ProgressRequest{Nonce: 6},
		&wire.Progress{Nonce: 6, Heights: []uint64{0, 1, 300, 2}},
	}
}

func TestEveryKindSurvivesRoundTrip(t *testing.T) {
	f := newFixture()
	messages := f.listMessages()
	if expected := int(wire.KindProbeReply); len(messages) != expected {
		t.Fatalf("fixture has %d kinds, expected %d", len(messages), expected)
	}
	for _, message := range append(messages, &wire.Term{Requested: 1, IsComplaint: true}, &wire.Probe{IsPadded: true}) {
		data := wire.Append(nil, message)
		decoded, err := wire.Decode(f.Roster, 0, data)
		clear(data) // The result must not alias its input.
		if err != nil || !reflect.DeepEqual(decoded, message) {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, message)
		}
	}
}

func TestTruncatedOrExtendedMessageIsRejected(t *testing.T) {
	f := newFixture()
	for _, message := range f.listMessages() {
		data := append(wire.Append(nil, message), 0)
		validSize := len(data) - 1
		for size := range len(data) + 1 {
			if _, err := wire.Decode(f.Roster, 0, data[:size]); (err == nil) != (size == validSize) {
				t.Errorf("%T of %d bytes has error %v, expected only %d bytes to pass", message, size, err, validSize)
			}
		}
	}
}

func TestMalformedMessageIsRejected(t *testing.T) {
	f := newFixture()
	stripped, uncertified := f.batch.StripPayload(), evidence.Delivery{Link: f.delivery.Link}
	strippedLink := *f.delivery.Link
	strippedLink.Subject = stripped
	buildBlock := func(entries ...evidence.Entry) wire.Message { return wire.NewBlock(f.Roster, 0, testTime, entries) }
	buildSupply := func(purpose wire.Purpose, deliveries ...evidence.Delivery) wire.Message {
		return &wire.Supply{Purpose: purpose, Deliveries: deliveries}
	}
	miscertified := evidence.Delivery{Link: f.delivery.Link, Certificate: f.delivery.Echo}
	foreignOpening := f.SignOpening(1, 1, evidence.Head{})
	subquorum := f.NewCertificate(f.delivery.Echo.BlockHeader, f.delivery.Echo.Votes[:2])
	for index, test := range []struct {
		message      wire.Message
		expectedText string
	}{
		{&wire.Submit{Entries: []evidence.Entry{foreignOpening}}, "submits an entry of member 1"},
		{&wire.Submit{Entries: []evidence.Entry{stripped}}, "has no payload"},
		{&wire.Submit{Links: []evidence.Delivery{uncertified, uncertified}}, "does not extend"},
		{&wire.Submit{Links: f.Deliver(make([]evidence.Head, 4), testTime, f.SignOpening(1, 1, evidence.Head{}))},
			"link of another member"},
		{&wire.Submit{Entries: []evidence.Entry{f.delivery.Ready}, Links: []evidence.Delivery{{Link: &strippedLink}}},
			"has no payload"},
		{buildBlock(), "has no entry"},
		{buildBlock(f.batch, f.batch), "one entry twice"},
		{buildBlock(stripped), "has no payload"},
		{&wire.Vote{Vote: f.delivery.Echo.Votes[1]}, "sends a vote of member 1"},
		{&wire.Certificate{Certificate: subquorum}, "quorum is 3"},
		{&wire.Comparison{Entries: []evidence.Entry{stripped, stripped, stripped}}, "limit is 2"},
		{&wire.Heads{Heights: make([]uint64, 3)}, "roster has 4 members"},
		{&wire.Fetch{Purpose: wire.PurposePush, Heights: make([]uint64, 4)}, "purpose is 0"},
		{&wire.Fetch{Purpose: wire.PurposeCatchUp, SizeShift: 6, Heights: make([]uint64, 4)}, "size shift is 6"},
		{buildSupply(wire.PurposeRepair + 1), "purpose is 3"},
		{buildSupply(wire.PurposePush, evidence.Delivery{Link: &strippedLink}), "has no payload"},
		{buildSupply(wire.PurposePush, miscertified), "does not certify"},
		{buildSupply(wire.PurposePush, f.delivery, f.delivery), "does not extend"},
		// Only a ready certificate shows that the link is the one that was delivered.
		{buildSupply(wire.PurposeRepair, f.opening, uncertified), "has no ready certificate"},
		{buildSupply(wire.PurposeRepair, uncertified, f.opening), "does not extend"},
		{&wire.LockRequest{Sender: 4}, "member"},
		{&wire.LockReply{Summary: wire.Summary{Promises: []*evidence.Opening{foreignOpening}}}, "of member 1"},
		{&wire.LockReply{Summary: wire.Summary{EchoLocks: []*evidence.Batch{f.batch}}}, "has a payload"},
		{&wire.LockReply{Summary: wire.Summary{Tips: make([]wire.Tip, 17)}}, "limit is 16"},
	} {
		t.Run(fmt.Sprintf("%d %T", index, test.message), func(t *testing.T) {
			_, err := wire.Decode(f.Roster, 0, wire.Append(nil, test.message))
			if err == nil || !strings.Contains(err.Error(), test.expectedText) {
				t.Errorf("error is %v, expected one with %q", err, test.expectedText)
			}
		})
	}
}

func TestUnknownKindIsRejected(t *testing.T) {
	f := newFixture()
	for _, kind := range []wire.Kind{0, wire.KindProgress + 1, wire.MaxKind} {
		if _, err := wire.Decode(f.Roster, 0, append([]byte{byte(kind)}, bytes.Repeat([]byte{0}, 8)...)); err == nil {
			t.Errorf("kind %d is decoded, expected an error", kind)
		}
	}
}
