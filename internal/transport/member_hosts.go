package transport

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
)

// memberBurstCount is the number of handshakes that a member may start at once, whatever other hosts do.
const memberBurstCount = 10

// MemberHosts holds the hosts from which members are expected to connect, so that a flood from others does not delay them.
// It can outlast a Network. The zero value is empty. It is safe for concurrent use.
type MemberHosts struct {
	mutex sync.Mutex
	// cost is that of one handshake. All members together stay within the rate of acceptCost.
	cost          time.Duration
	membersByName map[string]*knownMember
	// membersByHost has no empty list, and has each member once for each of its hosts.
	membersByHost map[netip.Addr][]*knownMember
}

// hostSource is how this node has learned of a member's host. Behind a NAT the two differ.
type hostSource int

const (
	dialedHost hostSource = iota
	authenticatedHost
	hostSourceCount
)

type knownMember struct {
	// hosts has the last host of each source, or the zero value.
	hosts      [hostSourceCount]netip.Addr
	handshakes ratelimit.Limiter
}

// setRoster forgets the members that roster lacks.
func (h *MemberHosts) setRoster(roster *evidence.Roster) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous := h.membersByName
	h.cost = max(hostCost, time.Duration(roster.GetMemberCount())*acceptCost)
	h.membersByName, h.membersByHost = map[string]*knownMember{}, map[netip.Addr][]*knownMember{}
	for _, member := range roster.Members {
		h.membersByName[member.Name] = &knownMember{}
		if known := previous[member.Name]; known != nil {
			for source, host := range known.hosts {
				h.replaceHost(h.membersByName[member.Name], hostSource(source), host)
			}
		}
	}
}

func (h *MemberHosts) recordHost(name string, source hostSource, address net.Addr) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if member := h.membersByName[name]; member != nil {
		h.replaceHost(member, source, getHost(address))
	}
}

func (h *MemberHosts) replaceHost(member *knownMember, source hostSource, host netip.Addr) {
	previous := member.hosts[source]
	if host == previous {
		return
	}
	if index := slices.Index(h.membersByHost[previous], member); index >= 0 {
		if h.membersByHost[previous] = slices.Delete(h.membersByHost[previous], index, index+1); len(h.membersByHost[previous]) == 0 {
			delete(h.membersByHost, previous)
		}
	}
	member.hosts[source], h.membersByHost[host] = host, append(h.membersByHost[host], member)
}

// tryChargeHandshake reports whether address is the host of a member that is within its own budget of handshakes.
func (h *MemberHosts) tryChargeHandshake(address net.Addr) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.ContainsFunc(h.membersByHost[getHost(address)], func(member *knownMember) bool {
		return member.handshakes.TryCharge(h.cost, memberBurstCount*h.cost)
	})
}
