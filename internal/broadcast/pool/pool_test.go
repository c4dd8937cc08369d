package pool

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

type testedPool struct {
	*roletest.Fixture
	*Pool
}

func newTestedPool(t *testing.T, memberCount int) *testedPool {
	t.Helper()
	fixture := roletest.New(t, memberCount)
	return &testedPool{Fixture: fixture, Pool: New(fixture.Member)}
}

func (p *testedPool) isPooled(entry evidence.Entry) bool {
	return p.FindCandidate(entry.GetHeader().Digest) != nil
}

func (p *testedPool) buildLargeBatches(sender, count int) (batches []evidence.Entry) {
	root := p.BuildOpeningLink(sender, 1, nil)
	for range count {
		batches = append(batches, p.BuildBatch(root, evidence.MaxBodySize))
	}
	return batches
}

func (p *testedPool) addEntries(entries []evidence.Entry) {
	p.AdvanceTime(time.Millisecond)
	for _, entry := range entries {
		p.AddEntry(entry)
	}
}

// buildEcho returns a new link of subject, whose echo certificate is of relay and has entryCount entries.
func (p *testedPool) buildEcho(subject evidence.Entry, relay, entryCount int) *evidence.Link {
	echo := p.BuildLink(nil, subject).Echo
	header := echo.BlockHeader
	header.Relay, header.Entries = relay, append(header.Entries, make([]evidence.Digest, entryCount-1)...)
	return p.SignLink(evidence.Head{}, subject, p.NewCertificate(header, echo.Votes))
}

func (p *testedPool) addEcho(subject evidence.Entry, relay int, class Class) *evidence.Link {
	link := p.buildEcho(subject, relay, 1)
	p.AddCertificate(p.AddEntry(subject), link.Echo, class)
	return link
}

func (p *testedPool) requireAssembly(link *evidence.Link, expected bool) {
	p.T.Helper()
	p.AddEntry(link.Ready)
	assembled := p.AssembleLink(link.Ready.Sender, link.Ready.Digest)
	roletest.RequireEqual(p.T, "assembly", assembled != nil && *assembled == *link, expected)
}

func TestLinkIsAssembledOnlyFromAllValidParts(t *testing.T) {
	p := newTestedPool(t, 4)
	link := p.BuildOpeningLink(roletest.Sender, 1, nil)
	roletest.RequireEqual(t, "link without parts", p.AssembleLink(roletest.Sender, link.Ready.Digest), nil)
	p.requireAssembly(link, false)
	p.AddEntry(link.Subject)
	p.requireAssembly(link, false)
	p.AddCertificate(p.AddEntry(link.Subject), link.Echo, RelayClass)
	p.requireAssembly(link, true)
	roletest.RequireEqual(t, "link of another sender", p.AssembleLink(roletest.Other, link.Ready.Digest), nil)
	roletest.RequireEqual(t, "link of an opening entry's digest", p.AssembleLink(roletest.Sender, link.Ready.Subject), nil)

	invalid := *link.Ready
	invalid.Height++
	invalid.Digest = p.ComputeEntryDigest(&invalid)
	p.AddEntry(&invalid)
	roletest.RequireEqual(t, "link with a false height", p.AssembleLink(roletest.Sender, invalid.Digest), nil)
}

func TestFloodEvictsTheOldestCandidateOfItsSenderOnly(t *testing.T) {
	p := newTestedPool(t, 4)
	other := p.BuildOpening(roletest.Other, 1, nil)
	repeated, first := p.BuildOpening(roletest.Sender, 1, nil), p.BuildOpening(roletest.Sender, 1, nil)
	p.addEntries([]evidence.Entry{other, repeated, first})
	for range 10 * chain.MaxLength {
		p.addEntries([]evidence.Entry{repeated, p.BuildOpening(roletest.Sender, 1, nil)})
	}
	roletest.RequireElements(t, "pooled entries", []bool{p.isPooled(other), p.isPooled(repeated), p.isPooled(first)}, true, true, false)
	candidates := p.ListCandidates(roletest.Sender)
	roletest.RequireBetween(t, "candidate count", len(candidates), 2*chain.MaxLength, 3*chain.MaxLength)
	roletest.RequireEqual(t, "size of the index", len(p.byDigest), len(candidates)+1)

	p.addEntries(p.buildLargeBatches(roletest.Relay, 20))
	roletest.RequireBetween(t, "payload bytes", p.GetPayloadBytes(roletest.Relay), p.Limits.WindowBytes, 2*p.Limits.WindowBytes)
}

func TestPoolsShareOneLimit(t *testing.T) {
	const memberCount, batchCount, sharedLimit = 40, 7, 48 << 20
	p := newTestedPool(t, memberCount)
	repeated := p.buildLargeBatches(roletest.Self, 2)
	for sender := roletest.Sender; sender < memberCount; sender++ {
		p.addEntries(repeated)
		p.addEntries(p.buildLargeBatches(sender, batchCount))
		roletest.RequireEqual(t, "count of the batches that were received again", len(p.ListCandidates(roletest.Self)), len(repeated))
	}
	var sharedBytes int64
	for sender := roletest.Sender; sender < memberCount; sender++ {
		sharedBytes += max(0, p.GetPayloadBytes(sender)-evidence.MaxPayloadSize)
		minCount := 1
		if sender > memberCount/2 {
			minCount = batchCount
		}
		roletest.RequireBetween(t, fmt.Sprintf("candidate count of sender %d", sender), len(p.ListCandidates(sender)), minCount, batchCount)
	}
	roletest.RequireBetween(t, "bytes above the reserves", sharedBytes, sharedLimit/2, sharedLimit)
}

func TestEchoCertificatesOfOneEntry(t *testing.T) {
	for name, run := range map[string]func(*testedPool, evidence.Entry){
		"do not displace that of the group's relay": func(p *testedPool, subject evidence.Entry) {
			kept := p.addEcho(subject, roletest.Relay, RelayClass)
			p.addEcho(subject, roletest.Other, OtherClass)
			p.requireAssembly(kept, true)
		},
		"exclude one that misses the deadline": func(p *testedPool, _ evidence.Entry) {
			batch := p.BuildBatch(p.BuildOpeningLink(roletest.Sender, 1, nil), 1)
			timely := p.addEcho(batch, roletest.Other, OtherClass)
			p.AddCertificate(p.AddEntry(batch), p.Certify(batch.Stamp.Latest, batch), RelayClass)
			p.requireAssembly(timely, true)
		},
		"leave for a ready entry only the latest": func(p *testedPool, subject evidence.Entry) {
			link := p.addEcho(subject, roletest.Relay, RelayClass)
			ready, latest := p.AddEntry(link.Ready), p.Confirm(p.GetTime(), link.Ready)
			roletest.RequireEqual(p.T, "certificate", ready.GetCertificate(), nil)
			p.AddCertificate(ready, p.Certify(p.GetTime(), link.Ready), OtherClass)
			p.AddCertificate(ready, latest, OtherClass)
			roletest.RequireEqual(p.T, "certificate", ready.GetCertificate(), latest)
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newTestedPool(t, 4)
			run(p, p.BuildOpening(roletest.Sender, 1, nil))
			p.RemoveObsolete(roletest.Sender, evidence.Head{Incarnation: 2})
			roletest.RequireEqual(t, "count of retained items", len(p.byDigest)+len(p.certificates.byDigest), 0)
			roletest.RequireEqual(t, "certificate bytes", p.certificates.classBytes, [classCount]int{})
		})
	}
}

func TestCertificateFloodEvictsOnlyTheOldestOfItsClass(t *testing.T) {
	p := newTestedPool(t, 8)
	addLink := func() *evidence.Link {
		return p.addEcho(p.BuildOpening(roletest.Self, 1, nil), roletest.Relay, OtherClass)
	}
	promoted, evicted, repeated := addLink(), addLink(), addLink()
	unused := addLink()
	p.AddCertificate(p.AddEntry(promoted.Subject), promoted.Echo, RelayClass)
	p.AddCertificate(p.AddEntry(promoted.Subject), promoted.Echo, OtherClass)
	for index := range 2 * (16 << 20) / (evidence.MaxBlockEntryCount * len(evidence.Digest{})) {
		link := p.buildEcho(p.BuildOpening(1+index%7, 1, nil), roletest.Other, evidence.MaxBlockEntryCount)
		p.AddCertificate(p.AddEntry(link.Subject), link.Echo, OtherClass)
		p.AddCertificate(p.AddEntry(repeated.Subject), repeated.Echo, OtherClass)
	}
	p.requireAssembly(promoted, true)
	p.requireAssembly(repeated, true)
	p.requireAssembly(evicted, false)
	p.AddCertificate(p.AddEntry(evicted.Subject), evicted.Echo, OtherClass)
	p.requireAssembly(evicted, true)
	p.RemoveObsolete(roletest.Self, unused.GetHead())
	roletest.RequireEqual(t, "bytes of the relay's certificates", p.certificates.classBytes[RelayClass], 0)
}

// All candidates have one age here, so only the rule protects the window that is being supplied.
func TestGrowingSenderYieldsNoSharedBytes(t *testing.T) {
	const memberCount, batchCount = 40, 7
	p := newTestedPool(t, memberCount)
	for sender := memberCount - 1; sender >= 0; sender-- {
		for _, batch := range p.buildLargeBatches(sender, batchCount) {
			p.AddEntry(batch)
		}
		roletest.RequireEqual(t, "candidate count", len(p.ListCandidates(sender)), batchCount)
	}
}
