package client

import (
	"encoding/binary"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// ChecksumsHeader is a header of a stream, with SENDER:CHECKSUM,... for the records that the after parameter names.
// A node refuses the request with CodePositionInvalid if it has another record there, and answers with the omitted checksums.
const ChecksumsHeader = "Quorate-Checksums"

// RecordChecksum identifies the record that a sender's sequence had when it was consumed.
type RecordChecksum struct {
	Sequence uint64 `json:"sequence"`
	Checksum uint64 `json:"checksum"`
}

// ComputeChecksum returns the first 48 bits of record's digest, which any JSON parser keeps exactly.
func ComputeChecksum(record *evidence.Record) uint64 {
	return binary.BigEndian.Uint64(record.Digest[:]) >> 16
}

// setChecksum records checksum for the sequence of sender in p.After.
func (p *Position) setChecksum(sender string, checksum uint64) {
	if p.Checksums == nil {
		p.Checksums = map[string]RecordChecksum{}
	}
	p.Checksums[sender] = RecordChecksum{Sequence: p.After[sender], Checksum: checksum}
}

// formatChecksums returns the value of ChecksumsHeader. It omits the senders whose sequence the caller has changed.
func (p *Position) formatChecksums() string {
	checksums := Sequences{}
	for sender, last := range p.Checksums {
		if last.Sequence == p.After[sender] {
			checksums[sender] = last.Checksum
		}
	}
	return checksums.String()
}
