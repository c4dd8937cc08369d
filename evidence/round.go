package evidence

// Round is a bundle that yields time, with the certificate that no other bundle
// can be delivered for its ID. It is immutable.
type Round struct {
	*Bundle
	// ReadyVotes is a quorum, in strictly ascending order of Member.
	ReadyVotes []BundleVote
	// Interval is IntersectReadings of Readings. It contains the true time of the round's instant.
	Interval Interval
	// PinProof is as in Checkpoint. AppendRound omits it.
	PinProof *PinProof
}

// AppendRound appends: bundle | ready votes.
func AppendRound(buffer []byte, round *Round) []byte {
	return AppendBundleVotes(AppendBundle(buffer, round.Bundle), round.ReadyVotes)
}

// ReadRound reads the encoding of AppendRound and computes the interval. It does not verify signatures.
func (r *Roster) ReadRound(reader *Reader) *Round {
	round := &Round{Bundle: r.ReadBundle(reader), ReadyVotes: r.ReadBundleVotes(reader)}
	interval, hasTime := r.IntersectReadings(round.Readings)
	if !hasTime {
		reader.Failf("round %s has no point that %d counted readings cover", round.ID, r.GetAgreementSize())
	}
	round.Interval = interval
	return round
}

// GetRoundChecks returns all signature checks of round.
func (r *Roster) GetRoundChecks(round *Round) []SignatureCheck {
	return append(r.GetBundleChecks(round.Bundle), r.GetBundleVoteChecks(TagBundleReady, round.Bundle, round.ReadyVotes)...)
}
