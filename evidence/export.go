package evidence

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// An export is a stream of frames that the exporting member signs:
//
//	file:    start | manifest frame | segment frames | zero u32 | signature [64]
//	start:   prefix with TagExport, and with the document version as its version byte
//	frame:   body bytes32 | checksum [32]
//	segment: deliveries, without payloads | for each batch that overlaps its sender's range: its bulletins
//
// A frame's checksum is SHA-256(previous checksum | body), where the first previous checksum is the
// roster digest. The signature covers: prefix | last checksum. A manifest parses in only one version, so the
// signature also fixes the version byte. A segment holds all certificates that its deliveries need,
// so segments are verified in parallel and in constant memory.
const (
	// exportVersionOffset is the offset of the version byte in the file.
	exportVersionOffset = len("quorate")
	// exportSegmentSize is the size from which the writer ends a segment, once each sender's last link in it has a certificate.
	exportSegmentSize = 1 << 20
	// maxExportSegmentSize bounds the writer's estimate of a segment's size. It exceeds MaxWindowBytes, the payload that one
	// certificate can cover, and leaves room for the error of the estimate.
	maxExportSegmentSize = maxExportFrameSize - 512<<10
	maxExportFrameSize   = 8 << 20
)

// SequenceRange is the sequences First to Last of one sender. The zero value is empty.
type SequenceRange struct {
	First, Last uint64
}

// Contains reports whether sequence is in s.
func (s SequenceRange) Contains(sequence uint64) bool {
	return s.First > 0 && s.First <= sequence && sequence <= s.Last
}

// Include widens s until it contains sequence.
func (s *SequenceRange) Include(sequence uint64) {
	if s.First == 0 || sequence < s.First {
		s.First = sequence
	}
	s.Last = max(s.Last, sequence)
}

// GetCount returns the number of sequences in s.
func (s SequenceRange) GetCount() uint64 {
	if s.First == 0 {
		return 0
	}
	return s.Last - s.First + 1
}

// String returns "sequences First to Last".
func (s SequenceRange) String() string { return fmt.Sprintf("sequences %d to %d", s.First, s.Last) }

func (s SequenceRange) overlapsRange(other SequenceRange) bool {
	return s.Contains(other.First) || other.Contains(s.First)
}

func (b *Batch) getRange() SequenceRange {
	return SequenceRange{First: b.FirstSequence, Last: b.GetLastSequence()}
}

// NoExporter is the Exporter of a follower's export. Nobody signs that, so only its checkpoints show that it is complete.
const NoExporter = 0xffff

// ExportManifest declares what an export holds.
type ExportManifest struct {
	// Version is the document version of a verified export. The writer ignores it.
	Version int
	// Exporter is the member that signs the export or, in a two-phase epoch, NoExporter.
	Exporter int
	// WithholdsBodies replaces each salt and body with their commitment.
	WithholdsBodies bool
	// TimeRange, if not nil, is the range of times from which the exporter states that it derived Ranges.
	TimeRange *Interval
	// CompleteThrough is the exporter's statement that, within its selection, the export has every bulletin that an
	// honest member had delivered by that time. If it is nil, as always in version 1, the export may be partial.
	CompleteThrough *Time
	// Ranges has one element for each member.
	Ranges []SequenceRange
	// IsArchive permits links that Ranges does not need, so that consecutive exports hold every link. See NewArchiveWriter.
	IsArchive bool
	// Period, if not nil, proves which bulletins the group delivered between two times: see ComputeCompleteness.
	Period *CheckpointPeriod
}

// CountBulletins returns the number of sequences in Ranges. ExportPart.Held omits the gaps among them.
func (m *ExportManifest) CountBulletins() (count uint64) {
	for _, sequences := range m.Ranges {
		count += sequences.GetCount()
	}
	return count
}

// appendManifest appends:
//
//	exporter u16 | withholds bodies u8 | has time range u8 | if so: interval
//	from version 2: has complete through u8 | if so: time i64
//	for each member: first sequence u64 | last sequence u64
//	from version 2: is archive u8 | checkpoint period
func appendManifest(buffer []byte, manifest *ExportManifest) []byte {
	buffer = codec.AppendBool(AppendMember(buffer, manifest.Exporter), manifest.WithholdsBodies)
	if buffer = codec.AppendBool(buffer, manifest.TimeRange != nil); manifest.TimeRange != nil {
		buffer = AppendInterval(buffer, *manifest.TimeRange)
	}
	if buffer = codec.AppendBool(buffer, manifest.CompleteThrough != nil); manifest.CompleteThrough != nil {
		buffer = codec.AppendUint64(buffer, uint64(*manifest.CompleteThrough))
	}
	for _, sequences := range manifest.Ranges {
		buffer = codec.AppendUint64(codec.AppendUint64(buffer, sequences.First), sequences.Last)
	}
	return appendCheckpointPeriod(codec.AppendBool(buffer, manifest.IsArchive), manifest.Period, manifest.Version)
}

func (r *Roster) parseManifest(version int, body []byte) (ExportManifest, error) {
	reader := codec.NewReader(body)
	manifest := ExportManifest{Version: version, Exporter: int(reader.ReadUint16()), WithholdsBodies: reader.ReadBool()}
	if manifest.Exporter >= len(r.Members) && (manifest.Exporter != NoExporter || !r.IsTwoPhase()) {
		reader.Failf("exporter is member %d, roster has %d members", manifest.Exporter, len(r.Members))
	}
	if reader.ReadBool() {
		manifest.TimeRange = new(ReadInterval(reader))
	}
	if version > 1 && reader.ReadBool() {
		manifest.CompleteThrough = new(Time(reader.ReadUint64()))
	}
	for _, member := range r.Members {
		sequences := SequenceRange{First: readCounter(reader, "first sequence", 0), Last: readCounter(reader, "last sequence", 0)}
		if sequences.First > sequences.Last || (sequences.First == 0 && sequences.Last > 0) {
			reader.Failf("range of %s is %s, expected 1 <= first <= last, or both 0", member.Name, sequences)
		}
		manifest.Ranges = append(manifest.Ranges, sequences)
	}
	if version > 1 {
		manifest.IsArchive, manifest.Period = reader.ReadBool(), r.readCheckpointPeriod(reader, version)
	}
	if expected := r.computeDocumentVersion(manifest.Period); max(version, DocumentVersion) != expected {
		reader.Failf("format version is %d, expected %d with this roster and these checkpoints", version, expected)
	}
	if manifest.Exporter == NoExporter && manifest.CompleteThrough != nil {
		reader.Failf("export has complete_through and no exporter, expected both or only an exporter")
	}
	hasClaim := manifest.Exporter != 0 || manifest.WithholdsBodies || manifest.TimeRange != nil || manifest.CompleteThrough != nil
	if manifest.IsArchive && hasClaim {
		reader.Failf(
			"archive file has an exporter, withheld bodies, a time range or complete_through, expected none, since nobody signs it",
		)
	}
	return manifest, reader.Finish()
}

func computeFrameChecksum(previous Digest, body []byte) (checksum Digest) {
	hash := sha256.New()
	hash.Write(previous[:])
	hash.Write(body)
	hash.Sum(checksum[:0])
	return checksum
}

func (r *Roster) buildExportMessage(tag Tag, lastChecksum Digest) []byte {
	return AppendDigest(r.AppendPrefix(nil, tag), lastChecksum)
}

// exportCoverage checks that each sender's deliveries form one chain, from the batch that holds
// the first sequence of its range to the first certificate that covers the last one, and the result of GetRequiredHead.
// An archive file's chain may start earlier and end later.
type exportCoverage struct {
	roster    *Roster
	ranges    []SequenceRange
	isArchive bool
	// heads[sender] is zero until the sender's first delivery.
	heads []Head
	// isComplete[sender] is true once the sender needs no further delivery.
	isComplete []bool
	// required[sender] is the result of GetRequiredHead until the chain has that link, and then zero.
	required []Position
	// gaps and losses are those that a chain may skip after a link with a certificate. skipped has a range for each skip.
	gaps    []Gap
	losses  []Loss
	skipped []SenderRange
	// isCertified[sender] is true if the sender's last delivery has a certificate.
	isCertified []bool
	descent     checkpointDescent
}

// GetRequiredHead returns a link that the export must hold, or zero. That is sender's head in the end checkpoint, if it has digests
// and the range has its last sequence. The checkpoint then commits to the range's bulletins up to there.
func (m *ExportManifest) GetRequiredHead(sender int) Position {
	if m.Period == nil || m.Period.End.Digests == nil || !m.Ranges[sender].Contains(m.Period.End.Lengths[sender].LastSequence) {
		return Position{}
	}
	return m.Period.End.GetHead(sender)
}

func (r *Roster) newExportCoverage(manifest *ExportManifest) *exportCoverage {
	ranges := manifest.Ranges
	coverage := &exportCoverage{
		roster: r, ranges: ranges, isArchive: manifest.IsArchive, heads: make([]Head, len(ranges)), isComplete: make([]bool, len(ranges)),
		isCertified: make([]bool, len(ranges)), descent: newCheckpointDescent(manifest.Period),
	}
	for sender, sequences := range ranges {
		coverage.isComplete[sender] = sequences.GetCount() == 0
		coverage.required = append(coverage.required, manifest.GetRequiredHead(sender))
	}
	return coverage
}

// listLastCommitted returns, by name, the last sequence of each sender's required head, unless its chain may skip links before that.
// It must precede the first delivery.
func (c *exportCoverage) listLastCommitted() map[string]uint64 {
	sequences := map[string]uint64{}
	for sender, required := range c.required {
		name := c.roster.Members[sender].Name
		if required != (Position{}) && !slices.ContainsFunc(c.losses, func(loss Loss) bool { return loss.Sender == name }) &&
			len(selectInGaps([]SenderRange{{Sender: name, SequenceRange: c.ranges[sender]}}, c.gaps)) == 0 {
			sequences[name] = required.LastSequence
		}
	}
	return sequences
}

// needsLink reports whether link lies neither before its sender's range nor after the chain's end, or is a connecting opening entry.
func (c *exportCoverage) needsLink(link *Link) bool {
	sender := link.Ready.Sender
	return c.isArchive || !c.isComplete[sender] && (c.heads[sender].Height > 0 || link.GetHead().LastSequence >= c.ranges[sender].First) ||
		c.isConnectingOpening(link)
}

// isConnectingOpening reports whether link is an opening entry that leads from the first checkpoint to its sender's range, or on from that.
func (c *exportCoverage) isConnectingOpening(link *Link) bool {
	head, sequences := c.heads[link.Ready.Sender], c.ranges[link.Ready.Sender]
	switch {
	case link.GetOpening() == nil || !c.descent.isNextLink(link.Ready):
		return false
	case head.Height > 0:
		return link.Extends(head)
	}
	return sequences.GetCount() == 0 || sequences.First == link.GetHead().LastSequence+1
}

func (c *exportCoverage) addDelivery(delivery Delivery) error {
	sender := delivery.Ready.Sender
	head, sequences, firstSequence := c.heads[sender], c.ranges[sender], delivery.GetHead().LastSequence+1
	if batch := delivery.GetBatch(); batch != nil {
		firstSequence = batch.FirstSequence
	}
	switch name := c.roster.Members[sender].Name; {
	case !c.needsLink(delivery.Link):
		return fmt.Errorf("%s is outside the range that the manifest declares", c.roster.describeLink(delivery.Link))
	case head.Height == 0 && sequences.GetCount() > 0 && firstSequence > sequences.First:
		return fmt.Errorf("%s is the sender's first entry, expected the batch with sequence %d",
			c.roster.describeLink(delivery.Link), sequences.First)
	case c.isCertified[sender] && delivery.Ready.Height > head.Height+1 && c.isSkippable(name, head.LastSequence, firstSequence):
		between := SequenceRange{First: head.LastSequence + 1, Last: firstSequence - 1}
		c.skipped = append(c.skipped, SenderRange{Sender: name, SequenceRange: between})
	case head.Height > 0 && !delivery.Extends(head):
		return fmt.Errorf("%s does not follow sequence %d: an entry is missing, repeated or out of order",
			c.roster.describeLink(delivery.Link), head.LastSequence)
	}
	if c.heads[sender] = delivery.GetHead(); c.heads[sender].Position == c.required[sender] {
		c.required[sender] = Position{}
	}
	c.descent.addLink(delivery.Ready)
	c.isCertified[sender] = delivery.Certificate != nil
	c.isComplete[sender] = c.isCertified[sender] && c.heads[sender].LastSequence >= sequences.Last && c.required[sender] == Position{}
	return nil
}

// isSkippable reports whether a recovery has declared the sequences between after and next a gap, or lost only opening entries there.
func (c *exportCoverage) isSkippable(sender string, after, next uint64) bool {
	return isInGaps(c.gaps, sender, after, next) || slices.ContainsFunc(c.losses, func(loss Loss) bool {
		return loss.Sender == sender && loss.After.LastSequence == after && loss.LastSequence+1 == next
	})
}

func (c *exportCoverage) listHeld() (held []SenderRange) {
	for sender, sequences := range c.ranges {
		if sequences.GetCount() > 0 {
			held = append(held, SenderRange{Sender: c.roster.Members[sender].Name, SequenceRange: sequences})
		}
	}
	return subtractRanges(held, c.skipped)
}

func (c *exportCoverage) requireComplete() error {
	for sender, isComplete := range c.isComplete {
		if required := c.required[sender]; required != (Position{}) {
			return fmt.Errorf("%s lacks the ready entry %s at height %d, which the end checkpoint names",
				c.roster.Members[sender].Name, required.Digest, required.Height)
		} else if !isComplete {
			return fmt.Errorf("%s lacks entries or a certificate: the manifest declares %s, and the entries end at sequence %d",
				c.roster.Members[sender].Name, c.ranges[sender], c.heads[sender].LastSequence)
		}
	}
	return nil
}

// describeLink names link in an error message.
func (r *Roster) describeLink(link *Link) string {
	name := r.Members[link.Ready.Sender].Name
	if batch := link.GetBatch(); batch != nil {
		return fmt.Sprintf("the batch of %s with %s", name, batch.getRange())
	}
	return fmt.Sprintf("the opening entry of %s after sequence %d", name, link.GetHead().LastSequence)
}
