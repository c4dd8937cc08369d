package superblock

import (
	"errors"
	"syscall"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// noNewFilesFS has space only within the blocks of its existing files.
type noNewFilesFS struct{ disk.FS }

func (noNewFilesFS) Create(string) (disk.File, error) { return nil, syscall.ENOSPC }

func TestLostVotesAreMarkedOnAFullDisk(t *testing.T) {
	d := newRejoinedDirectory(t, 1)
	d.restartNode(wire.VoterIntact)
	for range 2 {
		requireNoError(t, MarkLostVotes(noNewFilesFS{disk.OS}, d.path, 1))
		if stored, err := d.file.readListing(); err != nil || stored.origin != originDamaged {
			t.Fatalf("the stored origin is %d with the error %v, expected originDamaged", stored.origin, err)
		}
	}
	d.restartNode(wire.VoterRestored)
	if err := MarkLostVotes(noNewFilesFS{disk.OS}, t.TempDir(), 1); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("without a superblock the error is %v, expected ENOSPC", err)
	}
}
