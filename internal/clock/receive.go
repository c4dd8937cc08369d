package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// AdmitMessage reports whether the node needs message, and returns the signature checks that must
// pass before HandleMessage. It admits a signed message only in answer to a request of this
// node or as a step of a round within its opener's budget, and only once, valid or not.
// That bounds the verification work that a faulty peer can cause.
func (n *Node) AdmitMessage(peer int, message Message) ([]evidence.SignatureCheck, bool) {
	switch message := message.(type) {
	case *ReadingMessage:
		return n.admitReading(peer, message)
	case *VoteMessage:
		return n.admitVote(peer, message)
	case *BundleMessage:
		return n.admitBundle(peer, message.Bundle)
	case *CertificateMessage:
		return n.admitCertificate(peer, message)
	case *RoundMessage:
		return n.admitRound(peer, message.Round)
	default:
		return nil, true
	}
}

// HandleMessage handles an admitted message whose checks passed. Other calls may precede it after AdmitMessage.
func (n *Node) HandleMessage(peer int, message Message, now time.Duration) {
	n.finishLeap(now)
	n.dispatchMessage(peer, message, now)
	n.advanceState(now)
}

func (n *Node) dispatchMessage(peer int, message Message, now time.Duration) {
	switch message := message.(type) {
	case *OpenMessage:
		n.handleOpen(peer, message, now)
	case *NonceMessage:
		n.handleNonce(peer, message, now)
	case *PathMessage:
		n.handlePath(peer, message, now)
	case *ReadingMessage:
		n.handleReading(message)
	case *BundleMessage:
		n.handleBundle(message.Bundle, now)
	case *VoteMessage:
		n.handleVote(peer, message, now)
	case *CertificateMessage:
		n.handleCertificate(peer, message, now)
	case *InventoryMessage:
		n.handleInventory(peer, message, now)
	case *FetchMessage:
		n.handleFetch(peer, message)
	case *RoundMessage:
		n.deliverRound(message.Round, now)
	case *PingMessage:
		n.handlePing(peer, message, now)
	case *PongMessage:
		n.handlePong(peer, message, now)
	}
}
