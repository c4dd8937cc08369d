package periodfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// ErrMissing reports that a file or the whole directory does not exist.
var ErrMissing = errors.New("the file is missing")

// Segment is consecutive links of one file. It is immutable.
type Segment struct {
	Span
	File       File
	deliveries []evidence.Delivery
	// index is that of File if no other file overlaps it, and else nil.
	index *evidence.ArchiveIndex
}

// GetDelivery returns the link at ordinal, which s contains.
func (s *Segment) GetDelivery(ordinal uint64) evidence.Delivery { return s.deliveries[ordinal-s.First] }

// ReadSegment returns the segment that contains ordinal, after a check of its checksum. An error names the file.
// It ignores a file if checkLink returns an error for its link at ordinal.
func (d *Directory) ReadSegment(ordinal uint64, checkLink func(evidence.Delivery) error) (*Segment, error) {
	if cached := d.findCachedSegment(ordinal); cached != nil && checkLink(cached.GetDelivery(ordinal)) == nil {
		return cached, nil
	}
	d.replaceMutex.RLock()
	defer d.replaceMutex.RUnlock()
	// The listing and the index of a bucket cost a request each. After a failure both are read again.
	if known := d.findCachedFile(ordinal); known != nil {
		segment, err := d.loadIndexedSegment(known.File, known.index, ordinal)
		if err == nil && checkLink(segment.GetDelivery(ordinal)) == nil {
			d.cacheSegment(segment)
			return segment, nil
		}
	}
	listed, failure := d.listFiles(ordinal)
	files := slices.DeleteFunc(slices.Clone(listed), func(file File) bool { return !file.Contains(ordinal) })
	if failure != nil {
		return nil, failure
	} else if len(files) == 0 {
		return nil, d.explainGap(d.selectFile(listed, ordinal), ordinal)
	}
	for index := 0; index < len(files); index++ {
		file := files[index]
		if slices.ContainsFunc(files, file.IsEarlierRevision) {
			continue // It has later release times, and would hide the damage of its revision.
		}
		segment, err := d.loadSegment(file, ordinal)
		if err == nil {
			if err = checkLink(segment.GetDelivery(ordinal)); err == nil {
				if slices.ContainsFunc(listed, func(other File) bool { return other != file && other.OverlapsSpan(file.Span) }) {
					segment.index = nil
				}
				d.cacheSegment(segment)
				return segment, nil
			}
			files, index = slices.Delete(files, index, index+1), -1 // The loop may have skipped an earlier revision for it.
		}
		if failure == nil || !errors.Is(err, ErrInvalid) { // That file may be intact.
			failure = fmt.Errorf("%s: %w", d.DescribeFile(file), err)
		}
	}
	return nil, failure
}

// explainGap returns the error of a read of ordinal, which is in gap.
func (d *Directory) explainGap(gap File, ordinal uint64) error {
	abandoned, err := d.findAbandonedFile(ordinal)
	if abandoned.Name != "" {
		return fmt.Errorf("%s: %w", d.DescribeFile(abandoned), errAbandoned)
	}
	return fmt.Errorf("%s: %w", d.DescribeFile(gap), cmp.Or(err, ErrMissing))
}

// FindUnreadableEnd returns ordinal, unless only one file has it, and is too damaged to locate a segment.
// It then returns the End of that file, or the First of the next one if that is lower.
func (d *Directory) FindUnreadableEnd(ordinal uint64) uint64 {
	files, err := d.FindCandidates(ordinal)
	if err != nil || len(files) != 1 {
		return ordinal
	} else if files[0].Name == "" {
		abandoned, _ := d.findAbandonedFile(ordinal) // After an error, its End is 0.
		return max(ordinal, min(abandoned.End, files[0].End))
	} else if _, err := d.loadIndex(files[0]); !errors.Is(err, ErrInvalid) {
		return ordinal
	}
	end := files[0].End
	if files, err = d.ListFilesInSpan(Span{First: ordinal, End: end}); err != nil {
		return ordinal
	} else if len(files) > 1 {
		return max(ordinal, files[1].First)
	}
	return end
}

func (d *Directory) loadIndex(file File) (*evidence.ArchiveIndex, error) {
	if index, err := d.readIndex(file); err == nil {
		return index, nil
	}
	return d.rebuildIndex(file)
}

func (d *Directory) loadSegment(file File, ordinal uint64) (*Segment, error) {
	index, err := d.loadIndex(file)
	if err != nil {
		return nil, err
	}
	return d.loadIndexedSegment(file, index, ordinal)
}

func (d *Directory) loadIndexedSegment(file File, index *evidence.ArchiveIndex, ordinal uint64) (*Segment, error) {
	var deliveries []evidence.Delivery
	var firstIndex int
	err := parseFile(context.Background(), d.fs, d.getFilePath(file), func(input *fileInput) (err error) {
		deliveries, firstIndex, err = index.ReadSegment(input, int(ordinal-file.First))
		return err
	})
	first := file.First + uint64(firstIndex)
	span := Span{First: first, End: min(file.End, first+uint64(len(deliveries)))}
	return &Segment{Span: span, File: file, deliveries: deliveries, index: index}, err
}

func (d *Directory) readIndex(file File) (*evidence.ArchiveIndex, error) {
	input, err := d.fs.Open(d.getIndexPath(file))
	if err != nil {
		return nil, err
	}
	defer input.Close()
	data, err := io.ReadAll(input)
	if err != nil {
		return nil, err
	}
	return d.roster.ParseArchiveIndex(data)
}

// rebuildIndex checks all checksums of file, and stores its index if it can.
func (d *Directory) rebuildIndex(file File) (index *evidence.ArchiveIndex, err error) {
	if file.Name == "" {
		return nil, ErrMissing
	}
	err = d.readFromDisk(context.Background(), d.getFilePath(file), func(input io.Reader) error {
		index, err = d.roster.IndexArchive(input)
		return err
	})
	if err != nil {
		return nil, err
	}
	// An index that is torn or missing is rebuilt again.
	_ = disk.CreateDirectory(d.fs, d.getGroupPath(file.First, indexDirectoryName)) // A reference may rely on its parents.
	if output, err := d.fs.Create(d.getIndexPath(file)); err == nil {
		_, _ = output.Write(index.Encode())
		output.Close()
	}
	return index, nil
}

// ReadRanges returns the sequences that file states for each sender.
func (d *Directory) ReadRanges(file File) (ranges []evidence.SequenceRange, err error) {
	err = d.readFromDisk(context.Background(), d.getFilePath(file), func(input io.Reader) error {
		manifest, err := d.roster.ReadArchiveManifest(input)
		ranges = manifest.Ranges
		return err
	})
	return ranges, err
}

// MeasureFile returns the size of file in bytes.
func (d *Directory) MeasureFile(file File) (int64, error) {
	info, err := d.fs.Stat(d.getFilePath(file))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Version differs after a file has been replaced or written to.
type Version struct{ size, changeTime int64 }

// ReadVersion returns the current one of file.
func (d *Directory) ReadVersion(file File) (Version, error) {
	info, err := d.fs.Stat(d.getFilePath(file))
	if err != nil {
		return Version{}, err
	}
	return Version{size: info.Size(), changeTime: disk.GetChangeTime(info).UnixNano()}, nil
}

// CheckFile reads all of file from the disk, and checks its checksums. It calls visit with each link of its span.
func (d *Directory) CheckFile(file File, visit func(ordinal uint64, delivery evidence.Delivery) error) error {
	if file.IsLoss() {
		return nil
	}
	d.clearCache()
	_, err := d.rebuildIndex(file)
	for ordinal := file.First; ordinal < file.End && err == nil; {
		var segment *Segment
		for segment, err = d.loadSegment(file, ordinal); err == nil && segment.Contains(ordinal); ordinal++ {
			err = visit(ordinal, segment.GetDelivery(ordinal))
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", d.DescribeFile(file), err)
	}
	return nil
}

// ReadTrailingLinks returns the links that follow the span of file in its last segment, to continue its chains up to a certificate.
func (d *Directory) ReadTrailingLinks(file File) ([]evidence.Delivery, error) {
	segment, err := d.loadSegment(file, file.End-1)
	if err != nil {
		return nil, err
	}
	return segment.deliveries[segment.End-segment.First:], nil
}
