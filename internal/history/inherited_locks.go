package history

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// InheritedLocksName is that of the file of InheritedLocks, in the directory of epoch 1.
const InheritedLocksName = "inherited-locks"

// InheritedLocks records that ready locks may stand for bulletins which another member has delivered under the first release.
// Its file exists from the upgrade until those locks are settled. It has the links that the member has claimed in a closing.
type InheritedLocks struct {
	path   string
	roster *evidence.Roster
	// isActive changes under mutex.
	isActive atomic.Bool
	// unsettled is indexed by sender. It is nil until the rejoin.
	unsettled atomic.Pointer[[]UnsettledBulletins]

	mutex sync.Mutex
	links []evidence.Delivery
}

// UnsettledBulletins describes those in one sender's unsettled locks. It is zero if there are none.
type UnsettledBulletins struct {
	LastSequence uint64
	// Period encloses their intervals.
	Period evidence.Interval
}

// openInheritedLocks precedes the store.Open of epoch 1, which converts the directory.
func openInheritedLocks(options store.Options) *InheritedLocks {
	l := &InheritedLocks{path: filepath.Join(options.Directory, InheritedLocksName), roster: options.Roster}
	data, err := os.ReadFile(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		if !store.HasFirstReleaseFormat(options) {
			return l
		}
		err = textfile.Store(l.path, nil)
	} else if len(data) > 0 {
		l.links, err = l.parseLinks(data)
	}
	if err != nil && options.Logger != nil {
		options.Logger.Error("cannot access the locks of the first release", "path", l.path, "error", err)
	}
	l.isActive.Store(true)
	return l
}

func (l *InheritedLocks) parseLinks(data []byte) ([]evidence.Delivery, error) {
	reader := codec.NewReader(data)
	links := l.roster.ReadDeliveries(reader, len(data))
	err := reader.Finish()
	if err == nil {
		err = wire.NewVerifier(l.roster).Prepare(&wire.Supply{Deliveries: links}).Run()
	}
	if err != nil {
		return nil, err
	}
	return links, nil
}

// IsActive reports whether the member may have unsettled locks of the first release.
func (l *InheritedLocks) IsActive() bool { return l.isActive.Load() }

// SetUnsettled takes one item for each sender.
func (l *InheritedLocks) SetUnsettled(unsettled []UnsettledBulletins) { l.unsettled.Store(&unsettled) }

// getUnsettled returns all sequences and times until the rejoin.
func (l *InheritedLocks) getUnsettled(sender int) UnsettledBulletins {
	if unsettled := l.unsettled.Load(); unsettled != nil {
		return (*unsettled)[sender]
	}
	return UnsettledBulletins{LastSequence: math.MaxUint64, Period: evidence.Interval{Earliest: math.MinInt64, Latest: math.MaxInt64}}
}

// Deactivate follows the settlement of all locks. It does nothing once the member has claimed one.
func (l *InheritedLocks) Deactivate() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.links) > 0 {
		return nil
	}
	l.isActive.Store(false)
	return os.RemoveAll(l.path)
}

// StoreLinks adds to the file those of links that it lacks. completeLinks restores their payloads and certificates.
func (l *InheritedLocks) StoreLinks(links []*evidence.Link, completeLinks func([]*evidence.Link) ([]evidence.Delivery, error)) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stored := indexLinks(l.links)
	links = slices.DeleteFunc(slices.Clone(links), func(link *evidence.Link) bool { return stored[link.Ready.Digest].Link != nil })
	if len(links) == 0 {
		return nil
	}
	added, err := completeLinks(links)
	if err == nil {
		err = textfile.Store(l.path, evidence.AppendDeliveries(nil, slices.Concat(l.links, added)))
	}
	if err != nil {
		return fmt.Errorf("store %s: %w", l.path, err)
	}
	l.links = append(l.links, added...)
	return nil
}

func (l *InheritedLocks) listLinks() []evidence.Delivery {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.links
}

// GetInheritedLocks returns those of epoch 1.
func (h *History) GetInheritedLocks() *InheritedLocks { return h.inherited }

// IsUnsettled reports whether a bulletin that the history lacks is in a lock of the first release, which a member may have delivered.
func (h *History) IsUnsettled(sender int, sequence uint64) bool {
	return h.inherited.IsActive() && len(h.ListParts()) == 1 && sequence <= h.inherited.getUnsettled(sender).LastSequence
}

// ListUnsettledSenders returns those with a bulletin for which IsUnsettled, and whose interval may overlap period. nil is all times.
func (h *History) ListUnsettledSenders(period *evidence.Interval) (senders []int) {
	for sender := range h.inherited.roster.Members {
		if h.IsUnsettled(sender, 1) && (period == nil || period.Overlaps(h.inherited.getUnsettled(sender).Period)) {
			senders = append(senders, sender)
		}
	}
	return senders
}
