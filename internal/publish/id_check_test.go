package publish

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// fakeMember has an open window in incarnation 2, and no engine.
type fakeMember struct {
	Member
	inputs chan EngineInput
}

func (fakeMember) GetState() State                        { return State{} }
func (fakeMember) GetInterval() (evidence.Interval, bool) { return evidence.Interval{}, true }
func (m fakeMember) ApplyInput(input EngineInput)         { m.inputs <- input }

func (fakeMember) GetWindow() broadcast.Window {
	return broadcast.Window{Incarnation: 2, TargetSize: 1 << 20, MaxSize: 1 << 20}
}

// fakeStore has the id "halt".
type fakeStore struct{ Store }

func (fakeStore) FindOwnIDs(_ context.Context, ids []string, visit func(*evidence.Record)) error {
	if slices.Contains(ids, "halt") {
		visit(new(evidence.Record))
	}
	return nil
}

type fakeHistory struct{ History }

func (fakeHistory) GetOwnIncarnation() history.Incarnation { return history.Incarnation{} }

func newTestedPublisher() *Publisher {
	return NewProcess().NewPublisher(Config{
		Roster: testroster.NewGroup(4).Roster, Counter: counter.NewRaw(),
		Member: fakeMember{inputs: make(chan EngineInput, 8)}, Store: fakeStore{}, History: fakeHistory{},
	})
}

func buildContents(ids ...string) (contents []evidence.Content) {
	for _, id := range ids {
		contents = append(contents, evidence.Content{ID: id, Body: []byte(id)})
	}
	return contents
}

func requireError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func TestIDsAreLookedUpAgainInAnotherIncarnation(t *testing.T) {
	for id, isKnown := range map[string]bool{"halt": true, "resume": false} {
		queue := newTestedPublisher()
		queued := queueRequest(t, queue, "new", id)
		go queue.RunBatching(t.Context())
		select {
		case <-queued.done:
			if requireError(t, queued.err, errWithdrawn); !isKnown {
				t.Errorf("the request with id %q is withdrawn, expected a proposal", id)
			}
		case <-queue.config.Member.(fakeMember).inputs:
			if isKnown {
				t.Errorf("the request with id %q is proposed, expected a withdrawal", id)
			}
		}
	}
}
