package store

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"
	"github.com/hillcrest-clearing/quorate/internal/store/index"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

const (
	// Every formatVersion must keep the manifest's file names, its frame and its first byte. An
	// earlier release would otherwise take the directory for a damaged one, and not refuse it.
	formatVersion = 6
	// saltedFormatVersion is the first whose manifest has history salts and unreviewed ordinals.
	saltedFormatVersion = 5
	// minFormatVersion also differs in that its log has no certified links, and its manifest no base and no cuts.
	minFormatVersion  = 3
	manifestFileCount = 2
	// manifestSeed is public, since the manifest holds the secret one.
	manifestSeed framing.Seed = 0
)

// progress summarizes the delivered links.
type progress struct {
	linkCount uint64
	// history is the hash of the delivery order of all linkCount links.
	history     uint64
	archiveSize int64
	timeFloor   evidence.Time
	heads       []evidence.Head
	base        base
	salts       historySalts
	removalProgress
	// unreviewed includes each link whose release time ReviewReleases has yet to compare with the peers'.
	unreviewed periodfile.Span
	migration  migration
	// unsortedEnd is above each link that an earlier release, StartAt, CommitFetchedLinks or a rebuild may have put before a late one.
	unsortedEnd uint64
	// omissionNumber is 0, or 1 more than the link count at the first omission.
	omissionNumber uint64
	// isCatchUpPending is true from an upgrade until EndCatchUp: a link that is late for one below unsortedEnd may be missing.
	isCatchUpPending bool
	// outdated has the links that were indexed before searchIndexVersion.
	outdated periodfile.Span
}

// locateRow returns the offset of the row of ordinal, which is not below the base.
func (p *progress) locateRow(ordinal uint64) int64 { return int64(ordinal-p.base.linkCount) * rowSize }

// logStart says where replay begins: with a snapshot of the locks, then at a frame of the log.
type logStart struct {
	generation         uint64
	snapshotFrameCount uint64
	firstFrameIndex    uint64
}

// manifest names the durable state as of the last checkpoint.
type manifest struct {
	// serial orders the versions of the manifest.
	serial uint64
	// seed and initialHistory are random and fixed for the life of the directory.
	seed           framing.Seed
	initialHistory uint64
	logStart
	progress
	// hasUnindexed is true if runs has entries of index.KindUnindexed.
	hasUnindexed bool
	runs         []index.RunInfo
	// lineage is that of superblock.StoreVersion.
	lineage uint64
	// hasSyncMark is true once the file of the sync mark is durable.
	hasSyncMark bool
}

func newManifest(memberCount int) manifest {
	var random [12]byte
	rand.Read(random[:])
	history := binary.BigEndian.Uint64(random[4:])
	return manifest{
		seed: framing.Seed(binary.BigEndian.Uint32(random[:])), initialHistory: history,
		progress: progress{history: history, heads: make([]evidence.Head, memberCount)},
	}
}

// listCounters returns the u64 fields of m in the order of their encoding.
func (m *manifest) listCounters() []*uint64 {
	return []*uint64{&m.serial, &m.initialHistory, &m.generation, &m.snapshotFrameCount, &m.firstFrameIndex, &m.linkCount, &m.history}
}

// encodeManifest returns:
//
//	format version u8 | roster digest [32] | member name bytes8
//	counters u64 each | seed u32 | archive size u64 | time floor i64 | has unindexed u8
//	per member: height u64 | last sequence u64 | digest [32] | incarnation u64 | opening [32]
//	run count u32 | runs: number u64 | size u64 | root offset u64 | end ordinal u64
//	from version 4: base | removal progress
//	from version 5: history salts | first unreviewed ordinal u64 | end of those ordinals u64
//	optional in version 5: first ordinal of the unreviewed period files u64 | end of those ordinals u64
//	optional after those: first ordinal of the period files with a revision u64 | end of those ordinals u64 | checksum of their names u64
//	optional after those: 1 u8, since the review of period files covers split runs
//	from version 6: lineage u64 | has sync mark u8 | migration: unindexed openings u64, u64 | unchecked end u64 | unsorted end u64 |
//	omission number u64 | is catch-up pending u8 | search index version u8 | outdated ordinals u64, u64
func (e *environment) encodeManifest(m *manifest) []byte {
	buffer := evidence.AppendDigest([]byte{formatVersion}, e.roster.GetDigest())
	buffer = codec.AppendBytes8(buffer, e.getOwnerName())
	for _, counter := range m.listCounters() {
		buffer = codec.AppendUint64(buffer, *counter)
	}
	buffer = codec.AppendUint64(codec.AppendUint32(buffer, uint32(m.seed)), uint64(m.archiveSize))
	buffer = codec.AppendBool(codec.AppendUint64(buffer, uint64(m.timeFloor)), m.hasUnindexed)
	for _, head := range m.heads {
		buffer = evidence.AppendDigest(codec.AppendUint64(codec.AppendUint64(buffer, head.Height), head.LastSequence), head.Digest)
		buffer = evidence.AppendDigest(codec.AppendUint64(buffer, head.Incarnation), head.Opening)
	}
	buffer = codec.AppendList(buffer, m.runs, func(buffer []byte, run index.RunInfo) []byte {
		buffer = codec.AppendUint64(codec.AppendUint64(buffer, run.Number), uint64(run.Size))
		return codec.AppendUint64(codec.AppendUint64(buffer, uint64(run.RootOffset)), run.EndOrdinal)
	})
	buffer = appendHistorySalts(appendRemovalProgress(appendBase(buffer, &m.base), &m.removalProgress), m.salts)
	for _, span := range []periodfile.Span{m.unreviewed, m.unreviewedCopies, m.revisions.span} {
		buffer = codec.AppendUint64(codec.AppendUint64(buffer, span.First), span.End)
	}
	buffer = codec.AppendBool(codec.AppendUint64(buffer, m.revisions.checksum), true)
	buffer = codec.AppendBool(codec.AppendUint64(buffer, m.lineage), m.hasSyncMark)
	buffer = codec.AppendUint64(codec.AppendUint64(buffer, m.migration.unindexedOpenings.First), m.migration.unindexedOpenings.End)
	buffer = codec.AppendUint64(codec.AppendUint64(buffer, m.migration.uncheckedEnd), m.unsortedEnd)
	buffer = append(codec.AppendBool(codec.AppendUint64(buffer, m.omissionNumber), m.isCatchUpPending), searchIndexVersion)
	return codec.AppendUint64(codec.AppendUint64(buffer, m.outdated.First), m.outdated.End)
}

// parseManifest reads the encoding of encodeManifest, and refuses that of another format, roster or member.
func (e *environment) parseManifest(body []byte) (manifest, error) {
	reader := codec.NewReader(body)
	version := reader.ReadUint8()
	if version < minFormatVersion || version > formatVersion {
		reader.Failf("format version is %d, this release reads versions %d to %d: run the release that wrote it",
			version, minFormatVersion, formatVersion)
	}
	if digest := evidence.ReadDigest(reader); digest != e.roster.GetDigest() {
		reader.Failf("it belongs to roster %s, expected %s: use that roster, or set data_dir to another directory",
			digest, e.roster.GetDigest())
	}
	if name, expected := string(reader.ReadBytes8()), e.getOwnerName(); name != expected {
		reader.Failf("it belongs to member %q, expected %q: set data_dir to this member's directory", name, expected)
	}
	if err := reader.Err(); err != nil {
		return manifest{}, fmt.Errorf("%w: %w", ErrIncompatible, err)
	}
	var m manifest
	for _, counter := range m.listCounters() {
		*counter = reader.ReadUint64()
	}
	m.seed, m.archiveSize = framing.Seed(reader.ReadUint32()), int64(reader.ReadUint64())
	m.timeFloor, m.hasUnindexed = evidence.Time(reader.ReadUint64()), reader.ReadBool()
	for range e.roster.Members {
		position := evidence.Position{Height: reader.ReadUint64(), LastSequence: reader.ReadUint64(), Digest: evidence.ReadDigest(reader)}
		m.heads = append(m.heads, evidence.Head{Position: position, Incarnation: reader.ReadUint64(), Opening: evidence.ReadDigest(reader)})
	}
	m.runs = codec.ReadList(reader, "run", math.MaxInt32, func() index.RunInfo {
		return index.RunInfo{
			Number: reader.ReadUint64(), Size: int64(reader.ReadUint64()),
			RootOffset: int64(reader.ReadUint64()), EndOrdinal: reader.ReadUint64(),
		}
	})
	if version > minFormatVersion {
		m.base, m.removalProgress = readBase(reader, len(m.heads)), readRemovalProgress(reader)
	}
	m.unreviewed = periodfile.Span{First: max(m.base.linkCount, m.copiedCount), End: m.linkCount}
	if version >= saltedFormatVersion {
		m.salts = readHistorySalts(reader)
		m.unreviewed = periodfile.Span{First: reader.ReadUint64(), End: reader.ReadUint64()}
	}
	if version >= saltedFormatVersion && len(reader.GetRemaining()) > 0 {
		m.unreviewedCopies = periodfile.Span{First: reader.ReadUint64(), End: reader.ReadUint64()}
	} else {
		m.unreviewedCopies = periodfile.Span{First: m.base.linkCount, End: m.copiedCount}
		if localStart := max(m.base.linkCount, m.removed.linkCount); localStart < m.copiedCount {
			includeOrdinals(&m.unreviewed, localStart, m.copiedCount)
		}
	}
	if version >= saltedFormatVersion && len(reader.GetRemaining()) > 0 {
		m.revisions.span = periodfile.Span{First: reader.ReadUint64(), End: reader.ReadUint64()}
		m.revisions.checksum = reader.ReadUint64()
	}
	coversSplitRuns := version >= saltedFormatVersion && len(reader.GetRemaining()) > 0 && reader.ReadBool()
	if !coversSplitRuns && m.base.linkCount < m.copiedCount { // Only another review finds the files that have or need a revision.
		includeOrdinals(&m.unreviewedCopies, m.base.linkCount, m.copiedCount)
	}
	m.outdated = periodfile.Span{First: m.base.linkCount, End: m.linkCount}
	if version <= saltedFormatVersion {
		m.hasSyncMark, m.migration = version == saltedFormatVersion, planMigration(&m.progress)
		m.unsortedEnd, m.isCatchUpPending = math.MaxUint64, true // The recovery lowers unsortedEnd to the end of the log.
		return m, reader.Finish()
	}
	m.lineage, m.hasSyncMark = reader.ReadUint64(), reader.ReadBool()
	m.migration.unindexedOpenings = periodfile.Span{First: reader.ReadUint64(), End: reader.ReadUint64()}
	m.migration.uncheckedEnd, m.unsortedEnd, m.omissionNumber = reader.ReadUint64(), reader.ReadUint64(), reader.ReadUint64()
	m.isCatchUpPending = reader.ReadBool()
	indexVersion, outdated := reader.ReadUint8(), periodfile.Span{First: reader.ReadUint64(), End: reader.ReadUint64()}
	if indexVersion == searchIndexVersion {
		m.outdated = outdated
	}
	return m, reader.Finish()
}

// writeManifest overwrites the files one after the other, so that a crash tears at most one.
// Each has two copies in separate blocks, since no other file is readable without the manifest.
func (e *environment) writeManifest(m *manifest) error {
	body := e.encodeManifest(m)
	var content []byte
	for range 2 {
		offset := len(content)
		content = append(framing.BeginFrame(content), body...)
		manifestSeed.SealFrame(content[offset:], int64(offset))
		content = framing.PadToBlock(content)
	}
	for number := range uint64(manifestFileCount) {
		err := e.directory.overwriteFile(manifestPrefix, number, func(file io.WriterAt) error {
			_, err := file.WriteAt(content, 0)
			return err
		})
		if err != nil {
			return fmt.Errorf("write manifest: %w", err)
		}
	}
	e.recordWrittenManifest(m)
	return nil
}

// readManifest returns the newest valid copy, or the manifest of an empty store if there has been none since Open.
func (e *environment) readManifest() (manifest, error) {
	var copies []manifest
	readCopies := func(file io.ReaderAt, size int64) error {
		for offset := int64(0); offset < size; offset += framing.BlockSize {
			body, err := manifestSeed.ReadFrame(file, offset, size-offset)
			if errors.Is(err, framing.ErrChecksum) {
				continue
			} else if err != nil {
				return err
			}
			parsed, err := e.parseManifest(body)
			if err != nil {
				return err
			}
			copies = append(copies, parsed)
		}
		return nil
	}
	var sectorErrors error
	for number := range uint64(manifestFileCount) {
		sectorError, err := e.salvageFile(manifestPrefix, number, readCopies)
		if sectorErrors = errors.Join(sectorErrors, sectorError); err != nil {
			return manifest{}, err
		}
	}
	switch {
	case len(copies) == 0 && sectorErrors != nil: // The whole disk may be failing, and its files may return.
		return manifest{}, fmt.Errorf("no copy of the manifest is readable: repair the disk, or empty data_dir: %w", sectorErrors)
	case len(copies) == 0 && e.knownManifest.Load() != nil:
		return manifest{}, fmt.Errorf("no copy of the manifest is valid: %w", errFilesLost)
	case len(copies) == 0:
		empty := e.starts.applyToManifest(newManifest(e.roster.GetMemberCount()))
		if e.parent != nil {
			empty.seed, empty.initialHistory, empty.history = e.parent.seed, e.parent.initialHistory, e.parent.initialHistory
		}
		return empty, e.quarantineOrphans()
	case len(copies) < 2*manifestFileCount:
		e.logger.Warn("a copy of the manifest is torn or damaged, and will be rewritten", "valid_count", len(copies))
	}
	newest := slices.MaxFunc(copies, func(first, second manifest) int { return cmp.Compare(first.serial, second.serial) })
	return newest, e.checkLoadedManifest(&newest)
}

// quarantineOrphans moves away data files that have no manifest. Their checksum seed is lost with it.
func (e *environment) quarantineOrphans() error {
	names, err := e.directory.listFiles(logPrefix, snapshotPrefix, offloadPrefix, archivePrefix, rowsPrefix, runPrefix)
	if err != nil || len(names) == 0 {
		return err
	}
	path, err := e.directory.quarantineFiles(names)
	if err != nil {
		return fmt.Errorf("move away data files that have no valid manifest: %w", err)
	}
	e.damage.totalCount.Add(1)
	e.logger.Error("no copy of the manifest is valid: the node starts empty and fetches the history from its peers", "old_files", path)
	return nil
}
