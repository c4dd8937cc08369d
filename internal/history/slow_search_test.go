package history

import (
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// openSlowHistory returns a node at which each read of a link takes 3 s, while isSlow is set.
func (r *randomHistory) openSlowHistory(t *testing.T, isSlow *atomic.Bool) *History {
	t.Helper()
	return r.openHistoryOn(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isSlow.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasPrefix(filepath.Base(operation.Path), "archive-") {
			time.Sleep(3 * time.Second)
		}
		return nil
	})), len(r.epochs))
}

func TestPagesInTimeOrderOfASlowArchiveEndWithinTheTimeoutOfClients(t *testing.T) {
	const clientTimeout = 2 * time.Minute
	for name, query := range map[string]*client.Query{
		"ascending":                 {Order: client.OrderTime, PageSize: 1000},
		"descending":                {Order: client.OrderTimeDescending, TopicPrefix: "halt", PageSize: 1000},
		"latest per key":            {LatestPerKey: true, PageSize: 1000},
		"latest per key descending": {LatestPerKey: true, Order: client.OrderTimeDescending, TopicPrefix: "halt", PageSize: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r, isSlow := newRandomHistory(4), new(atomic.Bool)
				h := r.openSlowHistory(t, isSlow)
				isSlow.Store(true)
				defer isSlow.Store(false)
				searchStart, pageStart := time.Now(), time.Now()
				endPage := func() *History {
					if duration := time.Since(pageStart); duration > clientTimeout {
						t.Fatalf("a page takes %s, expected at most %s", duration, clientTimeout)
					}
					pageStart = time.Now()
					return h
				}
				requireValue(0, checkSearch(t, query, convertQuery(h, query), r.records, endPage))
				if endPage(); time.Since(searchStart) <= clientTimeout {
					t.Errorf("all pages take %s, expected more than %s", time.Since(searchStart), clientTimeout)
				}
			})
		})
	}
}

func TestSlowSearchesMatchBruteForceDuringDeliveriesAndRecoveries(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r, isSlow := newRandomHistory(5), new(atomic.Bool)
		nodes := []*History{r.openSlowHistory(t, isSlow), r.openSlowHistory(t, isSlow)}
		defer isSlow.Store(false)
		changeAndSelectNode := func() *History {
			isSlow.Store(false)
			defer isSlow.Store(true)
			if r.random.IntN(4) == 0 {
				links := r.addLinks(1)
				for _, node := range nodes {
					requireValue(0, node.GetLastPart().Store.Commit([]store.Write{{Deliveries: links}}))
				}
			}
			if r.random.IntN(20) == 0 {
				requireValue(nodes[0].GetLastPart().Store.Recover())
			}
			return nodes[r.random.IntN(10)/9]
		}
		for count := 0; count < 60 && !t.Failed(); count++ {
			query := r.drawQuery()
			requireValue(0, checkSearch(t, query, convertQuery(nodes[0], query), r.records, changeAndSelectNode))
		}
	})
}
