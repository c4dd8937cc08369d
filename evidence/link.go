package evidence

import (
	"errors"
	"fmt"
)

// Link is one element of a sender's chain: a ready entry with what it names.
// It is immutable once built.
type Link struct {
	Ready *Ready
	// Subject is an *Opening or a *Batch.
	Subject Entry
	// Echo is nil in a two-phase epoch, and otherwise the echo certificate of Subject.
	Echo *Certificate
	// Stamp is derived from Echo, or else from Ready.Time.
	Stamp Stamp
}

// NewLink checks that ready, subject and echo belong together, and computes the
// stamp. echo is nil if and only if the epoch has two phases. It verifies neither signatures nor the payload.
func (r *Roster) NewLink(ready *Ready, subject Entry, echo *Certificate) (*Link, error) {
	if ready.IsSigned() == r.IsTwoPhase() || (echo == nil) != r.IsTwoPhase() {
		return nil, fmt.Errorf("link has the form of another protocol than that of epoch %d", r.Epoch)
	}
	header, echoDigest := subject.GetHeader(), Digest{}
	if echo != nil {
		echoDigest = echo.Digest
	}
	if ready.Subject != header.Digest || ready.Certificate != echoDigest {
		return nil, fmt.Errorf("ready entry names subject %s and certificate %s, found %s and %s",
			ready.Subject, ready.Certificate, header.Digest, echoDigest)
	}
	matches := false
	switch subject := subject.(type) {
	case *Opening:
		matches = ready.Opening == subject.Digest &&
			ready.Predecessor == subject.Predecessor.Digest && ready.Height == subject.Predecessor.Height+1
	case *Batch:
		matches = ready.Opening == subject.Opening
	}
	if !matches || ready.Sender != header.Sender || ready.Incarnation != header.Incarnation {
		return nil, errors.New("ready entry and its subject differ in sender, incarnation, opening entry or predecessor")
	}
	stamp, err := r.computeLinkStamp(ready, subject, echo)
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

// NewReady returns the unsigned ready entry of a three-phase epoch that appends subject to head with the echo certificate echo.
func NewReady(head Head, subject Entry, echo *Certificate) *Ready {
	ready := buildLinkHeader(head, subject)
	ready.Certificate = echo.Digest
	return ready
}

// BuildLink returns the link of a two-phase epoch that appends subject to head in round. It checks what
// NewLink checks, and reads only the height and the digest of head. The caller checks Extends.
func (r *Roster) BuildLink(head Head, subject Entry, round Time) (*Link, error) {
	ready := buildLinkHeader(head, subject)
	ready.Time = round
	ready.Digest = r.ComputeEntryDigest(ready)
	return r.NewLink(ready, subject, nil)
}

// buildLinkHeader reads only the height and the digest of head.
func buildLinkHeader(head Head, subject Entry) *Ready {
	header := subject.GetHeader()
	ready := &Ready{
		Header:  Header{Sender: header.Sender, Incarnation: header.Incarnation},
		Opening: header.Digest, Height: head.Height + 1, Predecessor: head.Digest, Subject: header.Digest,
	}
	if batch, isBatch := subject.(*Batch); isBatch {
		ready.Opening = batch.Opening
	}
	return ready
}
