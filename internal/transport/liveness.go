package transport

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

var (
	errPeerSilent     = errors.New("the peer sends nothing: it is paused or partitioned")
	errOutboundSilent = errors.New("the peer receives nothing from this node")
)

// checkLiveness runs once a tick. It never blocks, so that no callback delays heartbeats.
func (p *peer) checkLiveness() {
	hasDuplicateKey := p.hasDuplicateKey()
	for _, connection := range p.getConnections() {
		connection.checkLiveness(hasDuplicateKey)
	}
}

// checkLiveness counts only the ticks that the reader spends waiting for the socket. While it
// is in Handle or waits for the receiveBudget, the peer's input is unread, not absent.
func (c *connection) checkLiveness(hasDuplicateKey bool) {
	tickInterval := c.peer.network.limits.tickInterval
	readTickCount := c.maintainHeartbeats(c.socket.reads.countBlockedTicks())
	writeTickCount := c.socket.writes.countBlockedTicks()
	switch {
	case readTickCount >= closeTickCount:
		c.abort(errPeerSilent)
	case writeTickCount >= writeTimeoutTickCount:
		c.abort(fmt.Errorf("the peer read nothing for %s", time.Duration(writeTickCount)*tickInterval))
	}
	isSilent := readTickCount >= silentTickCount
	previous := c.updateHeartbeat(func(beat *heartbeat) {
		beat.isSilent, beat.hasDuplicateKey, beat.serviceState = isSilent, hasDuplicateKey, c.peer.network.getServiceState()
	})
	if isSilent && !previous.isSilent {
		c.peer.network.suspicionTickCount = silentTickCount + 1
	}
	if previous.isSilent != isSilent {
		c.peer.network.tasks.Go(c.peer.reportReachability)
	}
}

// updateHeartbeat applies update to this side's view, sends it if it changed, and returns the previous view.
func (c *connection) updateHeartbeat(update func(*heartbeat)) heartbeat {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.localView
	update(&c.localView)
	if c.localView != previous {
		c.queue.pushHeartbeat(c.localView)
	}
	return previous
}

// chargeHeartbeat returns how long the reader must wait before it handles a heartbeat.
func (p *peer) chargeHeartbeat() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, cost := time.Since(p.createdAt), p.network.limits.tickInterval/heartbeatsPerTick
	p.heartbeats.Charge(now, cost)
	return p.heartbeats.GetDelay(now, heartbeatBurst*cost)
}

func (c *connection) handleHeartbeat(beat heartbeat) {
	c.markFrameEnd()
	if delay := c.peer.chargeHeartbeat(); delay > 0 && !wait.ForDuration(c.lifetime, delay) {
		return
	}
	if beat.hasDuplicateKey {
		c.peer.network.hadDuplicateKeyReport.Store(true)
	}
	c.mutex.Lock()
	previousRemote := c.remoteView
	c.remoteView = beat
	c.mutex.Unlock()
	previous := c.updateHeartbeat(func(local *heartbeat) { local.isSilent, local.echoedProbe = false, beat.probe })
	if previous.isSilent || previousRemote.isSilent != beat.isSilent || previousRemote.echoedProbe != beat.echoedProbe {
		c.peer.reportReachability()
	}
}

func (c *connection) getViews() (local, remote heartbeat) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.localView, c.remoteView
}

// checkReachability returns nil if c carries traffic in both directions.
func (c *connection) checkReachability() error {
	switch local, remote := c.getViews(); {
	case c.lifetime.Err() != nil:
		return c.getCloseReason()
	case local.isSilent:
		return errPeerSilent
	case remote.isSilent:
		return errOutboundSilent
	default:
		return nil
	}
}

func (c *connection) isReachable() bool { return c.checkReachability() == nil }

func (p *peer) isReachable() bool {
	return slices.ContainsFunc(p.getConnections(), (*connection).isReachable)
}

func (c *connection) sendProbe() { c.updateHeartbeat(func(beat *heartbeat) { beat.probe++ }) }

func (c *connection) hasAnsweredProbe() bool {
	local, remote := c.getViews()
	return remote.echoedProbe == local.probe
}

// hasDuplicateKey requires two processes to answer probes that were sent after both had connected.
// That proves that their lifetimes overlap: input that a dead process left in a buffer cannot.
func (p *peer) hasDuplicateKey() bool {
	liveCount := 0
	for _, connection := range p.getConnections() {
		if connection.isReachable() && connection.hasAnsweredProbe() {
			liveCount++
		}
	}
	return liveCount > 1
}

func (p *peer) reportsDuplicateKey() bool {
	return slices.ContainsFunc(p.getConnections(), func(c *connection) bool {
		_, remote := c.getViews()
		return remote.hasDuplicateKey && c.isReachable()
	})
}

// reportReachability calls HandleReachability and HandleDuplicateKey if their values have changed.
func (p *peer) reportReachability() {
	p.reportMutex.Lock()
	defer p.reportMutex.Unlock()
	p.reportConnectivity(p.isReachable())
	if hasDuplicateKey := p.hasDuplicateKey(); hasDuplicateKey != p.isReportedDuplicate {
		p.isReportedDuplicate = hasDuplicateKey
		if hasDuplicateKey {
			p.logEvent(slog.LevelWarn, "two processes use the peer's node key")
		}
		p.network.config.HandleDuplicateKey(p.index, hasDuplicateKey)
	}
}

// reportNewConnection also reports a connection that overlaps its predecessor, since messages may have been lost.
func (p *peer) reportNewConnection() {
	p.reportMutex.Lock()
	defer p.reportMutex.Unlock()
	if p.isReportedReachable.Load() {
		p.isReportedReachable.Store(false)
		p.network.config.HandleReachability(p.index, false)
	}
	p.reportConnectivity(true)
}

// reportConnectivity requires reportMutex.
func (p *peer) reportConnectivity(isReachable bool) {
	if p.isReportedReachable.Swap(isReachable) == isReachable {
		return
	}
	if isReachable {
		p.logEvent(slog.LevelInfo, "peer is reachable")
	} else {
		p.logEvent(slog.LevelWarn, "peer is unreachable", "error", p.getLastError())
	}
	p.network.config.HandleReachability(p.index, isReachable)
}
