package evidence

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"
)

// PeriodRequest names exports, archive files and checkpoint files that should together hold a period. They may overlap.
type PeriodRequest struct {
	Period Interval
	// Cutoff, unless it is nil, also requires what Completeness.CoversCutoff does.
	Cutoff *Time
	Paths  []string
	// Open can be called several times for a path.
	Open func(path string) (io.ReadCloser, error)
	// Visit, unless it is nil, receives each bulletin between the period's checkpoints once.
	// Within an epoch, each sender's are in sequence order.
	Visit func(*Roster, *ExportedBulletin) error
}

// VerifiedPeriod is what the files of a PeriodRequest prove.
type VerifiedPeriod struct {
	// Completeness encloses the requested period. It has no Omissions and no Lost, and is never pinned.
	Completeness
	// Rosters has those of the period's epochs.
	Rosters []*Roster
	// OutsideHistory lists the bulletins for which VerifiedProof.IsOutsideHistory would be true.
	OutsideHistory []SenderRange
	// VerifiedPaths has the files on which the result rests: each has one of its checkpoints, or has advanced a chain.
	VerifiedPaths []string
	// WithholdsBodies is true if one of them does.
	WithholdsBodies bool
}

// periodFile is one file of a PeriodRequest.
type periodFile struct {
	path string
	// parts is not verified.
	parts    []ExportPart
	distance uint64
	// nextLinks has, for each chain, the file's links that were ahead of it at the last read.
	nextLinks map[*periodChain]linkRanges
}

// linkRanges encloses the heights of some links, and the first sequences of their batches.
type linkRanges struct{ heights, sequences SequenceRange }

// periodBound is a checkpoint with the instant at which it starts or ends a period.
type periodBound struct {
	file       *periodFile
	part       *ExportPart
	checkpoint *Checkpoint
	instant    Time
}

type periodVerifier struct {
	PeriodRequest
	epochs *RosterFile
	files  []*periodFile
	// startFile and endFile are nil, or the only file whose checkpoints can start or end the period.
	startFile, endFile *periodFile
	chains             periodChains
	result             VerifiedPeriod
	// invalid has an error for each file that is altered or foreign. Verification continues, to name the gap.
	invalid []error
}

// VerifyPeriod verifies that the files have every bulletin that an honest member first delivered in request.Period. It selects the
// nearest checkpoints around it that the files connect, and follows each sender's chain of digests from one to the other.
// Of an archive file outside those, it reads only the manifest.
// The visited bulletins are proven only if it returns no error. The caller has verified f.
func (f *RosterFile) VerifyPeriod(request PeriodRequest) (*VerifiedPeriod, error) {
	request.Visit = f.removeForgeableReleases(request.Visit)
	v := &periodVerifier{PeriodRequest: request, epochs: f}
	for _, path := range request.Paths {
		parts, err := v.readFile(path, f.readUnverifiedParts)
		if err != nil {
			return nil, err
		} else if parts != nil {
			v.files = append(v.files, &periodFile{path: path, parts: parts})
		}
	}
	v.selectBoundFiles()
	err := v.verifyChains()
	if err = errors.Join(append(v.invalid, err)...); err != nil {
		return nil, err
	}
	unissued := v.listUnissued()
	for _, roster := range v.result.Rosters {
		for _, chain := range v.chains[roster.digest] {
			held := subtractRanges([]SenderRange{chain.sequences}, unissued)
			v.result.OutsideHistory = append(v.result.OutsideHistory, v.epochs.selectOutsideHistory(roster, held)...)
		}
	}
	slices.Sort(v.result.VerifiedPaths)
	v.result.VerifiedPaths = slices.Compact(v.result.VerifiedPaths)
	return &v.result, nil
}

func (v *periodVerifier) verifyChains() error {
	if err := v.selectCheckpoints(); err != nil {
		return err
	}
	return v.followChains()
}

// readUnverifiedParts returns the parts of an export. Those of an archive file have only the roster, the closings and the manifest.
func (f *RosterFile) readUnverifiedParts(input io.ReadCloser, reopen func() (io.ReadCloser, error)) ([]ExportPart, error) {
	buffered := newExportInput(input)
	_, rosterDigest := peekStart(buffered)
	forms, _, err := readArchiveRosters(buffered)
	epochs := f
	if err == nil && forms != nil && f.FindRoster(rosterDigest).digest != rosterDigest {
		epochs, err = f.mergeEvidenceRosters(forms, rosterDigest)
	}
	if err == nil {
		roster := epochs.FindRoster(rosterDigest)
		manifest, err := roster.readManifest(&frameReader{input: buffered, checksum: roster.digest}, func(*Checkpoint) error { return nil })
		if err == nil {
			return []ExportPart{{
				Roster: roster, Manifest: manifest, epochs: epochs,
				closing: epochs.FindClosing(roster.Epoch), previousClosing: epochs.FindEpoch(roster.Epoch).PreviousClosing,
			}}, nil
		}
	}
	// The file has several epochs, is superseded or is invalid.
	if input, err = reopen(); err != nil {
		return nil, err
	}
	defer input.Close()
	return f.verifyAnyExport(input, exportVisitor{})
}

// readFile returns no parts and no error if the file is invalid.
func (v *periodVerifier) readFile(
	path string, read func(input io.ReadCloser, reopen func() (io.ReadCloser, error)) ([]ExportPart, error),
) ([]ExportPart, error) {
	input, err := v.Open(path)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	defer input.Close()
	parts, err := read(input, func() (io.ReadCloser, error) { return v.Open(path) })
	if _, isIOError := errors.AsType[*fs.PathError](err); isIOError {
		return nil, fmt.Errorf("%w: %s: %w", ErrUnreadable, path, err)
	} else if errors.Is(err, ErrUnknownFormatVersion) || errors.Is(err, ErrOtherBranch) {
		return nil, fmt.Errorf("%s: %w", path, err)
	} else if err != nil {
		v.invalid = append(v.invalid, errors.New(path+": "+err.Error())) // A file that is no export is not ErrUnreadable here.
		return nil, nil
	}
	return parts, nil
}

// verifyFile replaces the parts of file by the verified ones, or by nil if it is invalid.
func (v *periodVerifier) verifyFile(file *periodFile, visit exportVisitor) (err error) {
	file.parts, err = v.readFile(file.path, func(input io.ReadCloser, _ func() (io.ReadCloser, error)) ([]ExportPart, error) {
		return v.epochs.verifyAnyExport(input, visit)
	})
	return err
}

// computeRequiredEnd returns the earliest instant at which a checkpoint of roster can end the period.
func (v *periodVerifier) computeRequiredEnd(roster *Roster) Time {
	if v.Cutoff == nil {
		return v.Period.Latest
	}
	return max(v.Period.Latest, computeCutoffEnd(&v.Period, *v.Cutoff, roster.Limits.BlockLifetime))
}

// findNearestBound returns the checkpoint that most closely follows the period if isEnd, or else precedes it, or nil.
// It searches only onlyFile, unless that is nil.
func (v *periodVerifier) findNearestBound(isEnd bool, onlyFile *periodFile) (nearest *periodBound) {
	files := v.files
	if onlyFile != nil {
		files = []*periodFile{onlyFile}
	}
	for _, file := range files {
		for index := range file.parts {
			part := &file.parts[index]
			for _, checkpoint := range part.Manifest.Period.listCheckpoints() {
				bound := &periodBound{file: file, part: part, checkpoint: checkpoint, instant: part.computePeriodStart(checkpoint)}
				isNearer := bound.instant <= v.Period.Earliest && (nearest == nil || bound.instant > nearest.instant)
				if isEnd {
					bound.instant = part.Roster.limitToEpoch(part.closing, checkpoint.Earliest)
					isNearer = bound.instant >= v.computeRequiredEnd(part.Roster) && (nearest == nil || bound.instant < nearest.instant)
				}
				if isNearer && !part.epochs.HasLostHead(part.Roster, checkpoint) {
					nearest = bound
				}
			}
		}
	}
	return nearest
}

// findVerifiedBound is findNearestBound whose result is of a file that it has verified against v.epochs.
func (v *periodVerifier) findVerifiedBound(isEnd bool, onlyFile *periodFile) (*periodBound, error) {
	for isVerified := map[*periodFile]bool{}; ; {
		bound := v.findNearestBound(isEnd, onlyFile)
		if bound == nil || isVerified[bound.file] {
			return bound, nil
		} else if err := v.verifyFile(bound.file, exportVisitor{}); err != nil {
			return nil, err
		}
		isVerified[bound.file] = true
	}
}

func (v *periodVerifier) selectCheckpoints() error {
	end, err := v.findVerifiedBound(true, v.endFile)
	if err != nil {
		return err
	} else if end == nil {
		return fmt.Errorf("no file has a checkpoint from %s or later, so the end of the period is not proven: "+
			"add the archive's later checkpoint files, or an export made with --prove-complete", v.computeRequiredEnd(v.epochs.Roster))
	}
	v.epochs = end.part.epochs
	start, err := v.findVerifiedBound(false, v.startFile)
	if err != nil {
		return err
	} else if start != nil && start.part.Roster.Epoch > end.part.Roster.Epoch {
		return fmt.Errorf("%s starts the period in epoch %d, but %s ends it in epoch %d",
			start.file.path, start.part.Roster.Epoch, end.file.path, end.part.Roster.Epoch)
	}
	if v.result.VerifiedPaths = []string{end.file.path}; start != nil {
		v.result.After, v.result.VerifiedPaths = &start.instant, append(v.result.VerifiedPaths, start.file.path)
	}
	v.result.DeliveredBy, v.result.ReleasedBy = end.instant, end.instant.Add(-end.part.Roster.Limits.BlockLifetime)
	v.chains, v.result.Rosters = newPeriodChains(start, end)
	return nil
}

// followChains reads the files that have bulletins of the period, and then the nearest others while an opening entry is missing.
func (v *periodVerifier) followChains() error {
	for _, file := range v.files {
		file.distance = math.MaxUint64
		for index := range file.parts {
			file.distance = min(file.distance, v.chains.computeDistance(&file.parts[index]))
			v.chains.addJunctions(&file.parts[index])
		}
	}
	files := slices.DeleteFunc(slices.Clone(v.files), func(file *periodFile) bool { return file.distance == math.MaxUint64 })
	slices.SortStableFunc(files, func(first, second *periodFile) int {
		return cmp.Or(cmp.Compare(first.distance, second.distance), cmp.Compare(first.parts[0].Roster.Epoch, second.parts[0].Roster.Epoch))
	})
	rosters := v.result.Rosters
	for index, file := range files {
		if file.distance > 0 && (v.chains.requireConnected(rosters) == nil || len(v.listMissing()) > 0) {
			break
		}
		for next := index; next >= 0; next = slices.IndexFunc(files[:index+1], (*periodFile).hasNextLink) {
			if err := v.followFile(files[next]); err != nil {
				return err
			}
		}
	}
	return cmp.Or(v.describeMissing(v.listMissing()), v.chains.requireConnected(rosters))
}

// hasNextLink reports whether other files have advanced a chain to a link of f since its last read.
func (f *periodFile) hasNextLink() bool {
	for chain, next := range f.nextLinks {
		if !chain.isComplete() && (next.heights.Contains(chain.reached.Height+1) || next.sequences.Contains(chain.getJunctionSequence())) {
			return true
		}
	}
	return false
}

func (v *periodVerifier) followFile(file *periodFile) error {
	nextLinks, lastEpoch := map[*periodChain]linkRanges{}, file.parts[len(file.parts)-1].Roster.Epoch
	isNeeded := false
	visit := exportVisitor{visitLink: func(roster *Roster, manifest *ExportManifest, link *Link) {
		if chains := v.chains[roster.digest]; chains != nil {
			chain := chains[link.Ready.Sender]
			if chain.addLink(link, manifest.Ranges[link.Ready.Sender], roster.Epoch < lastEpoch) {
				isNeeded, v.result.WithholdsBodies = true, v.result.WithholdsBodies || manifest.WithholdsBodies
			}
			if link.Ready.Height > chain.reached.Height+1 {
				next, batch := nextLinks[chain], link.GetBatch()
				next.heights.Include(link.Ready.Height)
				if batch != nil && batch.FirstSequence > max(chain.reached.LastSequence, chain.startSequence)+1 {
					next.sequences.Include(batch.FirstSequence)
				}
				nextLinks[chain] = next
			}
		}
	}}
	if v.Visit != nil {
		visit.visitBulletin = v.visitBulletin
	}
	err := v.verifyFile(file, visit)
	if isNeeded {
		v.result.VerifiedPaths = append(v.result.VerifiedPaths, file.path)
	}
	if file.nextLinks = nil; file.parts != nil {
		file.nextLinks = nextLinks
	}
	for _, part := range file.parts {
		if chains := v.chains[part.Roster.digest]; chains != nil {
			for _, sequences := range part.Held {
				sender, _ := part.Roster.FindMember(sequences.Sender)
				chains[sender].held = append(chains[sender].held, sequences)
			}
		}
	}
	return err
}

// visitBulletin passes on bulletin if a link of its segment has advanced the chain over it.
func (v *periodVerifier) visitBulletin(roster *Roster, bulletin *ExportedBulletin) error {
	chains := v.chains[roster.digest]
	if chains == nil {
		return nil
	}
	sender, _ := roster.FindMember(bulletin.Sender)
	if chain := chains[sender]; chain.visitedSequence < bulletin.Sequence && bulletin.Sequence <= chain.reached.LastSequence {
		chain.visitedSequence = bulletin.Sequence
		return v.Visit(roster, bulletin)
	}
	return nil
}

// describeMissing returns an error that names the first ranges of missing, or nil.
func (v *periodVerifier) describeMissing(missing []SenderRange) error {
	const maxNamedCount = 10
	if len(missing) == 0 {
		return nil
	}
	var names []string
	for _, sequences := range missing[:min(len(missing), maxNamedCount)] {
		names = append(names, fmt.Sprintf("%s of %s", sequences.SequenceRange, sequences.Sender))
	}
	if len(missing) > maxNamedCount {
		names = append(names, fmt.Sprintf("and %d more ranges", len(missing)-maxNamedCount))
	}
	message := "no valid file has " + strings.Join(names, ", ")
	if len(selectInGaps(missing, v.epochs.ListGaps())) > 0 {
		message += ". The period has a restore from backups, at which sequences were lost or never issued"
	} else if v.result.After == nil {
		message += ". No file has a checkpoint before the period, so it starts with the first bulletin"
	}
	return errors.New(message)
}

// listMissing returns the sequences of the period that no valid file has, except those that precede a membership.
func (v *periodVerifier) listMissing() []SenderRange {
	return subtractRanges(v.chains.listMissing(v.result.Rosters), v.listUnissued())
}

// listUnissued returns the gaps that precede a membership.
func (v *periodVerifier) listUnissued() []SenderRange {
	return convertGaps(slices.DeleteFunc(v.epochs.ListGaps(), func(gap Gap) bool { return !gap.PrecedesMembership }))
}
