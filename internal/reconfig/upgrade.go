package reconfig

import (
	"fmt"
	"strings"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/staging"
	"github.com/hillcrest-clearing/quorate/internal/version"
)

// maxReleaseLength bounds the characters of a release in an UpgradeReport, so that it has at most 255 bytes.
const maxReleaseLength = 63

// UpgradeReport is what a member runs and has staged. It names no file.
type UpgradeReport struct {
	Release string
	// Protocol is 0 if nothing is staged.
	Protocol      uint64
	Digest        evidence.Digest
	StagedRelease string
	IsUsable      bool
	// Consent is nil, or signs epoch.BuildUpgradeMessage for Protocol.
	Consent *evidence.Signature
}

// NewUpgradeReport returns the report of this process, without a Consent.
func NewUpgradeReport(staged staging.State) UpgradeReport {
	return UpgradeReport{
		Release: version.GetRelease(), IsUsable: staged.IsUsable(),
		Protocol: staged.Protocol, Digest: staged.Digest, StagedRelease: staged.Release,
	}
}

// Encode returns: release bytes8 | staged release bytes8 | protocol u64 | digest [32] | is usable u8
// | has consent u8 | if so: signature [64].
func (r UpgradeReport) Encode() (buffer []byte) {
	for _, release := range []string{r.Release, r.StagedRelease} {
		buffer = codec.AppendBytes8(buffer, fmt.Sprintf("%.*s", maxReleaseLength, release))
	}
	buffer = codec.AppendBool(evidence.AppendDigest(codec.AppendUint64(buffer, r.Protocol), r.Digest), r.IsUsable)
	if buffer = codec.AppendBool(buffer, r.Consent != nil); r.Consent != nil {
		buffer = append(buffer, r.Consent[:]...)
	}
	return buffer
}

// parseUpgradeReport returns nil unless data is a valid report of member.
func parseUpgradeReport(roster *evidence.Roster, member int, data []byte) *UpgradeReport {
	reader := codec.NewReader(data)
	readRelease := func() string { return strings.ToValidUTF8(string(reader.ReadBytes8()), "?") }
	report := &UpgradeReport{Release: readRelease(), StagedRelease: readRelease()}
	report.Protocol, report.Digest, report.IsUsable = reader.ReadUint64(), evidence.ReadDigest(reader), reader.ReadBool()
	if reader.ReadBool() {
		report.Consent = new(evidence.Signature)
		reader.ReadInto(report.Consent[:])
	}
	if reader.Finish() != nil || report.Protocol > evidence.MaxSequence {
		return nil
	}
	if report.Consent != nil {
		statement := epoch.Statement{Member: member, Signature: *report.Consent}
		if !roster.VerifySignature(statement.BuildCheck(epoch.BuildUpgradeMessage(roster, report.Protocol))) {
			return nil
		}
	}
	return report
}

// UpgradeReports has the answers of the members of Roster.
type UpgradeReports struct {
	Roster *evidence.Roster
	// Members has nil for a member without a valid answer.
	Members []*UpgradeReport
}

// CollectUpgradeReports calls fetchAnswer for all members at once. That returns an encoded UpgradeReport, or nil.
func CollectUpgradeReports(roster *evidence.Roster, fetchAnswer func(member int) []byte) UpgradeReports {
	reports := UpgradeReports{Roster: roster, Members: make([]*UpgradeReport, roster.GetMemberCount())}
	var queries sync.WaitGroup
	for member := range reports.Members {
		queries.Go(func() { reports.Members[member] = parseUpgradeReport(roster, member, fetchAnswer(member)) })
	}
	queries.Wait()
	return reports
}

// ComputeRequiredConsentCount returns how many members must consent to an upgrade. Its epoch needs n-f for trusted time.
func ComputeRequiredConsentCount(roster *evidence.Roster) int {
	return max(epoch.ComputeUpgradeThreshold(roster), roster.GetMemberCount()-roster.GetFaultBound())
}

// SelectStatements returns the argument of epoch.Closer.ProposeUpgrade, or an error if too few members consent to protocol.
func (r UpgradeReports) SelectStatements(protocol uint64) (statements []epoch.Statement, err error) {
	for member, report := range r.Members {
		if report != nil && report.Consent != nil && report.Protocol == protocol {
			statements = append(statements, epoch.Statement{Member: member, Signature: *report.Consent})
		}
	}
	if requiredCount := ComputeRequiredConsentCount(r.Roster); len(statements) < requiredCount {
		return nil, fmt.Errorf("%d voting members with a working time source have staged a usable binary of protocol %d, "+
			"expected at least %d of %d: `quorate upgrade status` lists them", len(statements), protocol, requiredCount, len(r.Members))
	}
	return statements[:epoch.ComputeUpgradeThreshold(r.Roster)], nil
}
