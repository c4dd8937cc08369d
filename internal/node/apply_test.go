package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/transport"
)

// signSuccessor returns a successor of current with limits and its first memberCount members.
func (c *cluster) signSuccessor(current *evidence.RosterFile, limits evidence.Limits, memberCount int) *evidence.RosterFile {
	c.t.Helper()
	terms := current.Roster.RosterTerms
	terms.Epoch, terms.PreviousDigest = terms.Epoch+1, current.Roster.GetDigest()
	terms.Limits, terms.Members = limits, terms.Members[:memberCount]
	successor, err := current.NewSuccessor(terms, c.hosts[0].settings.PeerAddresses[:memberCount])
	c.requireNoError(err)
	for _, key := range c.IdentityKeys[:memberCount] {
		_, err := successor.Sign(key)
		c.requireNoError(err)
	}
	return successor
}

// requireRefusal waits until the first host refuses successor with expected, and requires that it never seals its epoch.
func (c *cluster) requireRefusal(successor *evidence.RosterFile, expected string) {
	c.t.Helper()
	c.waitUntil("a refusal with "+expected, func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		defer cancel()
		err := c.hosts[0].ApplyRoster(ctx, successor)
		if c.hosts[0].driver.isSealed.Load() {
			c.t.Fatalf("the epoch is sealed and the error is %v, expected a refusal with %q", err, expected)
		}
		return errors.Is(err, nodeerror.ErrNoQuorum) && strings.Contains(err.Error(), expected)
	})
}

// A request can hold the node of an epoch that the history has already left.
func TestReplacedNodeSucceedsOnlyOnceTheSuccessorIsAdopted(t *testing.T) {
	t.Parallel()
	c := startEpochCluster(t, 1<<20)
	c.changeEpoch()
	replaced := c.hosts[0].Node
	third := c.signSuccessor(replaced.history.GetLastPart().File, c.Limits, len(c.hosts))
	c.waitUntil("the adoption", func() bool { return replaced.ApplyRoster(t.Context(), third) == nil })
	if epoch := replaced.history.GetLastPart().File.Roster.Epoch; epoch != 3 {
		t.Errorf("epoch is %d after a successful ApplyRoster, expected 3", epoch)
	}
}

func TestSuccessorThatWouldStopTheGroupIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	failed := c.hosts[2]
	failed.settings.TimeSource = "ntp://" + failed.settings.PeerListen // Nothing answers there over UDP.
	for _, host := range c.hosts {
		host.settings.RosterFile.Addresses = host.settings.PeerAddresses
		c.startNode(host)
	}
	c.waitForServiceState(failed, transport.StateSourceFailed)
	current, narrow := c.hosts[0].settings.RosterFile, c.Limits
	c.requireRefusal(c.signSuccessor(current, c.Limits, 3), "node-2 (source_failed)")
	narrow.MaxReadingWidth = time.Millisecond
	c.requireRefusal(c.signSuccessor(current, narrow, 4), "need a max_reading_width")
}

func TestLoweredLifetimeMustCoverAVote(t *testing.T) {
	t.Parallel()
	current := evidence.ComputeDefaultLimits(4)
	lowered := current
	lowered.BlockLifetime = 400 * time.Millisecond
	if err := errors.Join(
		checkLoweredLifetimes(current, lowered, 100*time.Millisecond), checkLoweredLifetimes(current, current, time.Hour),
	); err != nil {
		t.Errorf("error is %v, expected none for a sufficient or an unchanged limit", err)
	}
	if err := checkLoweredLifetimes(current, lowered, 101*time.Millisecond); err == nil {
		t.Error("a block_lifetime below four times the delay is accepted, expected a refusal")
	}
}

func TestHostsLeaveOnlyIfAnHonestHolderStays(t *testing.T) {
	t.Parallel()
	holder, lacking, added := successorMember{isStaying: true, hasHistory: true}, successorMember{isStaying: true}, successorMember{}
	for name, test := range map[string]struct {
		members   []successorMember
		isRefused bool
	}{
		"no host leaves":          {members: slices.Repeat([]successorMember{lacking}, 4)},
		"a liar denies its copy":  {members: []successorMember{holder, holder, lacking, added}},
		"a liar may be the last":  {members: []successorMember{holder, lacking, lacking, added}, isRefused: true},
		"two hosts are replaced":  {members: []successorMember{holder, holder, added, added}, isRefused: true},
		"most hosts are replaced": {members: []successorMember{holder, added, added, added}, isRefused: true},
	} {
		if err := checkHistoryHolders(testroster.NewGroup(4).Roster, test.members); (err != nil) != test.isRefused {
			t.Errorf("%s: error is %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}

func TestLastHolderLeavesOnlyAfterTheOperatorAcceptsTheLoss(t *testing.T) {
	t.Parallel()
	roster, path := testroster.NewGroup(4).Roster, filepath.Join(t.TempDir(), acceptedLossName)
	waiting, fetching := successorMember{isStaying: true, isHistoryUnavailable: true}, successorMember{isStaying: true}
	staying := []successorMember{waiting, waiting, waiting}
	if err := checkHistoryLoss(roster, staying, path); err == nil || !strings.Contains(err.Error(), path) {
		t.Errorf("error is %v, expected a refusal that names %s", err, path)
	}
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := checkHistoryLoss(roster, staying, path); err != nil {
		t.Errorf("error with the file is %v, expected none", err)
	}
	if checkHistoryLoss(roster, []successorMember{waiting, fetching, fetching}, path) == nil {
		t.Error("the file overrides the check of hosts that still fetch, expected a refusal")
	}
}

// A program can start a change without waiting for it.
func TestApplyWithATimeoutBelowARoundTripStartsTheChange(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	applier := c.hosts[0]
	successor := c.signSuccessor(applier.settings.RosterFile, c.Limits, len(c.hosts))
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	c.waitUntil("the adoption", func() bool { return applier.ApplyRoster(ctx, successor) == nil })
}
