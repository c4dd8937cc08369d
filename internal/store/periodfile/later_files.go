package periodfile

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// LaterEpoch is the rosters of an archive file whose epoch descends from that of a Directory.
type LaterEpoch struct {
	// Rosters has no addresses for the epochs that the Directory lacks.
	Rosters *evidence.RosterFile
	// Description names the file in a message.
	Description string
	// hasLinks is false if the directory has only its rosters.
	hasLinks bool
}

// HasLaterFile reports whether d has a file with an ordinal of at least linkCount, or ListLaterEpochs a result with links for timeFloor.
// An unreadable directory shows no file.
func (d *Directory) HasLaterFile(linkCount uint64, timeFloor evidence.Time) bool {
	groupNames, _ := d.fs.List(d.path)
	if slices.ContainsFunc(groupNames, func(name string) bool { return d.hasOrdinalFrom(name, linkCount) }) {
		return true
	}
	epochs, _ := d.ListLaterEpochs(timeFloor)
	return slices.ContainsFunc(epochs, func(later LaterEpoch) bool { return later.hasLinks })
}

func (d *Directory) hasOrdinalFrom(groupName string, ordinal uint64) bool {
	group, err := strconv.ParseUint(groupName, 10, 64)
	if err != nil || group < ordinal/d.groupSize {
		return false
	}
	files, _ := d.listFiles(group * d.groupSize)
	return slices.ContainsFunc(files, func(file File) bool { return file.End > ordinal })
}

// ListLaterEpochs returns an element for each sibling of d with such a file. It continues after a failed read, and returns that error too.
// timeFloor is that of the store. A release with three phases continues a restored epoch, so a link that is stamped after
// a closing shows that a restore has undone it. The epochs that follow such a closing are omitted.
func (d *Directory) ListLaterEpochs(timeFloor evidence.Time) (epochs []LaterEpoch, failure error) {
	names, err := d.fs.List(filepath.Dir(d.path))
	failure = ignoreAbsence(err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		var epoch uint64
		if _, err := fmt.Sscanf(name, NamePrefix+"%d-", &epoch); err != nil || epoch <= d.roster.Epoch {
			continue
		}
		found, err := d.openSibling(name).readLaterEpoch()
		if failure = errors.Join(failure, err); found.Rosters != nil {
			epochs = append(epochs, found)
		}
	}
	if len(epochs) == 0 || d.roster.IsTwoPhase() {
		return epochs, failure
	}
	for _, name := range names {
		if strings.HasPrefix(name, fmt.Sprint(NamePrefix, d.roster.Epoch, "-")) {
			fileFloor, err := d.openSibling(name).readTimeFloor()
			timeFloor, failure = max(timeFloor, fileFloor), errors.Join(failure, err)
		}
	}
	return slices.DeleteFunc(epochs, func(later LaterEpoch) bool {
		return later.Rosters.FindEpoch(d.roster.Epoch+1).PreviousClosing.Certificate.Expiry < timeFloor
	}), failure
}

// readTimeFloor returns the latest Stamp.Earliest in the last segment of the newest intact file of the last group, or 0.
func (d *Directory) readTimeFloor() (timeFloor evidence.Time, _ error) {
	var lastFiles []File
	for first := uint64(0); ; first = d.ComputeGroupEnd(lastFiles[0].First) {
		files, err := d.ListLaterFiles(first)
		if err != nil {
			return 0, err
		} else if len(files) == 0 {
			break
		}
		lastFiles = files
	}
	slices.SortFunc(lastFiles, func(left, right File) int { return strings.Compare(right.Name, left.Name) }) // A name starts with its time.
	for _, file := range lastFiles {
		segment, err := d.loadSegment(file, file.End-1)
		if errors.Is(err, ErrInvalid) {
			continue
		} else if err != nil {
			return 0, fmt.Errorf("%s: %w", d.DescribeFile(file), err)
		}
		for _, link := range segment.deliveries {
			timeFloor = max(timeFloor, link.Stamp.Earliest)
		}
		break
	}
	return timeFloor, nil
}

// readLaterEpoch reads up to the first file with intact rosters, since all files of a Directory have the same.
func (d *Directory) readLaterEpoch() (LaterEpoch, error) {
	for first := uint64(0); ; {
		files, err := d.ListLaterFiles(first)
		if err != nil {
			return LaterEpoch{}, err
		} else if len(files) == 0 {
			return d.readRecordedEpoch()
		}
		for _, file := range files {
			rosters, err := d.readLaterRosters(d.getFilePath(file))
			if err == nil {
				return LaterEpoch{Rosters: rosters, Description: d.DescribeFile(file), hasLinks: true}, nil
			} else if !errors.Is(err, ErrInvalid) {
				return LaterEpoch{}, fmt.Errorf("%s: %w", d.DescribeFile(file), err)
			}
		}
		first = d.ComputeGroupEnd(files[0].First)
	}
}

// readRecordedEpoch reads the result of RecordRosters. Without one, it fails if a period file is missing.
func (d *Directory) readRecordedEpoch() (LaterEpoch, error) {
	var rosters *evidence.RosterFile
	path, err := d.findRostersPath()
	if err == nil {
		rosters, err = d.readLaterRosters(path)
	}
	if err == nil {
		return LaterEpoch{Rosters: rosters, Description: "archive file " + path}, nil
	} else if !errors.Is(err, ErrInvalid) && ignoreAbsence(err) != nil {
		return LaterEpoch{}, fmt.Errorf("archive file %s: %w", path, err)
	}
	inventory := &Inventory{}
	if err := inventory.addDirectory(d, true); err != nil {
		return LaterEpoch{}, err
	}
	return LaterEpoch{}, inventory.CheckNamedFiles(Span{End: math.MaxUint64})
}
