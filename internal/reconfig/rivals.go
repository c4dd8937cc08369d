package reconfig

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
)

// Rivals has the rosters that peers have adopted without the node's epoch. The zero value is empty, and safe for concurrent use.
type Rivals struct {
	mutex sync.Mutex
	// digests has, by node key, the last roster of that member's last rival.
	digests map[evidence.PublicKey]evidence.Digest
}

// FetchRival returns the verified rosters of a peer, as far as fetchSuccessor supplies them. That returns the peer's adopted
// successor of epoch, or nil. The epochs after the last common one are fetched singly, since all rosters can exceed one message.
func FetchRival(own *evidence.RosterFile, fetchSuccessor func(epoch uint64) []byte) *evidence.RosterFile {
	fetchNext := func(file *evidence.RosterFile) *evidence.RosterFile {
		if successor, err := file.ParseSuccessor(fetchSuccessor(file.Roster.Epoch)); err == nil && successor.PreviousClosing != nil {
			return successor
		}
		return nil
	}
	epochs := own.ListEpochs()
	rival := epochs[sort.Search(len(epochs)-1, func(index int) bool { return fetchNext(epochs[index+1]) == nil })]
	for next := rival; next != nil; next = fetchNext(rival) {
		rival = next
	}
	return rival
}

// ConfirmRollback records that the node with peerKey has adopted rival. It returns nil if the node must
// give up the epoch of last for rival, and otherwise the reason why it keeps that epoch.
//
// Signatures alone do not suffice: a faulty member can keep a recovery that a later restore has rolled back.
func (r *Rivals) ConfirmRollback(ctx context.Context, last *history.Part, rival *evidence.RosterFile, peerKey evidence.PublicKey) error {
	own := last.File.Roster
	if !last.File.IsRolledBackBy(rival) {
		return errors.New("no quorum of the current keys has signed a later recovery")
	}
	if peerCount := r.addPeer(own, peerKey, rival.Roster.GetDigest()); peerCount <= own.GetFaultBound() {
		return fmt.Errorf("%d members have adopted that recovery, expected at least %d", peerCount, own.GetFaultBound()+1)
	}
	return CheckLastDeliveries(ctx, last, rival)
}

// CheckLastDeliveries fails if the epoch of last has delivered a link after the recovery of rival
// that rolls it back, and so has outlasted it. It also fails while it cannot tell.
func CheckLastDeliveries(ctx context.Context, last *history.Part, rival *evidence.RosterFile) error {
	floor := last.File.FindRollbackFloor(rival)
	links, err := readLastLinks(ctx, last)
	for _, link := range links {
		if evidence.ComputeSequenceLimit(link.Stamp.Earliest) > floor {
			return fmt.Errorf("epoch %d has delivered a link of %s, after that recovery", last.File.Roster.Epoch, link.Stamp.Earliest)
		}
	}
	return err
}

// addPeer returns the number of members of own whose rival has digest.
func (r *Rivals) addPeer(own *evidence.Roster, peerKey evidence.PublicKey, digest evidence.Digest) (peerCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.digests == nil {
		r.digests = map[evidence.PublicKey]evidence.Digest{}
	}
	for _, member := range own.Members {
		if member.NodeKey == peerKey {
			r.digests[peerKey] = digest
		}
		if r.digests[member.NodeKey] == digest {
			peerCount++
		}
	}
	return peerCount
}
