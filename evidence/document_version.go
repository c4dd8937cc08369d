package evidence

import "fmt"

// The format versions of proofs of bulletins, proofs of equivocation with rosters, and exports. This package verifies every version
// from 1, and writes the least from DocumentVersion that can hold the content. The signed messages inside have FormatVersion.
const (
	DocumentVersion = 2
	// MaxDocumentVersion adds two-phase epochs, rosters of version 2, closings with pins, and checkpoints with digests or a PinProof.
	MaxDocumentVersion = 3
)

// computeRostersVersion returns the document version of evidence that carries forms.
func computeRostersVersion(forms []RosterJSON) int {
	for index := range forms {
		form := &forms[index]
		hasOptionalTerm := form.Start != 0 || form.IsSelfSuccessor || form.Limits.StampWindow != 0
		if hasOptionalTerm || form.PreviousClosing != nil && form.PreviousClosing.Pins != nil {
			return MaxDocumentVersion
		}
	}
	return DocumentVersion
}

// requireRostersVersion checks the version of a document that carries forms. No signature covers it, so forms must determine it.
func requireRostersVersion(version int, forms []RosterJSON) error {
	if expected := computeRostersVersion(forms); max(version, DocumentVersion) != expected {
		return fmt.Errorf("format_version is %d, expected %d with these rosters", version, expected)
	}
	return nil
}

// requireDocumentVersion is requireRostersVersion for a JSON document of r's epoch, whose forms may be nil.
func (r *Roster) requireDocumentVersion(version int, forms []RosterJSON) error {
	if !r.IsTwoPhase() {
		return requireRostersVersion(version, forms)
	} else if version != MaxDocumentVersion {
		return fmt.Errorf("format_version is %d, expected %d in a two-phase epoch", version, MaxDocumentVersion)
	}
	return nil
}

// computeDocumentVersion returns the version of evidence of r's epoch without rosters. period is that of an export, or nil.
func (r *Roster) computeDocumentVersion(period *CheckpointPeriod) int {
	if r.IsTwoPhase() {
		return MaxDocumentVersion
	}
	for _, checkpoint := range period.listCheckpoints() {
		if checkpoint.Digests != nil || checkpoint.PinProof != nil {
			return MaxDocumentVersion
		}
	}
	return DocumentVersion
}
