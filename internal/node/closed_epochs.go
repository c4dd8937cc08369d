package node

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/publish"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// closedEpochs serializes the writes to the stores of closed epochs, and settles the requests that their publishers still have.
type closedEpochs struct {
	logger *slog.Logger

	mutex sync.Mutex
	// publishers maps an epoch to its publisher, until the store has all own links.
	publishers map[uint64]*publish.Publisher
	// isRecovered has the parts whose stores have delivered their certified links, and have not failed since.
	isRecovered map[*history.Part]bool
	// lastMessages maps an epoch to its last logged error.
	lastMessages map[uint64]string
}

func newClosedEpochs(logger *slog.Logger) *closedEpochs {
	return &closedEpochs{
		logger: logger, publishers: map[uint64]*publish.Publisher{},
		isRecovered: map[*history.Part]bool{}, lastMessages: map[uint64]string{},
	}
}

func (c *closedEpochs) addPublisher(epoch uint64, stopped *publish.Publisher) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.publishers[epoch] = stopped
}

// deliverStoredLinks delivers what the closings of parts add to their stores' own deliveries.
func (c *closedEpochs) deliverStoredLinks(parts []*history.Part) {
	for _, part := range parts {
		c.deliverLinks(part, nil)
	}
}

// deliverLinks delivers those of fetched that part lacks, and reports whether there were any. No engine uses part's store.
func (c *closedEpochs) deliverLinks(part *history.Part, fetched []evidence.Delivery) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.deliverLinksLocked(part, fetched)
}

// deliverLinksLocked is deliverLinks for a caller that holds c.mutex.
func (c *closedEpochs) deliverLinksLocked(part *history.Part, fetched []evidence.Delivery) bool {
	var stored, added []evidence.Delivery
	var err error
	if !c.isRecovered[part] && part.NeedsLinks() {
		stored, err = part.DeliverStoredLinks()
	}
	if err == nil && part.NeedsLinks() {
		added, err = part.DeliverLinks(fetched)
	}
	if err == nil && !part.NeedsLinks() && len(stored)+len(added) > 0 {
		_ = part.RemovePreparedLinks() // They only take space.
	}
	epoch := part.File.Roster.Epoch
	if c.isRecovered[part] = err == nil; err != nil && err.Error() != c.lastMessages[epoch] {
		c.lastMessages[epoch] = err.Error()
		c.logger.Error("cannot store the links of a closed epoch", "epoch", epoch, "error", err)
	}
	if stopped := c.publishers[epoch]; stopped != nil {
		stopped.SettleDeliveries(stored)
		stopped.SettleDeliveries(added)
		c.finishPublisher(part, stopped, err)
	}
	return len(added) > 0
}

// finishPublisher ends the requests of stopped once their outcome is known, or once a failed write has hidden it.
func (c *closedEpochs) finishPublisher(part *history.Part, stopped *publish.Publisher, writeError error) {
	switch {
	case writeError != nil:
		stopped.FailRequests(nodeerror.ErrStorageUnavailable)
	case part.HasOwnChain():
		stopped.FailRequests(publish.ErrEpochClosed)
	default:
		return
	}
	delete(c.publishers, part.File.Roster.Epoch)
}

// recoverFailedStore recovers the store of part. An unfinished one cannot wait for runClosedEpochFetches: that needs
// a writable disk, and retention on a full disk needs a recovery after each new cut. deliverLinks logs its own error.
func (c *closedEpochs) recoverFailedStore(part *history.Part) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if part.Store.IsFinished() {
		_, err = part.Store.Recover()
		return err
	}
	c.isRecovered[part] = false
	c.deliverLinksLocked(part, nil)
	return nil
}

// startAt starts the empty store of point's part at anchors.
func (c *closedEpochs) startAt(point *history.StartPoint, anchors []evidence.Delivery) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRecovered[point.Part] = false
	_, err := point.StartStore(anchors)
	return err
}

// runClosedEpochFetches fetches the missing links of closed epochs, oldest first, and then their damaged ones.
func (n *Node) runClosedEpochFetches(ctx context.Context) {
	parts, denials := n.history.ListParts()[:n.roster.Epoch-1], n.newDenialLog()
	// The first engine follows the survey, which says whether to skip these epochs.
	wait.ForCondition(ctx, minBackfillTimeout/4, func() bool { return len(parts) == 0 || n.driver.state.Load().generation > 0 })
	for len(parts) > 0 && ctx.Err() == nil {
		var hasAdvanced bool
		if index := slices.IndexFunc(parts, func(part *history.Part) bool { return !part.Store.IsFinished() }); index >= 0 {
			hasAdvanced = n.fetchMissingLinks(ctx, parts[index], denials)
		} else {
			hasAdvanced = n.fetchDamagedLinks(ctx, parts)
		}
		if !hasAdvanced {
			wait.ForDuration(ctx, minBackfillTimeout)
		}
	}
}

func (n *Node) fetchMissingLinks(ctx context.Context, part *history.Part, denials *denialLog) bool {
	closed := n.service.closed
	if source, hasSource := n.findRestoreSource(part); hasSource {
		if !n.startClosedEpochAtSource(ctx, part, source) {
			return false
		}
	} else if point := n.findClosingStart(part); point != nil && !n.startClosedEpoch(ctx, point) {
		return false
	}
	heights := part.ListMissingHeights(wire.SkipSender)
	if slices.Min(heights) == wire.SkipSender {
		return closed.deliverLinks(part, nil)
	}
	links, err := denials.wrapFetch(part.File.Roster.Epoch, n.newFetchFunc(part))(ctx, heights)
	deniedSenders := store.ListDeniedSenders(err)
	part.StopWaiting(deniedSenders)
	return (err == nil || len(deniedSenders) > 0) && closed.deliverLinks(part, links)
}

// startClosedEpoch starts the empty store of point's part, and reports whether a fetch may follow.
func (n *Node) startClosedEpoch(ctx context.Context, point *history.StartPoint) bool {
	anchors, err := n.fetchAnchors(ctx, point)
	if err == nil {
		err = n.service.closed.startAt(point, anchors)
	}
	n.service.closed.deliverLinks(point.Part, nil) // It logs a failed disk.
	return err == nil
}

func (n *Node) fetchDamagedLinks(ctx context.Context, parts []*history.Part) bool {
	for _, index := range rand.Perm(len(parts)) {
		if fetch := buildRepairFetch(parts[index].Store, parts[index].File.Roster); fetch != nil {
			links, err := n.backfiller.fetchLinks(ctx, parts[index], fetch)
			return err == nil && n.repairLinks(parts[index].Store, &wire.Supply{Deliveries: links})
		}
	}
	return false
}
