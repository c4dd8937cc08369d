package chain_test

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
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
	isObsolete := func(head, link *evidence.Link) bool { return chain.IsObsolete(head.GetHead(), link.Subject) }
	roletest.RequireEqual(t, "verdict on the head", isObsolete(links[0], links[0]), true)
	roletest.RequireEqual(t, "verdict on its successor", isObsolete(links[0], links[1]), false)
	roletest.RequireEqual(t, "verdict on its opening link", isObsolete(links[0], root), true)
	roletest.RequireEqual(t, "verdict on a lower incarnation", isObsolete(reopened, links[2]), true)
	roletest.RequireEqual(t, "verdict on a higher incarnation", isObsolete(root, reopened), false)
}

func TestPrefixEndsWithTheFirstCertificateThatReachesTheSize(t *testing.T) {
	f := roletest.New(t, 4)
	links := f.BuildBatchLinks(f.BuildOpeningLink(roletest.Sender, 1, nil), 4, 1000)
	locks := slices.Concat(f.CertifyChain(links[:2]...), f.CertifyChain(links[2]), f.CertifyChain(links[3]))
	size := chain.EstimateSize(locks[0]) + chain.EstimateSize(locks[1])
	for maxSize, expected := range map[int64]int{1: 2, size: 2, size + 1: 3, 10 * size: 4} {
		roletest.RequireEqual(t, "prefix length", len(chain.SelectPrefix(locks, maxSize)), expected)
	}
	roletest.RequireEqual(t, "size with a certificate",
		chain.EstimateSize(locks[1]), chain.EstimateSize(locks[0])+int64(locks[1].Certificate.EstimateSize()))
}

func TestCertificateStampIsTheReleaseOrThatOfAReadyCertificate(t *testing.T) {
	for _, group := range []*testroster.Group{testroster.NewGroup(4), testroster.NewThreePhaseGroup(4)} {
		f := roletest.NewInGroup(t, group)
		link := f.BuildOpeningLink(roletest.Sender, 1, nil)
		confirmed := f.ConfirmChain(link)[0]
		stamp, _ := chain.ComputeCertificateStamp(f.Roster, confirmed)
		roletest.RequireEqual(t, "stamp of a confirmed link", evidence.Interval(stamp), *f.ComputeRelease(confirmed))
		_, hasStamp := chain.ComputeCertificateStamp(f.Roster, f.CertifyChain(link)[0])
		roletest.RequireEqual(t, "hasStamp of a lock", hasStamp, !f.IsTwoPhase())
		_, hasStamp = chain.ComputeCertificateStamp(f.Roster, evidence.Delivery{Link: link})
		roletest.RequireEqual(t, "hasStamp without a certificate", hasStamp, false)
	}
}
