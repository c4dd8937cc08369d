package epoch

import "github.com/hillcrest-clearing/quorate/evidence"

// readPin returns this member's pin. It stays the same until a restart, so a proposer can take it from a status of any ballot.
func (c *Closer) readPin() evidence.Digest {
	if self := &c.peers[c.Self]; self.status != nil || c.GetPin == nil {
		return self.pin
	}
	return c.GetPin()
}

// listPins returns the pin of each member's last status, or nil if all are zero.
func (c *Closer) listPins() (pins []evidence.Digest) {
	for member := range c.peers {
		if pin := c.peers[member].pin; pin != (evidence.Digest{}) {
			if pins == nil {
				pins = make([]evidence.Digest, len(c.peers))
			}
			pins[member] = pin
		}
	}
	return pins
}

// acceptsPins reports whether pins has this member's, if that is not zero. A closing thus has those of at least q-f honest members.
// Nobody checks the other pins: any digest proves only that its preimage existed.
func (c *Closer) acceptsPins(pins []evidence.Digest) bool {
	own := c.peers[c.Self].pin
	return own == evidence.Digest{} || pins != nil && pins[c.Self] == own
}

// The values of the byte before a report's terms. A seal of an earlier release has no pins.
const (
	termsAbsent = iota
	termsWithoutPins
	termsWithPins
)

func appendOptionalTerms(buffer []byte, terms *evidence.ClosingTerms) []byte {
	switch {
	case terms == nil:
		return append(buffer, termsAbsent)
	case terms.Pins == nil:
		return evidence.AppendClosingTerms(append(buffer, termsWithoutPins), terms)
	}
	return evidence.AppendClosingTerms(append(buffer, termsWithPins), terms)
}

func readOptionalTerms(roster *evidence.Roster, reader *evidence.Reader) *evidence.ClosingTerms {
	form := reader.ReadUint8()
	if form == termsAbsent {
		return nil
	} else if form > termsWithPins {
		reader.Failf("form of the terms is %d, expected at most %d", form, termsWithPins)
	}
	terms := roster.ReadClosingTerms(reader)
	if form == termsWithPins {
		terms.Pins = roster.ReadMemberDigests(reader)
	}
	return &terms
}
