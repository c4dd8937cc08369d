package evidence

import (
	"fmt"
)

// Link is one element of a sender's chain: a ready entry with what it names.
// It is immutable once built.
type Link struct {
	Ready *Ready
	// Subject is an *Opening or a *Batch.
	Subject Entry
	// Echo is any valid echo certificate of Subject. Members may hold different ones.
	Echo *Certificate
	// Stamp is that of the batch. For an opening entry, which has no records, it is that of Echo.
	Stamp Stamp
}

// NewLink checks that ready, subject and echo belong together, and computes the
// stamp. It verifies neither signatures nor the payload.
func (r *Roster) NewLink(ready *Ready, subject Entry, echo *Certificate) (*Link, error) {
	if !ready.IsDerivedFrom(subject) {
		return nil, fmt.Errorf("ready entry %s does not derive from subject %s", ready.Digest, subject.GetHeader().Digest)
	}
	stamp, err := r.ComputeSubjectStamp(echo, subject)
	if err != nil {
		return nil, err
	}
	return &Link{Ready: ready, Subject: subject, Echo: echo, Stamp: stamp}, nil
}

// GetBatch returns the subject if it is a batch, and nil otherwise.
func (l *Link) GetBatch() *Batch {
	batch, _ := l.Subject.(*Batch)
	return batch
}

// GetOpening returns the subject if it is an opening entry, and nil otherwise.
func (l *Link) GetOpening() *Opening {
	opening, _ := l.Subject.(*Opening)
	return opening
}

// Head is the end of a sender's chain. The zero value is the empty chain.
type Head struct {
	Position
	// Incarnation and Opening identify the chain's last opening entry.
	Incarnation uint64
	Opening     Digest
}

// GetHead returns the head of the chain that ends with l.
func (l *Link) GetHead() Head {
	head := Head{
		Position:    Position{Height: l.Ready.Height, Digest: l.Ready.Digest},
		Incarnation: l.Ready.Incarnation, Opening: l.Ready.Opening,
	}
	if batch := l.GetBatch(); batch != nil {
		head.LastSequence = batch.GetLastSequence()
	} else {
		head.LastSequence = l.GetOpening().Predecessor.LastSequence
	}
	return head
}

// Extends reports whether l is a valid successor of head. A batch continues the
// sequences of its incarnation; an opening entry starts a higher incarnation.
func (l *Link) Extends(head Head) bool {
	if l.Ready.Predecessor != head.Digest || l.Ready.Height != head.Height+1 {
		return false
	}
	if batch := l.GetBatch(); batch != nil {
		return batch.Opening == head.Opening && batch.Incarnation == head.Incarnation && batch.FirstSequence == head.LastSequence+1
	}
	return l.GetOpening().Predecessor == head.Position && l.Ready.Incarnation > head.Incarnation
}

// Delivery is a link and, if there is one, its confirmation certificate or else its ready certificate.
// Either covers all ancestors too, so in a list of deliveries
// Certificate may be nil for all but the last link of each sender.
type Delivery struct {
	*Link
	Certificate *Certificate
}

// DeriveReady returns the ready entry of subject, which is a *Batch or an *Opening.
func (r *Roster) DeriveReady(subject Entry) *Ready {
	ready := buildReady(subject)
	ready.Digest = r.ComputeEntryDigest(&ready)
	return &ready
}

// IsDerivedFrom reports whether r is the ready entry of subject.
func (r *Ready) IsDerivedFrom(subject Entry) bool {
	expected := buildReady(subject)
	expected.Digest = r.Digest
	return IsSigned(subject) && *r == expected
}

// buildReady returns the ready entry of subject without its digest.
func buildReady(subject Entry) Ready {
	header := subject.GetHeader()
	ready := Ready{Header: Header{Sender: header.Sender, Incarnation: header.Incarnation}, Subject: header.Digest}
	switch subject := subject.(type) {
	case *Opening:
		ready.Opening, ready.Height, ready.Predecessor = header.Digest, subject.Predecessor.Height+1, subject.Predecessor.Digest
	case *Batch:
		ready.Opening, ready.Height, ready.Predecessor = subject.Opening, subject.Height, subject.Predecessor
	}
	return ready
}
