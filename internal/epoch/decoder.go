package epoch

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxCachedSuccessorCount bounds the memory of a Decoder. Honest members pass on one encoding of each successor.
const maxCachedSuccessorCount = 8

// successorBytesPerCheck is the part of a successor's encoding whose verification costs about one signature check.
const successorBytesPerCheck = 32

// Decoder parses the messages of one epoch, and verifies their successors and certificates. It is safe for concurrent use.
type Decoder struct {
	file     *evidence.RosterFile
	verifier *wire.Verifier

	mutex sync.Mutex
	// successors maps the hash of an encoding to a function that verifies it once.
	successors map[evidence.Digest]func() (*evidence.RosterFile, error)
}

// NewDecoder returns a Decoder for the epoch of file.
func NewDecoder(file *evidence.RosterFile) *Decoder {
	return &Decoder{
		file: file, verifier: wire.NewVerifier(file.Roster), successors: map[evidence.Digest]func() (*evidence.RosterFile, error){},
	}
}

// Decode parses a message that member from sent. The result does not alias data.
func (d *Decoder) Decode(from int, data []byte) (Message, error) {
	message, _, err := d.DecodeWithCost(from, data)
	return message, err
}

// DecodeWithCost is Decode, and also returns an upper bound on its signature checks. A cached successor needs none.
func (d *Decoder) DecodeWithCost(from int, data []byte) (message Message, signatureCount int, err error) {
	decoder := messageDecoder{Decoder: d}
	message, err = decoder.decodeMessage(from, data)
	return message, decoder.signatureCount, err
}

// messageDecoder decodes one message, and counts its signature checks.
type messageDecoder struct {
	*Decoder
	signatureCount int
}

func (d *messageDecoder) decodeMessage(from int, data []byte) (Message, error) {
	reader := codec.NewReader(data)
	var message Message
	switch kind := reader.ReadUint8(); kind {
	case kindLockRequest:
		message = &LockRequest{Tip: d.readTip(reader)}
	case kindLockReply:
		message = d.readLockReply(reader)
	case kindInventoryRequest:
		message = d.readInventoryRequest(reader)
	case kindInventoryReply:
		message = d.readInventoryReply(reader)
	case kindStatus:
		message = d.readStatus(from, reader)
	case kindReportRequest:
		message = &ReportRequest{}
	case kindReport:
		message = d.readReport(reader, false)
	case kindAnswer:
		answer := &Answer{Report: d.readReport(reader, false), Content: bytes.Clone(reader.ReadBytes32())}
		if message = answer; len(answer.Content) == 0 || wire.Kind(answer.Content[0]) != wire.KindAnswer {
			reader.Failf("content is not the answer to a rejoin")
		}
	case kindProposal:
		message = &Proposal{Ballot: evidence.Time(reader.ReadUint64()), Report: *d.readReport(reader, true)}
	case kindVote:
		message = d.readVote(from, reader)
	case kindLossStatement:
		statement := LossStatement(readStatement(d.file.Roster, reader))
		if message = &statement; reader.Err() == nil && !d.file.Roster.VerifySignature(statement.buildCheck(d.file.Roster)) {
			reader.Failf("loss statement: %w", evidence.ErrInvalidSignature)
		}
	default:
		reader.Failf("kind is %d, expected %d to %d", kind, kindInventoryRequest, kindCount-1)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode %T: %w", message, err)
	}
	return message, nil
}

// DecodeReport parses the result of Report.Append.
func (d *Decoder) DecodeReport(data []byte) (*Report, error) {
	message, err := d.Decode(0, data)
	if report, isReport := message.(*Report); isReport || err != nil {
		return report, err
	}
	return nil, errors.New("message is not a report")
}

func (d *Decoder) readStatus(from int, reader *codec.Reader) *Status {
	status := &Status{Ballot: evidence.Time(reader.ReadUint64()), PreparedBallot: evidence.Time(reader.ReadUint64())}
	if reader.ReadBool() {
		status.Ticket = &wire.Ticket{Member: from, Output: evidence.ReadDigest(reader)}
		reader.ReadInto(status.Ticket.Proof[:])
	}
	status.Pin, status.Reason, status.MissingLinks = evidence.ReadDigest(reader), Reason(reader.ReadUint8()), d.readMissingLinks(reader)
	status.IsSearching = reader.ReadBool()
	memberCount := d.file.Roster.GetMemberCount()
	status.Heights = codec.ReadList(reader, "height", memberCount, reader.ReadUvarint)
	if status.Heights != nil && len(status.Heights) != memberCount {
		reader.Failf("status has %d heights, expected 0 or %d", len(status.Heights), memberCount)
	}
	status.Tips = codec.ReadList(reader, "tip", len(status.Heights), func() Tip { return d.readTip(reader) })
	return status
}

func (d *Decoder) readTip(reader *codec.Reader) Tip {
	return Tip{Sender: d.file.Roster.ReadMember(reader), Digest: evidence.ReadDigest(reader)}
}

// readLockReply returns a reply that is valid only if reader has no error.
func (d *messageDecoder) readLockReply(reader *codec.Reader) *LockReply {
	reply := &LockReply{Locks: d.file.Roster.ReadLocks(reader, wire.MaxChainLength)}
	if reader.Err() == nil {
		if err := d.verifyLocks(reply.Locks); err != nil {
			reader.Failf("%w", err)
		}
	}
	return reply
}

// verifyLocks requires the Locks of a Chain, with their payloads. An echo certificate vouches for the links up to it.
// A ready lock needs its sender's signature, and the echo certificate of its subject.
func (d *messageDecoder) verifyLocks(locks []evidence.Delivery) error {
	roster := d.file.Roster
	if len(locks) == 0 || roster.IsTwoPhase() && locks[len(locks)-1].Certificate == nil {
		return errors.New("locks do not end with a certificate")
	}
	var messages []wire.Message
	for index, lock := range locks {
		switch batch := lock.GetBatch(); {
		case batch != nil && batch.Payload == nil:
			return fmt.Errorf("lock at height %d has no payload", lock.Ready.Height)
		case roster.IsCertified(lock): // Only the catch-up checks that such a link is not of a branch that a restore has discarded.
			return fmt.Errorf("lock at height %d has a final certificate", lock.Ready.Height)
		case index > 0 && (lock.Ready.Sender != locks[0].Ready.Sender || !lock.Extends(locks[index-1].GetHead())):
			return fmt.Errorf("lock at height %d does not extend the one before it", lock.Ready.Height)
		case !roster.IsTwoPhase():
			entries := []evidence.Entry{lock.Ready, lock.Subject}
			messages = append(messages, &wire.Comparison{Entries: entries}, &wire.Certificate{Certificate: lock.Echo})
		}
	}
	if roster.IsTwoPhase() {
		messages = append(messages, &wire.Supply{Locks: locks})
	}
	job := d.verifier.Prepare(messages...)
	d.signatureCount += job.GetSignatureCount()
	return job.Run()
}

func (d *Decoder) readVote(from int, reader *codec.Reader) *Vote {
	vote := &Vote{
		Phase: Phase(reader.ReadUint8()), Ballot: evidence.Time(reader.ReadUint64()),
		BlockDigest: evidence.ReadDigest(reader), Vote: d.file.Roster.ReadVote(reader),
	}
	if vote.Phase > PhaseCommit || vote.Voter != from || vote.Rejected != nil {
		reader.Failf("vote has phase %d, voter %d and rejections %x, expected at most %d, %d and none",
			vote.Phase, vote.Voter, vote.Rejected, PhaseCommit, from)
	}
	return vote
}

// readReport returns a report that is valid only if reader has no error.
func (d *messageDecoder) readReport(reader *codec.Reader, isProposal bool) *Report {
	roster, report, encodedSuccessor := d.file.Roster, &Report{}, reader.ReadBytes32()
	report.Terms = readOptionalTerms(roster, reader)
	if reader.ReadBool() {
		report.Certificate = roster.ReadCertificate(reader)
	}
	report.KeyStatements = readKeyStatements(roster, reader)
	if isSelfSuccessor(encodedSuccessor) {
		report.Statements = codec.ReadList(reader, "statement", roster.GetMemberCount(), func() Statement {
			return readStatement(roster, reader)
		})
	}
	if (report.Terms != nil) != (isProposal || report.Certificate != nil) {
		reader.Failf("terms must be present if and only if the message is a proposal or has a certificate")
	}
	if report.Terms == nil {
		encodedSuccessor = removeRecovery(encodedSuccessor)
	}
	if reader.Err() == nil {
		if err := d.verifyReport(report, encodedSuccessor); err != nil {
			reader.Failf("%w", err)
		}
	}
	return report
}

// verifyReport also sets report.Successor.
func (d *messageDecoder) verifyReport(report *Report, encodedSuccessor []byte) (err error) {
	if report.Successor, err = d.parseSuccessor(encodedSuccessor); err != nil {
		return fmt.Errorf("successor: %w", err)
	}
	if digest := report.Successor.Roster.GetDigest(); report.Terms != nil && report.Terms.Successor != digest {
		return fmt.Errorf("terms name successor %s, expected %s", report.Terms.Successor, digest)
	}
	roster, certificate := d.file.Roster, report.Certificate
	d.signatureCount += len(report.KeyStatements) + len(report.Statements)
	if err := cmp.Or(verifyKeyStatements(roster, report), verifyStatements(roster, report)); err != nil || certificate == nil {
		return err
	}
	block := BuildPrepareBlock(roster, report.Terms, certificate.Expiry)
	if certificate.BlockDigest != roster.ComputeBlockDigest(&block) || !roster.CertifiesIndex(certificate, 0) {
		return errors.New("certificate is not a prepare certificate of the terms")
	}
	checks := roster.AppendCertificateChecks(nil, certificate)
	if d.signatureCount += len(checks); !roster.VerifySignatures(checks) {
		return evidence.ErrInvalidSignature
	}
	return nil
}

func (d *messageDecoder) parseSuccessor(data []byte) (*evidence.RosterFile, error) {
	if err := d.checkLossCount(data); err != nil {
		return nil, err
	}
	hash := sha256.Sum256(data)
	d.mutex.Lock()
	parse := d.successors[hash]
	if parse == nil {
		if len(d.successors) == maxCachedSuccessorCount {
			clear(d.successors)
		}
		data := bytes.Clone(data)
		parse = sync.OnceValues(func() (*evidence.RosterFile, error) { return decodeSuccessor(d.file, data) })
		d.successors[hash] = parse
		d.signatureCount += len(data) / successorBytesPerCheck
	}
	d.mutex.Unlock()
	return parse()
}
