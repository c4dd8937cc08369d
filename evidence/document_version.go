package evidence

import (
	"cmp"
	"fmt"
)

// The format versions of proofs of bulletins, proofs of equivocation with rosters, and exports. This package verifies every version
// from 1, and writes the least from DocumentVersion that can hold the content. The signed messages inside have FormatVersion.
const (
	DocumentVersion = 2
	// MaxDocumentVersion adds rosters of version 2, closings with pins, and checkpoints with digests or a PinProof.
	MaxDocumentVersion = 3
)

// computeRostersVersion returns the document version of evidence that carries forms.
func computeRostersVersion(forms []RosterJSON) int {
	for index := range forms {
		form := &forms[index]
		if form.Start != 0 || form.IsSelfSuccessor || form.PreviousClosing != nil && form.PreviousClosing.Pins != nil {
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

// mergeDocumentRosters is mergeEvidenceRosters for a JSON document of version.
func (f *RosterFile) mergeDocumentRosters(version int, forms []RosterJSON, rosterDigest Digest) (*RosterFile, error) {
	merged, err := f.mergeEvidenceRosters(forms, rosterDigest)
	return merged, cmp.Or(err, requireRostersVersion(version, forms))
}

// computeVersion returns the document version of an export of one epoch that carries p, which may be nil.
func (p *CheckpointPeriod) computeVersion() int {
	for _, checkpoint := range p.listCheckpoints() {
		if checkpoint.Digests != nil || checkpoint.PinProof != nil {
			return MaxDocumentVersion
		}
	}
	return DocumentVersion
}
