package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// verifiedHeadsName is that of a file in a closed epoch's directory: a JSON array of the digests of the retained heads that
// the store's longer chains are known to contain. With it, a start needs no link that retention has moved or the disk has damaged.
const verifiedHeadsName = "verified-heads"

var (
	errForked     = fmt.Errorf("the closing contradicts it: %w", store.ErrDamaged)
	errUnverified = fmt.Errorf("it cannot be compared with the closing: %w", store.ErrDamaged)
)

// chainErrors maps a member to the reason, errForked or errUnverified, for which the store's chain may lack its retained head.
type chainErrors map[int]error

// verifyChains compares the chains that end at heads with the retained heads. It requires progressMutex.
func (p *Part) verifyChains(heads []evidence.Head) chainErrors {
	failures, path := chainErrors{}, filepath.Join(p.Directory, verifiedHeadsName)
	if p.verifiedHeads == nil {
		// Without a valid file, the links are read again.
		if text, err := textfile.Read(path); err != nil || json.Unmarshal(text, &p.verifiedHeads) != nil {
			p.verifiedHeads = []evidence.Digest{}
		}
	}
	knownCount := len(p.verifiedHeads)
	for member, end := range p.GetRetainedHeads() {
		head := heads[member]
		if head.Height < end.Height || head.Position == end || end.Height == 0 || slices.Contains(p.verifiedHeads, end.Digest) {
			continue
		}
		switch digest, err := p.readChainDigest(member, end.Height); {
		case head.Height == end.Height || err == nil && digest != end.Digest:
			failures[member] = errForked
		case err == nil:
			p.verifiedHeads = append(p.verifiedHeads, end.Digest)
		case errors.Is(err, store.ErrNotFetched) || errors.Is(err, store.ErrNotStored):
			// A start from a checkpoint has skipped the retained head, so the retained links come from the peers.
		default:
			failures[member] = fmt.Errorf("%w: %s", errUnverified, err.Error())
		}
	}
	if len(p.verifiedHeads) > knownCount {
		if text, err := json.Marshal(p.verifiedHeads); err == nil {
			_ = textfile.Store(path, text) // After a failure, the next start reads the links again.
		}
	}
	p.setChainErrors(failures)
	return failures
}

// readChainDigest returns the digest of the store's link of member at height, from the link above it or from itself.
func (p *Part) readChainDigest(member int, height uint64) (evidence.Digest, error) {
	reader := p.Store.NewLinkReader()
	if above, err := reader.ReadLink(context.Background(), member, height+1); err == nil {
		return above.Ready.Predecessor, nil
	}
	return reader.ReadDigest(context.Background(), member, height)
}

// setChainErrors logs the new ones of failures.
func (p *Part) setChainErrors(failures chainErrors) {
	isSame := func(a, b error) bool { return errors.Is(a, errForked) == errors.Is(b, errForked) }
	known := p.getChainErrors()
	if maps.EqualFunc(known, failures, isSame) {
		return
	}
	p.chainErrors.Store(&failures)
	p.revision.Add(1)
	for member, err := range failures {
		if previous, isKnown := known[member]; !isKnown || !isSame(previous, err) {
			p.logChainError(member, err)
		}
	}
}

func (p *Part) logChainError(member int, err error) {
	message := "cannot read the last link of a sender that a closing retains: reads of that epoch wait until it is readable or repaired"
	if errors.Is(err, errForked) {
		message = "a closing contradicts this node's chain of a sender: keep a copy of data_dir, and restart with an empty one"
	}
	if p.logger != nil {
		p.logger.Error(message, "epoch", p.File.Roster.Epoch, "sender", p.File.Roster.Members[member].Name, "error", err)
	}
}

func (p *Part) getChainErrors() chainErrors {
	if failures := p.chainErrors.Load(); failures != nil {
		return *failures
	}
	return nil
}

// checkChains returns the error of a read of p that selects sender, or all senders if that is nil.
// No read may serve or skip the records of a chain that is not known to be the group's.
func (p *Part) checkChains(sender *int) error {
	for _, failures := range []chainErrors{p.getChainErrors(), p.getUnprovenChains()} {
		for member, err := range failures {
			if sender == nil || *sender == p.senders[member] {
				return fmt.Errorf("this node's chain of %s in epoch %d: %w", p.File.Roster.Members[member].Name, p.File.Roster.Epoch, err)
			}
		}
	}
	return nil
}

// CheckChain is checkChains for a caller that reads the links of member from p.Store.
func (p *Part) CheckChain(member int) error { return p.checkChains(&p.senders[member]) }

// CompareHeads returns the store's heads, with zero for each chain that the closing decides,
// and the members whose chain it contradicts. A chain that ends below the closing's head is undecided.
func (p *Part) CompareHeads() (undecided []evidence.Head, forkedMembers []int) {
	undecided = slices.Clone(p.Store.GetHeads())
	if !p.IsClosed() {
		return undecided, nil
	}
	for member, end := range p.GetRetainedHeads() {
		if undecided[member].Height >= end.Height {
			undecided[member] = evidence.Head{}
		}
		if errors.Is(p.getChainErrors()[member], errForked) || errors.Is(p.getUnprovenChains()[member], errForked) {
			forkedMembers = append(forkedMembers, member)
		}
	}
	return undecided, forkedMembers
}
