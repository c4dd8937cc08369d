package addressbook

import (
	"net/netip"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// View is a Book for the members of one roster, by index. It is safe for concurrent use.
type View struct {
	book      *Book
	roster    *evidence.Roster
	self      int
	ownRecord []byte
	members   []viewMember
}

type viewMember struct {
	name, override  string
	rosterAddresses []string
	// ownAddresses are those of override and rosterAddresses that no peer has sent.
	ownAddresses []string
	// announced is the record of the member's last handshake, and relayed the last one that another member has sent. Each may be zero.
	announced, relayed record
}

// ListCandidates returns the addresses at which member may answer, the likeliest first. The result is not empty.
func (v *View) ListCandidates(member int) []string {
	v.book.mutex.Lock()
	defer v.book.mutex.Unlock()
	known := &v.members[member]
	if known.override != "" {
		return []string{known.override}
	}
	stored := v.book.state.Members[known.name]
	announced, relayed := []string{stored.Announced}, []string{known.relayed.address}
	return listDistinct(stored.Confirmed, announced, known.rosterAddresses, stored.Installed, relayed)
}

// ConfirmAddress records that the key of member has answered at address, which has resolved to ip.
func (v *View) ConfirmAddress(member int, address string, ip netip.Addr) {
	v.book.mutex.Lock()
	defer v.book.mutex.Unlock()
	v.book.hasOwnScope[getScope(ip)] = true
	if known := &v.members[member]; known.override == "" {
		v.book.updateEntry(known.name, func(e *entry) { e.Confirmed = prependAddress(e.Confirmed, address, maxConfirmedCount) })
	}
}

// GetAnnouncedAddress returns the address in the last handshake of member with this view, or "".
func (v *View) GetAnnouncedAddress(member int) string {
	v.book.mutex.Lock()
	defer v.book.mutex.Unlock()
	return v.members[member].announced.address
}

// GetOwnRecord returns the record that this node sends in each handshake.
func (v *View) GetOwnRecord() []byte { return v.ownRecord }

// HandleRecord takes the record from a handshake in which member has proved its key, and ignores a malformed one.
// The handshake shows that it is current, so a record needs no version that a member could lose with its disk.
func (v *View) HandleRecord(member int, data []byte) {
	reader := codec.NewReader(data)
	announced := readRecord(reader)
	if reader.Finish() != nil {
		return
	}
	v.book.mutex.Lock()
	defer v.book.mutex.Unlock()
	known := &v.members[member]
	known.announced, known.relayed = announced, record{}
	v.book.updateEntry(known.name, func(e *entry) {
		if e.Announced != announced.address {
			e.Announced, e.Confirmed = announced.address, prependAddress(e.Confirmed, announced.address, maxConfirmedCount)
		}
	})
}
