package clock

import (
	"maps"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

const (
	// roundRetention is how long a round stays retrievable after it can last have been served.
	roundRetention = 65 * time.Second
	// inventoryAge is how long a round is listed in inventories. It is well below
	// roundRetention, so that peers do not fetch again what they have dropped.
	inventoryAge       = 30 * time.Second
	maxInventoryLength = 64
	// inventoryRequestCount is the number of requests in a tick. Those of four ticks all reach faulty members once in 500,000 times.
	inventoryRequestCount = 3
)

// history holds the recently delivered rounds. The budgets bound their number.
type history struct {
	rounds map[evidence.Digest]*evidence.Round
	// entries has the keys of rounds, oldest first.
	entries []historyEntry
	// pendingSince has, for a missing round, when an inventory first caused its fetch or found it in a session.
	pendingSince map[evidence.Digest]time.Duration
}

type historyEntry struct {
	roundID     evidence.Digest
	deliveredAt time.Duration
}

// exchange is the state of the requests between this node and one peer.
type exchange struct {
	// mayFetch is true if the peer has not fetched a round since this node's last inventory to it.
	mayFetch bool
	// fetchID is the round that this node has asked the peer for, or zero.
	fetchID evidence.Digest
	// If hasSentPong, this node last answered a ping of the peer at pongSentAt.
	hasSentPong bool
	pongSentAt  time.Duration
}

func newHistory() history {
	return history{rounds: map[evidence.Digest]*evidence.Round{}, pendingSince: map[evidence.Digest]time.Duration{}}
}

// addRound returns false if the round is already present.
func (h *history) addRound(round *evidence.Round, now time.Duration) bool {
	if h.rounds[round.ID] != nil {
		return false
	}
	h.rounds[round.ID], h.entries = round, append(h.entries, historyEntry{roundID: round.ID, deliveredAt: now})
	return true
}

func (h *history) dropRoundsBefore(deliveredAt time.Duration) {
	for ; len(h.entries) > 0 && h.entries[0].deliveredAt < deliveredAt; h.entries = h.entries[1:] {
		delete(h.rounds, h.entries[0].roundID)
	}
	maps.DeleteFunc(h.pendingSince, func(_ evidence.Digest, since time.Duration) bool { return since < deliveredAt })
}

// GetRound returns the delivered round with roundID. A round stays for over a minute after it was last served.
func (n *Node) GetRound(roundID evidence.Digest) (*evidence.Round, bool) {
	round, isFound := n.history.rounds[roundID]
	return round, isFound
}

// sendInventory gives the broadcast of bundles its totality: what an opener served to only some
// members spreads from them.
func (n *Node) sendInventory(now time.Duration) {
	if peer, isFound := n.inventoryTargets.takeNext(n.members); isFound {
		// Peers are still receiving the rounds of the last tick.
		n.offerRounds(peer, now-n.timing.tickInterval, now)
	}
}

// requestInventories asks a few peers for their rounds while this node's is overdue, since an opener can withhold a round.
func (n *Node) requestInventories(now time.Duration) {
	for count := 0; count < inventoryRequestCount && n.hasQuorum() && n.isRoundOlder(n.timing.takeoverAge, now); count++ {
		if peer, isFound := n.inventoryTargets.takeNext(n.members); isFound {
			n.sendMessage(peer, &InventoryMessage{})
		}
	}
}

// offerRounds lets peer fetch one of the rounds that were delivered by deliveredBy.
func (n *Node) offerRounds(peer int, deliveredBy, now time.Duration) {
	var inventory InventoryMessage
	for _, entry := range slices.Backward(n.history.entries) {
		age := now - entry.deliveredAt
		if age > inventoryAge || len(inventory.RoundIDs) == maxInventoryLength {
			break
		}
		if entry.deliveredAt <= deliveredBy {
			inventory.RoundIDs = append(inventory.RoundIDs, entry.roundID)
		}
	}
	if len(inventory.RoundIDs) > 0 {
		n.members[peer].exchange.mayFetch = true
		n.sendMessage(peer, &inventory)
	}
}

func (n *Node) handleInventory(peer int, inventory *InventoryMessage, now time.Duration) {
	if len(inventory.RoundIDs) == 0 && n.offerBudget.chargeMember(peer, noLeader, now) {
		n.offerRounds(peer, now, now)
	}
	if !n.canAffordRound(n.getRoundCost()) && !n.isRoundOlder(n.timing.takeoverAge, now) {
		return
	}
	index := slices.IndexFunc(inventory.RoundIDs, func(roundID evidence.Digest) bool {
		return n.history.rounds[roundID] == nil && !n.deferFetch(roundID, now)
	})
	if index >= 0 && n.fetchBudget.chargeMember(peer, noLeader, now) {
		n.history.markPending(inventory.RoundIDs[index], now)
		n.members[peer].exchange.fetchID = inventory.RoundIDs[index]
		n.sendMessage(peer, &FetchMessage{RoundID: inventory.RoundIDs[index]})
	}
}

func (h *history) markPending(roundID evidence.Digest, now time.Duration) {
	if _, isPending := h.pendingSince[roundID]; !isPending {
		h.pendingSince[roundID] = now
	}
}

// deferFetch reports whether this node may still be verifying a copy of the round. A busy host that fetched more
// copies would fall further behind with each. It waits once for each round, so faulty peers cannot prevent a fetch.
func (n *Node) deferFetch(roundID evidence.Digest, now time.Duration) bool {
	hasBundle := func(opener member) bool {
		return opener.session != nil && opener.session.bundle != nil && opener.session.bundle.ID == roundID
	}
	since, isPending := n.history.pendingSince[roundID]
	if !isPending && slices.ContainsFunc(n.members, hasBundle) {
		n.history.markPending(roundID, now)
		since, isPending = now, true
	}
	isUrgent := n.isRoundOlder(2*n.timing.roundInterval, now) && n.load.backlogEndsAt <= now && n.getTransferTime() == 0
	return isPending && now < since+2*n.getRoundWorkTime() && !isUrgent
}

func (n *Node) handleFetch(peer int, fetch *FetchMessage) {
	if exchange, round := &n.members[peer].exchange, n.history.rounds[fetch.RoundID]; exchange.mayFetch && round != nil {
		exchange.mayFetch = false
		n.sendMessage(peer, &RoundMessage{Round: round})
	}
}

func (n *Node) admitRound(peer int, round *evidence.Round) ([]evidence.SignatureCheck, bool) {
	exchange := &n.members[peer].exchange
	if exchange.fetchID != round.ID || n.history.rounds[round.ID] != nil {
		return nil, false
	}
	exchange.fetchID = evidence.Digest{}
	// A later inventory repeats the fetch.
	if !n.admitFinishedRound() {
		return nil, false
	}
	return n.config.Roster.GetRoundChecks(round), true
}
