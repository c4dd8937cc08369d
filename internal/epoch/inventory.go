package epoch

import (
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// maxInventoryLength bounds the memory for the inventories of faulty members. A member with more ready locks of a sender signs none.
const maxInventoryLength = 4 * wire.MaxChainLength

// Inventory is a member's signature that it has no certified link of a sender above Height, and no ready lock of it but Digests.
type Inventory struct {
	Member    int
	Height    uint64
	Digests   []evidence.Digest
	Signature evidence.Signature
}

// appendFields appends: member u16 | height u64 | digest count u32 | digests.
func (i *Inventory) appendFields(buffer []byte) []byte {
	return codec.AppendList(codec.AppendUint64(evidence.AppendMember(buffer, i.Member), i.Height), i.Digests, evidence.AppendDigest)
}

// buildCheck has the signed message: the prefix with TagInventory | sender u16 | fields.
func (i *Inventory) buildCheck(roster *evidence.Roster, sender int) evidence.SignatureCheck {
	message := i.appendFields(evidence.AppendMember(roster.AppendPrefix(nil, evidence.TagInventory), sender))
	return evidence.SignatureCheck{Member: i.Member, Message: message, Signature: i.Signature}
}

func (i *Inventory) lacksLink(link evidence.Position) bool {
	return i.Height < link.Height && !slices.Contains(i.Digests, link.Digest)
}

// InventoryRequest asks for the receiver's own Inventory of Sender, or if IsForAll for each that it has.
type InventoryRequest struct {
	Sender   int
	IsForAll bool
}

// Append appends: kind u8 | sender u16 | is for all u8.
func (m *InventoryRequest) Append(buffer []byte) []byte {
	return codec.AppendBool(evidence.AppendMember(append(buffer, kindInventoryRequest), m.Sender), m.IsForAll)
}

// InventoryReply has inventories of Sender, in strictly ascending order of member.
type InventoryReply struct {
	InventoryRequest
	Inventories []*Inventory
}

// Append appends: kind u8 | sender u16 | is for all u8 | count u32 | for each: fields | signature [64].
func (m *InventoryReply) Append(buffer []byte) []byte {
	buffer = codec.AppendBool(evidence.AppendMember(append(buffer, kindInventoryReply), m.Sender), m.IsForAll)
	return codec.AppendList(buffer, m.Inventories, func(buffer []byte, inventory *Inventory) []byte {
		return append(inventory.appendFields(buffer), inventory.Signature[:]...)
	})
}

func (d *Decoder) readInventoryRequest(reader *codec.Reader) *InventoryRequest {
	return &InventoryRequest{Sender: d.file.Roster.ReadMember(reader), IsForAll: reader.ReadBool()}
}

// readInventoryReply returns a reply that is valid only if reader has no error.
func (d *messageDecoder) readInventoryReply(reader *codec.Reader) *InventoryReply {
	roster, reply := d.file.Roster, &InventoryReply{InventoryRequest: *d.readInventoryRequest(reader)}
	reply.Inventories = codec.ReadList(reader, "inventory", roster.GetMemberCount(), func() *Inventory {
		inventory := &Inventory{Member: roster.ReadMember(reader), Height: reader.ReadUint64()}
		inventory.Digests = codec.ReadList(reader, "digest", maxInventoryLength, func() evidence.Digest {
			return evidence.ReadDigest(reader)
		})
		reader.ReadInto(inventory.Signature[:])
		return inventory
	})
	if reader.Err() == nil {
		if err := d.verifyInventories(reply); err != nil {
			reader.Failf("%w", err)
		}
	}
	return reply
}

func (d *messageDecoder) verifyInventories(reply *InventoryReply) error {
	var checks []evidence.SignatureCheck
	for index, inventory := range reply.Inventories {
		if index > 0 && inventory.Member <= reply.Inventories[index-1].Member {
			return fmt.Errorf("inventory %d is of member %d, expected a strictly ascending order", index, inventory.Member)
		}
		checks = append(checks, inventory.buildCheck(d.file.Roster, reply.Sender))
	}
	if d.signatureCount += len(checks); !d.file.Roster.VerifySignatures(checks) {
		return fmt.Errorf("inventory: %w", evidence.ErrInvalidSignature)
	}
	return nil
}
