package api

import (
	_ "embed"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
	"github.com/hillcrest-clearing/quorate/internal/web"
)

//go:embed openapi.json
var openAPIDocument []byte

// endpoint is one operation of the API.
type endpoint struct {
	method, path string
	role         role
	// parameterNames are the query parameters that handle reads. Others are an error, except at public endpoints.
	parameterNames []string
	// slots is nil if handle bounds its own memory.
	slots *pool
	// handle writes a response, or writes nothing and returns an error.
	handle handlerFunc
}

func (s *Server) listEndpoints() []endpoint {
	const get, post = http.MethodGet, http.MethodPost
	lookups, exports, statuses := s.budget.newPool(lookupLimits), s.budget.newPool(exportLimits), s.budget.newPool(statusLimits)
	schedule := func(handle handlerFunc) handlerFunc { return s.scheduleRead(timeslice.Request, handle) }
	read := func(handle handlerFunc) handlerFunc { return s.refuseConflicts(schedule(handle)) }
	stream := s.refuseConflicts(s.scheduleRead(timeslice.Stream, s.handleStream))
	write := func(handle handlerFunc) handlerFunc { return s.requireMember(client.CodeReadOnly, handle) }
	timed := func(handle handlerFunc) handlerFunc { return s.requireMember(client.CodeNotFound, handle) }
	followers, links := s.budget.newPool(evidenceLimits), s.refuseConflicts(s.scheduleRead(timeslice.Stream, s.handleGetLinks))
	entries := s.refuseConflicts(s.scheduleRead(timeslice.Stream, s.handleGetEntries))
	outcome := s.newOutcomeHandler(&endpoint{slots: lookups, handle: write(read(s.handleGetOutcome))})
	streams, queries := s.budget.newPool(streamLimits), s.budget.newPool(queryLimits)
	if s.follower != nil {
		streams = s.budget.newPool(followerStreamLimits)
	}
	return []endpoint{
		{post, "/v1/bulletins", rolePublish, []string{"timeout"}, nil, write(s.handlePublish)},
		{post, "/v1/bulletins/batch", rolePublish, []string{"timeout"}, nil, write(s.handlePublishBatch)},
		{get, "/v1/bulletins", roleReadTopics, queryParameterNames, queries, read(s.handleQuery)},
		{get, "/v1/bulletins/{sender}/{sequence}", roleReadTopics, lookupParameterNames, lookups, read(s.handleGetRecord)},
		{get, "/v1/bulletins/{sender}/{sequence}/proof", roleReadTopics, lookupParameterNames, lookups, read(s.handleGetProof)},
		{get, "/v1/outcome", roleReadTopics, []string{"id", "from_time"}, nil, outcome},
		{get, "/v1/stream", roleReadTopics, streamParameterNames, streams, stream},
		{get, "/v1/export", roleRead, exportParameterNames, exports, read(s.handleExport)},
		{get, "/v1/evidence/links", roleRead, []string{"epoch", "heights", "stream"}, followers, links},
		{get, "/v1/evidence/heights", roleRead, []string{"epoch", "sequences"}, lookups, read(s.handleGetHeights)},
		{get, "/v1/evidence/entries", roleRead, []string{"epoch", "first", "last"}, followers, entries},
		{get, "/v1/evidence/attestation", roleRead, []string{"epoch", "nonce"}, followers, s.handleGetAttestation},
		{get, "/v1/evidence/endorsement", roleRead, []string{"epoch", "nonce", "heights", "stamps"}, followers, s.handleGetEndorsement},
		{get, "/v1/evidence/checkpoint", roleRead, []string{"unix_nanoseconds", "forward"}, lookups, s.handleGetCheckpoint},
		{get, "/v1/time", roleReadTopics, []string{"fresh"}, nil, s.requireMember(client.CodeTimeUnavailable, s.handleGetTime)},
		{post, "/v1/time/reset", roleOperate, nil, statuses, write(s.handleResetTime)},
		{get, "/v1/time/rounds/{id}", roleReadTopics, nil, statuses, timed(s.handleGetRound)},
		{get, "/v1/time/log", roleReadTopics, []string{"from_time", "to_time", "epoch"}, exports, timed(schedule(s.handleGetSyncLog))},
		{get, "/v1/roster", roleReadTopics, nil, statuses, s.handleGetRoster},
		{post, "/v1/roster", roleOperate, []string{"timeout"}, nil, write(s.handleApplyRoster)},
		{get, "/v1/upgrade", roleOperate, nil, statuses, write(s.handleGetUpgrade)},
		{post, "/v1/upgrade", roleOperate, []string{"protocol", "timeout"}, nil, write(s.handleApplyUpgrade)},
		{get, "/v1/status", roleReadTopics, nil, statuses, s.handleGetStatus},
		{get, "/healthz", rolePublic, nil, nil, handleLiveness},
		{get, "/readyz", rolePublic, nil, nil, s.handleReadiness},
		{get, "/metrics", rolePublic, []string{"totals"}, newPool(scrapeLimits), s.metrics.handleScrape},
		{get, "/openapi.json", rolePublic, nil, nil, handleOpenAPI},
	}
}

// newRouter dispatches on the method itself, because the errors of http.ServeMux are plain text.
func (s *Server) newRouter() http.Handler {
	handlersByPath := map[string]map[string]http.Handler{}
	for _, endpoint := range s.listEndpoints() {
		if handlersByPath[endpoint.path] == nil {
			handlersByPath[endpoint.path] = map[string]http.Handler{}
		}
		handlers := handlersByPath[endpoint.path]
		if handlers[endpoint.method] = s.newEndpointHandler(endpoint); endpoint.role == rolePublic {
			handlers[http.MethodHead] = handlers[endpoint.method]
		}
	}
	router := http.NewServeMux()
	for path, handlers := range handlersByPath {
		router.Handle(path, s.newMethodDispatcher(handlers))
	}
	page := web.NewHandler()
	router.HandleFunc("/", func(response http.ResponseWriter, request *http.Request) {
		if _, pattern := page.Handler(request); pattern != "" {
			page.ServeHTTP(response, request)
			return
		}
		s.writeProblem(response, request, newProblem(client.CodeNotFound,
			"path %.200q does not exist: /openapi.json lists the paths", request.URL.Path))
	})
	return router
}

func (s *Server) newMethodDispatcher(handlers map[string]http.Handler) http.HandlerFunc {
	allowed := strings.Join(slices.Sorted(maps.Keys(handlers)), ", ")
	return func(response http.ResponseWriter, request *http.Request) {
		if handler, isAllowed := handlers[request.Method]; isAllowed {
			handler.ServeHTTP(response, request)
			return
		}
		response.Header().Set("Allow", allowed)
		s.writeProblem(response, request, newProblem(client.CodeMethodNotAllowed, "method is %.20q, expected %s", request.Method, allowed))
	}
}

func (s *Server) newEndpointHandler(endpoint endpoint) http.HandlerFunc {
	requestCount := s.metrics.requestCount.WithLabelValues(endpoint.method, endpoint.path)
	return func(response http.ResponseWriter, request *http.Request) {
		requestCount.Inc()
		query := &parameters{history: s.history, names: endpoint.parameterNames}
		err := s.serveEndpoint(&endpoint, response, request, query)
		if s.auditRequest(&endpoint, request, query.token, err); err != nil {
			s.writeProblem(response, request, err)
		}
		s.resumed.detachConnection(response, request)
	}
}

func (s *Server) serveEndpoint(endpoint *endpoint, response http.ResponseWriter, request *http.Request, query *parameters) (err error) {
	required := endpoint.role
	if s.follower != nil && (required == rolePublish || required == roleOperate) {
		required = roleReadTopics // Its refusal does not depend on the token.
	}
	if query.token, err = s.tokens.authorizeRequest(request, required); err != nil {
		return err
	}
	if endpoint.role != rolePublic {
		holder := getConnection(request)
		if holder.markAuthenticated(); !holder.coverHeader(0) {
			response.Header().Set("Connection", "close") // A client that reads no refusal would hold the header.
			return headerLimits.newRefusal()
		}
		if err := query.parseQuery(request.URL.RawQuery); err != nil {
			return err
		}
	}
	if err := endpoint.runHandler(response, request, query); query.unknownSender != "" {
		return s.confirmUnknownSender(request.Context(), query, err)
	} else if !errors.Is(err, errMustConfirm) {
		return err
	}
	if err := s.confirmCompleteness(request.Context(), query); err != nil {
		return err
	}
	return endpoint.runHandler(response, request, query)
}

func (endpoint *endpoint) runHandler(response http.ResponseWriter, request *http.Request, query *parameters) error {
	if endpoint.slots != nil {
		slot := endpoint.slots.newLease(getConnection(request))
		if err := slot.acquireUnits(request.Context(), 1); err != nil {
			return err
		}
		defer slot.releaseUnits()
		slot.holder.isLimited.Store(true)
		defer slot.holder.isLimited.Store(false)
	}
	return endpoint.handle(response, request, query)
}

func handleOpenAPI(response http.ResponseWriter, _ *http.Request, _ *parameters) error {
	writeBody(response, http.StatusOK, jsonContentType, openAPIDocument)
	return nil
}
