package addressbook

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// maxAddressSize admits the longest host name. evidence.ValidateAddress alone admits a port with any number of leading zeros.
const maxAddressSize = 253 + len("[]:65535")

func isInvalidAddress(address string) bool {
	return len(address) > maxAddressSize || evidence.ValidateAddress(address) != nil
}

// record is a member's statement of its own address in one epoch.
//
//	record:  address bytes16 | signature [64]
//	message: prefix(TagAddressRecord) | address
type record struct {
	address   string
	signature evidence.Signature
}

func buildRecordMessage(roster *evidence.Roster, address string) []byte {
	return append(roster.AppendPrefix(nil, evidence.TagAddressRecord), address...)
}

func signRecord(roster *evidence.Roster, key evidence.PrivateKey, address string) record {
	return record{address: address, signature: key.Sign(buildRecordMessage(roster, address))}
}

func (r record) isSignedBy(roster *evidence.Roster, member int) bool {
	message := buildRecordMessage(roster, r.address)
	return roster.VerifySignature(evidence.SignatureCheck{Member: member, Message: message, Signature: r.signature})
}

func (r record) appendFields(buffer []byte) []byte {
	return append(codec.AppendBytes16(buffer, r.address), r.signature[:]...)
}

func readRecord(reader *codec.Reader) (r record) {
	r.address = string(reader.ReadBytes16())
	if isInvalidAddress(r.address) {
		reader.Failf("the address of a record is not HOST:PORT of at most %d bytes", maxAddressSize)
	}
	reader.ReadInto(r.signature[:])
	return r
}
