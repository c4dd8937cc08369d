package client

import (
	"context"
	"io"
	"net/url"
	"strconv"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Response headers of an export.
const (
	BulletinCountHeader = "Quorate-Bulletin-Count"
	EstimatedSizeHeader = "Quorate-Estimated-Size"
	// CompleteThroughHeader, MayBePartialHeader and LostHeader have the fields of Completeness.
	CompleteThroughHeader = "Quorate-Complete-Through"
	MayBePartialHeader    = "Quorate-May-Be-Partial"
	LostHeader            = "Quorate-Lost"
	// ProvenThroughHeader has Export.ProvenThrough.
	ProvenThroughHeader = "Quorate-Proven-Through"
)

// ExportOptions selects the bulletins of an export. The zero value selects all.
type ExportOptions struct {
	Senders []string
	// FromSequence and ToSequence are inclusive, and apply to each sender. Zero is unbounded.
	FromSequence, ToSequence uint64
	// FromTime and ToTime select, for each sender, one range of sequences that has
	// every bulletin whose interval intersects [FromTime, ToTime].
	FromTime, ToTime *evidence.Time
	// WithholdBodies replaces each body with a salted commitment.
	WithholdBodies bool
	// ProveComplete widens a time range to the checkpoints that enclose it, however much that adds, and
	// fails if there are none. It excludes sequence bounds and stale reads.
	ProveComplete bool
}

// Export is a file for `quorate verify`, which the caller reads and closes. If the
// transfer ends early, Read returns an error other than io.EOF.
type Export struct {
	io.ReadCloser
	Completeness
	// ProvenThrough is the time of the file's end checkpoint, or nil if it has none.
	ProvenThrough *evidence.Time
	BulletinCount uint64
	// EstimatedSize is in bytes, for a progress bar. The actual size can be larger or smaller.
	EstimatedSize int64
}

// OpenExport starts the download of bulletins with their evidence.
func (c *Client) OpenExport(ctx context.Context, options ExportOptions) (*Export, error) {
	parameters := c.newReadParameters()
	setParameter(parameters, "sender", strings.Join(options.Senders, ","))
	setParameter(parameters, "from_sequence", options.FromSequence)
	setParameter(parameters, "to_sequence", options.ToSequence)
	setParameter(parameters, "from_time", options.FromTime)
	setParameter(parameters, "to_time", options.ToTime)
	setParameter(parameters, "withhold_bodies", options.WithholdBodies)
	setParameter(parameters, "prove_complete", options.ProveComplete)
	body, err := c.openDownload(ctx, "/v1/export", parameters, nil, scanTimeouts)
	if err != nil {
		return nil, err
	}
	file, err := newFileReader(body, exportLayout)
	if err != nil {
		return nil, err
	}
	// Both headers are informational, so a missing one counts as 0.
	bulletinCount, _ := strconv.ParseUint(body.header.Get(BulletinCountHeader), 10, 64)
	estimatedSize, _ := strconv.ParseInt(body.header.Get(EstimatedSizeHeader), 10, 64)
	export := &Export{ReadCloser: file, BulletinCount: bulletinCount, EstimatedSize: estimatedSize}
	var completeThrough evidence.Time
	if export.MayBePartial = completeThrough.UnmarshalText([]byte(body.header.Get(CompleteThroughHeader))) != nil; !export.MayBePartial {
		export.CompleteThrough = &completeThrough
	}
	export.Lost, _ = ParseSequences(body.header.Get(LostHeader)) // MayBePartial does not depend on it.
	if provenThrough := new(evidence.Time); provenThrough.UnmarshalText([]byte(body.header.Get(ProvenThroughHeader))) == nil {
		export.ProvenThrough = provenThrough
	}
	return export, nil
}

// OpenSyncLog starts the download of the current epoch's time rounds in [fromTime, toTime]. A nil bound is unbounded.
// If the transfer ends early, Read returns an error other than io.EOF.
func (c *Client) OpenSyncLog(ctx context.Context, fromTime, toTime *evidence.Time) (io.ReadCloser, error) {
	return c.OpenEpochSyncLog(ctx, 0, fromTime, toTime)
}

// OpenEpochSyncLog is OpenSyncLog for the rounds of epoch, where 0 is the current one.
func (c *Client) OpenEpochSyncLog(ctx context.Context, epoch uint64, fromTime, toTime *evidence.Time) (io.ReadCloser, error) {
	parameters := url.Values{}
	setParameter(parameters, "epoch", epoch)
	setParameter(parameters, "from_time", fromTime)
	setParameter(parameters, "to_time", toTime)
	body, err := c.openDownload(ctx, "/v1/time/log", parameters, nil, scanTimeouts)
	if err != nil {
		return nil, err
	}
	return newFileReader(body, syncLogLayout)
}
