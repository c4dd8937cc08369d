package node

import (
	"log/slog"
	"sync"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/publish"
	"github.com/hillcrest-clearing/quorate/internal/store"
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

// mayLackStoredLinks reports whether part is closed, and has yet to deliver the links of its closing that are on its disk.
func (c *closedEpochs) mayLackStoredLinks(part *history.Part) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return part.IsClosed() && part.NeedsLinks() && !c.isRecovered[part]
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

// commitLostTail is that of part. The hole may have the requests that the publisher of part still has.
func (c *closedEpochs) commitLostTail(part *history.Part, member int, height uint64) (isCommitted bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isCommitted, err = part.CommitLostTail(member, height); err != nil {
		c.isRecovered[part] = false
	}
	if stopped := c.publishers[part.File.Roster.Epoch]; stopped != nil && isCommitted && part.HasOwnChain() {
		c.finishPublisher(part, stopped, store.ErrDamaged)
	}
	return isCommitted, err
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

// recoverFailedStore recovers the store of part. An unfinished one cannot wait for the repair loop: that needs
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
