package report

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
	"github.com/hillcrest-clearing/quorate/internal/timestamping"
)

// verifyTimestamps requires a token under r.TimestampRoots for each of r.Paths.
func (r *reporter) verifyTimestamps() error {
	proof, err := timestamping.ProveExistence(r.TimestampRoots, r.Paths, r.digests.GetDigest)
	if _, isIOError := errors.AsType[*fs.PathError](err); isIOError && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", evidence.ErrUnreadable, err)
	} else if err != nil {
		return err
	}
	r.summary.Timestamp = proof
	for _, warning := range proof.Warnings {
		r.warnings = append(r.warnings, terminal.EscapeControls(warning))
	}
	return nil
}

func (r *reporter) writeTimestamps(page *page) {
	proof := r.summary.Timestamp
	if proof == nil {
		if len(timestamping.FindChains(r.Paths)) > 0 {
			page.writeHeading("Timestamp")
			page.writeParagraph("Not checked: give the authority's root certificates with --timestamp-ca.")
		}
		return
	}
	page.writeHeading("Timestamp")
	page.writeField("Existed by", proof.ExistedBy.String())
	page.writeField("Authority", terminal.EscapeControls(proof.Authority))
	page.writeField("Token", terminal.Escape(proof.TokenPath)+", with "+terminal.FormatCount(proof.RenewalCount, "renewal"))
	page.writeField("Renew by", proof.Expiry.String())
	page.writeParagraph("No member's key that leaked after the first time can have made this evidence. That holds if today is before " +
		"the second time, and no authority's certificate was revoked before its token's renewal. This command checks neither.")
}
