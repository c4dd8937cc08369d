package evidence

import (
	"errors"
	"fmt"
)

// EquivocationProof is the self-contained JSON form of an Equivocation.
// It has two batches or, in a three-phase epoch, two ready entries.
type EquivocationProof struct {
	DocumentHeader
	Batches      []BatchJSON `json:"batches,omitempty"`
	ReadyEntries []ReadyJSON `json:"ready_entries,omitempty"`
	// Rosters leads from epoch 1 to the proof's roster. Version 2 has it, and version 1 does not.
	Rosters []RosterJSON `json:"rosters,omitempty"`
}

// BuildEquivocationProof returns the JSON form of equivocation, whose entries must conflict. It carries no rosters.
func (r *Roster) BuildEquivocationProof(equivocation Equivocation) *EquivocationProof {
	proof := &EquivocationProof{DocumentHeader: r.newDocumentHeader(FormatEquivocation)}
	if !r.IsTwoPhase() {
		proof.FormatVersion = FormatVersion
	}
	for _, entry := range []Entry{equivocation.First, equivocation.Second} {
		switch entry := entry.(type) {
		case *Batch:
			proof.Batches = append(proof.Batches, r.encodeBatch(entry))
		case *Ready:
			proof.ReadyEntries = append(proof.ReadyEntries, r.encodeReady(entry))
		}
	}
	return proof
}

// BuildEquivocationProof is Roster.BuildEquivocationProof with the rosters that a verifier needs. The group has adopted f.
func (f *RosterFile) BuildEquivocationProof(equivocation Equivocation) *EquivocationProof {
	proof := f.Roster.BuildEquivocationProof(equivocation)
	if f.Predecessor != nil {
		proof.Rosters = f.encodeEvidenceRosters()
		proof.FormatVersion = computeRostersVersion(proof.Rosters)
	}
	return proof
}

// VerifyEquivocationProof verifies an EquivocationProof in JSON, of r's epoch, and returns its entries.
func (r *Roster) VerifyEquivocationProof(document []byte) (Equivocation, error) {
	roster, equivocation, err := (&RosterFile{Roster: r}).VerifyEquivocationProof(document)
	if err == nil {
		err = r.requireRosterDigest(roster.digest)
	}
	if err != nil {
		return Equivocation{}, err
	}
	return equivocation, nil
}

// VerifyEquivocationProof is Roster.VerifyEquivocationProof for a proof of any epoch. It also returns
// the roster of that epoch, in which the entries' Sender is an index. The caller has verified f.
func (f *RosterFile) VerifyEquivocationProof(document []byte) (*Roster, Equivocation, error) {
	var proof EquivocationProof
	if err := decodeDocument(document, FormatEquivocation, &proof); err != nil {
		return nil, Equivocation{}, err
	}
	if proof.FormatVersion != MaxDocumentVersion && (proof.Rosters == nil) != (proof.FormatVersion == FormatVersion) {
		return nil, Equivocation{}, fmt.Errorf("format_version is %d, expected 2 with /rosters and 1 without", proof.FormatVersion)
	}
	epochs, err := f.mergeEvidenceRosters(proof.Rosters, proof.RosterDigest)
	if err != nil {
		return nil, Equivocation{}, err
	}
	roster := epochs.FindRoster(proof.RosterDigest)
	if err := roster.requireDocumentVersion(proof.FormatVersion, proof.Rosters); err != nil {
		return nil, Equivocation{}, err
	}
	equivocation, err := roster.decodeEquivocation(&proof)
	return roster, equivocation, err
}

func (r *Roster) decodeEquivocation(proof *EquivocationProof) (Equivocation, error) {
	decoder := &partDecoder{roster: r}
	var entries []Entry
	for index := range proof.Batches {
		entries = append(entries, decoder.decodeBatch(fmt.Sprintf("/batches/%d", index), &proof.Batches[index]))
	}
	for index := range proof.ReadyEntries {
		entries = append(entries, decoder.decodeReady(fmt.Sprintf("/ready_entries/%d", index), &proof.ReadyEntries[index]))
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
