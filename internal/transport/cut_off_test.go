package transport

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestCutOffNodeProbesItsIdlePeers(t *testing.T) {
	t.Parallel()
	const self = 3
	group, options := testroster.NewGroup(self+1), []nodeOption{withIdleProbes(neverIdleTickCount)}
	var proxies []*testProxy
	for peer := range self {
		proxies = append(proxies, startProxy(t, startNode(t, group, peer, options[0]).GetListenAddress()))
		options = append(options, withAddress(peer, proxies[peer].address))
	}
	node := startNode(t, group, self, options...)
	for peer, proxy := range proxies {
		node.waitForLink(t, peer, true)
		lockGates(t, &proxy.upstreamGate, &proxy.downstreamGate)
	}
	waitUntil(t, "the peer in use is unreachable", func() bool {
		node.Send(0, []byte{1})
		return !node.IsReachable(0)
	})
	for peer := range self {
		node.waitForLink(t, peer, false)
	}
}
