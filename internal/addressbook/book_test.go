package addressbook

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// openView returns the view of member 0. Every roster address has port 1.
func openView(group *testroster.Group, directory string, overrides map[string]string) *View {
	file := group.NewRosterFile()
	return Open(directory, filepath.Join(directory, "roster.json")).NewView(ViewConfig{
		Roster: group.Roster, Key: group.NodeKeys[0], Addresses: file.Addresses, Adopted: file, Received: file,
		GetOverride: func(name string) string { return overrides[name] },
	})
}

func encodeRecord(group *testroster.Group, signer, port int) []byte {
	return signRecord(group.Roster, group.NodeKeys[signer], formatAddress(port)).appendFields(nil)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// expectPorts compares the candidates of member 1.
func expectPorts(t *testing.T, view *View, ports ...int) {
	t.Helper()
	actual := view.ListCandidates(1)
	if !slices.EqualFunc(actual, ports, func(address string, port int) bool { return address == formatAddress(port) }) {
		t.Errorf("candidates are %v, expected the ports %v", actual, ports)
	}
}

// relayRecord answers a query of view for member 1 with data.
func relayRecord(t *testing.T, view *View, data []byte) {
	t.Helper()
	view.queryRandomPeer(t.Context(), func(member int) bool { return member > 1 },
		func(context.Context, int, []byte) []byte { return append([]byte{1}, data...) })
}

func TestPeerCannotForgeOrEvictAnAddress(t *testing.T) {
	group := testroster.NewGroup(4)
	view := openView(group, t.TempDir(), nil)
	view.HandleRecord(1, encodeRecord(group, 1, 10))
	for _, invalid := range [][]byte{
		encodeRecord(group, 2, 20), encodeRecord(testroster.NewGroup(5), 1, 20), encodeRecord(group, 1, 0), encodeRecord(group, 1, 20)[:30],
	} {
		relayRecord(t, view, invalid)
	}
	expectPorts(t, view, 10, 1)
	for port := 100; port <= 200; port++ {
		relayRecord(t, view, encodeRecord(group, 1, port))
	}
	expectPorts(t, view, 10, 1, 200)
}

func TestLatestHandshakeSupersedesEveryEarlierRecord(t *testing.T) {
	group := testroster.NewGroup(4)
	view := openView(group, t.TempDir(), nil)
	for port := 200; port >= 100; port-- {
		view.HandleRecord(1, encodeRecord(group, 1, port))
	}
	view.HandleRecord(1, []byte("malformed"))
	expectPorts(t, view, 100, 101, 1)
}

func TestRecordWithAPaddedPortIsIgnored(t *testing.T) {
	group := testroster.NewGroup(4)
	view := openView(group, t.TempDir(), nil)
	padded := signRecord(group.Roster, group.NodeKeys[1], "127.0.0.1:"+strings.Repeat("0", 60_000)+"2").appendFields(nil)
	view.HandleRecord(1, padded)
	relayRecord(t, view, padded)
	if candidates := view.ListCandidates(1); len(candidates) != 1 {
		t.Errorf("the first of %d candidates has %d bytes, expected only the roster address", len(candidates), len(candidates[0]))
	}
}

func TestInvalidStoredAddressIsNoCandidate(t *testing.T) {
	directory, text := t.TempDir(), `{"members":{"node-1":{"confirmed":["a;1","127.0.0.1:10"],"announced":"b;1","installed":["c;1"]}}}`
	requireNoError(t, os.WriteFile(filepath.Join(directory, fileName), []byte(text), 0o600))
	expectPorts(t, openView(testroster.NewGroup(4), directory, nil), 10, 1)
}

func TestOverrideIsTheOnlyCandidateAndIsNotStored(t *testing.T) {
	group, directory := testroster.NewGroup(4), t.TempDir()
	view := openView(group, directory, map[string]string{"node-1": formatAddress(30)})
	view.HandleRecord(1, encodeRecord(group, 1, 10))
	view.ConfirmAddress(1, formatAddress(30), netip.IPv6Loopback())
	expectPorts(t, view, 30)
	requireNoError(t, view.book.SyncFiles())
	expectPorts(t, openView(group, directory, nil), 10, 1)
}

func TestQueriesOfALargeGroupAreBounded(t *testing.T) {
	group := testroster.NewGroup(1000)
	asking, answering := openView(group, t.TempDir(), nil), openView(group, t.TempDir(), nil)
	for member := range group.Members {
		answering.HandleRecord(member, encodeRecord(group, member, 10))
	}
	queryCount := 0
	countRelayed := func(reachableCount int, isCurrent bool) (relayedCount int) {
		isReachable := func(member int) bool { return 0 < member && member <= reachableCount }
		asking.queryRandomPeer(t.Context(), isReachable, func(_ context.Context, _ int, query []byte) []byte {
			queryCount++
			answer, err := answering.BuildAnswer(codec.NewReader(query), func(int) bool { return isCurrent })
			requireNoError(t, err)
			return answer
		})
		for member := range group.Members {
			relayedCount += len(asking.ListCandidates(member)) - 1
		}
		return relayedCount
	}
	actual := []int{countRelayed(999, true), countRelayed(0, true), countRelayed(1, false), countRelayed(1, true)}
	if expected := []int{0, 0, 0, maxQueryCount}; !slices.Equal(actual, expected) || queryCount != 2 {
		t.Errorf("%d queries return %v records, expected 2 and %v", queryCount, actual, expected)
	}
}

func TestReleasedFilesOpen(t *testing.T) {
	group, directory := testroster.NewGroup(4), t.TempDir()
	for name, text := range map[string]string{
		fileName:                `{"epoch":1,"addresses":{"node-1":"127.0.0.1:10"},"first_epochs":{"node-1":1}}`,
		"roster.json.addresses": `{"epoch":1,"addresses":{"node-1":"127.0.0.1:11"},"replaced":{"node-1":["*"]}}`,
	} {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	if known, _ := ReadRosterAddresses(directory); known.Epoch != 1 || known.ByName["node-1"] != formatAddress(10) {
		t.Errorf("roster addresses are %v, expected those of the file", known)
	}
	for range 2 {
		view := openView(group, directory, nil)
		expectPorts(t, view, 1, 11, 10)
		requireNoError(t, view.book.SyncFiles())
	}
	requireNoError(t, os.WriteFile(filepath.Join(directory, fileName), []byte("{"), 0o600))
	expectPorts(t, openView(group, directory, nil), 1, 11)
}

func TestChangesOfTheRosterFileAddCandidates(t *testing.T) {
	group := testroster.NewGroup(4)
	view, file := openView(group, t.TempDir(), nil), group.NewRosterFile()
	view.ConfirmAddress(1, formatAddress(10), netip.IPv6Loopback())
	for _, port := range []int{2, 20, 200, 2000} {
		file.Addresses[1] = formatAddress(port)
		text, err := file.Encode()
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(view.book.rosterPath, text, 0o600))
		requireNoError(t, view.book.SyncFiles())
	}
	expectPorts(t, view, 10, 1, 2000, 200, 20)
}

func TestSilentCandidateDelaysTheNextOneByTheProbeDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt, candidates := time.Now(), []string{"silent", "refusing", "silent", "working", "unused"}
		result, _ := ProbeCandidates(t.Context(), candidates, func(ctx context.Context, candidate string) (string, bool) {
			if candidate == "silent" {
				<-ctx.Done()
			}
			return candidate, candidate == "working" || candidate == "unused"
		})
		if elapsed := time.Since(startedAt); result != "working" || elapsed != 2*probeDelay {
			t.Errorf("result is %q after %s, expected working after %s", result, elapsed, 2*probeDelay)
		}
	})
}
