package node

import (
	"sync"
)

// publishCalls holds the ids of the calls of Publish in progress. Such a call has no
// reservation while it waits for another request or for the next epoch.
type publishCalls struct {
	mutex sync.Mutex
	calls map[*publishCall]struct{}
}

func (c *publishCalls) addCall(call *publishCall) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.calls == nil {
		c.calls = map[*publishCall]struct{}{}
	}
	c.calls[call] = struct{}{}
}

func (c *publishCalls) removeCall(call *publishCall) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.calls, call)
}

func (c *publishCalls) containsID(id string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for call := range c.calls {
		if _, hasID := call.firstIndexes[id]; hasID {
			return true
		}
	}
	return false
}

func (p *publisher) isReserved(id string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.reservedIDs[id] != nil
}

// IsPending reports whether a request with id is in progress. If it returns false and nil,
// every earlier publish of id by this member is either in the history or will never be delivered.
//
// The reads follow the life of a request, so none passes unseen: a call reserves its ids, and a reservation
// ends with the outcome on disk, or after the incarnation has ended. The next one's opening entry settles it.
func (n *Node) IsPending(id string) (bool, error) {
	if n.service.calls.containsID(id) || n.publisher.isReserved(id) {
		return true, nil
	}
	switch state := n.driver.state.Load(); {
	case n.settings.IsIdle:
		return false, ErrIdle
	case n.driver.isSealed.Load():
		return false, ErrEpochClosing
	case state.isFenced:
		return false, ErrFenced
	case state.incarnation == 0 || !n.history.HasOwnClosedChains():
		return false, errUnsettled
	}
	return false, nil
}
