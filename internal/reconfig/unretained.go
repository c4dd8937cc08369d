package reconfig

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// UnretainedDirectoryName is that of the directory, in the data directory, that receives those links. No node reads it.
const UnretainedDirectoryName = "unretained"

// Unretained is that directory of one node. A follower has no NodeKey.
type Unretained struct {
	DataDirectory string
	NodeKey       evidence.PrivateKey
}

// getPath has a part of the digest, since two rosters can have one epoch number.
func (u Unretained) getPath(roster *evidence.Roster) string {
	return filepath.Join(u.DataDirectory, UnretainedDirectoryName, fmt.Sprintf("epoch-%d-%.8s", roster.Epoch, roster.GetDigest().String()))
}

// errUnreadableLinks accompanies the exports of all other links.
var errUnreadableLinks = errors.New("the node lacks some of their links, or cannot read them")

// ExportTails writes exports of the bulletins that a recovery has given up, and that parts have.
func (u Unretained) ExportTails(parts []*history.Part, logger *slog.Logger) {
	adopted := parts[len(parts)-1].File
	for _, part := range parts {
		// An empty file records that the exports are complete, so that no later start reads their links again.
		markerPath := fmt.Sprintf("%s-floor-%d.complete", u.getPath(part.File.Roster), adopted.GetSequenceFloor())
		if _, err := os.Stat(markerPath); err == nil || part.File.GetSequenceFloor() == adopted.GetSequenceFloor() {
			continue
		}
		epoch := part.File.Roster.Epoch
		paths, err := u.ExportTail(part, part.GetRetainedHeads(), adopted.ListLosses(epoch)...)
		if err == nil && len(paths) > 0 {
			err = textfile.Store(markerPath, nil)
		}
		for _, path := range paths {
			logger.Warn("a recovery has given up bulletins that this node has: keep their export", "path", path)
		}
		if errors.Is(err, errUnreadableLinks) {
			logger.Warn("the exports lack bulletins that a recovery has given up: the next start tries again",
				"epoch", epoch, "error", err)
		} else if err != nil {
			logger.Error("cannot export the bulletins that a recovery has given up: the next start tries again",
				"epoch", epoch, "error", err)
		}
	}
}

// ExportTail exports each readable bulletin of part that is above retained, which is indexed by member, or in losses.
// An export has one range of each member, so there can be several. It returns their paths, and keeps a file that exists.
func (u Unretained) ExportTail(part *history.Part, retained []evidence.Position, losses ...evidence.Loss) (paths []string, err error) {
	runs, readError := findStoredRuns(part, listUnretainedRuns(part, retained, losses))
	layers := arrangeLayers(runs)
	for _, layer := range layers {
		manifest := evidence.ExportManifest{Exporter: evidence.NoExporter}
		for _, run := range layer {
			manifest.Ranges = append(manifest.Ranges, run.sequences)
		}
		// A later recovery can give up more links of the same epoch. The count identifies only the export of whole tails.
		path := fmt.Sprintf("%s-%d", u.getPath(part.File.Roster), manifest.CountBulletins())
		if len(layers) > 1 || len(losses) > 0 || readError != nil {
			path += fmt.Sprintf("-%.4x", sha256.Sum256(fmt.Append(nil, manifest.Ranges)))
		}
		if writeError := u.writeExport(path+".export", part, manifest, layer); writeError != nil {
			err = errors.Join(err, writeError)
		} else {
			paths = append(paths, path+".export")
		}
	}
	if errors.Is(readError, errUnreadableLinks) {
		unprovenPaths, writeError := u.writeUnprovenLinks(part, listUnretainedRuns(part, retained, losses))
		paths, err = append(paths, unprovenPaths...), errors.Join(err, writeError)
	}
	return paths, cmp.Or(err, readError)
}

// writeExport does nothing if path exists. The export is unsigned unless NodeKey is in the roster of part: its links prove themselves.
func (u Unretained) writeExport(path string, part *history.Part, manifest evidence.ExportManifest, layer []linkRun) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var signer evidence.Signer
	for index, member := range part.File.Roster.Members {
		if u.NodeKey != nil && member.NodeKey == u.NodeKey.GetPublicKey() {
			manifest.Exporter, signer = index, u.NodeKey
		}
	}
	var manifests []evidence.ExportManifest
	for _, file := range part.File.ListEpochs() {
		manifests = append(manifests, evidence.ExportManifest{Ranges: make([]evidence.SequenceRange, file.Roster.GetMemberCount())})
	}
	manifests[len(manifests)-1] = manifest
	return textfile.StoreFrom(path, func(output io.Writer) error {
		return part.File.WriteExport(output, manifests, signer, func(index int, write func(evidence.Delivery) error) error {
			if index < len(manifests)-1 {
				return nil
			}
			return copyLinks(part, layer, write)
		})
	})
}
