package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/idlookup"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/publish"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// publishingMember is the publish.Member of a node.
type publishingMember struct{ node *Node }

func (n *Node) newPublisher() *publish.Publisher {
	return n.service.publishing.NewPublisher(publish.Config{
		Roster: n.roster, Self: n.self, IsIdle: n.settings.IsIdle, MaxDriftPPM: n.settings.MaxDriftPPM,
		Counter: n.counter, Member: publishingMember{n}, History: n.history, Store: n.store,
	})
}

// Publish is that of publish.Process.
func (n *Node) Publish(ctx context.Context, contents []evidence.Content, notAfters ...evidence.Time) ([]publish.Result, error) {
	return n.service.publishing.Publish(ctx, contents, notAfters...)
}

// BeginPublish is that of publish.Process.
func (n *Node) BeginPublish(ctx context.Context, idPrefix string) (_ context.Context, endPublish func()) {
	return n.service.publishing.BeginPublish(ctx, idPrefix)
}

// IsPending is that of publish.Publisher.
func (n *Node) IsPending(id string, refusesUndecoded bool) (bool, error) {
	return n.publisher.IsPending(id, refusesUndecoded)
}

// WaitForArrivals is that of publish.Process.
func (n *Node) WaitForArrivals(ctx context.Context, id string) error {
	return n.service.publishing.WaitForArrivals(ctx, id)
}

// IsOverloaded reports whether Publish would now refuse any new content of client as an overload.
func (n *Node) IsOverloaded(client *publish.Client) bool {
	return n.publisher.IsQueueFull(client) && n.GetHealth().CanPublish
}

func (m publishingMember) GetState() publish.State {
	driver := m.node.driver
	state := driver.state.Load()
	return publish.State{
		Generation: state.generation, Incarnation: state.incarnation, OwnedIncarnation: driver.ownedIncarnation.Load(),
		CompleteThrough: evidence.Time(driver.completeThrough.Load()),
		HasOpened:       state.hasOpened, IsFenced: state.isFenced, HasQuorum: state.hasQuorum,
		IsSealed: driver.isSealed.Load(), HasStorageFailed: driver.hasStorageFailed.Load() || m.node.isDiskStalled(),
	}
}

// isDiskStalled reports whether a write is pending for so long that a publish should go to another node. A slow disk only delays one.
func (n *Node) isDiskStalled() bool {
	startedAt := n.writeWatch.startedAt.Load()
	return startedAt != nil && n.counter.Read()-*startedAt > 2*n.roster.Limits.BlockLifetime
}

func (m publishingMember) CanPublish() bool { return m.node.GetHealth().CanPublish }

func (m publishingMember) GetInterval() (evidence.Interval, bool) {
	return m.node.timekeeper.GetInterval()
}

func (m publishingMember) ConfirmVoteTime(ctx context.Context) error {
	return m.node.timekeeper.ConfirmVoteTime(ctx)
}

func (m publishingMember) ConfirmTime(ctx context.Context) (evidence.Time, error) {
	now, err := m.node.timekeeper.ConfirmTime(ctx)
	return now.Interval.Latest, err
}

func (m publishingMember) GetWindow() (window broadcast.Window) {
	m.node.driver.inspectEngine(func(engine *broadcast.Engine) { window = engine.GetWindow() })
	return window
}

func (m publishingMember) ApplyInput(input engineInput) { m.node.driver.applyInput(input) }

func (m publishingMember) FindOwnIDs(ctx context.Context, ids []string, visit func(*evidence.Record) error) error {
	const repairTimeout, repairPollInterval = 2 * time.Second, 20 * time.Millisecond
	var visitError error
	n, isFound := m.node, map[string]bool{}
	visitRecord := func(stored *evidence.Record) {
		isFound[stored.ID] = true
		visitError = cmp.Or(visitError, visit(stored))
	}
	repairDeadline := n.counter.Read() + repairTimeout
	err := n.history.FindOwnIDs(ctx, ids, visitRecord)
	// A damaged index is rebuilt, and a damaged link fetched, usually well within a second.
	for errors.Is(err, store.ErrDamaged) && n.counter.Read() < repairDeadline && wait.ForDuration(ctx, repairPollInterval) {
		err = n.history.FindOwnIDs(ctx, ids, visitRecord)
	}
	switch {
	case visitError != nil:
		return visitError
	case err == nil:
		ids = slices.DeleteFunc(ids, func(id string) bool { return isFound[id] })
		err = n.findSkippedIDs(ctx, ids, func(_ *history.Part, match idlookup.Match) {
			visitRecord(&evidence.Record{
				Sender: n.roster.Members[n.self].Name, Sequence: match.Sequence,
				Content: evidence.Content{ID: match.ID}, Interval: match.Interval, Digest: match.Digest,
			})
		})
		return cmp.Or(visitError, err)
	case errors.Is(err, ctx.Err()):
		return nodeerror.ErrOutcomeUnknown
	}
	return fmt.Errorf("%w: look up the ids: %w", nodeerror.ErrStorageUnavailable, err)
}
