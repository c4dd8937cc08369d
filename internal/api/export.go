package api

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

var exportParameterNames = []string{
	"sender", "from_sequence", "to_sequence", "from_time", "to_time", "withhold_bodies", "prove_complete", "allow_stale",
}

func (s *Server) handleExport(response http.ResponseWriter, request *http.Request, query *parameters) error {
	manifest, err := s.buildManifest(request.Context(), query)
	if err != nil {
		return err
	}
	var ranges []store.SequenceRange
	for sender, sequences := range manifest.Ranges {
		if sequences.GetCount() > 0 {
			ranges = append(ranges, store.SequenceRange{Sender: sender, First: sequences.First, Last: sequences.Last})
		}
	}
	bulletinCount, stats := manifest.CountBulletins(), s.backend.GetStore().GetStats()
	estimatedSize := float64(stats.ArchiveBytes) * float64(bulletinCount) / float64(max(stats.BulletinCount, 1))
	response.Header().Set(client.BulletinCountHeader, strconv.FormatUint(bulletinCount, 10))
	response.Header().Set(client.EstimatedSizeHeader, strconv.FormatInt(int64(estimatedSize), 10))
	if completeThrough := query.completeness.CompleteThrough; completeThrough != nil {
		response.Header().Set(client.CompleteThroughHeader, completeThrough.String())
	} else {
		response.Header().Set(client.MayBePartialHeader, "true")
	}
	if manifest.Period != nil {
		response.Header().Set(client.ProvenThroughHeader, manifest.Period.End.Earliest.String())
	}
	return s.serveDownload(response, request, func(output io.Writer) error {
		writer, err := s.roster.NewExportWriter(output, manifest, s.signer)
		if err != nil {
			return err
		}
		if err := s.backend.GetStore().ScanDeliveries(request.Context(), ranges, writer.Write); err != nil {
			return err
		}
		return writer.Close()
	})
}

// buildManifest returns the intersection of the requested senders, sequences and times with what is delivered.
func (s *Server) buildManifest(ctx context.Context, query *parameters) (evidence.ExportManifest, error) {
	manifest := evidence.ExportManifest{
		Exporter: s.backend.GetSelf(), WithholdsBodies: query.readBool("withhold_bodies"),
		Ranges: make([]evidence.SequenceRange, s.roster.GetMemberCount()),
	}
	senders := query.readSenderSet()
	first, last := query.readPositiveInteger("from_sequence", 1), query.readPositiveInteger("to_sequence", evidence.MaxSequence)
	if first > last {
		query.recordError("to_sequence", query.readText("to_sequence"), "a sequence at or above from_sequence")
	}
	if timeRange, isBounded := query.readTimeRange(); isBounded {
		manifest.TimeRange = &timeRange
	}
	mustProve, allowsStale := query.readBool("prove_complete"), query.readBool("allow_stale")
	hasSequenceBound := first > 1 || last < evidence.MaxSequence
	switch {
	case query.err != nil:
		return manifest, query.err
	case mustProve && (hasSequenceBound || allowsStale):
		return manifest, newInvalidRequest(
			"parameter prove_complete is true, expected none of from_sequence, to_sequence and allow_stale with it",
		)
	case query.completeness == nil:
		return manifest, errMustConfirm
	}
	manifest.CompleteThrough = query.completeness.CompleteThrough
	var period *evidence.CheckpointPeriod
	var err error
	if !hasSequenceBound { // The ranges are read afterwards, so that they reach a new checkpoint.
		if period, err = s.findPeriod(ctx, manifest.TimeRange, allowsStale); err != nil && mustProve {
			return manifest, newCheckpointProblem(err)
		}
	}
	if err := s.selectRanges(ctx, &manifest, senders, evidence.SequenceRange{First: first, Last: last}); err != nil {
		return manifest, err
	}
	if period != nil {
		s.attachPeriod(&manifest, period, senders, mustProve)
	}
	if mustProve && manifest.Period == nil {
		return manifest, newCheckpointProblem(node.ErrCatchingUp)
	}
	return manifest, nil
}

// selectRanges sets the ranges of senders to their delivered part of bounds and of the manifest's time range.
func (s *Server) selectRanges(ctx context.Context, manifest *evidence.ExportManifest, senders []bool, bounds evidence.SequenceRange) error {
	var available []store.SequenceRange
	for sender, head := range s.backend.GetStore().GetHeads() {
		available = append(available, store.SequenceRange{Sender: sender, First: 1, Last: head.LastSequence})
	}
	if manifest.TimeRange != nil {
		var err error
		if available, err = s.backend.GetStore().FindSequenceRanges(ctx, *manifest.TimeRange); err != nil {
			return toStorageProblem(err)
		}
	}
	for _, candidate := range available {
		sequences := evidence.SequenceRange{First: max(candidate.First, bounds.First), Last: min(candidate.Last, bounds.Last)}
		if senders[candidate.Sender] && sequences.First <= sequences.Last {
			manifest.Ranges[candidate.Sender] = sequences
		}
	}
	return nil
}

// readSenderSet reads a comma-separated list of names, which defaults to all members. The result is indexed by member.
func (p *parameters) readSenderSet() []bool {
	names, isSelected := p.readText("sender"), make([]bool, p.roster.GetMemberCount())
	if names == "" {
		for index := range isSelected {
			isSelected[index] = true
		}
		return isSelected
	}
	for name := range strings.SplitSeq(names, ",") {
		isSelected[p.findMember("sender", name)] = true
	}
	return isSelected
}

// serveDownload sends what writeFile writes. If that fails after the response has begun, it
// aborts the connection, so that the client cannot take the part for the whole.
func (s *Server) serveDownload(response http.ResponseWriter, request *http.Request, writeFile func(io.Writer) error) error {
	response.Header().Set("Content-Type", "application/octet-stream")
	output := &downloadWriter{response: response}
	err := writeFile(output)
	if err == nil {
		err = output.flushBuffer()
	}
	if err == nil {
		return nil
	}
	if !output.hasBegun {
		return toStorageProblem(err)
	}
	s.logger.Warn("download aborted", "path", request.URL.Path, "error", err)
	panic(http.ErrAbortHandler)
}

// downloadWriter holds back the first writeThreshold bytes, so that an early failure can
// still be an error response, and renews the write deadline for as long as the client reads.
type downloadWriter struct {
	response http.ResponseWriter
	buffer   []byte
	hasBegun bool
}

func (w *downloadWriter) Write(data []byte) (int, error) {
	if w.buffer = append(w.buffer, data...); len(w.buffer) < writeThreshold {
		return len(data), nil
	}
	return len(data), w.flushBuffer()
}

func (w *downloadWriter) flushBuffer() error {
	if err := http.NewResponseController(w.response).SetWriteDeadline(time.Now().Add(transferTimeout)); err != nil {
		return err
	}
	_, err := w.response.Write(w.buffer)
	w.buffer, w.hasBegun = w.buffer[:0], true
	return err
}
