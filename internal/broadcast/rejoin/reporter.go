package rejoin

import (
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxReportsPerTick bounds the queries that get a report of their own between two ticks.
// The others share one, because each report reads all n streams.
const maxReportsPerTick = 4

// ReporterPorts are the other roles that a Reporter uses.
type ReporterPorts struct {
	HasWaited func() bool
	// GetStartedBy returns a time after which this member has lost no state.
	GetStartedBy func() evidence.Time
	Summarize    func(sender int) wire.Summary
	GetLocks     func(sender int) []evidence.Delivery
}

// Reporter tells rejoining peers what this member has locked.
type Reporter struct {
	member      *local.Member
	ports       ReporterPorts
	reportCount int
	// waitingQueries holds each peer's last query without an answer.
	waitingQueries map[int]*wire.Query
}

// NewReporter returns a Reporter without waiting requests.
func NewReporter(member *local.Member, ports ReporterPorts) *Reporter {
	return &Reporter{member: member, ports: ports, waitingQueries: map[int]*wire.Query{}}
}

// HandleQuery answers query now or at a later Tick.
func (r *Reporter) HandleQuery(peer int, query *wire.Query) {
	if r.canAnswer(query) && r.reportCount < maxReportsPerTick {
		r.reportCount++
		r.sendAnswer(peer, query, r.buildReport())
	} else {
		r.waitingQueries[peer] = query
	}
}

// Tick answers the waiting queries with the present state, as if the network had delayed them.
func (r *Reporter) Tick() {
	r.reportCount = 0
	var report digestedReport
	for _, peer := range slices.Sorted(maps.Keys(r.waitingQueries)) {
		if query := r.waitingQueries[peer]; r.canAnswer(query) {
			if report.Heights == nil {
				report = r.buildReport()
			}
			r.sendAnswer(peer, query, report)
			delete(r.waitingQueries, peer)
		}
	}
}

// canAnswer requires that the blocks of the peer's forgotten votes have expired in this member's own trusted time.
// It then votes on none of them after its answer, even if its counter stops. A member that started after the time
// of the query does not answer: it may have lost its state without counting among the f at that time.
func (r *Reporter) canAnswer(query *wire.Query) bool {
	now, queryTime := r.member.Now, query.GetTime()
	return r.ports.HasWaited() && now.HasTime && r.ports.GetStartedBy() <= queryTime && queryTime <= now.Time.Earliest
}

func (r *Reporter) sendAnswer(peer int, query *wire.Query, report digestedReport) {
	answer := &wire.Answer{Nonce: query.Nonce, ProcessID: r.member.ProcessID, State: r.member.VoterState}
	if report.digest != query.ReportDigest {
		answer.Report = report.Report
	}
	r.member.Send(peer, answer)
}

type digestedReport struct {
	wire.Report
	digest evidence.Digest
}

func (r *Reporter) buildReport() digestedReport {
	report := wire.BuildReport(r.member.Roster.GetMemberCount(), r.ports.Summarize)
	return digestedReport{Report: report, digest: report.ComputeDigest()}
}

// HandleLockRequest answers request with the present locks.
func (r *Reporter) HandleLockRequest(peer int, request *wire.LockRequest) {
	reply := &wire.LockReply{Nonce: request.Nonce, ProcessID: r.member.ProcessID, Sender: request.Sender}
	if reply.Summary = r.ports.Summarize(request.Sender); len(reply.Summary.Tips) > 0 {
		reply.Chain = slices.Clone(r.ports.GetLocks(request.Sender))
	}
	r.member.Send(peer, reply)
}
