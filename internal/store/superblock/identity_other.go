//go:build !linux

package superblock

// readIdentity returns no birthTime on this system.
func readIdentity(descriptor int) (inode uint64, birthTime int64, err error) {
	inode, err = readInode(descriptor)
	return inode, 0, err
}

func readBirthTime(string) int64 { return 0 }
