package periodfile

import (
	"bytes"
	"context"
	"errors"
	"io"
	"regexp"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// A copy under a file's final name can stall for any time, also before its first byte. So a file without its end counts as missing.
// Only an empty file with a name that no store writes is an operator's decision, since no copy creates one.

// storeNamePattern matches the start of each name of formatName, and of earlier releases, that has content.
var storeNamePattern = regexp.MustCompile(`^\d{4}-\d\d-\d\dT\d{6}Z`)

// Each file ends with the checksum of its last frame, and then with zeros: an empty frame and the signature.
const (
	checksumSize = len(evidence.Digest{})
	zeroEndSize  = 4 + len(evidence.Signature{})
)

// isIncomplete reports whether file is truncated, ends in preallocated zeros, or lacks blocks that a copy writes out of order.
// An object of a bucket appears whole.
func (d *Directory) isIncomplete(file File) (bool, error) {
	if _, isBucket := d.fs.(disk.WriteOnceFS); isBucket || file.IsLoss() || !storeNamePattern.MatchString(file.Name) {
		return false, nil
	}
	var end, zeros [checksumSize + zeroEndSize]byte
	size, err := d.MeasureFile(file)
	if err != nil || size < int64(len(end)) {
		return err == nil, err
	}
	input, err := d.fs.Open(d.getFilePath(file))
	if err != nil {
		return false, err
	}
	defer input.Close()
	if _, err := input.ReadAt(end[:], size-int64(len(end))); err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	if end == zeros || !bytes.HasSuffix(end[:], zeros[:zeroEndSize]) {
		return true, nil
	} else if !disk.HasUnwrittenBlocks(input, size) {
		return false, nil
	}
	err = d.VerifyFile(context.Background(), file) // A file system may also store written zeros as a hole.
	if errors.Is(err, ErrInvalid) || errors.Is(err, ErrChanging) {
		return true, nil
	}
	return false, err
}
