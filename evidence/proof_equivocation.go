package evidence

import (
	"errors"
	"fmt"
)

// EquivocationProof is the self-contained JSON form of an Equivocation.
type EquivocationProof struct {
	DocumentHeader
	Batches []BatchJSON `json:"batches,omitempty"`
}

// BuildEquivocationProof returns the JSON form of equivocation, whose entries must conflict.
func (r *Roster) BuildEquivocationProof(equivocation Equivocation) *EquivocationProof {
	proof := &EquivocationProof{DocumentHeader: r.newDocumentHeader(FormatEquivocation)}
	for _, entry := range []Entry{equivocation.First, equivocation.Second} {
		if batch, isBatch := entry.(*Batch); isBatch {
			proof.Batches = append(proof.Batches, r.encodeBatch(batch))
		}
	}
	return proof
}

// VerifyEquivocationProof verifies an EquivocationProof in JSON and returns its entries.
func (r *Roster) VerifyEquivocationProof(document []byte) (Equivocation, error) {
	var proof EquivocationProof
	if err := decodeDocument(document, FormatEquivocation, &proof); err != nil {
		return Equivocation{}, err
	}
	if err := r.requireRosterDigest(proof.RosterDigest); err != nil {
		return Equivocation{}, err
	}
	decoder := &partDecoder{roster: r}
	var entries []Entry
	for index := range proof.Batches {
		entries = append(entries, decoder.decodeBatch(fmt.Sprintf("/batches/%d", index), &proof.Batches[index]))
	}
	switch {
	case decoder.err != nil:
		return Equivocation{}, decoder.err
	case len(entries) != 2:
		return Equivocation{}, fmt.Errorf("proof has %d entries, expected 2", len(entries))
	case !EntriesConflict(entries[0], entries[1]):
		return Equivocation{}, errors.New("the two entries do not conflict: an honest sender can sign both")
	}
	return Equivocation{First: entries[0], Second: entries[1]}, nil
}
