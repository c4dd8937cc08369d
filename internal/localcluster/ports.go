package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
)

// portRange holds the ports from start up to, but excluding, end.
type portRange struct{ start, end int }

// FindBasePort returns a random base port at which the ports of nodeCount nodes are free on loopback.
// The ports are outside the kernel's ephemeral range, so outgoing connections do not take them before the nodes do.
func FindBasePort(nodeCount int) (basePort int, err error) {
	const attemptCount = 100
	candidates := selectPortRange(readEphemeralRange(), 2*nodeCount)
	for range attemptCount {
		basePort = candidates.start + rand.IntN(candidates.end-candidates.start-2*nodeCount+1)
		if err = reservePorts(Options{BasePort: basePort, NodeCount: nodeCount}); err == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("no %d consecutive free ports in %d attempts: %w", 2*nodeCount, attemptCount, err)
}

// readEphemeralRange returns the ports that the kernel assigns to outgoing connections, or Linux's default.
func readEphemeralRange() portRange {
	var first, last int
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // A missing file has no numbers.
	if _, err := fmt.Sscan(string(text), &first, &last); err != nil {
		first, last = 32_768, 60_999
	}
	return portRange{first, last + 1}
}

// selectPortRange returns the larger range beside ephemeral, or all usable ports if that has fewer than portCount.
func selectPortRange(ephemeral portRange, portCount int) portRange {
	usable := portRange{10_000, 65_536}
	selected := portRange{usable.start, ephemeral.start}
	if usable.end-ephemeral.end > selected.end-selected.start {
		selected = portRange{max(usable.start, ephemeral.end), usable.end}
	}
	if selected.end-selected.start < portCount {
		return usable
	}
	return selected
}

// reservations keeps the listeners of reservePorts open until the process exits.
var reservations sync.Map

// reservePorts keeps FindBasePort in any process from returning the ports of o while their nodes are starting or
// down. It binds one abstract socket for each block of ports. It checks the ports only afterwards, since the
// check binds them, and a node of the cluster that has reserved them would fail to start meanwhile.
func reservePorts(o Options) (err error) {
	const blockSize = 16
	var listeners []net.Listener
	for block := o.BasePort / blockSize; err == nil && block <= (o.BasePort+2*o.NodeCount-1)/blockSize; block++ {
		var listener net.Listener
		if listener, err = net.Listen("unix", fmt.Sprintf("@quorate-ports-%d", block)); err == nil {
			listeners = append(listeners, listener)
		}
	}
	if err == nil {
		err = o.CheckPorts()
	}
	if err != nil {
		for _, listener := range listeners {
			listener.Close()
		}
		return err
	}
	reservations.Store(o.BasePort, listeners)
	return nil
}

// CheckPorts fails if a peer or API port of the loopback cluster cannot be bound.
func (o Options) CheckPorts() error {
	for port := o.BasePort; port < o.BasePort+2*o.NodeCount; port++ {
		listener, err := net.Listen("tcp", formatAddress(loopbackHost, port))
		if err != nil {
			return fmt.Errorf("%w: stop the program that uses this port, or create a cluster with another --base-port", err)
		}
		listener.Close()
	}
	return nil
}
