package textfile

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const aclAttributeName = "system.posix_acl_access"

// CopyACL gives file the POSIX access ACL of the file at originalPath. If that has none, it removes the one that file has
// inherited from its directory. The group bits of a mode are the mask of an ACL, so they mean the same only with the same ACL.
func CopyACL(file *os.File, originalPath string) error {
	const maxAttributeSize = 64 << 10 // XATTR_SIZE_MAX
	value := make([]byte, maxAttributeSize)
	size, err := unix.Getxattr(originalPath, aclAttributeName, value)
	if err == nil {
		err = unix.Fsetxattr(int(file.Fd()), aclAttributeName, value[:size], 0)
	} else if isACLAbsent(err) {
		if _, err = unix.Fgetxattr(int(file.Fd()), aclAttributeName, nil); err == nil {
			err = unix.Fremovexattr(int(file.Fd()), aclAttributeName)
		} else if isACLAbsent(err) {
			return nil
		}
	}
	if err != nil {
		return &os.PathError{Op: "copy the ACL of", Path: originalPath, Err: err}
	}
	return nil
}

func isACLAbsent(err error) bool {
	return errors.Is(err, unix.ENODATA) || errors.Is(err, errors.ErrUnsupported)
}
