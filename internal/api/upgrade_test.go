package api

import (
	"context"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/reconfig"
)

// CollectUpgradeReports has a forged consent, a truncated answer, and a release that is not UTF-8.
func (b *testBackend) CollectUpgradeReports(context.Context) reconfig.UpgradeReports {
	answers := [memberCount][]byte{
		reconfig.UpgradeReport{Protocol: 6, IsUsable: true, Consent: new(evidence.Signature)}.Encode(),
		reconfig.UpgradeReport{}.Encode()[:9],
		reconfig.UpgradeReport{Protocol: 6, IsUsable: true, Release: "\xff"}.Encode(),
		reconfig.UpgradeReport{}.Encode(),
	}
	return reconfig.CollectUpgradeReports(b.group.Roster, func(member int) []byte { return answers[member] })
}

func (b *testBackend) ApplyUpgrade(ctx context.Context, protocol uint64) error {
	_, err := b.CollectUpgradeReports(ctx).SelectStatements(protocol)
	return err
}

func TestInvalidUpgradeReportsCountForNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t).startServer()
	status := decodeResponse[client.UpgradeStatus](f.sendRequest("GET /v1/upgrade", ""))
	expected := []string{client.UpgradeUnknown, client.UpgradeUnknown, client.UpgradeNotVoting, client.UpgradeNotStaged}
	if !slices.EqualFunc(status.Members, expected, func(member client.MemberUpgrade, state string) bool { return member.State == state }) {
		t.Errorf("the members are %+v, expected the states %v", status.Members, expected)
	}
	f.sendRequest("POST /v1/upgrade", "").expectProblem(client.CodeInvalidRequest, "protocol is missing")
	f.sendRequest("POST /v1/upgrade?protocol=6", "").expectProblem(client.CodeInvalidRequest, "0 voting members")
}
