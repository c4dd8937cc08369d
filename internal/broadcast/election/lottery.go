package election

import (
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Lottery gives each member exactly one ticket for each term, which only that member can compute.
type Lottery interface {
	DrawTicket(term uint64) *wire.Ticket
	VerifyTicket(term uint64, ticket *wire.Ticket) bool
}

// verifiableLottery is ECVRF-EDWARDS25519-SHA512-ELL2 (RFC 9381) with the node keys.
// A member could choose among many Ed25519 signatures of a term, but has only one output.
type verifiableLottery struct {
	roster *evidence.Roster
	self   int
	key    evidence.PrivateKey
}

// NewLottery returns the Lottery of member self, whose node key is key.
func NewLottery(roster *evidence.Roster, self int, key evidence.PrivateKey) Lottery {
	return &verifiableLottery{roster: roster, self: self, key: key}
}

// buildInput returns: prefix | term u64. The roster's digest in the prefix is fixed after all keys.
func (l *verifiableLottery) buildInput(term uint64) []byte {
	return codec.AppendUint64(l.roster.AppendPrefix(nil, evidence.TagTicket), term)
}

func (l *verifiableLottery) DrawTicket(term uint64) *wire.Ticket {
	proof := ecvrf.Prove(ed25519.PrivateKey(l.key), l.buildInput(term))
	output, err := ecvrf.ProofToHash(proof)
	if err != nil {
		panic("election: own proof is invalid: " + err.Error())
	}
	return &wire.Ticket{Member: l.self, Output: evidence.Digest(output), Proof: [ecvrf.ProofSize]byte(proof)}
}

func (l *verifiableLottery) VerifyTicket(term uint64, ticket *wire.Ticket) bool {
	isValid, output := ecvrf.Verify(l.roster.Members[ticket.Member].NodeKey[:], ticket.Proof[:], l.buildInput(term))
	return isValid && evidence.Digest(output) == ticket.Output
}
