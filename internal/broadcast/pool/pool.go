// Package pool holds the entries and certificates from which links are assembled. It is a
// cache of bounded size: what it loses can be supplied again.
package pool

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
)

const (
	// maxCandidateCount bounds the candidates of one sender. A link takes two.
	maxCandidateCount = 2*chain.MaxLength + chain.MaxBatchCount
	// Each sender keeps reservedBytes of payloads, whatever the others do. Above that the senders share
	// maxSharedBytes, so that the window can suit the busiest sender although f such windows exceed the memory.
	reservedBytes, maxSharedBytes = evidence.MaxPayloadSize, 48 << 20
)

// Pool holds the candidates of all senders.
type Pool struct {
	member *local.Member
	// senders is indexed by sender.
	senders  []senderPool
	byDigest map[evidence.Digest]*Candidate
	// sharedBytes is the sum of what each sender holds above reservedBytes.
	sharedBytes  int64
	certificates certificateCache
}

type senderPool struct {
	// candidates are in order of their last arrival, and payloadBytes is their size.
	candidates   []*Candidate
	payloadBytes int64
}

// New returns an empty Pool.
func New(member *local.Member) *Pool {
	return &Pool{
		member:       member,
		senders:      make([]senderPool, member.Roster.GetMemberCount()),
		byDigest:     map[evidence.Digest]*Candidate{},
		certificates: newCertificateCache(member.Roster),
	}
}

// FindCandidate returns the candidate whose entry has digest, or nil.
func (p *Pool) FindCandidate(digest evidence.Digest) *Candidate { return p.byDigest[digest] }

// ListCandidates returns sender's candidates. The result is valid until the next change.
func (p *Pool) ListCandidates(sender int) []*Candidate { return p.senders[sender].candidates }

// GetPayloadBytes returns the payload size of sender's candidates.
func (p *Pool) GetPayloadBytes(sender int) int64 { return p.senders[sender].payloadBytes }

// AddEntry returns the candidate for entry. A batch has its payload.
// A known entry becomes the newest candidate, so the parts of one chain never evict each other.
func (p *Pool) AddEntry(entry evidence.Entry) *Candidate {
	header := entry.GetHeader()
	owner, pooled := &p.senders[header.Sender], p.byDigest[header.Digest]
	if pooled != nil {
		index := slices.Index(owner.candidates, pooled)
		owner.candidates = slices.Delete(owner.candidates, index, index+1)
	} else {
		pooled = &Candidate{Entry: entry}
		p.byDigest[header.Digest] = pooled
		p.addPayloadBytes(owner, chain.GetPayloadSize(entry))
	}
	pooled.receivedAt = p.member.Now.Counter
	owner.candidates = append(owner.candidates, pooled)
	p.restoreLimits(owner)
	return pooled
}

// AssembleLink returns the link of sender's ready entry with digest, or nil if a part is missing or invalid.
func (p *Pool) AssembleLink(sender int, digest evidence.Digest) *evidence.Link {
	pooled := p.byDigest[digest]
	if pooled == nil {
		return nil
	}
	ready, isReady := pooled.Entry.(*evidence.Ready)
	if !isReady || ready.Sender != sender || p.byDigest[ready.Subject] == nil {
		return nil
	}
	subject := p.byDigest[ready.Subject]
	if subject.GetCertificate() == nil || !ready.IsDerivedFrom(subject.Entry) {
		return nil
	}
	return &evidence.Link{Ready: ready, Subject: subject.Entry, Echo: subject.GetCertificate(), Stamp: subject.stamp}
}

// RemoveObsolete removes the candidates that sender's chain up to head includes or excludes.
func (p *Pool) RemoveObsolete(sender int, head evidence.Head) {
	owner := &p.senders[sender]
	owner.candidates = slices.DeleteFunc(owner.candidates, func(pooled *Candidate) bool {
		isObsolete := chain.IsObsolete(head, pooled.Entry)
		if isObsolete {
			p.releaseCandidate(owner, pooled)
		}
		return isObsolete
	})
}

func (p *Pool) releaseCandidate(owner *senderPool, removed *Candidate) {
	delete(p.byDigest, removed.Entry.GetHeader().Digest)
	p.addPayloadBytes(owner, -chain.GetPayloadSize(removed.Entry))
	p.certificates.releaseReference(removed.certificate)
}

func (p *Pool) addPayloadBytes(owner *senderPool, delta int64) {
	p.sharedBytes -= max(0, owner.payloadBytes-reservedBytes)
	owner.payloadBytes += delta
	p.sharedBytes += max(0, owner.payloadBytes-reservedBytes)
}

// restoreLimits follows an addition to grown. Only the other senders yield
// shared bytes, so that a chain of a whole window can always be assembled.
func (p *Pool) restoreLimits(grown *senderPool) {
	maxBytes := p.member.Roster.Limits.WindowBytes + evidence.MaxPayloadSize
	for len(grown.candidates) > maxCandidateCount || grown.payloadBytes > maxBytes {
		p.evictOldest(grown)
	}
	for p.sharedBytes > maxSharedBytes {
		var oldest *senderPool
		for sender := range p.senders {
			other := &p.senders[sender]
			isEvictable := other != grown && other.payloadBytes > reservedBytes
			if isEvictable && (oldest == nil || other.candidates[0].receivedAt < oldest.candidates[0].receivedAt) {
				oldest = other
			}
		}
		p.evictOldest(oldest)
	}
}

func (p *Pool) evictOldest(owner *senderPool) {
	p.releaseCandidate(owner, owner.candidates[0])
	owner.candidates = slices.Delete(owner.candidates, 0, 1)
}
