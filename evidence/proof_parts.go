package evidence

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// The types in this file are the JSON forms of signed messages. Each is converted back through its
// binary encoding, so that a document passes exactly the checks that a peer's message passes.

// HexBytes is a byte string whose text form is lowercase hexadecimal.
type HexBytes []byte

// MarshalText returns the text form.
func (h HexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

// UnmarshalText parses the text form.
func (h *HexBytes) UnmarshalText(text []byte) error {
	*h = make(HexBytes, len(text)/2)
	return decodeHex(*h, text)
}

// HeaderJSON is the JSON form of the members that batches and ready entries share.
type HeaderJSON struct {
	Sender      string `json:"sender"`
	Incarnation uint64 `json:"incarnation"`
	Opening     Digest `json:"opening"`
	// Signature is zero in the link header of a two-phase epoch.
	Signature Signature `json:"signature,omitzero"`
}

// BatchJSON is the JSON form of a Batch without its payload.
type BatchJSON struct {
	HeaderJSON
	FirstSequence uint64 `json:"first_sequence"`
	Count         uint32 `json:"count"`
	Size          uint32 `json:"size"`
	MinAccepted   Time   `json:"min_accepted"`
	Root          Digest `json:"root"`
	NotAfter      Time   `json:"not_after,omitzero"`
}

// ReadyJSON is the JSON form of a Ready.
type ReadyJSON struct {
	HeaderJSON
	Height      uint64 `json:"height"`
	Predecessor Digest `json:"predecessor"`
	Subject     Digest `json:"subject"`
	// A three-phase epoch has Certificate, and a two-phase epoch has Time.
	Certificate *Digest `json:"certificate,omitzero"`
	Time        Time    `json:"time,omitzero"`
}

// CertificateJSON is the JSON form of a Certificate.
type CertificateJSON struct {
	Relay   string     `json:"relay"`
	Expiry  Time       `json:"expiry"`
	Entries []Digest   `json:"entries"`
	Votes   []VoteJSON `json:"votes"`
}

// VoteJSON is the JSON form of a Vote.
type VoteJSON struct {
	Voter string `json:"voter"`
	Interval
	Rejected  HexBytes  `json:"rejected,omitempty"`
	Signature Signature `json:"signature"`
}

func (r *Roster) encodeHeader(header *Header, opening Digest) HeaderJSON {
	return HeaderJSON{Sender: r.Members[header.Sender].Name, Incarnation: header.Incarnation, Opening: opening, Signature: header.Signature}
}

func (r *Roster) encodeBatch(batch *Batch) BatchJSON {
	return BatchJSON{
		HeaderJSON: r.encodeHeader(&batch.Header, batch.Opening), FirstSequence: batch.FirstSequence,
		Count: batch.Count, Size: batch.Size, MinAccepted: batch.MinAccepted, Root: batch.Root, NotAfter: batch.NotAfter,
	}
}

func (r *Roster) encodeReady(ready *Ready) ReadyJSON {
	form := ReadyJSON{
		HeaderJSON: r.encodeHeader(&ready.Header, ready.Opening), Height: ready.Height,
		Predecessor: ready.Predecessor, Subject: ready.Subject, Time: ready.Time,
	}
	if ready.IsSigned() {
		form.Certificate = new(ready.Certificate)
	}
	return form
}

func (r *Roster) encodeCertificate(header *BlockHeader, votes []Vote) CertificateJSON {
	form := CertificateJSON{Relay: r.Members[header.Relay].Name, Expiry: header.Expiry, Entries: header.Entries}
	for _, vote := range votes {
		form.Votes = append(form.Votes, VoteJSON{
			Voter: r.Members[vote.Voter].Name, Interval: vote.Interval, Rejected: vote.Rejected, Signature: vote.Signature,
		})
	}
	return form
}

// partDecoder converts and verifies the signed parts of one document. It keeps the first
// error, prefixed with the part's path; after an error its results must not be used.
type partDecoder struct {
	roster *Roster
	err    error
}

func (d *partDecoder) recordError(path string, err error) {
	if d.err == nil && err != nil {
		d.err = fmt.Errorf("%s: %w", path, err)
	}
}

func (d *partDecoder) findMember(path, name string) int {
	index, found := d.roster.FindMember(name)
	if !found {
		d.recordError(path, fmt.Errorf("%.64q is not a member of the roster", name))
	}
	return index
}

func (d *partDecoder) verifySignatures(path string, checks ...SignatureCheck) {
	if d.err != nil {
		return
	}
	if index := d.roster.findInvalidSignature(checks); index >= 0 {
		d.recordError(path, fmt.Errorf("%w by %s", ErrInvalidSignature, d.roster.Members[checks[index].Member].Name))
	}
}

func (d *partDecoder) decodeHeader(path string, form *HeaderJSON) Header {
	return Header{Sender: d.findMember(path+"/sender", form.Sender), Incarnation: form.Incarnation, Signature: form.Signature}
}

func verifyEntry[T Entry](decoder *partDecoder, path string, unchecked T) T {
	reader := codec.NewReader(AppendEntry(nil, unchecked))
	entry := ReadEntryOf[T](decoder.roster, reader)
	decoder.recordError(path, reader.Finish())
	if decoder.err != nil {
		return unchecked
	}
	if hasSignature(entry) {
		decoder.verifySignatures(path, decoder.roster.BuildEntryCheck(entry))
	}
	return entry
}

func (d *partDecoder) decodeBatch(path string, form *BatchJSON) *Batch {
	return verifyEntry(d, path, &Batch{
		Header: d.decodeHeader(path, &form.HeaderJSON), Opening: form.Opening, FirstSequence: form.FirstSequence, NotAfter: form.NotAfter,
		PayloadSummary: PayloadSummary{Count: form.Count, Size: form.Size, MinAccepted: form.MinAccepted, Root: form.Root},
	})
}

// decodeReady verifies a signature only in a three-phase epoch. In a two-phase epoch, nothing but a certificate authenticates the result.
func (d *partDecoder) decodeReady(path string, form *ReadyJSON) *Ready {
	ready := &Ready{
		Header: d.decodeHeader(path, &form.HeaderJSON), Opening: form.Opening, Height: form.Height,
		Predecessor: form.Predecessor, Subject: form.Subject, Time: form.Time,
	}
	if form.Certificate != nil {
		ready.Certificate = *form.Certificate
	}
	if isSigned := ready.IsSigned(); (form.Certificate != nil) != isSigned || !isSigned && form.Signature != (Signature{}) {
		d.recordError(path, errors.New("entry must have either certificate and signature, or time"))
	}
	return verifyEntry(d, path, ready)
}

func (d *partDecoder) decodeCertificate(path string, form *CertificateJSON) *Certificate {
	unchecked := &Certificate{BlockHeader: BlockHeader{
		Relay: d.findMember(path+"/relay", form.Relay), Expiry: form.Expiry, Entries: form.Entries,
	}}
	for index, vote := range form.Votes {
		votePath := fmt.Sprintf("%s/votes/%d", path, index)
		// A longer bitmap would overflow its one-byte length prefix.
		if len(vote.Rejected) > MaxBlockEntryCount/8 {
			d.recordError(votePath, fmt.Errorf("rejected has %d bytes, limit is %d", len(vote.Rejected), MaxBlockEntryCount/8))
		}
		unchecked.Votes = append(unchecked.Votes, Vote{
			Voter: d.findMember(votePath+"/voter", vote.Voter), Interval: vote.Interval, Rejected: vote.Rejected, Signature: vote.Signature,
		})
	}
	reader := codec.NewReader(AppendCertificate(nil, unchecked))
	certificate := d.roster.ReadCertificate(reader)
	d.recordError(path, reader.Finish())
	d.verifySignatures(path, d.roster.AppendCertificateChecks(nil, certificate)...)
	return certificate
}
