package addressbook

import (
	"fmt"
	"net/netip"
	"slices"
)

// scope is the kind of network that an IP address belongs to.
type scope int

const (
	scopePublic scope = iota
	scopePrivate
	scopeLinkLocal
	scopeHost
	scopeCount
)

var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

func getScope(ip netip.Addr) scope {
	switch ip = ip.Unmap(); {
	case ip.IsLoopback() || ip.IsUnspecified():
		return scopeHost
	case !ip.IsGlobalUnicast():
		return scopeLinkLocal
	case ip.IsPrivate() || sharedAddressSpace.Contains(ip):
		return scopePrivate
	}
	return scopePublic
}

// CheckDestination precedes a connection to ip, which address has resolved to. It refuses an address that only peers have supplied,
// unless it is public, or this node's own rosters and settings have an address of that scope too.
func (v *View) CheckDestination(address string, ip netip.Addr) error {
	v.book.mutex.Lock()
	defer v.book.mutex.Unlock()
	destination := getScope(ip)
	if destination == scopePublic || v.book.hasOwnScope[destination] {
		return nil
	}
	isFromPeers := false
	for member := range v.members {
		known := &v.members[member]
		stored := v.book.state.Members[known.name]
		if slices.Contains(known.ownAddresses, address) || slices.Contains(stored.Installed, address) {
			v.book.hasOwnScope[destination] = true
			return nil
		}
		isFromPeers = isFromPeers || slices.Contains(v.listKnownAddresses(known), address)
	}
	if isFromPeers {
		return fmt.Errorf("%s is not public, and only a peer has supplied it: run `quorate roster set-address` if it is right", ip)
	}
	return nil
}

// addOwnScopes requires the mutex. CheckDestination adds the scope of a host name.
func (b *Book) addOwnScopes(addresses ...string) {
	for _, address := range addresses {
		if literal, err := netip.ParseAddrPort(address); err == nil {
			b.hasOwnScope[getScope(literal.Addr())] = true
		}
	}
}
