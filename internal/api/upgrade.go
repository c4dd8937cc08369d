package api

import (
	"context"
	"fmt"
	"net/http"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/reconfig"
	"github.com/hillcrest-clearing/quorate/internal/version"
)

func (s *Server) handleGetUpgrade(response http.ResponseWriter, request *http.Request, _ *parameters) error {
	backend := s.getBackend()
	reports := backend.CollectUpgradeReports(request.Context())
	roster, state := reports.Roster, backend.GetStatus()
	status := client.UpgradeStatus{
		Protocol: state.Protocol, RequiredCount: reconfig.ComputeRequiredConsentCount(roster),
		Member: roster.Members[backend.GetSelf()].Name,
	}
	if err := state.Staged.Err; err != nil {
		status.StagedError = err.Error()
	}
	for index, report := range reports.Members {
		status.Members = append(status.Members, describeUpgradeReport(roster.Members[index].Name, report))
	}
	return writeJSON(response, status)
}

func describeUpgradeReport(name string, report *reconfig.UpgradeReport) client.MemberUpgrade {
	if report == nil {
		return client.MemberUpgrade{Name: name, State: client.UpgradeUnknown}
	} else if report.Protocol == 0 {
		return client.MemberUpgrade{Name: name, State: client.UpgradeNotStaged, Release: report.Release}
	}
	member := client.MemberUpgrade{
		Name: name, State: client.UpgradeUnusable, Release: report.Release,
		StagedProtocol: report.Protocol, StagedRelease: report.StagedRelease, StagedSHA256: report.Digest.String(),
	}
	if report.Consent != nil {
		member.State = client.UpgradeStaged
	} else if report.IsUsable {
		member.State = client.UpgradeNotVoting
	}
	return member
}

func (s *Server) handleApplyUpgrade(response http.ResponseWriter, request *http.Request, query *parameters) error {
	protocol, timeout := query.readPositiveInteger("protocol", 0), query.readTimeout()
	if query.err != nil {
		return query.err
	} else if protocol == 0 {
		return newInvalidRequest("parameter protocol is missing, expected the staged_protocol that GET /v1/upgrade shows")
	} else if err := s.admitOperation(request, fmt.Sprint("protocol ", protocol)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	if err := extendWriteDeadline(response, timeout); err != nil {
		return err
	}
	if err := s.getBackend().ApplyUpgrade(ctx, protocol); err != nil {
		return toProblem(err, client.CodeInvalidRequest)
	}
	return writeJSON(response, struct{}{})
}

// diagnoseUpgrade reports whether the node is idle because its program does not speak the group's protocol.
func (d *diagnoser) diagnoseUpgrade() (hasOtherProtocol bool) {
	state, own := &d.state.broadcast, version.GetProtocol()
	if err := state.Staged.Err; err != nil {
		d.addWarning("staged_binary_unusable", fmt.Sprintf("The staged binary is not usable: %v.", err),
			"Correct the cause, or run `quorate upgrade stage` again.")
	}
	if !state.IsIdle || state.Protocol == own {
		return false
	}
	message := fmt.Sprintf("This node speaks peer protocol %d, and the group %d as far as it knows. It only serves its records.",
		own, state.Protocol)
	if state.Protocol > own {
		d.addError("upgrade_required", message,
			"Run `quorate upgrade stage` with a binary of the group's protocol. The node then joins by itself.")
	} else {
		d.addError("upgrade_pending", message, "Install a binary of the group's protocol, stage this one, and restart the node.")
	}
	return true
}
