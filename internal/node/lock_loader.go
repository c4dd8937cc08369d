package node

import (
	"context"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// loadShareDivisor limits the reads of offloaded locks to that share of the time, whatever the peers request.
const loadShareDivisor = 5

// maxLoadPause keeps a stalled disk or a paused process from postponing the next read for long.
const maxLoadPause = time.Second

// runLoads reads offloaded locks for the current engine, one sender at a time, until a read fails or ctx ends.
func (n *Node) runLoads(ctx context.Context) error {
	for {
		if _, ok := wait.ForValue(ctx, n.driver.loadSignal); !ok {
			return ctx.Err()
		}
		startedAt := n.counter.Read()
		if err := n.loadLocks(); err != nil {
			return err
		}
		wait.ForDuration(ctx, min((loadShareDivisor-1)*(n.counter.Read()-startedAt), maxLoadPause))
	}
}

func (n *Node) loadLocks() error {
	var load *broadcast.Load
	n.driver.inspectEngine(func(engine *broadcast.Engine) {
		if engine.HasLoad() {
			load = new(engine.GetLoad())
		}
	})
	if load == nil {
		return nil
	}
	links, err := n.store.ReadOffloadedLinks(load.Digests)
	if err != nil {
		return err
	}
	n.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) { engine.HandleLoad(now, load.Sender, links) })
	return nil
}
