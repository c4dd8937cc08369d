package reconfig

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/wire"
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

// ExportTails writes an export of the bulletins that a recovery has given up, and that parts have.
func (u Unretained) ExportTails(parts []*history.Part, logger *slog.Logger) {
	for _, part := range parts {
		if part.File.GetSequenceFloor() == parts[len(parts)-1].File.GetSequenceFloor() {
			return
		}
		if path, err := u.ExportTail(part, part.GetRetainedHeads()); err != nil {
			logger.Error("cannot export the bulletins that a recovery has given up: the next start tries again", "error", err)
		} else if path != "" {
			logger.Warn("a recovery has given up bulletins that this node has: keep their export", "path", path)
		}
	}
}

// ExportTail writes an export of the bulletins of part above retained, which is indexed by member.
// It returns the path, or "" if there are none or the file exists.
func (u Unretained) ExportTail(part *history.Part, retained []evidence.Position) (string, error) {
	roster, heights := part.File.Roster, make([]uint64, len(retained))
	for member, head := range part.Store.GetHeads() {
		heights[member] = max(retained[member].Height, part.Store.GetSkippedHeight(member))
		if head.Height <= heights[member] || head.LastSequence <= retained[member].LastSequence {
			heights[member] = wire.SkipSender
		}
	}
	if slices.Min(heights) == wire.SkipSender {
		return "", nil
	}
	ranges, err := listRangesAbove(part, heights)
	if err != nil {
		return "", err
	}
	var manifests []evidence.ExportManifest
	for _, file := range part.File.ListEpochs() {
		manifests = append(manifests, evidence.ExportManifest{Ranges: make([]evidence.SequenceRange, file.Roster.GetMemberCount())})
	}
	last := &manifests[len(manifests)-1]
	var signer evidence.Signer
	if last.Ranges, last.Exporter = ranges, evidence.NoExporter; u.NodeKey != nil {
		signer = u.NodeKey
		key := u.NodeKey.GetPublicKey()
		last.Exporter = slices.IndexFunc(roster.Members, func(member evidence.Member) bool { return member.NodeKey == key })
	}
	// A later recovery can give up more links of the same epoch.
	path := fmt.Sprintf("%s-%d.export", u.getPath(roster), last.CountBulletins())
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return "", err
	} else if last.Exporter < 0 {
		return "", fmt.Errorf("the node key is not in the roster of epoch %d, so it cannot sign its export", roster.Epoch)
	}
	return path, textfile.StoreFrom(path, func(output io.Writer) error {
		return part.File.WriteExport(output, manifests, signer, func(index int, write func(evidence.Delivery) error) error {
			if index < len(manifests)-1 {
				return nil
			}
			return copyLinks(part, heights, write)
		})
	})
}

// listRangesAbove returns the sequences of the links above heights.
func listRangesAbove(part *history.Part, heights []uint64) ([]evidence.SequenceRange, error) {
	ranges := make([]evidence.SequenceRange, len(heights))
	for member, head := range part.Store.GetHeads() {
		selected := slices.Repeat([]uint64{wire.SkipSender}, len(heights))
		selected[member] = heights[member]
		links, err := part.Store.ReadDeliveries(selected, 1)
		if err != nil {
			return nil, err
		} else if len(links) == 0 {
			continue
		}
		first := links[0].GetHead().LastSequence + 1
		if batch := links[0].GetBatch(); batch != nil {
			first = batch.FirstSequence
		}
		if first <= head.LastSequence {
			ranges[member] = evidence.SequenceRange{First: first, Last: head.LastSequence}
		}
	}
	return ranges, nil
}

// copyLinks passes the links above heights to write. It changes heights.
func copyLinks(part *history.Part, heights []uint64, write func(evidence.Delivery) error) error {
	for {
		links, err := part.Store.ReadDeliveries(heights, wire.MaxSupplyBytes)
		if err != nil || len(links) == 0 {
			return err
		}
		for _, link := range links {
			heights[link.Ready.Sender] = link.Ready.Height
			if err := write(link); err != nil {
				return err
			}
		}
	}
}
