// Package poll checks the collected poll, in which one member gathers a quorum's signatures for the nonces of others.
// The group has 3 honest members and 1 Byzantine one, which signs anything and may be the collector. The chain has one height.
//
// The model rests on Completeness of package model: a delivered link stays locked at the honest members that have confirmed it.
// Those are members 0 and 1 here. Until the delivery, a lock can be outranked and replaced.
package poll

import "github.com/hillcrest-clearing/quorate/model/search"

const (
	honestCount, holderCount = 3, 2
	// requiredCount is the quorum without the Byzantine member.
	requiredCount = 2
	// The asker draws freshNonce at its request. oldNonce stands for all other lists of nonces.
	oldNonce, freshNonce, nonceCount = 0, 1, 2
)

const (
	// Completeness: an asker that accepts a certificate has each link that was delivered anywhere before its request.
	Completeness search.Property = "completeness"
	// Progress: an honest member signs a proposal of height 0 again once the lock of its first reading is outranked.
	Progress search.Property = "progress"
)

// Mutation is one deliberate defect.
type Mutation string

// The mutations.
const (
	IgnoreNonce     Mutation = "the asker accepts a certificate without its nonce"
	KeepReading     Mutation = "a witness keeps its reading for other nonces"
	OmitLocks       Mutation = "a witness compares only its delivered heights"
	ReadBeforeJoin  Mutation = "a witness reads its locks before its rejoin"
	SignWhileSealed Mutation = "a sealed witness signs"
	CountOneFewer   Mutation = "q-1 signatures suffice"
	SkipHeights     Mutation = "the asker does not wait for the heights"
	ReadOnce        Mutation = "a witness never lowers its reading"
	CountLaterLocks Mutation = "a later reading includes the locks after the first"
)

type witness struct {
	isLocked, isRejoining, isSealed bool
	// hasReading is true once the witness has seen nonce. isReadingLocked is the least reading since then,
	// and hasLaterLock is true if the present lock follows the first reading.
	hasReading, isReadingLocked, hasLaterLock bool
	nonce                                     uint8
	// hasSigned is indexed by nonce. It is true after a signature of height 0.
	hasSigned [nonceCount]bool
}

type state struct {
	witnesses [honestCount]witness
	// isDelivered is true once any member has delivered the link, or the next epoch has a delivery.
	isDelivered, hasAsked, wasDeliveredAtRequest bool
	askerHasLink, hasAccepted                    bool
}

type step struct {
	Action        string
	Member        int
	Nonce, Height uint8
}

type rules struct {
	search.ExactStates[state]
	mutation Mutation
}

// ExploreAll returns the number of states, and a *search.ViolationError or nil.
func ExploreAll(mutation Mutation) (stateCount int, err error) {
	return search.ExploreStates[state, step](rules{mutation: mutation})
}

// AppendSteps implements search.Model.
func (rules) AppendSteps(steps []step, _ *state) []step {
	steps = append(steps, step{Action: "deliver"}, step{Action: "ask"}, step{Action: "fetch"})
	// The last member has no lock, which lets it sign most.
	for member := range holderCount {
		for _, action := range []string{"lock", "outrank", "wipe", "rejoin", "seal"} {
			steps = append(steps, step{Action: action, Member: member})
		}
	}
	for index := range uint8(2 * nonceCount) {
		steps = append(steps, step{Action: "accept", Nonce: index / 2, Height: index % 2})
		for member := range honestCount {
			steps = append(steps, step{Action: "propose", Member: member, Nonce: index / 2, Height: index % 2})
		}
	}
	return steps
}

// ApplyStep implements search.Model.
func (r rules) ApplyStep(s *state, next step) {
	w, first, second := &s.witnesses[next.Member], &s.witnesses[0], &s.witnesses[1]
	switch next.Action {
	case "deliver":
		s.isDelivered = s.isDelivered || first.isLocked && second.isLocked || first.isSealed && second.isSealed
	case "ask":
		s.hasAsked, s.wasDeliveredAtRequest = true, s.wasDeliveredAtRequest || s.isDelivered && !s.hasAsked
	case "fetch":
		s.askerHasLink = s.isDelivered
	case "lock":
		if !w.isLocked && !w.isSealed && !w.isRejoining {
			w.isLocked, w.hasLaterLock = true, w.hasReading
		}
	case "outrank":
		w.isLocked = w.isLocked && s.isDelivered
	case "wipe":
		*w = witness{isRejoining: true, isSealed: w.isSealed, hasSigned: w.hasSigned}
	case "rejoin":
		// A rejoin restores the lock with a date before the delivery.
		w.isLocked, w.isRejoining = w.isLocked || w.isRejoining && s.isDelivered, false
	case "seal":
		w.isSealed = true
	case "propose":
		if next.Nonce == oldNonce || s.hasAsked {
			r.handleProposal(w, next.Nonce, next.Height)
		}
	case "accept":
		s.hasAccepted = s.hasAccepted || r.acceptsCertificate(s, next.Nonce, next.Height)
	}
}

func (r rules) handleProposal(w *witness, nonce, height uint8) {
	if w.isRejoining && r.mutation != ReadBeforeJoin || w.isSealed && r.mutation != SignWhileSealed {
		return
	}
	if !w.hasReading || w.nonce != nonce && r.mutation != KeepReading {
		w.hasReading, w.isReadingLocked, w.hasLaterLock = true, w.isLocked && r.mutation != OmitLocks, false
	}
	if w.nonce = nonce; r.mutation != ReadOnce {
		w.isReadingLocked = w.isReadingLocked && w.isLocked && (!w.hasLaterLock || r.mutation == CountLaterLocks)
	}
	// A signature of height 1 gives the adversary nothing, so the model assumes that it has all of them.
	if !w.isRejoining && height == 0 && !w.isReadingLocked {
		w.hasSigned[nonce] = true
	}
}

func (r rules) acceptsCertificate(s *state, nonce, height uint8) bool {
	signerCount := 0
	for _, w := range s.witnesses {
		if height == 1 || w.hasSigned[nonce] {
			signerCount++
		}
	}
	return s.hasAsked && (nonce == freshNonce || r.mutation == IgnoreNonce) &&
		(signerCount >= requiredCount || signerCount > 0 && r.mutation == CountOneFewer) &&
		(height == 0 || s.askerHasLink || r.mutation == SkipHeights)
}

// FindViolation implements search.Model.
func (r rules) FindViolation(_, s *state) search.Property {
	if s.hasAccepted && s.wasDeliveredAtRequest && !s.askerHasLink {
		return Completeness
	}
	for _, w := range s.witnesses {
		if w.hasReading && !w.isRejoining && !w.isSealed && (!w.isLocked || w.hasLaterLock) {
			if r.handleProposal(&w, w.nonce, 0); !w.hasSigned[w.nonce] {
				return Progress
			}
		}
	}
	return ""
}
