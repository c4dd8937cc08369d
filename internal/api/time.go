package api

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/timekeeper"
)

func (s *Server) handleGetTime(response http.ResponseWriter, request *http.Request, query *parameters) error {
	isFresh := query.readBool("fresh")
	if query.err != nil {
		return query.err
	}
	answer, err := s.readTime(request.Context(), isFresh)
	if err != nil {
		return toProblem(err, client.CodeTimeUnavailable)
	}
	// A cached answer would not contain the true time.
	response.Header().Set("Cache-Control", "no-store")
	return writeJSON(response, client.TrustedTime{Interval: answer.Interval, Round: summarizeRound(answer.Round)})
}

func (s *Server) readTime(ctx context.Context, isFresh bool) (timekeeper.Answer, error) {
	if !isFresh {
		return s.getBackend().GetTimekeeper().ConfirmTime(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, defaultWaitTimeout)
	defer cancel()
	return s.getBackend().GetTimekeeper().WaitForFreshTime(ctx)
}

func (s *Server) handleResetTime(response http.ResponseWriter, request *http.Request, _ *parameters) error {
	if size, _ := io.ReadFull(request.Body, make([]byte, 1)); size > 0 {
		return newInvalidRequest("the request has a body, expected none")
	} else if err := s.admitOperation(request, ""); err != nil {
		return err
	}
	if err := s.getBackend().GetTimekeeper().ResetTime(); errors.Is(err, clock.ErrUnavailable) {
		return toProblem(err, client.CodeTimeUnavailable)
	} else if err != nil {
		return toStorageProblem(err)
	}
	return writeJSON(response, map[string]string{"status": "reset"})
}

func summarizeRound(round *evidence.Round) client.RoundSummary {
	return client.RoundSummary{ID: round.ID.String(), Interval: round.Interval}
}

func (s *Server) handleGetRound(response http.ResponseWriter, request *http.Request, _ *parameters) error {
	var id evidence.Digest
	err := id.UnmarshalText([]byte(request.PathValue("id")))
	round, roster, isFound := s.getBackend().FindRound(id)
	if err != nil || !isFound {
		return newProblem(client.CodeNotFound, "round %.100q is not among this node's recent rounds: "+
			"/v1/time/log has archived ones", request.PathValue("id"))
	}
	result := client.Round{RoundSummary: summarizeRound(round)}
	for index := range round.Readings {
		reading := &round.Readings[index]
		result.Readings = append(result.Readings, client.Reading{
			Member: roster.Members[reading.Member].Name, Interval: reading.Interval, Counted: roster.IsCounted(reading),
			Signature: reading.Signature,
		})
	}
	return writeJSON(response, result)
}

func (s *Server) handleGetSyncLog(response http.ResponseWriter, request *http.Request, query *parameters) error {
	timeRange, _ := query.readTimeRange()
	epoch := query.readPositiveInteger("epoch", 0)
	if query.err != nil {
		return query.err
	}
	return s.serveDownload(response, request, func(output io.Writer) error {
		return s.getBackend().WriteSyncLog(output, epoch, timeRange)
	})
}
