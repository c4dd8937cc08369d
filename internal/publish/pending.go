package publish

import "github.com/hillcrest-clearing/quorate/internal/nodeerror"

func (p *Publisher) isReserved(id string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.reservedIDs[id] != nil
}

// IsPending reports whether a request with id is in progress. If it returns false and nil,
// every earlier publish of id by this member is either in the history or will never be delivered.
// With refusesUndecoded that includes the requests that are not decoded yet: Publish then refuses them.
//
// The reads follow the life of a request, so none passes unseen: a call reserves its ids, and a reservation
// ends with the outcome on disk, or after the incarnation has ended. The next one's opening entry settles it.
func (p *Publisher) IsPending(id string, refusesUndecoded bool) (bool, error) {
	if p.process.calls.hasCall(id, refusesUndecoded) || p.isReserved(id) {
		// A node that has lost its disk cannot tell a new request from the retry of a delivered one until it has its stream.
		if !p.process.hasAdmittedRequest.Load() && (!p.getState().HasOpened || !p.config.History.HasOwnClosedChains()) {
			return false, nodeerror.ErrUnsettled
		}
		return true, nil
	}
	switch state := p.getState(); {
	case p.config.IsIdle:
		return false, nodeerror.ErrIdle
	case p.getState().IsSealed:
		return false, nodeerror.ErrEpochClosing
	case state.IsFenced:
		return false, nodeerror.ErrFenced
	case state.Incarnation == 0 || !p.config.History.HasOwnClosedChains():
		return false, nodeerror.ErrUnsettled
	}
	return false, nil
}
