// Package api serves a node's HTTP API, its metrics and its web page. openapi.json describes the API.
package api

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
	"github.com/hillcrest-clearing/quorate/internal/audit"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/publish"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/reconfig"
	"github.com/hillcrest-clearing/quorate/internal/timekeeper"
	"github.com/hillcrest-clearing/quorate/internal/transport"
)

// Source is what reads need: a history, and the knowledge of when that is complete.
type Source interface {
	GetHealth() node.Health
	GetCompleteThrough(ctx context.Context) (evidence.Time, error)
	WaitUntilComplete(ctx context.Context) (evidence.Time, error)
	CollectCheckpoint(ctx context.Context) (*evidence.Checkpoint, error)
	FindCheckpoint(ctx context.Context, search checkpoint.Search) (*evidence.Checkpoint, *history.Part)
	FetchRecords(ctx context.Context, sequences map[int]uint64) map[int]evidence.Record
	GetHistory() *history.History
	// GetRosterFile returns the last epoch of the history, with the addresses that the operator has set.
	GetRosterFile() *evidence.RosterFile
	GetRoster() *evidence.Roster
	RequestAttestation(ctx context.Context, nonce attestation.Nonce) (*attestation.Attestation, error)
	RequestEndorsement(ctx context.Context, list *attestation.LinkList) ([]byte, error)
}

// Backend is a member's node, in one epoch. *node.Node satisfies it.
type Backend interface {
	Source
	BeginPublish(ctx context.Context, idPrefix string) (_ context.Context, endPublish func())
	Publish(ctx context.Context, contents []evidence.Content, notAfters ...evidence.Time) ([]publish.Result, error)
	IsPending(id string, refusesUndecoded bool) (bool, error)
	WaitForArrivals(ctx context.Context, id string) error
	FindSkippedRecord(ctx context.Context, id string) (*evidence.Record, error)
	IsOverloaded(client *publish.Client) bool
	GetStatus() node.Status
	ApplyRoster(ctx context.Context, file *evidence.RosterFile) error
	CollectUpgradeReports(ctx context.Context) reconfig.UpgradeReports
	ApplyUpgrade(ctx context.Context, protocol uint64) error
	// GetSigner returns the node key, which signs exports.
	GetSigner() evidence.Signer
	GetTimekeeper() *timekeeper.Keeper
	FindRound(id evidence.Digest) (round *evidence.Round, roster *evidence.Roster, isFound bool)
	WriteSyncLog(output io.Writer, epoch uint64, span evidence.Interval) error
	// GetPeers is indexed by member.
	GetPeers() []transport.PeerStatus
	GetSelf() int
	GetCollector() prometheus.Collector
}

// Config is the parameters of NewServer. The token and TLS files are read again while the server runs.
type Config struct {
	// GetBackend returns the node of the current epoch. A handler that uses member indexes calls it once.
	GetBackend func() Backend
	// Follower is set instead of GetBackend if the node is no member.
	Follower      Follower
	ListenAddress string
	TokenFile     string
	// ReadTokenFile is empty if there are no read-only tokens.
	ReadTokenFile string
	// AuditDirectory receives the audit log. Its parent exists.
	AuditDirectory string
	// TLSCertificateFile and TLSKeyFile are both set or both empty.
	TLSCertificateFile, TLSKeyFile string
	// Logger may be nil.
	Logger *slog.Logger
}

// Server is the HTTP API of one node.
type Server struct {
	// Either getBackend or follower is nil.
	getBackend func() Backend
	follower   Follower
	history    *history.History
	clusterID  evidence.Digest
	logger     *slog.Logger
	listener   net.Listener
	resumed    *resumeListener
	tokens     *tokenChecker
	rates      publishRates
	audit      *audit.Log
	// certificate is nil without TLS.
	certificate *certificateLoader
	metrics     *metrics
	budget      *memoryBudget
	// uploads bounds the memory of all publish requests in progress, and largeUploads that of the large ones.
	uploads, largeUploads *pool
	// uploadMemory charges budget with what largeUploads does not.
	uploadMemory *pool
	// decoders bounds the bulk requests that are decoded at once.
	decoders *pool
	// responses bounds the memory of the large records and proofs that wait for their clients.
	responses *pool
	// frames does the same for frames of links.
	frames     *pool
	rosterText sharedText
	lines      lineCache
	ends       endCache
	checksums  checksumCache
}

// NewServer reads the token and TLS files, and listens. Call Run to serve.
func NewServer(config Config) (*Server, error) {
	budget := newMemoryBudget()
	s := &Server{
		getBackend: config.GetBackend, follower: config.Follower,
		logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		audit:  audit.NewLog(config.AuditDirectory), rates: publishRates{startTime: time.Now(), buckets: map[string]ratelimit.Bucket{}},
		budget: budget, uploads: newPool(uploadLimits),
		largeUploads: budget.newPool(largeUploadLimits), uploadMemory: budget.newPool(uploadMemoryLimits),
		decoders: newPool(computeDecoderLimits()), responses: budget.newPool(responseLimits), frames: budget.newPool(frameLimits),
	}
	s.history, s.clusterID = s.getSource().GetHistory(), s.getSource().GetRoster().ClusterID
	var err error
	if s.tokens, err = newTokenChecker(config.TokenFile, config.ReadTokenFile, s.logger, s.audit); err != nil {
		return nil, err
	}
	if s.metrics, err = newMetrics(s); err != nil {
		return nil, err
	}
	if s.certificate, err = newCertificateLoader(config.TLSCertificateFile, config.TLSKeyFile, s.logger); err != nil {
		return nil, err
	}
	if s.listener, err = openListener(config.ListenAddress, s.certificate, budget, s.logger); err != nil {
		return nil, fmt.Errorf("api_listen: %w", err)
	}
	s.resumed = newResumeListener(s.listener.Addr())
	return s, nil
}

func (s *Server) getSource() Source {
	if s.follower != nil {
		return s.follower
	}
	return s.getBackend()
}

// GetAddress returns the HOST:PORT that s listens on.
func (s *Server) GetAddress() string { return s.listener.Addr().String() }

// Run serves until ctx ends, and then returns nil. Requests in progress end with ctx.
func (s *Server) Run(ctx context.Context) error {
	auditContext, stopAudit := context.WithCancel(context.WithoutCancel(ctx))
	var auditWriter sync.WaitGroup
	auditWriter.Go(func() { s.audit.Run(auditContext) })
	defer auditWriter.Wait()
	defer stopAudit()
	server := &http.Server{
		Handler:           s.refuseLargeHeaders(s.newRouter()),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnState:         s.recordConnectionState,
		ConnContext:       attachConnection,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       transferTimeout,
		WriteTimeout:      transferTimeout + defaultWaitTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    math.MaxInt32, // See headerLimiter.
		ErrorLog:          slog.NewLogLogger(s.logger.Handler(), slog.LevelWarn),
	}
	defer server.Close()
	failure := make(chan error, 2)
	go func() { failure <- server.Serve(s.listener) }()
	go func() { failure <- server.Serve(s.resumed) }()
	select {
	case err := <-failure:
		return fmt.Errorf("serve the API: %w", err)
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	_ = server.Shutdown(shutdownContext) // On a timeout, Close ends the connections of stalled clients.
	return nil
}
