package evidence

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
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
	// EchoCertificate determines the bulletin's interval in a three-phase epoch, and is zero in a two-phase epoch.
	EchoCertificate CertificateJSON `json:"echo_certificate,omitzero"`
	// ReadyEntries is the batch's ready entry, then its successors up to the certified one.
	ReadyEntries []ReadyJSON `json:"ready_entries"`
	// A proof has one of these two certificates of the last ready entry, ReadyCertificate in version 1 and never in a
	// two-phase epoch. It has exactly a quorum of votes: no entry hashes it, so a surplus vote could be removed unnoticed.
	ConfirmationCertificate *CertificateJSON `json:"confirmation_certificate,omitzero"`
	ReadyCertificate        *CertificateJSON `json:"ready_certificate,omitzero"`
	// Release is that of ConfirmationCertificate. In version 1 it is the stamp of ReadyCertificate, and proves nothing.
	Release *Interval `json:"release,omitzero"`
	// Rosters leads from epoch 1 to the proof's roster. It is absent in epoch 1.
	Rosters []RosterJSON `json:"rosters,omitempty"`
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
	// Roster is that of the bulletin's epoch.
	Roster *Roster
	Record Record
	// Witnesses are the votes that confirm the link, and with it Record.Interval. In a three-phase
	// epoch they are the echo votes that accept the batch, whose clocks bound Record.Interval.
	Witnesses []Vote
	// Release is the result of ComputeRelease, or nil if the proof has no confirming votes, or if RosterFile.IsForgeable
	// holds for their epoch in the verifier's file.
	// A faulty sender can withhold a stamped bulletin until Release.Latest at most.
	Release *Interval
	// IsConfirmed is false if the proof has only a ready certificate and the verifier has no closing that covers it. The
	// group may then never have delivered the bulletin, and a later epoch may have other content under its sequence.
	IsConfirmed bool
	// IsOutsideHistory is true if a recovery that the verifier knows has not retained the bulletin. No node serves it any more,
	// and no other bulletin gets its sequence.
	IsOutsideHistory bool
}

// BuildProof returns the proof of the bulletin with sequence. chain is the link that holds
// it, with its payload, followed by its successors up to the first with a certificate.
func (r *Roster) BuildProof(chain []Delivery, sequence uint64) (*Proof, error) {
	certifiedIndex := slices.IndexFunc(chain, func(delivery Delivery) bool { return delivery.Certificate != nil })
	if certifiedIndex < 0 {
		return nil, fmt.Errorf("chain of %d links has no certificate", len(chain))
	}
	link, certified := chain[0].Link, chain[certifiedIndex]
	proof := &Proof{DocumentHeader: r.newDocumentHeader(FormatProof)}
	if err := r.addBulletinToProof(proof, link, sequence); err != nil {
		return nil, err
	}
	if proof.Batch = r.encodeBatch(link.GetBatch()); link.Echo != nil {
		proof.EchoCertificate = r.encodeCertificate(&link.Echo.BlockHeader, link.Echo.Votes)
	}
	for _, delivery := range chain[:certifiedIndex+1] {
		proof.ReadyEntries = append(proof.ReadyEntries, r.encodeReady(delivery.Ready))
	}
	entryDigest, form := certified.Ready.Digest, &proof.ReadyCertificate
	if r.IsTwoPhase() || r.IsConfirmed(certified) {
		entryDigest, form = r.ComputeConfirmationDigest(entryDigest), &proof.ConfirmationCertificate
	}
	if _, err := r.ComputeStamp(certified.Certificate, entryDigest); err != nil {
		return nil, err
	}
	certified.Certificate = r.trimCertificate(certified.Certificate, entryDigest)
	*form = new(r.encodeCertificate(&certified.Certificate.BlockHeader, certified.Certificate.Votes))
	proof.Release = r.ComputeRelease(certified)
	return proof, nil
}

// trimCertificate returns certificate, which certifies entryDigest, with exactly a quorum of accepting votes.
// It keeps those with the smallest Latest, so that a proof has the same release time as an export.
func (r *Roster) trimCertificate(certificate *Certificate, entryDigest Digest) *Certificate {
	votes := selectAcceptingVotes(certificate, entryDigest)
	slices.SortStableFunc(votes, func(a, b Vote) int { return cmp.Compare(a.Interval.Latest, b.Interval.Latest) })
	votes = votes[:r.GetQuorumSize()]
	slices.SortFunc(votes, func(a, b Vote) int { return a.Voter - b.Voter })
	return r.NewCertificate(certificate.BlockHeader, votes)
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
	err := ScanPackedPayload(batch.Payload, func(index int, bulletin Bulletin) bool {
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

// BuildProof is Roster.BuildProof with the rosters that a verifier needs. The group has adopted f.
func (f *RosterFile) BuildProof(chain []Delivery, sequence uint64) (*Proof, error) {
	proof, err := f.Roster.BuildProof(chain, sequence)
	if err == nil && f.Predecessor != nil {
		proof.Rosters = f.encodeEvidenceRosters()
		proof.FormatVersion = computeRostersVersion(proof.Rosters)
	}
	return proof, err
}

// VerifyProof verifies a Proof in JSON, of r's epoch or a later one. An error names the path of the member at fault.
func (r *Roster) VerifyProof(document []byte) (*VerifiedProof, error) {
	return (&RosterFile{Roster: r}).VerifyProof(document)
}

// VerifyProof is Roster.VerifyProof for a proof of any epoch. It also requires that the bulletin
// is within every closing that f has. The caller has verified f.
func (f *RosterFile) VerifyProof(document []byte) (*VerifiedProof, error) {
	var proof Proof
	if err := decodeDocument(document, FormatProof, &proof); err != nil {
		return nil, err
	}
	if proof.FormatVersion == 1 && proof.Rosters != nil {
		return nil, errors.New("/rosters is present, expected none in version 1")
	}
	epochs, err := acceptSuperseded(f.mergeEvidenceRosters(proof.Rosters, proof.RosterDigest))
	if err != nil {
		return nil, err
	}
	verified, err := epochs.findScope(proof.RosterDigest).verifyProof(&proof)
	if err == nil && f.IsForgeable(verified.Roster.Epoch) {
		verified.Release = nil
	}
	return verified, err
}

func (s *epochScope) verifyProof(proof *Proof) (*VerifiedProof, error) {
	r := s.roster
	if err := r.requireDocumentVersion(proof.FormatVersion, proof.Rosters); err != nil {
		return nil, err
	}
	link, lastReady, err := r.verifyProofChain(proof)
	if err != nil {
		return nil, err
	}
	certificate, release, err := r.verifyProofCertificate(proof, lastReady)
	if err != nil {
		return nil, err
	}
	index, bulletin, err := verifyInclusion(proof, link.GetBatch())
	if err != nil {
		return nil, fmt.Errorf("/bulletin: %w", err)
	}
	record := r.BuildRecord(link, index, bulletin)
	// The digest covers the interval, so a wrong interval is the more precise finding.
	if err := cmp.Or(
		requireSameJSON("/bulletin/interval", proof.Bulletin.Interval, record.Interval),
		requireSameJSON("/bulletin", proof.Bulletin, record),
		s.requireSequences(lastReady.Sender, link.GetBatch().getRange()),
		s.requirePosition(lastReady.Sender, lastReady.Height, lastReady.Digest),
	); err != nil {
		return nil, err
	}
	witnesses := certificate.Votes
	if link.Echo != nil {
		witnesses = selectAcceptingVotes(link.Echo, link.Ready.Subject)
	}
	sequences := SenderRange{Sender: record.Sender, SequenceRange: SequenceRange{First: record.Sequence, Last: record.Sequence}}
	return &VerifiedProof{
		Roster: r, Record: record, Witnesses: witnesses, Release: release,
		IsConfirmed:      release != nil || s.closing != nil && record.Sequence <= s.closing.Heads[lastReady.Sender].LastSequence,
		IsOutsideHistory: len(s.epochs.selectOutsideHistory(r, []SenderRange{sequences})) > 0,
	}, nil
}

// verifyProofChain verifies the entries and any echo certificate of proof, and that they belong together.
func (r *Roster) verifyProofChain(proof *Proof) (link *Link, lastReady *Ready, err error) {
	if len(proof.ReadyEntries) == 0 {
		return nil, nil, errors.New("/ready_entries is empty")
	}
	decoder := &partDecoder{roster: r}
	batch := decoder.decodeBatch("/batch", &proof.Batch)
	var echo *Certificate
	if hasEcho := !reflect.ValueOf(proof.EchoCertificate).IsZero(); hasEcho == r.IsTwoPhase() {
		return nil, nil, errors.New("/echo_certificate must be present if and only if the epoch has three phases")
	} else if hasEcho {
		echo = decoder.decodeCertificate("/echo_certificate", &proof.EchoCertificate)
	}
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
	return link, ready, decoder.err
}

// verifyProofCertificate verifies the certificate of lastReady and the stated release, and returns it with the proven release.
func (r *Roster) verifyProofCertificate(proof *Proof, lastReady *Ready) (*Certificate, *Interval, error) {
	isVersion1, isConfirmed := proof.FormatVersion == 1, proof.ConfirmationCertificate != nil
	path, form, entryDigest := "/ready_certificate", proof.ReadyCertificate, lastReady.Digest
	if isConfirmed {
		path, form, entryDigest = "/confirmation_certificate", proof.ConfirmationCertificate, r.ComputeConfirmationDigest(entryDigest)
	}
	switch {
	case isConfirmed && (isVersion1 || proof.ReadyCertificate != nil):
		return nil, nil, errors.New("/confirmation_certificate is present, expected none in version 1 or beside /ready_certificate")
	case !isConfirmed && r.IsTwoPhase():
		return nil, nil, errors.New("/confirmation_certificate is missing: no other certificate proves a link of a two-phase epoch")
	case form == nil:
		return nil, nil, errors.New("/confirmation_certificate and /ready_certificate are missing, expected one of them")
	case (proof.Release != nil) != (isVersion1 || isConfirmed):
		return nil, nil, errors.New("/release must be present if and only if the proof has version 1 or /confirmation_certificate")
	}
	decoder := &partDecoder{roster: r}
	certificate := decoder.decodeCertificate(path, form)
	if len(certificate.Votes) != r.GetQuorumSize() {
		decoder.recordError(path, fmt.Errorf("certificate has %d votes, expected exactly %d", len(certificate.Votes), r.GetQuorumSize()))
	}
	stamp, err := r.ComputeStamp(certificate, entryDigest)
	decoder.recordError(path, err)
	if decoder.err != nil || proof.Release == nil {
		return certificate, nil, decoder.err
	}
	if !isConfirmed {
		return certificate, nil, requireSameJSON("/release", proof.Release, Interval(stamp))
	}
	release := r.ComputeRelease(Delivery{Link: &Link{Ready: lastReady}, Certificate: certificate})
	return certificate, release, requireSameJSON("/release", proof.Release, release)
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
