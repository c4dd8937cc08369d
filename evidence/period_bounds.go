package evidence

import (
	"cmp"
	"slices"
)

// An export has only the opening entries that its own checkpoints need. So a nearer checkpoint of another file can name one that
// no file connects, although the export proves the period between its own.

// selectBoundFiles sets v.startFile and v.endFile to the first pair whose checkpoints the files connect, if the nearest ones have
// an alternative. It tries each pair without v.Visit. It leaves an error to the verification that follows, which meets it again.
func (v *periodVerifier) selectBoundFiles() {
	startFiles, endFiles := v.listBoundFiles(false), v.listBoundFiles(true)
	if len(startFiles)*len(endFiles) == 1 {
		return
	}
	for _, startFile := range startFiles {
		for _, endFile := range endFiles {
			trial := &periodVerifier{PeriodRequest: v.PeriodRequest, epochs: v.epochs, files: v.files}
			trial.startFile, trial.endFile, trial.Visit = startFile, endFile, nil
			err := trial.verifyChains()
			if v.invalid = trial.invalid; len(v.invalid) > 0 {
				return
			} else if err == nil {
				v.startFile, v.endFile = startFile, endFile
				return
			} else if len(trial.listMissing()) > 0 {
				break // A later end needs those sequences too.
			}
		}
	}
}

// listBoundFiles returns nil, which stands for the nearest start or end of the period. Then it returns one export for each other
// instant at which an export that spans that checkpoint starts or ends, nearest first.
func (v *periodVerifier) listBoundFiles(isEnd bool) []*periodFile {
	files, nearest := []*periodFile{nil}, v.findNearestBound(isEnd, nil)
	if nearest == nil {
		return files
	}
	var bounds []*periodBound
	for _, file := range v.files {
		bound := v.findNearestBound(isEnd, file)
		if bound == nil && !isEnd { // The period then starts with the first bulletin.
			bound = &periodBound{file: file}
		}
		if bound != nil && bound.instant != nearest.instant && file.spansCheckpoint(nearest.checkpoint) {
			bounds = append(bounds, bound)
		}
	}
	if slices.SortFunc(bounds, func(first, second *periodBound) int { return cmp.Compare(first.instant, second.instant) }); !isEnd {
		slices.Reverse(bounds)
	}
	for _, bound := range slices.CompactFunc(bounds, func(first, second *periodBound) bool { return first.instant == second.instant }) {
		files = append(files, bound.file)
	}
	return files
}

// spansCheckpoint reports whether f is no archive file, and checkpoint lies between those checkpoints that f has.
func (f *periodFile) spansCheckpoint(checkpoint *Checkpoint) bool {
	var own []*Checkpoint
	for index := range f.parts {
		own = append(own, f.parts[index].Manifest.Period.listCheckpoints()...)
	}
	count := len(own)
	return !f.parts[0].Manifest.IsArchive && (count < 1 || checkpoint.Earliest <= own[count-1].Earliest) &&
		(count < 2 || own[count-2].Earliest <= checkpoint.Earliest)
}
