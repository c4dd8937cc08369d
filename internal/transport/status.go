package transport

import "sync/atomic"

// PeerStatus is the state of the connections to one member. Counters start with the process.
type PeerStatus struct {
	// Member is the index in the roster.
	Member int
	// Address is the HOST:PORT that this node dials first.
	Address string
	// Reachable is true while a connection carries traffic in both directions.
	Reachable bool
	// DuplicateKey is true while two live processes are connected with the member's key.
	DuplicateKey bool
	// ServiceState is what the member reports. It is meaningful only while the member is reachable.
	ServiceState ServiceState
	// LastError describes the latest failure of the connection, and that at each further address.
	// It is empty while the member is reachable.
	LastError string

	QueuedBytes                     int
	SentMessages, SentBytes         uint64
	ReceivedMessages, ReceivedBytes uint64
	// DroppedMessages counts the calls of Send that returned false.
	DroppedMessages uint64
	// InvalidMessages counts the errors from Handle, and malformed frames.
	InvalidMessages uint64
	// ConnectionCount counts the connections that were established.
	ConnectionCount uint64
}

type peerCounters struct {
	sentMessages, sentBytes          atomic.Uint64
	receivedMessages, receivedBytes  atomic.Uint64
	droppedMessages, invalidMessages atomic.Uint64
	connectionCount                  atomic.Uint64
}

// GetPeers returns one status for each member, by index. This member's own is Reachable, with zero counters.
func (n *Network) GetPeers() []PeerStatus {
	statuses := make([]PeerStatus, len(n.peers))
	for index, peer := range n.peers {
		statuses[index] = peer.getStatus()
	}
	return statuses
}

// HasDuplicateKey reports whether f+1 peers, so at least one honest peer, currently see two
// live processes with this member's key.
func (n *Network) HasDuplicateKey() bool {
	return n.CountDuplicateKeyReports() > n.config.Roster.GetFaultBound()
}

// CountDuplicateKeyReports returns the number of peers that currently see two live processes with this member's key.
func (n *Network) CountDuplicateKeyReports() int {
	if !n.hadDuplicateKeyReport.Load() {
		return 0
	}
	reportCount := 0
	for _, peer := range n.peers {
		if peer.reportsDuplicateKey() {
			reportCount++
		}
	}
	return reportCount
}

func (p *peer) getStatus() PeerStatus {
	status := PeerStatus{
		Member: p.index, QueuedBytes: p.getQueuedBytes(),
		Reachable:    p.index == p.network.config.Self || p.isReachable(),
		DuplicateKey: p.hasDuplicateKey(), ServiceState: p.getServiceState(),
		SentMessages: p.counters.sentMessages.Load(), SentBytes: p.counters.sentBytes.Load(),
		ReceivedMessages: p.counters.receivedMessages.Load(), ReceivedBytes: p.counters.receivedBytes.Load(),
		DroppedMessages: p.counters.droppedMessages.Load(), InvalidMessages: p.counters.invalidMessages.Load(),
		ConnectionCount: p.counters.connectionCount.Load(),
	}
	addresses := p.listAddresses()
	if len(addresses) > 0 {
		status.Address = addresses[0]
	}
	if !status.Reachable {
		status.LastError = p.getLastError().Error() + p.describeCandidateErrors(addresses)
	}
	return status
}
