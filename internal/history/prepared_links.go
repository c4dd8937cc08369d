package history

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// PreparedLinksName is that of an epoch's directory with the undelivered links of the closings that the member has prepared.
	// Its files are numbered, and have the encoding of evidence.AppendDeliveries. No link is in an earlier file than its ancestors.
	PreparedLinksName = "prepared-links"
	// inheritedLocksName is that of such a file of the third release, in the directory of epoch 1.
	inheritedLocksName = "inherited-locks"
	// preparedFileSize is the size from which such a file ends with the links of its last sender.
	preparedFileSize = 8 << 20
)

// listPreparedFiles returns their paths, oldest first. The first may not exist.
func (p *Part) listPreparedFiles() ([]string, error) {
	paths := []string{filepath.Join(p.Directory, inheritedLocksName)}
	entries, err := os.ReadDir(filepath.Join(p.Directory, PreparedLinksName))
	for _, entry := range entries {
		if isTemporary := strings.HasPrefix(entry.Name(), "."); !isTemporary {
			paths = append(paths, filepath.Join(p.Directory, PreparedLinksName, entry.Name()))
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return paths, err
}

// StorePreparedLinks keeps links, ancestors first, until p is closed and has the closing's links. Calls must not overlap.
func (p *Part) StorePreparedLinks(links []evidence.Delivery) error {
	var start int
	var size int64
	for index, link := range links {
		size += chain.EstimateSize(link)
		if end := index + 1; end == len(links) || size >= preparedFileSize && links[end].Ready.Sender != link.Ready.Sender {
			if err := p.storePreparedFile(links[start:end]); err != nil {
				return err
			}
			start, size = end, 0
		}
	}
	return nil
}

func (p *Part) storePreparedFile(links []evidence.Delivery) error {
	links, err := p.Store.GetOffloadPool().LoadLinks(links)
	if err != nil {
		return err
	}
	paths, err := p.listPreparedFiles()
	if err != nil {
		return err
	}
	path := filepath.Join(p.Directory, PreparedLinksName, fmt.Sprintf("%010d", len(paths)))
	return textfile.Store(path, evidence.AppendDeliveries(nil, links))
}

// collectClosingLinks returns the ancestors of the retained heads among stored and the prepared links, keyed by digest.
// It holds one file at a time, and skips a damaged one, since other members have prepared the same links.
func (p *Part) collectClosingLinks(stored []evidence.Delivery) (map[evidence.Digest]evidence.Delivery, error) {
	found, wanted := map[evidence.Digest]evidence.Delivery{}, map[evidence.Digest]bool{}
	for _, end := range p.GetRetainedHeads() {
		wanted[end.Digest] = true
	}
	collect := func(links []evidence.Delivery) {
		for _, link := range slices.Backward(links) {
			if wanted[link.Ready.Digest] && found[link.Ready.Digest].Certificate == nil {
				found[link.Ready.Digest], wanted[link.Ready.Predecessor] = link, true
			}
		}
	}
	collect(stored)
	paths, err := p.listPreparedFiles()
	if err != nil {
		return nil, err
	}
	for _, path := range slices.Backward(paths) {
		links, err := readPreparedLinks(p.File.Roster, path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && p.logger != nil {
			p.logger.Error("cannot read the links of a prepared closing: the node fetches them from its peers", "path", path, "error", err)
		}
		p.Store.WaitForScratchWrites()
		collect(p.Store.GetOffloadPool().OffloadLinks(links))
	}
	collect(stored)
	return found, nil
}

// readPreparedLinks verifies the payloads and the certificates. The closing's digests cover the rest.
func readPreparedLinks(roster *evidence.Roster, path string) ([]evidence.Delivery, error) {
	data, err := os.ReadFile(path)
	if len(data) == 0 {
		return nil, err
	}
	reader := codec.NewReader(data)
	links := roster.ReadLocks(reader, len(data))
	if err := errors.Join(err, reader.Finish()); err != nil {
		return nil, err
	}
	if err := wire.NewVerifier(roster).Prepare(&wire.Supply{Locks: links}).Run(); err != nil {
		return nil, err
	}
	return removeEchoCertificates(roster, links), nil
}

// removeEchoCertificates changes and returns links. A link off the closing's chain can have one, and no store delivers with one.
func removeEchoCertificates(roster *evidence.Roster, links []evidence.Delivery) []evidence.Delivery {
	for index, link := range links {
		if roster.IsTwoPhase() && !roster.IsConfirmed(link) {
			links[index].Certificate = nil
		}
	}
	return links
}

// RemovePreparedLinks requires that p is closed, and that its store has all retained links.
func (p *Part) RemovePreparedLinks() error {
	err := os.RemoveAll(filepath.Join(p.Directory, inheritedLocksName))
	return errors.Join(err, os.RemoveAll(filepath.Join(p.Directory, PreparedLinksName)))
}
