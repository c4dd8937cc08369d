package node

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// removeExpiredCertificates removes from message each certificate that could deliver a link and that isExpired,
// and reports whether a message remains. A wire.Supply is unchanged, since deferSupply compares its links.
func removeExpiredCertificates(roster *evidence.Roster, message wire.Message, isExpired func(*evidence.Certificate) bool) (remains bool) {
	isExpiredEvidence := func(link evidence.Delivery) bool { return roster.IsCertified(link) && isExpired(link.Certificate) }
	filterLocks := func(locks []evidence.Delivery) []evidence.Delivery {
		if slices.ContainsFunc(locks, isExpiredEvidence) {
			return nil
		}
		return locks
	}
	switch message := message.(type) {
	case *wire.Certificate:
		return !isExpired(message.Certificate)
	case *wire.Block:
		if message.Previous != nil && isExpired(message.Previous) {
			message.Previous = nil
		}
		message.Locks = filterLocks(message.Locks)
	case *wire.Submit:
		message.Locks = filterLocks(message.Locks)
	case *wire.LockReply:
		message.Chain = filterLocks(message.Chain)
	}
	return true
}
