package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

const accessACLName, defaultACLName = "system.posix_acl_access", "system.posix_acl_default"

// encodeReaderACL returns an ACL with which this user and the owner can read, and the file's group cannot.
func encodeReaderACL() []byte {
	const version, owner, user, group, mask, other, noID = 2, 0x01, 0x02, 0x04, 0x10, 0x20, 1<<32 - 1
	encoded := binary.LittleEndian.AppendUint32(nil, version)
	entries := [][3]uint32{{owner, 6, noID}, {user, 4, uint32(os.Getuid())}, {group, 0, noID}, {mask, 4, noID}, {other, 0, noID}}
	for _, entry := range entries {
		encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(encoded, entry[0]|entry[1]<<16), entry[2])
	}
	return encoded
}

func readAccessACL(t *testing.T, path string) []byte {
	t.Helper()
	value := make([]byte, 1024)
	size, err := unix.Getxattr(path, accessACLName, value)
	if errors.Is(err, unix.ENODATA) {
		return nil
	}
	requireNoError(t, err)
	return value[:size]
}

func TestReplacedFileKeepsItsACL(t *testing.T) {
	t.Parallel()
	for name, replace := range map[string]func(path string) error{
		"replaceFile":      func(path string) error { return replaceFile(path, func(*os.File) error { return nil }) },
		"textfile.Replace": func(path string) error { return textfile.Replace(path, nil) },
	} {
		path := filepath.Join(t.TempDir(), "export")
		requireNoError(t, os.WriteFile(path, nil, 0o640))
		err := unix.Setxattr(path, accessACLName, encodeReaderACL(), 0)
		if errors.Is(err, errors.ErrUnsupported) {
			t.Skip("the temporary directory has no ACLs")
		}
		requireNoError(t, errors.Join(err, replace(path)))
		if actual := readAccessACL(t, path); !bytes.Equal(actual, encodeReaderACL()) {
			t.Errorf("%s: the ACL is %x, expected %x", name, actual, encodeReaderACL())
		}
		requireNoError(t, errors.Join(unix.Removexattr(path, accessACLName),
			unix.Setxattr(filepath.Dir(path), defaultACLName, encodeReaderACL(), 0), replace(path)))
		if actual := readAccessACL(t, path); actual != nil {
			t.Errorf("%s: the ACL is %x, expected none from the directory", name, actual)
		}
	}
}
