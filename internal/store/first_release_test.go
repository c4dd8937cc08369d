package store

import (
	"io"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

func TestOnlyAManifestOfFormat3IsOfTheFirstRelease(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	if HasFirstReleaseFormat(options) {
		t.Error("an empty directory has the format of the first release")
	}
	for _, version := range []byte{3, formatVersion} {
		frame := append(framing.BeginFrame(nil), version)
		manifestSeed.SealFrame(frame, 0)
		err := directory{fs: disk.OS, path: options.Directory}.overwriteFile(manifestPrefix, 1, func(file io.WriterAt) error {
			_, err := file.WriteAt(frame, 0)
			return err
		})
		if actual := HasFirstReleaseFormat(options); err != nil || actual != (version == 3) {
			t.Errorf("version %d: result is %t, with the error %v", version, actual, err)
		}
	}
}
