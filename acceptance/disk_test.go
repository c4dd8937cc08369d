package acceptance

import (
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"unsafe"
)

// backUpData copies the data directory of the stopped node n, and returns the copy's path.
func backUpData(t *testing.T, n *node) string {
	t.Helper()
	backupPath := t.TempDir()
	requireNoError(t, os.CopyFS(backupPath, os.DirFS(n.getPath("data"))))
	return backupPath
}

// replaceData deletes the data directory of the stopped node n, and restores backupPath unless it is empty.
func replaceData(t *testing.T, n *node, backupPath string) {
	t.Helper()
	n.replacementTime.Store(getTrueTime().UnixNano())
	requireNoError(t, os.RemoveAll(n.getPath("data")))
	if backupPath != "" {
		requireNoError(t, os.CopyFS(n.getPath("data"), os.DirFS(backupPath)))
	}
}

// damageData inverts a range of 1 byte to 64 KiB in about a third of the files of the stopped node n.
func damageData(t *testing.T, n *node, seed uint64) {
	t.Helper()
	n.isDamaged.Store(true)
	n.wasDamaged.Store(true)
	n.replacementTime.Store(getTrueTime().UnixNano())
	random := rand.New(rand.NewPCG(seed, 0))
	requireNoError(t, filepath.WalkDir(n.getPath("data"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || random.IntN(3) > 0 {
			return err
		}
		data := readFile(t, path)
		tail := data[random.IntN(len(data)+1)>>random.IntN(4):] // the end of a preallocated file is unused
		for index := range min(len(tail), 1<<random.IntN(17)) {
			tail[index] ^= 0xff
		}
		return os.WriteFile(path, data, 0o600)
	}))
}

// waitUntilRepaired reads all of n's records, which makes it find and refetch the damaged ones.
func waitUntilRepaired(t *testing.T, n *node) {
	t.Helper()
	n.waitForSuccess(t, "/v1/export?withhold_bodies=true")
	n.replacementTime.Store(getTrueTime().UnixNano()) // a repair can invalidate the cursors up to now
	n.isDamaged.Store(false)
}

// setFileSizeLimit makes each write of n's process beyond the offset limit fail, which needs no privilege.
func setFileSizeLimit(t *testing.T, n *node, limit uint64) {
	t.Helper()
	limits := syscall.Rlimit{Cur: limit, Max: math.MaxUint64}
	_, _, errno := syscall.RawSyscall6(syscall.SYS_PRLIMIT64, uintptr(n.process.Process.Pid), syscall.RLIMIT_FSIZE,
		uintptr(unsafe.Pointer(&limits)), 0, 0, 0)
	if errno != 0 {
		t.Fatalf("prlimit of %s: %v", n.name, errno)
	}
}
