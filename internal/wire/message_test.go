package wire_test

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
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
	// locks has the same two links, with an echo certificate or else a ready certificate of the last.
	locks []evidence.Delivery
}

func newFixture() *fixture { return newFixtureInGroup(testroster.NewGroup(4)) }

func newThreePhaseFixture() *fixture { return newFixtureInGroup(testroster.NewThreePhaseGroup(4)) }

func newFixtureInGroup(group *testroster.Group) *fixture {
	f := &fixture{Group: group}
	heads := make([]evidence.Head, f.GetMemberCount())
	f.opening = f.Deliver(heads, testTime, f.SignOpening(0, 1, heads[0]))[0]
	f.batch = f.SignBatch(0, heads[0], testTime, evidence.Content{Topic: "halt", Body: []byte("ACME")})
	f.delivery = f.Deliver(heads, testTime, f.batch)[0]
	f.locks = []evidence.Delivery{{Link: f.opening.Link}, {Link: f.delivery.Link, Certificate: f.Certify(testTime, f.delivery.Ready)}}
	return f
}

func (f *fixture) buildBlock(links ...*evidence.Link) *wire.Block {
	return wire.NewBlock(f.Roster, 0, testTime, wire.Items{Proposed: links}).SignSelfProposal(f.Roster, f.NodeKeys[0])
}

// listMessages returns a valid message of each kind, as member 0 sends it.
func (f *fixture) listMessages() []wire.Message {
	entries := []evidence.Entry{f.opening.Subject, f.batch}
	chain := []evidence.Delivery{{Link: f.opening.Link}, f.delivery}
	certificate, heights := f.delivery.Certificate, []uint64{1, 2, 3, wire.SkipSender}
	items := wire.Items{
		Repetitions:   []wire.Repetition{{Sender: 2, Ready: evidence.Digest{3}}},
		Confirmations: []wire.Confirmation{{Ready: f.delivery.Ready.Digest, Round: testTime}},
	}
	if f.IsTwoPhase() {
		items.Proposed = []*evidence.Link{f.opening.Link, f.delivery.Link}
	}
	block := wire.NewBlock(f.Roster, 0, testTime, items).SignSelfProposal(f.Roster, f.NodeKeys[0])
	block.Previous, block.Locks = certificate, f.locks
	summary := wire.Summary{Height: 1, Tips: []wire.Tip{{Height: 2, Digest: f.delivery.Ready.Digest, Round: testTime}}}
	return []wire.Message{
		&wire.Submit{Entries: entries, Locks: f.locks},
		block,
		&wire.Vote{BlockDigest: certificate.BlockDigest, Vote: certificate.Votes[0]},
		&wire.Certificate{Certificate: certificate},
		&wire.Term{Purpose: wire.TermCandidacy, Number: 7, Ticket: &wire.Ticket{Member: 2, Output: evidence.Digest{9}, Proof: [80]byte{8}}},
		&wire.Comparison{Entries: entries[:2]},
		&wire.Heads{Heights: heights, SentAt: 7, CertifiedCounts: []uint64{0, 1, 0, 2}},
		&wire.Fetch{Purpose: wire.PurposeCatchUp, SizeShift: wire.MaxSizeShift, Heights: heights},
		&wire.Supply{Purpose: wire.PurposeCatchUp, HasMore: true, Deliveries: chain, Locks: f.locks},
		&wire.Query{Nonce: evidence.Digest{1}},
		&wire.Answer{Nonce: evidence.Digest{1}, ProcessID: 2, State: wire.VoterRestored,
			Report: buildReport(summary, wire.Summary{Height: 300}, wire.Summary{}, wire.Summary{})},
		&wire.LockRequest{Nonce: evidence.Digest{1}, Sender: 3},
		&wire.LockReply{Nonce: evidence.Digest{1}, ProcessID: 2, Summary: summary, Chain: f.locks},
		&wire.LinkRequest{},
		f.buildBlock(f.opening.Link).GetSelfProposal(),
		&wire.Probe{Nonce: 5},
		&wire.ProbeReply{Nonce: 5, Gap: 7},
		&wire.ProgressRequest{Nonce: 6, LockedBy: testTime},
		&wire.Progress{Nonce: 6, Heights: []uint64{0, 1, 300, 2}},
		&wire.PollRequest{Nonce: 6},
		wire.NewPollProposal([]uint64{6}, heights),
		&wire.PollSignature{Digest: evidence.Digest{1}, Signature: evidence.Signature{2}},
		&wire.PollCertificate{Nonces: []uint64{6}, Heights: heights, Signatures: []evidence.MemberSignature{{}, {Member: 1}, {Member: 3}}},
		wire.SignComplaint(f.Roster, 0, 7, 9, f.NodeKeys[0]),
		f.buildTermCertificate(7, 0, 2),
	}
}

func (f *fixture) buildTermCertificate(term uint64, members ...int) *wire.TermCertificate {
	certificate := &wire.TermCertificate{Term: term, Slot: 9}
	for _, member := range members {
		complaint := wire.SignComplaint(f.Roster, member, term, certificate.Slot, f.NodeKeys[member])
		certificate.Signatures = append(certificate.Signatures, complaint.MemberSignature)
	}
	return certificate
}

func TestEveryKindSurvivesRoundTrip(t *testing.T) {
	for _, f := range []*fixture{newFixture(), newThreePhaseFixture()} {
		f.checkRoundTrips(t)
	}
}

func (f *fixture) checkRoundTrips(t *testing.T) {
	t.Helper()
	messages := f.listMessages()
	if expected := int(wire.KindTermCertificate); len(messages) != expected {
		t.Fatalf("fixture has %d kinds, expected %d", len(messages), expected)
	}
	namedLock := &wire.Submit{LockedHeight: 300, LockedDigest: evidence.Digest{1}}
	for _, message := range append(messages, namedLock, &wire.Term{Purpose: wire.TermQuery}, &wire.Probe{IsPadded: true}) {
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
	buildBlock := func(round evidence.Time, confirmations ...wire.Confirmation) wire.Message {
		return wire.NewBlock(f.Roster, 0, round, wire.Items{Confirmations: confirmations})
	}
	expiredLink, expiredBatch := *f.delivery.Link, *f.batch
	expiredLink.Subject, expiredBatch.NotAfter = &expiredBatch, f.delivery.Stamp.Latest-1
	unboundedLink := evidence.Link{Ready: &evidence.Ready{Height: evidence.MaxSequence + 1}, Subject: f.batch}
	foreignLink := f.Deliver(make([]evidence.Head, 4), testTime, f.SignOpening(1, 1, evidence.Head{}))[0].Link
	buildLocks := func(link *evidence.Link, round evidence.Time) []evidence.Delivery {
		return []evidence.Delivery{{Link: link, Certificate: f.Certify(round, link.Ready)}}
	}
	lateVotes := slices.Clone(f.locks[1].Certificate.Votes)
	lateVotes[0].Interval.Latest, lateVotes[1].Interval.Latest = f.delivery.Stamp.Latest+1, f.delivery.Stamp.Latest+1
	lateLock := evidence.Delivery{Link: f.delivery.Link, Certificate: f.NewCertificate(f.locks[1].Certificate.BlockHeader, lateVotes)}
	buildSupply := func(purpose wire.Purpose, deliveries ...evidence.Delivery) wire.Message {
		return &wire.Supply{Purpose: purpose, Deliveries: deliveries}
	}
	miscertified := evidence.Delivery{Link: f.delivery.Link, Certificate: f.opening.Certificate}
	foreignOpening := f.SignOpening(1, 1, evidence.Head{})
	subquorum := f.NewCertificate(f.delivery.Certificate.BlockHeader, f.delivery.Certificate.Votes[:2])
	for index, test := range []struct {
		message      wire.Message
		expectedText string
	}{
		{&wire.Submit{Entries: []evidence.Entry{foreignOpening, f.batch}}, "submits entries of the members 1 and 0"},
		{&wire.Submit{Entries: []evidence.Entry{foreignOpening}, Locks: f.locks}, "link of another member"},
		{&wire.Submit{Entries: []evidence.Entry{stripped}}, "has no payload"},
		{&wire.Submit{Entries: []evidence.Entry{f.delivery.Ready}}, "is a link header"},
		{&wire.Submit{Locks: []evidence.Delivery{uncertified, uncertified}}, "does not extend"},
		{&wire.Submit{Locks: buildLocks(foreignLink, testTime)}, "link of another member"},
		{&wire.Submit{Locks: buildLocks(&strippedLink, testTime)}, "has no payload"},
		{f.buildTermCertificate(7, 2, 2), "expected ascending order"},
		{&wire.Submit{Locks: f.locks[:1]}, "has no certificate"},
		{&wire.Submit{Locks: []evidence.Delivery{f.delivery}}, "has a confirmation certificate"},
		{&wire.Submit{Locks: buildLocks(f.delivery.Link, testTime-1)}, "does not certify"},
		{&wire.Submit{Locks: []evidence.Delivery{lateLock}}, "does not certify"},
		{f.buildBlock(), "has no entry"},
		{f.buildBlock(f.delivery.Link, f.delivery.Link), "one entry twice"},
		{f.buildBlock(&strippedLink), "has no payload"},
		{f.buildBlock(&expiredLink), "not_after is"},
		{f.buildBlock(&unboundedLink), "predecessor's height"},
		{&wire.Block{Round: testTime.Add(f.Limits.MaxStampWidth), Items: f.buildBlock(f.delivery.Link).Items}, "max_stamp_width is"},
		{buildBlock(testTime, wire.Confirmation{Round: 1}, wire.Confirmation{Round: 2}), "one entry twice"},
		{buildBlock(0, wire.Confirmation{}), "out of range"},
		{buildBlock(math.MaxInt64, wire.Confirmation{}), "out of range"},
		{&wire.Comparison{Entries: []evidence.Entry{f.delivery.Ready}}, "unsigned link header"},
		{&wire.Vote{Vote: f.delivery.Certificate.Votes[1]}, "sends a vote of member 1"},
		{&wire.Certificate{Certificate: subquorum}, "quorum is 3"},
		{&wire.Comparison{Entries: []evidence.Entry{stripped, stripped, stripped}}, "limit is 2"},
		{&wire.Heads{Heights: make([]uint64, 3)}, "roster has 4 members"},
		{&wire.Fetch{Purpose: wire.PurposePush, Heights: make([]uint64, 4)}, "purpose is 0"},
		{&wire.Fetch{Purpose: wire.PurposeCatchUp, SizeShift: 6, Heights: make([]uint64, 4)}, "size shift is 6"},
		{buildSupply(wire.PurposeFollow + 1), "purpose is 3"},
		{buildSupply(wire.PurposePush, evidence.Delivery{Link: &strippedLink}), "has no payload"},
		{buildSupply(wire.PurposePush, miscertified), "does not certify"},
		{buildSupply(wire.PurposePush, f.delivery, f.delivery), "does not extend"},
		{buildSupply(wire.PurposeCatchUp, f.locks...), "does not certify"},
		// Only a confirmation certificate shows that the link is the one that was delivered.
		{buildSupply(wire.PurposeCatchUp, f.opening, uncertified), "has no certificate"},
		{buildSupply(wire.PurposeCatchUp, uncertified, f.opening), "does not extend"},
		{&wire.LockRequest{Sender: 4}, "member"},
		{&wire.LockReply{Chain: f.locks[:1]}, "has no certificate"},
		{&wire.LockReply{Summary: wire.Summary{Tips: make([]wire.Tip, wire.MaxChainLength+1)}}, "limit is 64"},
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

func TestThreePhaseEpochHasNoFreshLinks(t *testing.T) {
	f := newThreePhaseFixture()
	if _, err := wire.Decode(f.Roster, 0, wire.Append(nil, f.buildBlock(f.delivery.Link))); err == nil {
		t.Error("a block with a fresh link is decoded, expected an error")
	}
}

// Otherwise a relay could add up the ready votes of different rounds.
func TestBlockDigestCoversTheRoundOfEachConfirmation(t *testing.T) {
	f := newFixture()
	computeDigest := func(firstRound, secondRound evidence.Time) evidence.Digest {
		confirmations := []wire.Confirmation{{Round: firstRound}, {Ready: evidence.Digest{2}, Round: secondRound}}
		return wire.NewBlock(f.Roster, 0, testTime, wire.Items{Confirmations: confirmations}).Digest
	}
	if digest := computeDigest(1, 2); digest == computeDigest(1, 3) || digest == computeDigest(2, 1) {
		t.Errorf("blocks with other rounds have the same digest, %s", digest)
	}
}

func TestLongestLockReplyFitsTheChainSize(t *testing.T) {
	f := newFixture()
	head, entries := f.delivery.GetHead(), make([]evidence.Digest, evidence.MaxBlockEntryCount)
	for index := range entries {
		entries[index] = evidence.Digest{byte(index), byte(index >> 8)}
	}
	reply := &wire.LockReply{Summary: wire.Summary{Tips: make([]wire.Tip, wire.MaxChainLength)}}
	for range wire.MaxChainLength {
		content := evidence.Content{Body: make([]byte, f.Limits.WindowBytes/wire.MaxChainLength-64)}
		link := f.SignLink(head, f.SignBatch(0, head, testTime, content), f.locks[1].Certificate)
		head, entries[0] = link.GetHead(), link.Ready.Digest
		reply.Chain = append(reply.Chain, evidence.Delivery{Link: link, Certificate: f.CertifyDigests(testTime, slices.Clone(entries)...)})
	}
	if size, limit := len(wire.Append(nil, reply)), wire.ComputeMaxChainSize(f.Roster); size > limit {
		t.Errorf("size is %d, expected at most %d", size, limit)
	}
}
