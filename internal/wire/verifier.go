package wire

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/evidence"
)

const (
	// recentCertificateCount is the number of verified certificates whose single votes are remembered.
	recentCertificateCount = 16
	// checksPerWorker is the size of a signature batch. Larger batches are no cheaper per signature.
	checksPerWorker = 256
	// maxWorkerCount bounds the goroutines that verify one message.
	maxWorkerCount = 4
)

// Verifier checks the signatures and payloads in messages. It remembers the digests
// of recently verified entries and certificates, which cover their signatures.
// It is safe for concurrent use.
type Verifier struct {
	roster *evidence.Roster
	cache  *digestCache
	// mutex guards recentCertificates.
	mutex sync.Mutex
	// recentCertificates is replaced and never changed, oldest first. A block's further
	// certificates repeat most of the votes of its first one.
	recentCertificates []*evidence.Certificate
	early              earlyVotes
}

// NewVerifier returns a Verifier with an empty cache.
func NewVerifier(roster *evidence.Roster) *Verifier {
	return &Verifier{roster: roster, cache: newDigestCache(roster.GetMemberCount())}
}

// Job is the verification work of one or more messages.
type Job struct {
	verifier *Verifier
	checks   []evidence.SignatureCheck
	batches  []*evidence.Batch
	// digests are the entries and certificates that are valid if checks are.
	digests []evidence.Digest
	// claimed is nil, or holds those of digests that the messages may repeat.
	claimed map[evidence.Digest]struct{}
	// certificates are those that added checks.
	certificates []*evidence.Certificate
}

// Prepare collects what must be verified before messages may reach the state machine.
func (v *Verifier) Prepare(messages ...Message) *Job {
	job := &Job{verifier: v}
	for _, message := range messages {
		addMessage(job, message)
	}
	return job
}

func addMessage(job *Job, message Message) {
	switch message := message.(type) {
	case *Submit:
		addEntries(job, message.Entries)
		job.addDeliveries(message.Locks)
	case *Block:
		job.addBlockEntries(message)
		if proposal := message.GetSelfProposal(); proposal != nil {
			addMessage(job, proposal)
		}
		job.addDeliveries(message.Locks)
		if message.Previous != nil {
			job.addCertificate(message.Previous)
		}
	case *SelfProposal:
		job.checks = append(job.checks, message.buildCheck(job.verifier.roster))
	case *Comparison:
		addEntries(job, message.Entries)
	case *Certificate:
		job.addCertificate(message.Certificate)
	case *Supply:
		job.addDeliveries(message.Deliveries)
		job.addDeliveries(message.Locks)
	case *LockReply:
		job.addDeliveries(message.Chain)
	case *Complaint:
		job.addComplaints(message.Term, message.Slot, message.MemberSignature)
	case *TermCertificate:
		job.addComplaints(message.Term, message.Slot, message.Signatures...)
	}
}

// addComplaints caches each signature, since the certificates of a slot's collectors share most.
func (j *Job) addComplaints(term uint64, slot int64, signatures ...evidence.MemberSignature) {
	message := slices.Clip(buildComplaintMessage(j.verifier.roster, term, slot))
	for index, signed := range signatures {
		if j.claimDigest(sha256.Sum256(evidence.AppendQuorumSignatures(message, signatures[index:index+1]))) {
			j.checks = append(j.checks, evidence.SignatureCheck{Member: signed.Member, Message: message, Signature: signed.Signature})
		}
	}
}

// claimDigest reports whether the signatures under digest still need a check, and records that they get one.
func (j *Job) claimDigest(digest evidence.Digest) bool {
	if _, isClaimed := j.claimed[digest]; isClaimed || j.verifier.cache.hasDigest(digest) {
		return false
	}
	if j.claimed == nil {
		j.claimed = map[evidence.Digest]struct{}{}
	}
	j.claimed[digest] = struct{}{}
	j.digests = append(j.digests, digest)
	return true
}

// addBlockEntries needs no claims, because an honest relay proposes each entry once.
func (j *Job) addBlockEntries(block *Block) {
	checkCount := len(block.Proposed) + 1
	if block.Previous != nil {
		checkCount += len(block.Previous.Votes)
	}
	j.checks, j.digests = slices.Grow(j.checks, checkCount), slices.Grow(j.digests, len(block.Proposed)+1)
	for _, link := range block.Proposed {
		entry := link.Subject
		j.addPayload(entry)
		if digest := entry.GetHeader().Digest; !j.verifier.cache.hasDigest(digest) {
			j.checks, j.digests = append(j.checks, j.verifier.roster.BuildEntryCheck(entry)), append(j.digests, digest)
		}
	}
}

func addEntries[T evidence.Entry](job *Job, entries []T) {
	for _, entry := range entries {
		job.addPayload(entry)
		job.addSignature(entry)
	}
}

func (j *Job) addSignature(entry evidence.Entry) {
	if j.claimDigest(entry.GetHeader().Digest) {
		j.checks = append(j.checks, j.verifier.roster.BuildEntryCheck(entry))
	}
}

// addPayload never uses the cache, because an entry's digest does not cover the bytes that came with it.
func (j *Job) addPayload(entry evidence.Entry) {
	if batch, isBatch := entry.(*evidence.Batch); isBatch && batch.Payload != nil {
		j.batches = append(j.batches, batch)
	}
}

func (j *Job) addCertificate(certificate *evidence.Certificate) {
	if !j.claimDigest(certificate.Digest) {
		return
	}
	j.verifier.mutex.Lock()
	recent := j.verifier.recentCertificates
	j.verifier.mutex.Unlock()
	var siblings []*evidence.Certificate
	for _, other := range slices.Concat(recent, getNewest(j.certificates), []*evidence.Certificate{j.verifier.early.getVerified()}) {
		if other != nil && other.BlockDigest == certificate.BlockDigest {
			siblings = append(siblings, other)
		}
	}
	j.checks = slices.Grow(j.checks, len(certificate.Votes))
	for index := range certificate.Votes {
		vote := &certificate.Votes[index]
		if !slices.ContainsFunc(siblings, func(sibling *evidence.Certificate) bool { return hasVote(sibling, vote) }) {
			j.checks = append(j.checks, j.verifier.roster.BuildVoteCheck(certificate.BlockDigest, vote))
		}
	}
	j.certificates = append(j.certificates, certificate)
}

func getNewest(certificates []*evidence.Certificate) []*evidence.Certificate {
	return certificates[max(0, len(certificates)-recentCertificateCount):]
}

// hasVote reports whether certificate has a vote that equals vote in every field.
func hasVote(certificate *evidence.Certificate, vote *evidence.Vote) bool {
	index, found := slices.BinarySearchFunc(certificate.Votes, vote.Voter, func(other evidence.Vote, voter int) int {
		return other.Voter - voter
	})
	if !found {
		return false
	}
	other := &certificate.Votes[index]
	return other.Signature == vote.Signature && other.Interval == vote.Interval &&
		bytes.Equal(other.Rejected, vote.Rejected)
}

// addDeliveries requires that each chain ends with a certificate. That vouches for the signatures of all its
// links: honest voters have verified each link that it certifies, and all ancestors, whose digests cover their signatures.
func (j *Job) addDeliveries(deliveries []evidence.Delivery) {
	for _, delivery := range slices.Backward(deliveries) {
		j.addPayload(delivery.Subject)
		if delivery.Certificate != nil {
			j.addCertificate(delivery.Certificate)
		}
		if delivery.Echo != nil {
			// It is usually the certificate of earlier links, so from the newest link back one check vouches for a whole reply.
			j.claimDigest(delivery.Echo.Digest)
		}
	}
}

// GetSignatureCount returns the number of signatures that Run verifies.
func (j *Job) GetSignatureCount() int { return len(j.checks) }

// Run returns nil if every signature and payload is valid.
func (j *Job) Run() error {
	if err := j.runChecks(); err != nil {
		return err
	}
	j.recordValidity()
	return nil
}

func (j *Job) recordValidity() {
	verifier := j.verifier
	verifier.cache.addDigests(j.digests)
	if len(j.certificates) > 0 {
		verifier.mutex.Lock()
		defer verifier.mutex.Unlock()
		verifier.recentCertificates = getNewest(slices.Concat(verifier.recentCertificates, getNewest(j.certificates)))
	}
}

func (j *Job) runChecks() error {
	if len(j.checks) <= checksPerWorker {
		if err := j.checkSignatures(j.checks); err != nil {
			return err
		}
		return j.checkPayloads()
	}
	var workers errgroup.Group
	workers.SetLimit(maxWorkerCount)
	workers.Go(j.checkPayloads)
	for checks := range slices.Chunk(j.checks, checksPerWorker) {
		workers.Go(func() error { return j.checkSignatures(checks) })
	}
	return workers.Wait()
}

func (j *Job) checkSignatures(checks []evidence.SignatureCheck) error {
	if !j.verifier.roster.VerifySignatures(checks) {
		return evidence.ErrInvalidSignature
	}
	return nil
}

func (j *Job) checkPayloads() error {
	for _, batch := range j.batches {
		if err := batch.CheckPayload(); err != nil {
			return fmt.Errorf("batch %s of member %d: %w", batch.Digest, batch.Sender, err)
		}
	}
	return nil
}

// FindInvalidVoters returns the voters whose signatures in certificate are invalid.
func (v *Verifier) FindInvalidVoters(certificate *evidence.Certificate) (voters []int) {
	job := v.Prepare(&Certificate{Certificate: certificate})
	for index := range v.roster.FindInvalidSignatures(job.checks) {
		voters = append(voters, job.checks[index].Member)
	}
	if voters == nil {
		job.recordValidity()
	}
	return voters
}
