package client

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// fileLayout describes the framing that exports and synchronization logs share:
//
//	header, which starts with fileMagic | frames | zero u32 | signature
//	frame: size u32 | body | checksum
type fileLayout struct {
	headerSize, checksumSize int
}

const (
	fileMagic     = "quorate"
	frameSizeSize = 4
	digestSize    = len(evidence.Digest{})
)

var (
	// The header has the version, the tag and the roster digest.
	exportLayout = fileLayout{headerSize: len(fileMagic) + 2 + digestSize, checksumSize: digestSize}
	// The header has the version, the roster digest, the exporter and the range of times.
	syncLogLayout = fileLayout{headerSize: len(evidence.SyncLogMagic) + 1 + digestSize + 2 + 16}
)

var errFileTruncated = fmt.Errorf("the response ended before the file's signature: %w", io.ErrUnexpectedEOF)

// fileReader returns io.EOF only after the signature that ends a file. The end of a response proves
// nothing: over HTTP/1.0, which proxies use, a failed transfer ends as a complete one does.
type fileReader struct {
	io.Closer
	input  *bufio.Reader
	layout fileLayout
	// remainingSize bytes of the header, a frame or the signature are not read yet.
	remainingSize int64
	isAtSignature bool
}

// newFileReader closes body if it fails.
func newFileReader(body io.ReadCloser, layout fileLayout) (io.ReadCloser, error) {
	reader := &fileReader{Closer: body, input: bufio.NewReader(body), layout: layout, remainingSize: int64(layout.headerSize)}
	start, err := reader.input.Peek(len(fileMagic))
	if err == nil && string(start) != fileMagic {
		start, _ = reader.input.Peek(reader.input.Buffered())
		err = fmt.Errorf("%s: %.200q", foreignResponseText, start)
	}
	if err != nil {
		body.Close()
		return nil, toTruncationError(err)
	}
	return reader, nil
}

func (r *fileReader) Read(buffer []byte) (int, error) {
	if r.remainingSize == 0 {
		if err := r.startSection(); err != nil {
			return 0, err
		}
	}
	size, err := r.input.Read(buffer[:min(int64(len(buffer)), r.remainingSize)])
	if r.remainingSize -= int64(size); size > 0 {
		return size, nil // The next call meets any error again.
	}
	return 0, toTruncationError(err)
}

// startSection sets remainingSize to the size of the next frame or of the signature, or returns io.EOF after that.
func (r *fileReader) startSection() error {
	field, err := r.input.Peek(frameSizeSize)
	switch {
	case r.isAtSignature && len(field) > 0:
		return errors.New("the response continues after the file's signature")
	case r.isAtSignature:
		return io.EOF
	case err != nil:
		return toTruncationError(err)
	}
	bodySize, suffixSize := binary.BigEndian.Uint32(field), r.layout.checksumSize
	if r.isAtSignature = bodySize == 0; r.isAtSignature {
		suffixSize = len(evidence.Signature{})
	}
	r.remainingSize = frameSizeSize + int64(bodySize) + int64(suffixSize)
	return nil
}

func toTruncationError(err error) error {
	if errors.Is(err, io.EOF) {
		return errFileTruncated
	}
	return err
}
