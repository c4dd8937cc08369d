package wal

import (
	"io"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

// The links of one Write.Offloaded form one immutable file, with one log frame for each. An echo certificate is
// only in the first frame that needs it, and the index field of each frame is the offset of that frame.
// The file is durable before the commit's frame is written, and only later frames refer to it.

// LinkLocation is the position of an offloaded link's frame.
type LinkLocation struct {
	FileNumber uint64
	Offset     int64
}

// WriteOffloadFile writes links to the file with number, without syncing. It returns their locations, by the digests of
// their ready entries, and the file's size.
func WriteOffloadFile(
	file io.WriterAt, seed framing.Seed, number uint64, links []*evidence.Link,
) (locations map[evidence.Digest]LinkLocation, size int64, err error) {
	appender := logAppender{seed: seed, file: file, generation: number}
	locations, certificateOffsets := map[evidence.Digest]LinkLocation{}, map[evidence.Digest]int64{}
	for _, link := range links {
		locations[link.Ready.Digest] = LinkLocation{FileNumber: number, Offset: appender.offset}
		appender.encoder = newLogEncoder(nil)
		if _, isWritten := certificateOffsets[link.Echo.Digest]; isWritten {
			insertDigest(&appender.encoder.knownCertificates, link.Echo.Digest)
		} else {
			certificateOffsets[link.Echo.Digest] = appender.offset
		}
		appender.nextIndex = uint64(certificateOffsets[link.Echo.Digest])
		if err := appender.appendFrame([]durable.Write{{Locks: durable.Locks{Links: []*evidence.Link{link}}}}); err != nil {
			return nil, 0, err
		}
	}
	return locations, appender.offset, nil
}

// ReadOffloadedLink returns the link at offset of an offload file of size bytes, or nil if it is damaged.
func ReadOffloadedLink(roster *evidence.Roster, seed framing.Seed, file io.ReaderAt, offset, size int64) (*evidence.Link, error) {
	var certificateFrame Frame
	frame, _, err := readLogFrame(seed, file, offset, size)
	if certificateOffset := int64(frame.Index); err == nil && certificateOffset != offset {
		certificateFrame, _, err = readLogFrame(seed, file, certificateOffset, size)
	}
	if err != nil {
		return nil, err
	}
	decoder := NewDecoder(roster)
	_, _ = decoder.ParseWrites(certificateFrame.Writes) // The decoder omits a link whose certificate it lacks.
	if writes, err := decoder.ParseWrites(frame.Writes); err == nil && len(writes) == 1 && len(writes[0].Links) == 1 {
		return writes[0].Links[0], nil
	}
	return nil, nil
}
