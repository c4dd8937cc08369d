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

// CheckDestination precedes a connection to ip, which address has resolved to. It refuses an address that is in none of
// this node's own rosters and settings, unless it is public, or those have an address of that scope too.
func (v *View) CheckDestination(address string, ip netip.Addr) error {
	v.book.mutex.Lock()
	defer v.book.mutex.Unlock()
	isOwn := func(known viewMember) bool {
		return slices.Contains(known.ownAddresses, address) || slices.Contains(v.book.state.Members[known.name].Installed, address)
	}
	if destination := getScope(ip); destination == scopePublic || v.book.hasOwnScope[destination] || slices.ContainsFunc(v.members, isOwn) {
		return nil
	}
	return fmt.Errorf("%s is not public, and only a peer has supplied it: run `quorate roster set-address` if it is right", ip)
}

// addOwnScopes requires the mutex. Its owner can point a host name anywhere, so only ConfirmAddress adds the scope of one.
func (b *Book) addOwnScopes(addresses ...string) {
	for _, address := range addresses {
		if literal, err := netip.ParseAddrPort(address); err == nil {
			b.hasOwnScope[getScope(literal.Addr())] = true
		}
	}
}
