package api

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/node"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/timekeeper"
	"github.com/hillcrest-clearing/quorate/internal/transport"
)

// snapshot is the state of all parts of the node at about one time.
type snapshot struct {
	// senderNames is indexed by sender of the history.
	senderNames []string

	roster    *evidence.Roster
	self      int
	broadcast node.Status
	time      timekeeper.Status
	storage   store.Stats
	peers     []transport.PeerStatus
	// tokenError and certificateError describe files that have become invalid since the start.
	tokenError, certificateError error
	auditError                   error
	// certificateExpiry is zero without TLS.
	certificateExpiry time.Time
}

func (s *Server) takeSnapshot() *snapshot {
	backend := s.getBackend()
	status, state := backend.GetStatus(), s.takeLocalSnapshot()
	state.roster, state.self, state.broadcast = backend.GetRoster(), backend.GetSelf(), status
	state.time, state.peers = backend.GetTimekeeper().GetStatus(), backend.GetPeers()
	return state
}

// takeLocalSnapshot sets only the fields that a follower has too.
func (s *Server) takeLocalSnapshot() *snapshot {
	state := &snapshot{storage: s.history.GetStats(), senderNames: s.history.ListSenderNames(), auditError: s.audit.GetError()}
	_, state.tokenError = s.tokens.getValue(reloadInterval)
	if s.certificate != nil {
		certificate, err := s.certificate.getValue(reloadInterval)
		state.certificateExpiry, state.certificateError = findChainExpiry(certificate), err
	}
	return state
}

func handleLiveness(response http.ResponseWriter, _ *http.Request, _ *parameters) error {
	return writeJSON(response, map[string]string{"status": "ok"})
}

func (s *Server) handleReadiness(response http.ResponseWriter, request *http.Request, query *parameters) error {
	// A refusal needs no confirmation, and 1,000 starting nodes would spend much of their processors on one for each probe.
	if s.follower == nil {
		if err := s.checkReadiness(s.getBackend().GetHealth()); err != nil {
			return err
		}
	}
	if err := s.checkReadiness(s.confirmHealth(request.Context())); err != nil {
		return err
	}
	return handleLiveness(response, request, query)
}

// checkReadiness returns the root cause that keeps the node from being ready, or nil.
func (s *Server) checkReadiness(health node.Health) error {
	switch {
	case !health.HasStorage:
		return nodeerror.ErrStorageUnavailable
	case s.follower != nil && health.Live:
		return nil
	case s.follower != nil:
		return nodeerror.ErrCatchingUp
	case !health.HasQuorum:
		return nodeerror.ErrNoQuorum
	case !health.HasTime:
		return nodeerror.ErrTimeUnavailable
	case !health.CaughtUp || !health.Live || !health.CanPublish:
		return nodeerror.ErrCatchingUp
	}
	return nil
}

func (s *Server) handleGetStatus(response http.ResponseWriter, request *http.Request, query *parameters) error {
	status, _ := s.readStatus(request.Context())
	status.ReadTopics, status.PublishTopics, status.IDPrefix = query.token.ReadTopics, query.token.PublishTopics, query.token.IDPrefix
	streamJSON(response, status)
	return nil
}

func (s *Server) readStatus(ctx context.Context) (*client.Status, *snapshot) {
	if s.follower != nil {
		return s.buildFollowerStatus(ctx)
	}
	state := s.takeConfirmedSnapshot(ctx)
	return s.buildStatus(state), state
}

func (s *Server) buildStatus(state *snapshot) *client.Status {
	roster, self, health := state.roster, state.self, state.broadcast.Health
	// This member's entry takes the form of a peer's.
	state.peers[self].ServiceState = node.ComputeServiceState(health, state.broadcast.Storage, &state.time, self)
	state.peers[self].DuplicateKey = state.broadcast.DuplicateKey
	failedMembers, failureCount := state.findFailedMembers(roster.GetFaultBound())
	status := &client.Status{
		Member: roster.Members[self].Name, RosterDigest: roster.GetDigest(), Epoch: roster.Epoch,
		MemberCount: roster.GetMemberCount(), FaultBound: roster.GetFaultBound(), QuorumSize: roster.GetQuorumSize(),
		FaultMargin: roster.GetFaultBound() - failureCount,
		Health: client.Health{
			Ready: s.checkReadiness(health) == nil, CaughtUp: health.CaughtUp, Live: health.Live,
			HasQuorum: health.HasQuorum, HasTime: health.HasTime, HasStorage: health.HasStorage, CanPublish: health.CanPublish,
		},
		Relay: roster.Members[state.broadcast.Relay].Name, DuplicateKey: state.broadcast.DuplicateKey,
		Time: describeTime(&state.time), Storage: describeStorage(&state.storage), FormerSequences: state.broadcast.FormerSequences,
		Gaps: describeGaps(s.history.ListGaps()),
	}
	for _, index := range failedMembers {
		status.FailedMembers = append(status.FailedMembers, roster.Members[index].Name)
	}
	for index, member := range roster.Members {
		peer, sender := &state.peers[index], &state.broadcast.Senders[index]
		if index != self {
			status.Peers = append(status.Peers, client.PeerStatus{
				Member: member.Name, LegalName: member.LegalName, Address: peer.Address,
				Reachable: peer.Reachable, State: describeState(peer), DuplicateKey: peer.DuplicateKey, LastError: peer.LastError,
			})
		}
		status.Senders = append(status.Senders, client.SenderStatus{
			Member: member.Name, DeliveredSequence: sender.DeliveredSequence, Incarnation: sender.Incarnation,
			PendingCount: sender.PendingCount, PendingBytes: sender.PendingBytes,
		})
		status.TimeSources = append(status.TimeSources, describeSource(member.Name, state.time.Sources[index]))
	}
	describeDelays(status, &state.broadcast.Latency, self)
	status.Misbehavior = listMisbehavior(s.history.GetLastPart().File, roster, state.broadcast.Senders)
	status.Problems = diagnoseProblems(status, state, self)
	return status
}

// listMisbehavior describes the senders of roster that have equivocated. file has all epochs.
// The proofs of one epoch share their rosters, which are far larger than their entries.
func listMisbehavior(file *evidence.RosterFile, roster *evidence.Roster, senders []node.SenderStatus) (misbehavior []client.Misbehavior) {
	firstProofs := map[uint64]*evidence.EquivocationProof{}
	for index, sender := range senders {
		if sender.Equivocation == nil {
			continue
		}
		signedUnder := file.FindEpoch(cmp.Or(sender.EquivocationRoster, roster).Epoch)
		epoch := signedUnder.Roster.Epoch
		if firstProofs[epoch] == nil {
			firstProofs[epoch] = signedUnder.BuildEquivocationProof(*sender.Equivocation)
		}
		proof := signedUnder.Roster.BuildEquivocationProof(*sender.Equivocation)
		proof.FormatVersion, proof.Rosters = firstProofs[epoch].FormatVersion, firstProofs[epoch].Rosters
		misbehavior = append(misbehavior, client.Misbehavior{
			Member: roster.Members[index].Name, Kind: "equivocation", Description: "The member's node key signed two conflicting entries.",
			Proof: proof,
		})
	}
	return misbehavior
}

func describeState(peer *transport.PeerStatus) string {
	if !peer.Reachable {
		return "unreachable"
	}
	return peer.ServiceState.String()
}

func describeTime(status *timekeeper.Status) client.TimeStatus {
	if status.Err != nil {
		return client.TimeStatus{Refusal: status.Err.Error()}
	}
	return client.TimeStatus{Now: &status.Interval, Round: new(summarizeRound(status.Round))}
}

func describeSource(member string, source clock.SourceStatus) client.SourceStatus {
	status := client.SourceStatus{Member: member, Verdict: string(source.Verdict), Faulty: source.Verdict.IsFaulty()}
	if source.HasOffset {
		status.Offset = &client.Offset{Seconds: source.Offset.Seconds(), UncertaintySeconds: source.Uncertainty.Seconds()}
	}
	return status
}

func describeStorage(stats *store.Stats) client.StorageStatus {
	status := client.StorageStatus{
		BulletinCount: stats.BulletinCount, UsedBytes: stats.ArchiveBytes + stats.IndexBytes + stats.LogBytes,
		FreeBytes: stats.DiskFreeBytes, GrowthBytesPerSecond: stats.GrowthBytesPerSecond, DamagedSenderCount: stats.DamagedSenderCount,
		UnfetchedCount: stats.UnfetchedCount,
	}
	if stats.GrowthBytesPerSecond >= 1 && stats.DiskTotalBytes > 0 {
		status.SecondsUntilFull = new(float64(stats.DiskFreeBytes) / stats.GrowthBytesPerSecond)
	}
	return status
}
