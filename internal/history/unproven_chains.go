package history

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// Once retired keys can sign the links of an epoch, a node proves each link that it fetches. Those that an earlier release has
// fetched after the closing rest on certificates alone. No read returns them until the last one of their chain is proven.

// unprovenChainsName is that of a file in a closed epoch's directory: a JSON array of the member indexes whose stored links may be
// unproven. Without a valid file, those of all members may be.
const unprovenChainsName = "unproven-chains"

var errUnproven = nodeerror.NewCaused(store.ErrDamaged, "retired keys can have signed it, and no peer has proven it yet")

// FindDigestsFunc returns the digest at each of heights that it can prove. Both maps are keyed by member.
type FindDigestsFunc func(heights map[int]uint64) map[int]evidence.Digest

// trustStoredChains precedes the opening of the next epoch's store. If the node has not known the closing, it has delivered all
// links of p while that was its current epoch, and must serve them without a peer. A store that has lost its files is not new.
func (p *Part) trustStoredChains(next store.Options) {
	_, directoryError := cmp.Or(next.FS, disk.OS).Stat(next.Directory)
	_, listError := os.Stat(filepath.Join(p.Directory, unprovenChainsName))
	if !errors.Is(directoryError, fs.ErrNotExist) || !errors.Is(listError, fs.ErrNotExist) {
		return
	}
	p.unprovenChains.Store(&chainErrors{})
	p.storeUnprovenChains()
}

// RequireChainProofs refuses the reads of each stored chain of a closed part that ends below its retained head, until
// ProveChains has proven it. The caller proves every link that it adds to the part afterwards.
func (p *Part) RequireChainProofs() {
	p.progressMutex.Lock()
	defer p.progressMutex.Unlock()
	if p.unprovenChains.Load() != nil {
		return
	}
	var members []int
	text, err := textfile.Read(filepath.Join(p.Directory, unprovenChainsName))
	isListed := err == nil && json.Unmarshal(text, &members) == nil
	p.unprovenChainsText = text
	unproven := chainErrors{}
	for member := range p.File.Roster.Members {
		if !isListed || slices.Contains(members, member) {
			unproven[member] = errUnproven
		}
	}
	p.setUnprovenChains(unproven)
}

// ProveChains compares the ends of the chains that RequireChainProofs has refused with the results of findDigests.
// Calls must not overlap.
func (p *Part) ProveChains(findDigests FindDigestsFunc) {
	if p.unprovenChains.Load() == nil {
		return
	}
	defer p.storeUnprovenChains()
	remaining, refuted := map[int][]evidence.Position{}, map[int]bool{}
	for member, err := range p.getUnprovenChains() {
		if !errors.Is(err, errForked) {
			remaining[member] = p.listUnprovenEnds(member)
		}
	}
	if len(remaining) == 0 {
		return
	}
	const maxEndCount = 2
	for range maxEndCount {
		heights := map[int]uint64{}
		for member, ends := range remaining {
			if len(ends) > 0 {
				heights[member] = ends[0].Height
			}
		}
		for member, digest := range findDigests(heights) {
			refuted[member] = refuted[member] || digest != remaining[member][0].Digest
			remaining[member] = remaining[member][1:]
		}
	}
	p.progressMutex.Lock()
	defer p.progressMutex.Unlock()
	unproven := maps.Clone(p.getUnprovenChains())
	for member, ends := range remaining {
		if refuted[member] {
			unproven[member] = errForked
			p.logChainError(member, errForked)
		} else if len(ends) == 0 {
			delete(unproven, member)
		}
	}
	p.setUnprovenChains(unproven)
}

// listUnprovenEnds returns the last link of member's chain and that of its fetched skipped links, unless a later link proves them.
func (p *Part) listUnprovenEnds(member int) (ends []evidence.Position) {
	if head := p.Store.GetHead(member); head.Height > 0 && head.Height < p.GetRetainedHeads()[member].Height {
		ends = append(ends, head.Position)
	}
	if heads := p.Store.ListOlderHeads(); heads != nil && heads[member].Height > 0 && !p.Store.HasProvenOlderChain(member) {
		ends = append(ends, heads[member].Position)
	}
	return ends
}

// setUnprovenChains omits the members without unproven ends, and does not change unproven. It requires progressMutex.
func (p *Part) setUnprovenChains(unproven chainErrors) {
	unproven = maps.Clone(unproven)
	maps.DeleteFunc(unproven, func(member int, _ error) bool { return len(p.listUnprovenEnds(member)) == 0 })
	if known := p.unprovenChains.Swap(&unproven); known == nil || !maps.Equal(*known, unproven) {
		p.revision.Add(1)
	}
}

// storeUnprovenChains writes the file if it is outdated. It then lists too many members, which a start proves again.
func (p *Part) storeUnprovenChains() {
	p.progressMutex.Lock() // The stopping node can prove chains while AddEpochs runs.
	defer p.progressMutex.Unlock()
	text, _ := json.Marshal(slices.Sorted(maps.Keys(p.getUnprovenChains()))) // A list of integers has an encoding.
	if !bytes.Equal(text, p.unprovenChainsText) && p.Store.CheckDirectory() == nil &&
		textfile.Store(filepath.Join(p.Directory, unprovenChainsName), text) == nil {
		p.unprovenChainsText = text
	}
}

func (p *Part) getUnprovenChains() chainErrors {
	if unproven := p.unprovenChains.Load(); unproven != nil {
		return *unproven
	}
	return nil
}
