package publish

import (
	"context"
	"testing"
	"time"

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

// countingMember counts its freeze checks.
type countingMember struct {
	frozenMember
	checkCount *int
}

func (m countingMember) ConfirmVoteTime(context.Context) error {
	*m.checkCount++
	return nil
}

// A single member waits for its next poll in each check.
func TestAdmissionAddsNoFreezeCheck(t *testing.T) {
	publisher, checkCount, admissionCount := newTestedPublisher(), 0, 0
	publisher.config.Member = countingMember{checkCount: &checkCount}
	ctx := WithAdmission(t.Context(), func() error {
		admissionCount++
		return nil
	})
	admitted := &request{client: anonymousClient, sendTimeout: time.Hour}
	requireError(t, publisher.admitRequest(ctx, admitted, buildContents(""), make([]Result, 1)), nil)
	if checkCount != 1 || admissionCount != 1 {
		t.Errorf("%d freeze checks and %d admissions, expected 1 of each", checkCount, admissionCount)
	}
}
