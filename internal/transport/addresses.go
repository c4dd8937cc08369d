package transport

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
)

// AddressBook supplies the addresses that a Network dials, and receives what its handshakes reveal. Calls may be concurrent.
type AddressBook interface {
	// ListCandidates returns each HOST:PORT at which member may answer, the likeliest first. A member without one is never dialed.
	ListCandidates(member int) []string
	// CheckDestination returns an error to prevent a connection to ip, which address has resolved to.
	CheckDestination(address string, ip netip.Addr) error
	// ConfirmAddress is called when member has proved its key at address, which has resolved to ip.
	ConfirmAddress(member int, address string, ip netip.Addr)
	// GetOwnRecord returns what each handshake passes to HandleRecord at the peer, even if that peer then refuses the connection.
	GetOwnRecord() []byte
	HandleRecord(member int, record []byte)
}

// FixedAddresses is an AddressBook with one HOST:PORT for each member by index, or "" for none.
type FixedAddresses []string

// ListCandidates implements AddressBook.
func (a FixedAddresses) ListCandidates(member int) []string {
	if a[member] == "" {
		return nil
	}
	return []string{a[member]}
}

// CheckDestination implements AddressBook.
func (FixedAddresses) CheckDestination(string, netip.Addr) error { return nil }

// ConfirmAddress implements AddressBook.
func (FixedAddresses) ConfirmAddress(int, string, netip.Addr) {}

// GetOwnRecord implements AddressBook.
func (FixedAddresses) GetOwnRecord() []byte { return nil }

// HandleRecord implements AddressBook.
func (FixedAddresses) HandleRecord(int, []byte) {}

// candidate is the state of the dials to one address of a peer. peer.mutex guards the fields other than address.
type candidate struct {
	address string
	// isFirst is true for the likeliest address, whose errors are those of the peer.
	isFirst, isDialing bool
	// lastError is nil if isFirst.
	lastError error
}

func (p *peer) listAddresses() []string { return p.network.config.Addresses.ListCandidates(p.index) }

// updateCandidates returns those of the address book. One that the book has dropped remains in p.candidates until its dial ends.
func (p *peer) updateCandidates() (candidates []*candidate) {
	addresses := p.listAddresses()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.candidates, func(address string, c *candidate) bool { return !c.isDialing && !slices.Contains(addresses, address) })
	for index, address := range addresses {
		if p.candidates[address] == nil {
			p.candidates[address] = &candidate{address: address}
		}
		known := p.candidates[address]
		if known.isFirst = index == 0; known.isFirst {
			known.lastError = nil
		}
		candidates = append(candidates, known)
	}
	return candidates
}

// tryBeginDial refuses if the peer is connected, or if target or maxDialCount candidates are being dialed.
func (p *peer) tryBeginDial(target *candidate) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if target.isDialing || p.dialCount == maxDialCount || len(p.getConnections()) > 0 {
		return false
	}
	target.isDialing = true
	p.dialCount++
	return true
}

func (p *peer) endDial(target *candidate) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.isDialing = false
	p.dialCount--
}

// tryRecordCandidateError refuses the first candidate. The others are expected to fail, so they cause no log line and no backoff.
func (p *peer) tryRecordCandidateError(target *candidate, err error) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !target.isFirst {
		target.lastError = err
	}
	return !target.isFirst
}

// describeCandidateErrors returns a suffix for the peer's last error.
func (p *peer) describeCandidateErrors(addresses []string) (description string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, address := range addresses {
		if known := p.candidates[address]; known != nil && known.lastError != nil {
			description += fmt.Sprintf("; at %s: %v", address, known.lastError)
		}
	}
	return description
}
