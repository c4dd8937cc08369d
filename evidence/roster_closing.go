package evidence

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// ClosingTerms is the one decision that ends an epoch.
type ClosingTerms struct {
	// Successor is the digest of the next epoch's roster.
	Successor Digest
	// Heads is indexed by sender. Every link up to it is delivered, and none beyond it.
	Heads []Position
	// Pins is nil, or indexed by member. A member that stated no pin has a zero digest. See Closing.IsPinned.
	Pins []Digest
}

// Closing is decided ClosingTerms.
type Closing struct {
	ClosingTerms
	// Certificate has exactly a quorum of votes on the block of BuildClosingBlock, none of which rejects
	// an entry. It is therefore also a confirmation certificate of every head.
	Certificate *Certificate
}

// AppendClosingTerms appends:
//
//	successor [32] | for each member: height u64 | last sequence u64 | digest [32]
//	unless Pins is nil, for each member: pin [32]
func AppendClosingTerms(buffer []byte, terms *ClosingTerms) []byte {
	buffer = AppendDigest(buffer, terms.Successor)
	for _, head := range terms.Heads {
		buffer = AppendDigest(codec.AppendUint64(codec.AppendUint64(buffer, head.Height), head.LastSequence), head.Digest)
	}
	return appendDigests(buffer, terms.Pins)
}

// ReadClosingTerms reads the encoding of AppendClosingTerms up to the pins.
func (r *Roster) ReadClosingTerms(reader *Reader) ClosingTerms {
	terms := ClosingTerms{Successor: ReadDigest(reader)}
	for range r.Members {
		terms.Heads = append(terms.Heads, Position{
			Height: readCounter(reader, "height", 0), LastSequence: readCounter(reader, "last sequence", 0), Digest: ReadDigest(reader),
		})
	}
	return terms
}

// ComputeClosingDigest returns SHA-256(prefix | terms). tag is TagClosing or TagClosingPrepare.
func (r *Roster) ComputeClosingDigest(tag Tag, terms *ClosingTerms) Digest {
	return sha256.Sum256(AppendClosingTerms(r.AppendPrefix(nil, tag), terms))
}

// BuildClosingBlock returns the block whose certificate decides terms. Its relay is 0, and its entries
// are the digest of terms and then the confirmation of each head above height 0.
func (r *Roster) BuildClosingBlock(terms *ClosingTerms, expiry Time) BlockHeader {
	header := BlockHeader{Expiry: expiry, Entries: []Digest{r.ComputeClosingDigest(TagClosing, terms)}}
	for _, head := range terms.Heads {
		if head.Height > 0 {
			header.Entries = append(header.Entries, r.ComputeConfirmationDigest(head.Digest))
		}
	}
	return header
}

// closingJSON omits the successor, which is the roster that holds it, and the parts of the block that follow from the heads.
type closingJSON struct {
	Heads  []headJSON `json:"heads"`
	Pins   []Digest   `json:"pins,omitzero"`
	Expiry Time       `json:"expiry"`
	Votes  []VoteJSON `json:"votes"`
}

type headJSON struct {
	Sender       string `json:"sender"`
	Height       uint64 `json:"height"`
	LastSequence uint64 `json:"last_sequence"`
	Digest       Digest `json:"digest"`
}

func (r *Roster) encodeClosing(closing *Closing) *closingJSON {
	certificate := closing.Certificate
	form := &closingJSON{Expiry: certificate.Expiry, Votes: r.encodeCertificate(&certificate.BlockHeader, certificate.Votes).Votes}
	form.Pins = closing.Pins
	for sender, head := range closing.Heads {
		form.Heads = append(form.Heads, headJSON{
			Sender: r.Members[sender].Name, Height: head.Height, LastSequence: head.LastSequence, Digest: head.Digest,
		})
	}
	return form
}

// decodeClosing verifies that form closes r's epoch in favor of the roster with the digest successor.
func (r *Roster) decodeClosing(form *closingJSON, successor Digest) (*Closing, error) {
	const path = "/previous_closing"
	if !slices.EqualFunc(form.Heads, r.Members, func(head headJSON, member Member) bool { return head.Sender == member.Name }) {
		return nil, fmt.Errorf("%s/heads does not list the members of epoch %d in their order", path, r.Epoch)
	}
	if form.Pins != nil && len(form.Pins) != len(r.Members) {
		return nil, fmt.Errorf("%s/pins has %d elements, expected %d", path, len(form.Pins), len(r.Members))
	}
	unchecked := ClosingTerms{Successor: successor}
	for _, head := range form.Heads {
		unchecked.Heads = append(unchecked.Heads, Position{Height: head.Height, LastSequence: head.LastSequence, Digest: head.Digest})
	}
	decoder, reader := &partDecoder{roster: r}, codec.NewReader(AppendClosingTerms(nil, &unchecked))
	closing := &Closing{ClosingTerms: r.ReadClosingTerms(reader)}
	closing.Pins, unchecked.Pins = form.Pins, form.Pins
	decoder.recordError(path+"/heads", reader.Finish())
	if len(form.Votes) != r.GetQuorumSize() || slices.ContainsFunc(form.Votes, func(vote VoteJSON) bool { return len(vote.Rejected) > 0 }) {
		decoder.recordError(path, fmt.Errorf("closing has %d votes, expected exactly %d that reject nothing",
			len(form.Votes), r.GetQuorumSize()))
	}
	closing.Certificate = decoder.decodeCertificate(path, &CertificateJSON{
		Relay: r.Members[0].Name, Expiry: form.Expiry, Entries: r.BuildClosingBlock(&unchecked, form.Expiry).Entries, Votes: form.Votes,
	})
	return closing, decoder.err
}
