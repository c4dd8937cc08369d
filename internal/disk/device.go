package disk

import "syscall"

// IsOnOtherDevice reports whether the files at path and otherPath are known to be on different devices.
func IsOnOtherDevice(fileSystem FS, path, otherPath string) bool {
	status, otherStatus := readStatus(fileSystem, path), readStatus(fileSystem, otherPath)
	return status != nil && otherStatus != nil && status.Dev != otherStatus.Dev
}

// readStatus returns nil if the operating system does not have the file at path.
func readStatus(fileSystem FS, path string) *syscall.Stat_t {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return nil
	}
	status, _ := info.Sys().(*syscall.Stat_t)
	return status
}
