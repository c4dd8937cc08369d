package store

import (
	"cmp"
	"io"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

// HasFirstReleaseFormat reports whether Open would convert a directory of the first release. It leaves errors to Open.
func HasFirstReleaseFormat(options Options) (hasFormat bool) {
	opened := directory{fs: cmp.Or(options.FS, disk.OS), path: options.Directory}
	for number := range uint64(manifestFileCount) {
		_ = opened.readFile(manifestPrefix, number, func(file io.ReaderAt, size int64) error {
			for offset := int64(0); offset < size; offset += framing.BlockSize {
				body, err := manifestSeed.ReadFrame(file, offset, size-offset)
				hasFormat = hasFormat || err == nil && len(body) > 0 && body[0] == minFormatVersion
			}
			return nil
		})
	}
	return hasFormat
}
