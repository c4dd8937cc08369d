package evidence

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/merkle"
)

// Proof is the self-contained JSON evidence of one bulletin. Every member is either signed or
// recomputed from signed members.
type Proof struct {
	DocumentHeader
	Bulletin  RecordJSON `json:"bulletin"`
	Inclusion Inclusion  `json:"inclusion"`
	Batch     BatchJSON  `json:"batch"`
	// EchoCertificate determines the bulletin's interval.
	EchoCertificate CertificateJSON `json:"echo_certificate"`
	// ReadyEntries is the batch's ready entry, then its successors up to the certified one.
	ReadyEntries []ReadyJSON `json:"ready_entries"`
	// ReadyCertificate has exactly a quorum of votes, which all accept the last ready entry.
	// No entry hashes this certificate, so a surplus vote could be removed unnoticed.
	ReadyCertificate CertificateJSON `json:"ready_certificate"`
	// Release is the stamp of ReadyCertificate: see VerifiedProof.Release.
	Release Interval `json:"release"`
}

// Inclusion connects a record to the Merkle root of its batch.
type Inclusion struct {
	Accepted Time     `json:"accepted"`
	Salt     HexBytes `json:"salt"`
	// Path is the sibling hashes from the leaf to the root.
	Path []Digest `json:"path"`
}

// VerifiedProof is what a valid Proof establishes.
type VerifiedProof struct {
	Record Record
	// Witnesses are the echo votes that accept the batch. Their clocks bound Record.Interval.
	Witnesses []Vote
	// Release is the stamp of the ready votes. A faulty sender can withhold a stamped bulletin;
	// an honest member held the sender's ready entry no later than Release.Latest.
	Release Interval
}

// BuildProof returns the proof of the bulletin with sequence. chain is the link that holds
// it, with its payload, followed by its successors up to the first with a ready certificate.
func (r *Roster) BuildProof(chain []Delivery, sequence uint64) (*Proof, error) {
	certifiedIndex := slices.IndexFunc(chain, func(delivery Delivery) bool { return delivery.Certificate != nil })
	if certifiedIndex < 0 {
		return nil, fmt.Errorf("chain of %d links has no ready certificate", len(chain))
	}
	link, certified := chain[0].Link, chain[certifiedIndex]
	proof := &Proof{DocumentHeader: r.newDocumentHeader(FormatProof)}
	if err := r.addBulletinToProof(proof, link, sequence); err != nil {
		return nil, err
	}
	proof.Batch, proof.EchoCertificate = r.encodeBatch(link.GetBatch()), r.encodeCertificate(&link.Echo.BlockHeader, link.Echo.Votes)
	for _, delivery := range chain[:certifiedIndex+1] {
		proof.ReadyEntries = append(proof.ReadyEntries, r.encodeReady(delivery.Ready))
	}
	votes := selectAcceptingVotes(certified.Certificate, certified.Ready.Digest)
	certificate := r.NewCertificate(certified.Certificate.BlockHeader, votes[:min(len(votes), r.GetQuorumSize())])
	release, err := r.ComputeStamp(certificate, certified.Ready.Digest)
	if err != nil {
		return nil, err
	}
	proof.ReadyCertificate, proof.Release = r.encodeCertificate(&certificate.BlockHeader, certificate.Votes), Interval(release)
	return proof, nil
}

func (r *Roster) addBulletinToProof(proof *Proof, link *Link, sequence uint64) error {
	batch := link.GetBatch()
	if batch == nil || !batch.getRange().Contains(sequence) {
		return fmt.Errorf("link at height %d does not hold sequence %d", link.Ready.Height, sequence)
	}
	if err := batch.CheckPayload(); err != nil {
		return err
	}
	leafIndex, leaves := int(sequence-batch.FirstSequence), make([]Digest, 0, batch.Count)
	err := ScanPayload(batch.Payload, func(index int, bulletin Bulletin) bool {
		leaves = append(leaves, bulletin.computeLeaf(bulletin.computeBodyCommitment()))
		if index == leafIndex {
			proof.Bulletin = NewRecordJSON(new(r.BuildRecord(link, index, &bulletin)))
			proof.Inclusion = Inclusion{Accepted: bulletin.Accepted, Salt: slices.Clone(bulletin.Salt[:])}
		}
		return true
	})
	proof.Inclusion.Path = append([]Digest{}, merkle.ComputePath(leaves, leafIndex)...)
	return err
}

func selectAcceptingVotes(certificate *Certificate, entryDigest Digest) []Vote {
	entryIndex := slices.Index(certificate.Entries, entryDigest)
	return slices.DeleteFunc(slices.Clone(certificate.Votes), func(vote Vote) bool { return entryIndex < 0 || !vote.Accepts(entryIndex) })
}

// VerifyProof verifies a Proof in JSON. An error names the path of the member at fault.
func (r *Roster) VerifyProof(document []byte) (*VerifiedProof, error) {
	var proof Proof
	if err := r.decodeDocument(document, FormatProof, &proof, &proof.DocumentHeader); err != nil {
		return nil, err
	}
	link, release, err := r.verifyProofChain(&proof)
	if err != nil {
		return nil, err
	}
	index, bulletin, err := verifyInclusion(&proof, link.GetBatch())
	if err != nil {
		return nil, fmt.Errorf("/bulletin: %w", err)
	}
	record := r.BuildRecord(link, index, bulletin)
	// The digest covers the interval, so a wrong interval is the more precise finding.
	if err := cmp.Or(
		requireSameJSON("/bulletin/interval", proof.Bulletin.Interval, record.Interval),
		requireSameJSON("/bulletin", proof.Bulletin, record),
		requireSameJSON("/release", proof.Release, release),
	); err != nil {
		return nil, err
	}
	return &VerifiedProof{Record: record, Witnesses: selectAcceptingVotes(link.Echo, link.Ready.Subject), Release: release}, nil
}

// verifyProofChain verifies all signed parts of proof, and that they belong together.
func (r *Roster) verifyProofChain(proof *Proof) (link *Link, release Interval, err error) {
	if len(proof.ReadyEntries) == 0 {
		return nil, Interval{}, errors.New("/ready_entries is empty")
	}
	decoder := &partDecoder{roster: r}
	batch := decoder.decodeBatch("/batch", &proof.Batch)
	echo := decoder.decodeCertificate("/echo_certificate", &proof.EchoCertificate)
	ready := decoder.decodeReady("/ready_entries/0", &proof.ReadyEntries[0])
	link, err = r.NewLink(ready, batch, echo)
	decoder.recordError("/ready_entries/0", err)
	for index := 1; index < len(proof.ReadyEntries); index++ {
		path := fmt.Sprintf("/ready_entries/%d", index)
		successor := decoder.decodeReady(path, &proof.ReadyEntries[index])
		if successor.Sender != ready.Sender || successor.Height != ready.Height+1 || successor.Predecessor != ready.Digest {
			decoder.recordError(path, fmt.Errorf("entry is not the successor of ready entry %s", ready.Digest))
		}
		ready = successor
	}
	certificate := decoder.decodeCertificate("/ready_certificate", &proof.ReadyCertificate)
	if len(certificate.Votes) != r.GetQuorumSize() {
		decoder.recordError("/ready_certificate", fmt.Errorf("certificate has %d votes, expected exactly %d",
			len(certificate.Votes), r.GetQuorumSize()))
	}
	stamp, err := r.ComputeStamp(certificate, ready.Digest)
	decoder.recordError("/ready_certificate", err)
	return link, Interval(stamp), decoder.err
}

// verifyInclusion checks that the bulletin of proof is in batch, at the index that its sequence implies.
func verifyInclusion(proof *Proof, batch *Batch) (index int, bulletin *Bulletin, err error) {
	bulletin = &Bulletin{Accepted: proof.Inclusion.Accepted}
	if bulletin.Content, err = proof.Bulletin.ToContent(); err != nil {
		return 0, nil, err
	}
	if len(proof.Inclusion.Salt) != len(bulletin.Salt) {
		return 0, nil, fmt.Errorf("salt has %d bytes, expected %d", len(proof.Inclusion.Salt), len(bulletin.Salt))
	}
	copy(bulletin.Salt[:], proof.Inclusion.Salt)
	if err := batch.validateBulletin(bulletin); err != nil {
		return 0, nil, err
	}
	if !batch.getRange().Contains(proof.Bulletin.Sequence) {
		return 0, nil, fmt.Errorf("sequence is %d, batch holds %s", proof.Bulletin.Sequence, batch.getRange())
	}
	index = int(proof.Bulletin.Sequence - batch.FirstSequence)
	leaf := bulletin.computeLeaf(bulletin.computeBodyCommitment())
	if root, fits := merkle.ComputeRootFromPath(leaf, index, int(batch.Count), proof.Inclusion.Path); !fits || root != batch.Root {
		return 0, nil, fmt.Errorf("content and /inclusion are not what the sender signed as sequence %d", proof.Bulletin.Sequence)
	}
	return index, bulletin, nil
}

// validateBulletin checks a bulletin of b where the whole payload is not available.
func (b *Batch) validateBulletin(bulletin *Bulletin) error {
	if bulletin.Accepted < b.MinAccepted {
		return fmt.Errorf("accepted is %s, before the batch's min_accepted %s", bulletin.Accepted, b.MinAccepted)
	}
	return bulletin.Validate()
}
