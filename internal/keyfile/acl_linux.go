package keyfile

import (
	"encoding/binary"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// hasPrivateACL reports whether path has an ACL that grants access only to its owner and this process's user.
// The group bits of such a file's mode are the ACL's mask, and grant nothing themselves.
//
// The attribute is little-endian: version u32 | entries of tag u16, permissions u16, id u32.
func hasPrivateACL(path string) bool {
	const (
		headerSize, entrySize, maxSize = 4, 8, 4096
		tagOwner, tagUser, tagMask     = 0x01, 0x02, 0x10
	)
	attribute := make([]byte, maxSize)
	size, err := unix.Getxattr(path, "system.posix_acl_access", attribute)
	if err != nil || size <= headerSize || (size-headerSize)%entrySize != 0 {
		return false
	}
	for entry := range slices.Chunk(attribute[headerSize:size], entrySize) {
		tag, permissions := binary.LittleEndian.Uint16(entry), binary.LittleEndian.Uint16(entry[2:])
		isOwnUser := tag == tagUser && binary.LittleEndian.Uint32(entry[4:]) == uint32(os.Geteuid())
		if permissions != 0 && tag != tagOwner && tag != tagMask && !isOwnUser {
			return false
		}
	}
	return true
}
