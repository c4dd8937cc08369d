package transport

import (
	"net"
	"net/netip"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
)

const (
	// Each host may start one handshake in hostCost, after a burst, even if the common budget is used up.
	hostCost, hostBurst = time.Second / 10, time.Second
	// rejectionCost bounds the CPU time spent on the connections beyond that.
	rejectionCost = time.Second / 20_000
	// maxHostCount bounds the memory of an acceptThrottle.
	maxHostCount = 4096
)

// acceptThrottle paces the inbound handshakes. Beyond their common budget it rejects the connections of the hosts
// that have exceeded their own, since waiting would leave the members behind them in the listener's backlog.
// For the same reason the others may pause the listener for only half of the time. MemberHosts bypass it.
type acceptThrottle struct {
	burst                      time.Duration
	common, rejections, pauses ratelimit.Bucket
	hosts                      map[netip.Addr]*ratelimit.Bucket
}

func newAcceptThrottle(burst time.Duration) *acceptThrottle {
	return &acceptThrottle{burst: burst, hosts: map[netip.Addr]*ratelimit.Bucket{}}
}

// admitConnection reports whether connection gets a handshake, and returns the pause before that, or before its rejection.
func (t *acceptThrottle) admitConnection(now time.Duration, connection net.Conn) (isAdmitted bool, pause time.Duration) {
	host := getHost(connection.RemoteAddr())
	if t.hosts[host] == nil {
		if len(t.hosts) == maxHostCount {
			clear(t.hosts)
		}
		t.hosts[host] = &ratelimit.Bucket{}
	}
	// Any number of members can share this host, so its connections wait.
	isOwnHost := getIP(connection.RemoteAddr()) == getIP(connection.LocalAddr())
	pause = t.common.GetDelay(now, t.burst-acceptCost)
	if isOwnHost || t.hosts[host].TryCharge(now, hostCost, hostBurst) && t.pauses.TryCharge(now, 2*pause, t.burst) {
		t.common.Charge(now, acceptCost)
		return true, pause
	}
	if t.common.TryCharge(now, acceptCost, t.burst) {
		return true, 0
	}
	t.rejections.Charge(now, rejectionCost)
	return false, t.rejections.GetDelay(now, t.burst)
}

// getHost returns an IPv4 address, or the /64 prefix of an IPv6 address, since one host can use every address of that.
func getHost(address net.Addr) netip.Addr {
	const hostPrefixBits = 64
	ip := getIP(address)
	return netip.PrefixFrom(ip, min(ip.BitLen(), hostPrefixBits)).Masked().Addr()
}

func getIP(address net.Addr) netip.Addr {
	tcpAddress, _ := address.(*net.TCPAddr)
	return tcpAddress.AddrPort().Addr().Unmap()
}
