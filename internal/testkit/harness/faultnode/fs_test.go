package faultnode_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/faultnode"
)

// createFile returns a file with the synced content "synced", and unsynced writes over and after it.
func createFile(t *testing.T, fileSystem *faultnode.FS) (file disk.File, path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "log")
	file, err := fileSystem.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	_, writeErr := file.Write([]byte("synced"))
	syncErr := file.SyncData()
	_, appendErr := file.Write([]byte(" and appended"))
	_, overwriteErr := file.WriteAt([]byte("OVERWRITTEN"), 2)
	if err := errors.Join(writeErr, syncErr, appendErr, overwriteErr); err != nil {
		t.Fatal(err)
	}
	return file, path
}

func reopenFile(t *testing.T, fileSystem *faultnode.FS, file disk.File, path string) disk.File {
	t.Helper()
	closeErr := file.Close()
	reopened, err := fileSystem.OpenReadWrite(path)
	if err = errors.Join(closeErr, err); err != nil {
		t.Fatal(err)
	}
	return reopened
}

func checkSyncedContent(t *testing.T, path string) {
	t.Helper()
	if content, err := os.ReadFile(path); err != nil || string(content) != "synced" {
		t.Errorf(`content is %q with error %v, expected "synced"`, content, err)
	}
}

func TestPowerLossRevertsAClosedAndRenamedFile(t *testing.T) {
	fileSystem := faultnode.NewFS()
	file, path := createFile(t, fileSystem)
	if err := errors.Join(file.Close(), fileSystem.Rename(path, path+".new"), fileSystem.CutPower()); err != nil {
		t.Fatal(err)
	}
	checkSyncedContent(t, path+".new")
}

// A node that waits for the proof of an archive file replaces the index of each file, without a sync, at every attempt.
func TestReplacedFilesWithUnsyncedWritesReleaseTheirDescriptors(t *testing.T) {
	fileSystem := faultnode.NewFS()
	retained, retainedPath := createFile(t, fileSystem)
	indexPath := retainedPath + ".idx"
	for range 100 {
		index, err := fileSystem.Create(indexPath)
		if err != nil {
			t.Fatal(err)
		}
		_, err = index.Write([]byte("unsynced"))
		if err = errors.Join(err, index.Close()); err != nil {
			t.Fatal(err)
		}
		retained = reopenFile(t, fileSystem, retained, retainedPath)
	}
	descriptorPaths, _ := filepath.Glob("/proc/self/fd/*") // The pattern is valid.
	descriptorCount := 0
	for _, path := range descriptorPaths {
		if target, err := os.Readlink(path); err == nil && strings.Contains(target, filepath.Base(indexPath)) {
			descriptorCount++
		}
	}
	if descriptorCount != 1 {
		t.Errorf("%d descriptors refer to %s or a replaced version of it, expected 1", descriptorCount, indexPath)
	}
	if err := fileSystem.CutPower(); err != nil {
		t.Fatal(err)
	}
	checkSyncedContent(t, retainedPath)
}

func TestSyncCoversTheWritesOfAClosedHandle(t *testing.T) {
	fileSystem := faultnode.NewFS()
	closed, path := createFile(t, fileSystem)
	reopened := reopenFile(t, fileSystem, closed, path)
	defer reopened.Close()
	const expected = "rewritten after a recovery"
	_, writeErr := reopened.WriteAt([]byte(expected), 0)
	syncErr := reopened.SyncData()
	_, lostErr := reopened.WriteAt([]byte("lost"), 0)
	if err := errors.Join(writeErr, syncErr, lostErr, fileSystem.CutPower()); err != nil {
		t.Fatal(err)
	}
	if content, err := os.ReadFile(path); err != nil || string(content) != expected {
		t.Errorf("content is %q with error %v, expected %q", content, err, expected)
	}
}

func TestFailedSyncLosesItsData(t *testing.T) {
	fileSystem := faultnode.NewFS()
	file, path := createFile(t, fileSystem)
	defer file.Close()
	fileSystem.FailNextSync()
	if first, second := file.Sync(), file.Sync(); !errors.Is(first, syscall.EIO) || second != nil {
		t.Errorf("two syncs returned %v and %v, expected EIO and nil", first, second)
	}
	checkSyncedContent(t, path)
}

func TestFailedSyncLosesTheWritesOfAClosedHandle(t *testing.T) {
	fileSystem := faultnode.NewFS()
	file, path := createFile(t, fileSystem)
	file = reopenFile(t, fileSystem, file, path)
	defer file.Close()
	fileSystem.FailNextSync()
	if err := file.Sync(); !errors.Is(err, syscall.EIO) {
		t.Errorf("the sync returned %v, expected EIO", err)
	}
	checkSyncedContent(t, path)
}

func TestPowerLossRevertsTheWritesOfAllHandlesInOrder(t *testing.T) {
	fileSystem := faultnode.NewFS()
	file, path := createFile(t, fileSystem)
	for index := range byte(100) {
		file = reopenFile(t, fileSystem, file, path)
		if _, err := file.WriteAt([]byte{index}, 0); err != nil {
			t.Fatal(err)
		}
	}
	if err := errors.Join(file.Close(), fileSystem.CutPower()); err != nil {
		t.Fatal(err)
	}
	checkSyncedContent(t, path)
}

func TestSyncDoesNotCoverAWriteThatFollowsItsStart(t *testing.T) {
	fileSystem, duringSync := faultnode.NewFS(), func() error { return nil }
	fileSystem.FS = disktest.Adapt(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileSync {
			return nil
		}
		return duringSync()
	})))
	path := filepath.Join(t.TempDir(), "log")
	file, err := fileSystem.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	duringSync = func() error {
		_, err := file.Write([]byte(" too late"))
		return err
	}
	_, err = file.Write([]byte("synced"))
	if err := errors.Join(err, file.Sync(), file.Close(), fileSystem.CutPower()); err != nil {
		t.Fatal(err)
	}
	checkSyncedContent(t, path)
}

func TestReadBlocksAfterPowerLoss(t *testing.T) {
	fileSystem, result := faultnode.NewFS(), make(chan error, 1)
	file, _ := createFile(t, fileSystem)
	if err := fileSystem.CutPower(); err != nil {
		t.Fatal(err)
	}
	go func() {
		_, err := file.ReadAt(make([]byte, 1), 0)
		result <- err
	}()
	select {
	case err := <-result:
		t.Errorf("the read returned with error %v, expected it to block", err)
	case <-time.After(100 * time.Millisecond):
	}
}

func TestFullDiskRefusesWrites(t *testing.T) {
	fileSystem := faultnode.NewFS()
	file, path := createFile(t, fileSystem)
	defer file.Close()
	fileSystem.SetFull(true)
	_, writeErr := file.Write([]byte("more"))
	_, createErr := fileSystem.Create(path + ".2")
	if !errors.Is(writeErr, syscall.ENOSPC) || !errors.Is(createErr, syscall.ENOSPC) {
		t.Errorf("write returned %v and create %v, expected ENOSPC", writeErr, createErr)
	}
}
