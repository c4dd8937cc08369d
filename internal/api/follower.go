package api

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/node"
)

// Follower is a Source without a key. *follower.Follower satisfies it.
type Follower interface {
	Source
	ListUpstreams() []client.UpstreamStatus
}

// requireMember returns handle or, on a follower, a handler that refuses with code.
func (s *Server) requireMember(code client.Code, handle handlerFunc) handlerFunc {
	if s.follower == nil {
		return handle
	}
	return func(http.ResponseWriter, *http.Request, *parameters) error {
		return newProblem(code, "this node is a follower, which only serves the group's bulletins: send this request to a member's node")
	}
}

// confirmFollowerHealth is confirmHealth. It rests on an attestation, and so on no clock of this host.
func (s *Server) confirmFollowerHealth(ctx context.Context) node.Health {
	_, err := s.follower.WaitUntilComplete(ctx)
	health := s.follower.GetHealth()
	health.Live = health.Live && err == nil
	return health
}

// buildFollowerStatus has only what the follower has verified, and so nothing about the members' nodes.
func (s *Server) buildFollowerStatus(ctx context.Context) (*client.Status, *snapshot) {
	health := s.confirmFollowerHealth(ctx)
	part, state := s.history.GetLastPart(), s.takeLocalSnapshot()
	roster := part.File.Roster
	status := &client.Status{
		RosterDigest: roster.GetDigest(), Epoch: roster.Epoch,
		MemberCount: roster.GetMemberCount(), FaultBound: roster.GetFaultBound(), QuorumSize: roster.GetQuorumSize(),
		Health: client.Health{
			Ready: s.checkReadiness(health) == nil, CaughtUp: health.CaughtUp, Live: health.Live,
			HasQuorum: health.HasQuorum, HasStorage: health.HasStorage,
		},
		Upstreams: s.follower.ListUpstreams(), Time: client.TimeStatus{Refusal: "a follower has no trusted time"},
		Storage: describeStorage(&state.storage), Gaps: describeGaps(s.history.ListGaps()), FormerSequences: client.Sequences{},
	}
	for index, head := range part.Store.GetHeads() {
		status.Senders = append(status.Senders, client.SenderStatus{Member: roster.Members[index].Name, Incarnation: head.Incarnation})
	}
	for sender, sequence := range s.history.ListLastSequences() {
		name := s.history.ListSenderNames()[sender]
		if index, isMember := roster.FindMember(name); isMember {
			status.Senders[index].DeliveredSequence = sequence
		} else {
			status.FormerSequences[name] = sequence
		}
	}
	d := &diagnoser{status: status, state: state}
	d.diagnoseStorage()
	d.diagnoseCredentials()
	d.diagnoseUpstreams()
	status.Problems = d.sortProblems()
	return status, state
}

func (d *diagnoser) diagnoseUpstreams() {
	if !d.status.Health.Live {
		d.addError("follower_not_live", "This follower is catching up, or no upstream proves that it has the group's latest bulletins.",
			"If this lasts, read each upstream's last error, and ask its operator whether its node is ready.")
	}
	var failures []string
	for _, upstream := range d.status.Upstreams {
		if upstream.LastError != "" {
			failures = append(failures, fmt.Sprintf("%s (%s)", upstream.URL, upstream.LastError))
		}
	}
	if len(failures) > 0 {
		d.addWarning("upstream_failed", "This follower cannot use "+strings.Join(failures, ", ")+".",
			"Check the item of follow and its token, or tell that node's operator.")
	}
}
