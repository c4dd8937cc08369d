package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

var exportParameterNames = []string{
	"sender", "from_sequence", "to_sequence", "from_time", "to_time", "withhold_bodies", "prove_complete", "allow_stale",
}

func (s *Server) handleExport(response http.ResponseWriter, request *http.Request, query *parameters) error {
	plan, err := s.planExport(request.Context(), query)
	if err != nil {
		return err
	}
	bulletinCount, stats := plan.countBulletins(), s.history.GetStats()
	estimatedSize := float64(stats.ArchiveBytes) * float64(bulletinCount) / float64(max(stats.BulletinCount, 1))
	response.Header().Set(client.BulletinCountHeader, strconv.FormatUint(bulletinCount, 10))
	response.Header().Set(client.EstimatedSizeHeader, strconv.FormatInt(int64(estimatedSize), 10))
	if completeThrough := query.completeness.CompleteThrough; completeThrough != nil {
		response.Header().Set(client.CompleteThroughHeader, completeThrough.String())
	} else {
		response.Header().Set(client.MayBePartialHeader, "true")
	}
	if lost := query.completeness.Lost; len(lost) > 0 {
		response.Header().Set(client.LostHeader, lost.String())
	}
	if plan.period != nil {
		response.Header().Set(client.ProvenThroughHeader, plan.period.end.Earliest.String())
	}
	return s.serveDownload(response, request, func(output io.Writer) error { return plan.writeExport(request.Context(), output) })
}

// planExport returns the intersection of the requested senders, sequences and times with what is delivered.
func (s *Server) planExport(ctx context.Context, query *parameters) (*exportPlan, error) {
	plan := &exportPlan{source: s.getSource(), common: evidence.ExportManifest{WithholdsBodies: query.readBool("withhold_bodies")}}
	plan.member, _ = plan.source.(Backend)
	senders := query.readSenderSet()
	first, last := query.readPositiveInteger("from_sequence", 1), query.readPositiveInteger("to_sequence", evidence.MaxSequence)
	if first > last {
		query.recordError("to_sequence", query.readText("to_sequence"), "a sequence at or above from_sequence")
	}
	if timeRange, isBounded := query.readTimeRange(); isBounded {
		plan.common.TimeRange = &timeRange
	}
	mustProve, allowsStale := query.readBool("prove_complete"), query.readBool("allow_stale")
	hasSequenceBound, parts, roster := first > 1 || last < evidence.MaxSequence, s.history.ListParts(), plan.source.GetRoster()
	switch {
	case query.err != nil:
		return nil, query.err
	case mustProve && (hasSequenceBound || allowsStale):
		return nil, newInvalidRequest(
			"parameter prove_complete is true, expected none of from_sequence, to_sequence and allow_stale with it",
		)
	case query.completeness == nil:
		return nil, errMustConfirm
	case roster.Epoch > uint64(len(parts)) || parts[roster.Epoch-1].File.Roster.GetDigest() != roster.GetDigest():
		return nil, nodeerror.ErrIdle
	}
	if plan.parts, plan.mustProve = parts[:roster.Epoch], mustProve; mustProve {
		plan.waitForCurrentSecond(ctx)
	}
	bounds := evidence.SequenceRange{First: first, Last: last}
	var period *exportPeriod
	var err error
	if !hasSequenceBound { // The ranges are read afterwards, so that they reach a new checkpoint.
		if period, err = plan.findPeriod(ctx, allowsStale); err != nil && mustProve {
			return nil, err
		}
	}
	lastSequences := history.ListLastSequences(plan.parts)
	if err := plan.selectRanges(ctx, senders, lastSequences, bounds); err != nil {
		return nil, toStorageProblem(err)
	}
	if period != nil {
		if err := plan.attachPeriod(ctx, period, senders, lastSequences, mustProve); err != nil && mustProve {
			return nil, toStorageProblem(fmt.Errorf("prove_complete needs all bulletins between the enclosing checkpoints: %w", err))
		}
	}
	for index, part := range plan.parts {
		for _, sequences := range plan.listStoredRanges(index) {
			if err := part.CheckChain(sequences.Sender); err != nil {
				return nil, toStorageProblem(err)
			}
		}
	}
	gaps := slices.DeleteFunc(s.history.ListGaps(), func(gap *history.Gap) bool {
		return gap.Epoch >= roster.Epoch || !senders[gap.SenderIndex] || intersectRanges(bounds, gap.First, gap.Last).GetCount() == 0 ||
			!gap.IsLossFor(query.readText("sender") != "", 0) || !gap.MayMatch(store.Filter{Range: plan.common.TimeRange})
	})
	if hasSequenceBound && len(gaps) > 0 && plan.countBulletins() == 0 {
		return nil, toStorageProblem(gaps[0])
	}
	query.reportGaps(append(gaps, plan.listGapsIn(plan.ranges)...))
	if plan.member != nil { // Only a signature makes it a statement.
		plan.common.CompleteThrough = query.completeness.CompleteThrough
	}
	if !mustProve {
		return plan, nil
	} else if plan.period == nil {
		return nil, newCheckpointProblem(nodeerror.ErrCatchingUp)
	}
	return plan, plan.period.requireEnclosure(plan.common.TimeRange, query.readText("to_time") != "")
}

// readSenderSet reads a comma-separated list of names, which defaults to all members. The result is indexed by sender.
func (p *parameters) readSenderSet() []bool {
	names, isSelected := p.readText("sender"), make([]bool, len(p.history.ListSenderNames()))
	if names == "" {
		for index := range isSelected {
			isSelected[index] = true
		}
		return isSelected
	}
	for name := range strings.SplitSeq(names, ",") {
		// An epoch that is adopted meanwhile is not in the export.
		if sender := p.findMember("sender", name); sender < len(isSelected) {
			isSelected[sender] = true
		}
	}
	return isSelected
}

// serveDownload sends what writeFile writes. If that fails after the response has begun, it
// aborts the connection, so that the client cannot take the part for the whole.
func (s *Server) serveDownload(response http.ResponseWriter, request *http.Request, writeFile func(io.Writer) error) error {
	response.Header()["Content-Type"] = binaryContentType
	output := &downloadWriter{response: response, flushedAt: time.Now()}
	err := writeFile(output)
	if err == nil {
		err = output.flushBuffer(nil)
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

// downloadFlushInterval is far below the 30 s for which a client waits for more of a file.
const downloadFlushInterval = 5 * time.Second

// downloadWriter holds back less than writeThreshold bytes until a flush is due, so that an early failure can
// still be an error response, and renews the write deadline for as long as the client reads.
type downloadWriter struct {
	response  http.ResponseWriter
	buffer    []byte
	flushedAt time.Time
	hasBegun  bool
}

// IsFlushDue serves evidence.RosterFile.WriteExport.
func (w *downloadWriter) IsFlushDue() bool { return time.Since(w.flushedAt) >= downloadFlushInterval }

func (w *downloadWriter) Write(data []byte) (int, error) {
	if len(w.buffer)+len(data) < writeThreshold && !w.IsFlushDue() {
		w.buffer = append(w.buffer, data...)
		return len(data), nil
	}
	if err := w.flushBuffer(data); err != nil {
		return 0, err
	}
	return len(data), http.NewResponseController(w.response).Flush()
}

// flushBuffer sends the buffer and then data.
func (w *downloadWriter) flushBuffer(data []byte) (err error) {
	for _, part := range [...][]byte{w.buffer, data} {
		if err == nil && len(part) > 0 {
			if err = extendWriteDeadline(w.response, 0); err == nil {
				w.hasBegun = true
				_, err = w.response.Write(part)
			}
		}
	}
	w.buffer, w.flushedAt = w.buffer[:0], time.Now()
	return err
}
