package publish

import (
	"context"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
)

// frozenMember is ready to publish, but its time fails the freeze check.
type frozenMember struct{ fakeMember }

func (frozenMember) GetState() State { return State{HasQuorum: true, HasOpened: true} }

func (frozenMember) ConfirmVoteTime(context.Context) error { return clock.ErrUnavailable }

func (fakeHistory) HasOwnClosedChains() bool { return true }

func TestUnconfirmedTimeRefusesPublish(t *testing.T) {
	publisher := newTestedPublisher()
	publisher.config.Member = frozenMember{}
	requireError(t, publisher.admitRequest(t.Context(), new(request), buildContents(""), make([]Result, 1)), nodeerror.ErrTimeUnavailable)
}
