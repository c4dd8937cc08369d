package evidence

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/merkle"
)

// MaxPayloadSize bounds the encoded bulletins of one batch. The largest bulletin fits.
const MaxPayloadSize = MaxBodySize + 32<<10

// Bulletin is content as its sender's node accepted it.
type Bulletin struct {
	Content
	// Accepted is the lower bound of the node's trusted time when it accepted the content.
	Accepted Time
	// Salt is random. It keeps a withheld body from being guessed from its commitment.
	Salt [16]byte
}

// AppendBulletin appends the encoding of a valid bulletin. A payload is a
// concatenation of these:
//
//	accepted i64 | metadata | salt [16] | body bytes32
func AppendBulletin(buffer []byte, bulletin *Bulletin) []byte {
	buffer = bulletin.appendMetadata(codec.AppendUint64(buffer, uint64(bulletin.Accepted)))
	return codec.AppendBytes32(append(buffer, bulletin.Salt[:]...), bulletin.Body)
}

// readBulletin reads the encoding of AppendBulletin. The caller validates the result.
func readBulletin(reader *codec.Reader) Bulletin {
	bulletin := Bulletin{Accepted: Time(reader.ReadUint64()), Content: readMetadata(reader)}
	reader.ReadInto(bulletin.Salt[:])
	bulletin.Body = reader.ReadBytes32()
	return bulletin
}

// ScanPayload validates each bulletin of payload and calls visit with it and its
// index, until visit returns false. The bulletin's Body aliases payload.
func ScanPayload(payload []byte, visit func(index int, bulletin Bulletin) bool) error {
	return ScanPackedPayload(payload, func(index int, bulletin Bulletin) bool {
		bulletin.unpackHeaders()
		return visit(index, bulletin)
	})
}

// ScanPackedPayload is ScanPayload for a caller that does not read Headers. Each
// bulletin is as after PackHeaders, and its packed headers alias payload.
func ScanPackedPayload(payload []byte, visit func(index int, bulletin Bulletin) bool) error {
	reader := codec.NewReader(payload)
	for index := 0; len(reader.GetRemaining()) > 0; index++ {
		bulletin := readBulletin(reader)
		if err := errors.Join(reader.Err(), bulletin.Validate()); err != nil {
			return fmt.Errorf("bulletin at index %d of the payload: %w", index, err)
		}
		if !visit(index, bulletin) {
			break
		}
	}
	return nil
}

// computeBodyCommitment returns SHA-256(salt | body).
func (b *Bulletin) computeBodyCommitment() (commitment Digest) {
	hash := sha256.New()
	hash.Write(b.Salt[:])
	hash.Write(b.Body)
	hash.Sum(commitment[:0])
	return commitment
}

// computeLeaf returns SHA-256(0x00 | accepted i64 | metadata | body commitment [32]).
func (b *Bulletin) computeLeaf(bodyCommitment Digest) Digest {
	var storage [192]byte
	return merkle.HashLeaf(b.appendMetadata(codec.AppendUint64(storage[:0], uint64(b.Accepted))), bodyCommitment[:])
}

// PayloadSummary is what a batch's signature says about its payload.
type PayloadSummary struct {
	// Count is the number of bulletins. Count >= 1.
	Count uint32
	// Size is the payload's length in bytes. Count <= Size <= MaxPayloadSize.
	Size uint32
	// MinAccepted is the smallest Bulletin.Accepted.
	MinAccepted Time
	// Root is the Merkle root of the bulletins' leaves.
	Root Digest
}

// SummarizePayload validates payload and computes its summary.
func SummarizePayload(payload []byte) (PayloadSummary, error) {
	if len(payload) == 0 || len(payload) > MaxPayloadSize {
		return PayloadSummary{}, fmt.Errorf("payload has %d bytes, expected 1 to %d", len(payload), MaxPayloadSize)
	}
	leaves, minAccepted := make([]Digest, 0, 16), Time(math.MaxInt64)
	err := ScanPackedPayload(payload, func(_ int, bulletin Bulletin) bool {
		leaves = append(leaves, bulletin.computeLeaf(bulletin.computeBodyCommitment()))
		minAccepted = min(minAccepted, bulletin.Accepted)
		return true
	})
	if err != nil {
		return PayloadSummary{}, err
	}
	return PayloadSummary{
		Count: uint32(len(leaves)), Size: uint32(len(payload)), MinAccepted: minAccepted, Root: merkle.ComputeRoot(leaves),
	}, nil
}
