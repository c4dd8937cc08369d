package node

func (p *publisher) isReserved(id string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.reservedIDs[id] != nil
}

// IsPending reports whether a request with id is in progress. If it returns false and nil,
// every earlier publish of id by this member is either in the history or will never be delivered.
// That includes the requests that are not decoded yet: it makes Publish refuse them.
//
// The reads follow the life of a request, so none passes unseen: a call reserves its ids, and a reservation
// ends with the outcome on disk, or after the incarnation has ended. The next one's opening entry settles it.
func (n *Node) IsPending(id string) (bool, error) {
	if !n.service.calls.tryMarkDropped(id) || n.publisher.isReserved(id) {
		// A node that has lost its disk cannot tell a new request from the retry of a delivered one until it has its stream.
		if !n.service.hasAdmittedRequest.Load() && (!n.driver.state.Load().hasOpened || !n.history.HasOwnClosedChains()) {
			return false, errUnsettled
		}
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
