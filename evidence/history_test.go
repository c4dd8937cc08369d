package evidence_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

var startTime = evidence.Time(time.Date(2027, time.January, 6, 14, 30, 0, 0, time.UTC).UnixNano())

// requireValue is for fixtures, where an error is a bug in the test.
func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func checkErrorContains(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected it to contain %q", err, expected)
	}
}

func encodeJSON(value any) []byte {
	return append(requireValue(json.Marshal(value, jsontext.WithIndent("  "), json.Deterministic(true))), '\n')
}

func newTextContent(body string) evidence.Content { return evidence.Content{Body: []byte(body)} }

// history is the deliveries of one node, in its order of delivery.
type history struct {
	*testroster.Group
	heads      []evidence.Head
	deliveries []evidence.Delivery
	now        evidence.Time
}

// newHistory is newGroupHistory with the three phases of the released vectors.
func newHistory(memberCount int) *history {
	return newGroupHistory(testroster.NewThreePhaseGroup(memberCount))
}

// newGroupHistory returns a history in which every member has delivered an opening entry.
func newGroupHistory(group *testroster.Group) *history {
	h := &history{Group: group, heads: make([]evidence.Head, group.GetMemberCount()), now: startTime}
	var openings []evidence.Entry
	for sender := range h.heads {
		openings = append(openings, h.SignOpening(sender, 1, evidence.Head{}))
	}
	h.deliverEntries(openings...)
	return h
}

func (h *history) signBatch(sender int, contents ...evidence.Content) *evidence.Batch {
	return h.SignBatch(sender, h.heads[sender], h.now-1_000_000, contents...)
}

func (h *history) deliverEntries(subjects ...evidence.Entry) {
	echo := h.Certify(h.now, subjects...)
	var links []*evidence.Link
	for _, subject := range subjects {
		sender := subject.GetHeader().Sender
		links = append(links, h.SignLink(h.heads[sender], subject, echo))
		h.heads[sender] = links[len(links)-1].GetHead()
	}
	certificate := h.Certify(h.now.Add(time.Millisecond), h.listConfirmations(links...)...)
	for _, link := range links {
		h.deliveries = append(h.deliveries, evidence.Delivery{Link: link, Certificate: certificate})
	}
	h.now = h.now.Add(time.Second)
}

// listConfirmations returns an entry for each link that has only a digest: that of the link's confirmation.
func (h *history) listConfirmations(links ...*evidence.Link) (entries []evidence.Entry) {
	for _, link := range links {
		entries = append(entries, &evidence.Ready{Header: evidence.Header{Digest: h.ComputeConfirmationDigest(link.Ready.Digest)}})
	}
	return entries
}

// deliverAfterDelay adds a link whose confirming votes have exactly delay more than its stamp.
func (h *history) deliverAfterDelay(delay time.Duration, subject evidence.Entry) {
	confirmationTime := h.now.Add(delay)
	h.deliverEntries(subject)
	last := &h.deliveries[len(h.deliveries)-1]
	last.Certificate = h.Certify(confirmationTime, h.listConfirmations(last.Link)...)
}

// deliverWithReadyCertificate adds a link that has a ready certificate and no confirmation certificate.
func (h *history) deliverWithReadyCertificate(subject evidence.Entry) {
	readyTime := h.now.Add(time.Millisecond)
	h.deliverEntries(subject)
	last := &h.deliveries[len(h.deliveries)-1]
	last.Certificate = h.Certify(readyTime, last.Ready)
}

// deliverWithoutCertificate adds a link that only a successor's certificate certifies.
func (h *history) deliverWithoutCertificate(subject evidence.Entry) {
	h.deliverEntries(subject)
	h.deliveries[len(h.deliveries)-1].Certificate = nil
}

func newSampleHistory() *history { return addSampleLinks(newHistory(4)) }

// listSampleHistories returns the sample history under each protocol.
func listSampleHistories() []*history {
	return []*history{newSampleHistory(), addSampleLinks(newTwoPhaseHistory())}
}

// runOnSampleHistories runs check as a subtest for each protocol.
func runOnSampleHistories(t *testing.T, check func(*testing.T, *history)) {
	t.Helper()
	for _, h := range listSampleHistories() {
		t.Run(fmt.Sprint("two-phase=", h.IsTwoPhase()), func(t *testing.T) {
			t.Parallel()
			check(t, h)
		})
	}
}

// addSampleLinks gives 4 members' history each kind of content and of link:
// node-0 has sequences 1 to 7, node-1 has 1 to 3 across a restart, node-2 has 1, and node-3 has none.
func addSampleLinks(h *history) *history {
	h.deliverEntries(
		h.signBatch(0,
			newTextContent("XYZ halted"),
			newTextContent(""),
			evidence.Content{
				ID: "halt-8841", Topic: "correction", Body: []byte("XYZ \"resumed\" at 9 € 日本 😀\n"),
				Headers: map[string]string{"venue": "A", "__proto__": "", "～": "before U+1F600 in UTF-8", "😀": "but not in UTF-16"},
				Refs:    []evidence.Ref{{Sender: "node-0", Sequence: 1}, {Sender: "node-1", Sequence: evidence.MaxSequence}},
			},
			evidence.Content{Body: []byte{0xff, 0xfe, 0, 1}},
			evidence.Content{ID: "=1+1", Topic: "a;@b", Body: []byte("\ufeff\x1b[2J\u202e")},
		),
		h.signBatch(1, newTextContent("first")),
	)
	h.deliverWithoutCertificate(h.signBatch(1, newTextContent("certified by a successor")))
	h.deliverWithoutCertificate(h.SignOpening(1, 3, h.heads[1]))
	h.deliverEntries(h.signBatch(1, newTextContent("after the restart")), h.signBatch(0, newTextContent("six"), newTextContent("seven")))
	h.deliverEntries(h.signBatch(2, newTextContent("only")))
	return h
}

// newReferenceHistory returns a history shaped like the reference load: 61 members, Zipf senders,
// 15 bulletins a block, bodies of about 600 bytes on average, and blocks that mix both phases.
func newReferenceHistory(blockCount int) *history {
	h, random := newHistory(61), rand.New(rand.NewPCG(1, 2))
	senders := rand.NewZipf(random, 1.01, 1, 60)
	var links []*evidence.Link
	for range blockCount {
		contents := make([][]evidence.Content, len(h.heads))
		for range 15 {
			size := 25 + random.IntN(475)
			if random.IntN(100) == 0 {
				size = random.IntN(64 << 10)
			}
			sender, body := senders.Uint64(), make([]byte, size)
			for index := range body {
				body[index] = byte('0' + random.IntN(64))
			}
			contents[sender] = append(contents[sender], evidence.Content{ID: fmt.Sprint(random.Uint64()), Topic: "halt", Body: body})
		}
		links = h.certifyMixedBlock(links, contents)
	}
	h.certifyMixedBlock(links, nil)
	return h
}

// certifyMixedBlock delivers links, and returns the links of the new batches in the same block.
func (h *history) certifyMixedBlock(links []*evidence.Link, contents [][]evidence.Content) (newLinks []*evidence.Link) {
	entries := h.listConfirmations(links...)
	for sender := range contents {
		if len(contents[sender]) > 0 {
			entries = append(entries, h.signBatch(sender, contents[sender]...))
		}
	}
	certificate := h.Certify(h.now, entries...)
	h.now = h.now.Add(5 * time.Millisecond)
	for _, link := range links {
		h.deliveries = append(h.deliveries, evidence.Delivery{Link: link, Certificate: certificate})
	}
	for _, batch := range entries[len(links):] {
		sender := batch.GetHeader().Sender
		link := h.SignLink(h.heads[sender], batch, certificate)
		newLinks, h.heads[sender] = append(newLinks, link), link.GetHead()
	}
	return newLinks
}

// getChain returns sender's deliveries from the one that holds sequence.
func (h *history) getChain(sender int, sequence uint64) []evidence.Delivery {
	return slices.DeleteFunc(slices.Clone(h.deliveries), func(delivery evidence.Delivery) bool {
		return delivery.Ready.Sender != sender || delivery.GetHead().LastSequence < sequence
	})
}

func (h *history) buildProof(sender int, sequence uint64) *evidence.Proof {
	return requireValue(h.BuildProof(h.getChain(sender, sequence), sequence))
}

// listRecords returns the records in ranges, in the order of delivery.
func (h *history) listRecords(ranges []evidence.SequenceRange) (records []evidence.Record) {
	for _, delivery := range h.deliveries {
		if batch := delivery.GetBatch(); batch != nil {
			requireSuccess(evidence.ScanPayload(batch.Payload, func(index int, bulletin evidence.Bulletin) bool {
				if record := h.BuildRecord(delivery.Link, index, &bulletin); ranges[batch.Sender].Contains(record.Sequence) {
					records = append(records, record)
				}
				return true
			}))
		}
	}
	return records
}

func (h *history) getDocumentVersion() byte {
	if h.IsTwoPhase() {
		return evidence.MaxDocumentVersion
	}
	return evidence.DocumentVersion
}

func (h *history) getFullManifest() evidence.ExportManifest {
	manifest := evidence.ExportManifest{Version: int(h.getDocumentVersion()), Exporter: 1, CompleteThrough: new(h.now)}
	for _, head := range h.heads {
		manifest.Ranges = append(manifest.Ranges, evidence.SequenceRange{First: min(1, head.LastSequence), Last: head.LastSequence})
	}
	return manifest
}

func (h *history) writeExport(manifest evidence.ExportManifest) []byte {
	var file bytes.Buffer
	writer := requireValue(h.NewExportWriter(&file, manifest, h.NodeKeys[manifest.Exporter]))
	for _, delivery := range h.deliveries {
		requireSuccess(writer.Write(delivery))
	}
	requireSuccess(writer.Close())
	return file.Bytes()
}

// signCertificate returns the certificate of votes on header, each signed with its voter's key.
func (h *history) signCertificate(header evidence.BlockHeader, votes []evidence.Vote) *evidence.Certificate {
	votes = slices.Clone(votes)
	for index := range votes {
		h.SignVote(h.ComputeBlockDigest(&header), &votes[index], h.NodeKeys[votes[index].Voter])
	}
	return h.NewCertificate(header, votes)
}
