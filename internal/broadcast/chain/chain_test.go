package chain_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

// Implicit confirmation makes these limits a part of the format, so the test repeats them.
func TestWindowLimits(t *testing.T) {
	f := roletest.New(t, 4)
	root := f.BuildOpeningLink(roletest.Sender, 1, nil)
	batches := f.BuildBatchLinks(root, 33, 1)
	bulk := f.BuildBatchLinks(root, int(f.Limits.WindowBytes/evidence.MaxBodySize), evidence.MaxBodySize)
	for name, links := range map[string][]*evidence.Link{
		"links":   slices.Concat(batches[:32], f.BuildOpeningLinks(roletest.Sender, batches[31], 33)),
		"batches": batches,
		"bytes":   bulk,
	} {
		roletest.RequireEqual(t, "fit at the limit of "+name, chain.FitsWindow(f.Roster, links[:len(links)-1]), true)
		roletest.RequireEqual(t, "fit above the limit of "+name, chain.FitsWindow(f.Roster, links), false)
	}
}

func TestEntriesAreObsoleteUpToTheHeadAndBelowItsIncarnation(t *testing.T) {
	f := roletest.New(t, 4)
	root := f.BuildOpeningLink(roletest.Sender, 1, nil)
	links, reopened := f.BuildBatchLinks(root, 3, 1), f.BuildOpeningLink(roletest.Sender, 2, root)
	listVerdicts := func(head, link *evidence.Link) []bool {
		return []bool{chain.IsObsolete(head.GetHead(), link.Subject), chain.IsObsolete(head.GetHead(), link.Ready)}
	}
	roletest.RequireElements(t, "verdicts on the head", listVerdicts(links[0], links[0]), true, true)
	roletest.RequireElements(t, "verdicts on its successor", listVerdicts(links[0], links[1]), false, false)
	roletest.RequireElements(t, "verdicts on its opening link", listVerdicts(links[0], root), true, true)
	roletest.RequireElements(t, "verdicts on a lower incarnation", listVerdicts(reopened, links[2]), true, true)
	roletest.RequireElements(t, "verdicts on a higher incarnation", listVerdicts(root, reopened), false, false)
}

func TestChainsAreOrderedByIncarnationAndThenByHeight(t *testing.T) {
	f := roletest.New(t, 4)
	root := f.BuildOpeningLink(roletest.Sender, 1, nil)
	links := f.BuildBatchLinks(root, 2, 1)
	ascending := [][]*evidence.Link{nil, links[:1], links, f.BuildOpeningLinks(roletest.Sender, root, 1)}
	for index, first := range ascending {
		for otherIndex, second := range ascending {
			roletest.RequireEqual(t, fmt.Sprintf("IsHigher(%d, %d)", index, otherIndex), chain.IsHigher(first, second), index > otherIndex)
		}
	}
}

func TestPrefixEndsWithTheLinkThatReachesTheSize(t *testing.T) {
	f := roletest.New(t, 4)
	links := f.CertifyChain(f.BuildBatchLinks(f.BuildOpeningLink(roletest.Sender, 1, nil), 3, 1000)...)
	size := chain.EstimateSize(links[0])
	for maxSize, expected := range map[int64]int{1: 1, size: 1, size + 1: 2, 10 * size: 3} {
		roletest.RequireEqual(t, "prefix length", len(chain.SelectPrefix(links, maxSize)), expected)
	}
	roletest.RequireEqual(t, "size with a certificate", chain.EstimateSize(links[2]), size+int64(links[2].Certificate.EstimateSize()))
}
