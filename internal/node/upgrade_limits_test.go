package node

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// The sender, member 2, signed two ready entries for one batch. With its vote and that of member 0, the absent member has
// delivered one of them under the first release. Member 1 has locked the other. The three wait for the absent one.
func TestUpgradeKeepsTheDeliveredOneOfTwoReadyEntries(t *testing.T) {
	t.Parallel()
	const sender = 2
	c, now := newThreePhaseCluster(t), evidence.Time(time.Now().Add(-time.Minute).UnixNano())
	heads := make([]evidence.Head, 4)
	opening := c.Deliver(heads, now, c.SignOpening(sender, 1, heads[sender]))
	batch := c.SignBatch(sender, heads[sender], now, buildContents("halt")...)
	links := []*evidence.Link{
		c.SignLink(heads[sender], batch, c.Certify(now, batch)),
		c.SignLink(heads[sender], batch, c.Certify(now.Add(time.Millisecond), batch)),
	}
	if bytes.Compare(links[0].Ready.Digest[:], links[1].Ready.Digest[:]) > 0 {
		slices.Reverse(links)
	}
	for member, host := range c.hosts[:lateMember] {
		c.startWithWrite(host, store.Write{Deliveries: opening, Locks: durable.Locks{Links: []*evidence.Link{links[min(member, 1)]}}})
	}
	time.Sleep(5 * time.Second) // A quorum that does not wait for the absent member closes within this time.
	delivered := evidence.Delivery{Link: links[0], Certificate: c.Certify(now, links[0].Ready)}
	c.startWithWrite(c.hosts[lateMember], store.Write{Deliveries: append(slices.Clip(opening), delivered)})
	c.waitForEpoch(2, c.hosts...)
	if actual, expected := c.hosts[0].GetRosterFile().PreviousClosing.Heads[sender], links[0].GetHead().Position; actual != expected {
		t.Errorf("the closing has the head %v, expected the delivered link %v", actual, expected)
	}
}

func TestGroupThatCannotCloseItsEpochIsRefusedOnlyForAnUpgrade(t *testing.T) {
	t.Parallel()
	const maxCount = evidence.MaxClosingMemberCount
	for _, test := range []struct {
		group     *testroster.Group
		isRefused bool
	}{
		{testroster.NewThreePhaseGroup(maxCount), false},
		{testroster.NewThreePhaseGroup(maxCount + 1), true},
		{testroster.NewGroup(maxCount + 1), false},
	} {
		settings := &config.Node{RosterFile: test.group.NewRosterFile(), Roster: test.group.Roster}
		settings.DataDirectory = t.TempDir()
		_, err := AdmitDataDirectory(settings, nil)
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), "an upgrade allows at most 1023") {
			t.Errorf("%d members, two phases %t: the error is %v, expected a refusal: %t",
				test.group.GetMemberCount(), test.group.IsTwoPhase(), err, test.isRefused)
		}
		if entries, err := os.ReadDir(settings.DataDirectory); err != nil || test.isRefused && len(entries) > 0 {
			t.Errorf("data_dir has %v with the error %v after a refusal, expected no file", entries, err)
		}
	}
}
