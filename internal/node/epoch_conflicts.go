package node

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/conflict"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// conflictsName is that of a file in an epoch's directory: a JSON array of the member indexes that have a confirmed conflict.
const conflictsName = "conflicts"

// epochConflicts is the conflicts of one epoch. Its senders are members of that epoch, and its peers of the node's.
// All but older and its atomic fields belong to conflictFinder.runQueries.
type epochConflicts struct {
	part    *history.Part
	tracker *conflict.Tracker
	// isAsked is indexed by peer.
	isAsked []atomic.Bool
	// confirmed has the senders with a confirmed conflict. It is immutable, and never nil.
	confirmed atomic.Pointer[[]int]
	// stored has the senders of the file.
	stored []int
	// hasListedOlderHeads is true once buildQuery has found the older store open.
	hasListedOlderHeads bool
	older               olderSearches
}

// openEpochConflicts continues previous, or the file if previous is nil.
func openEpochConflicts(node *Node, part *history.Part, previous *epochConflicts) *epochConflicts {
	opened := &epochConflicts{
		part: part, tracker: conflict.NewTracker(node.roster), isAsked: make([]atomic.Bool, node.roster.GetMemberCount()),
	}
	opened.older.searches = map[int]*conflict.AncestorSearch{}
	opened.older.contradicted.Store(new([]int))
	opened.older.disproven.Store(new([]int))
	opened.stored = opened.readConfirmed()
	senders := opened.stored
	if previous != nil {
		senders = *previous.confirmed.Load()
	}
	peers := slices.DeleteFunc(listMemberIndexes(node.roster), func(peer int) bool { return peer == node.self })
	for _, sender := range senders {
		opened.tracker.AssumeConflict(sender, peers)
	}
	return opened
}

func listMemberIndexes(roster *evidence.Roster) (members []int) {
	for member := range roster.Members {
		members = append(members, member)
	}
	return members
}

func (e *epochConflicts) getPath() string { return filepath.Join(e.part.Directory, conflictsName) }

// readConfirmed returns all members if the file is unreadable or invalid. The peers' replies then end the false conflicts.
func (e *epochConflicts) readConfirmed() (senders []int) {
	text, err := textfile.Read(e.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	members := listMemberIndexes(e.part.File.Roster)
	isUnknown := func(sender int) bool { return sender < 0 || sender >= len(members) }
	if err != nil || json.Unmarshal(text, &senders) != nil || slices.ContainsFunc(senders, isUnknown) {
		return members
	}
	return senders
}

// storeConfirmed writes the file if it is outdated. After a failed write, its next call tries again.
func (e *epochConflicts) storeConfirmed() {
	if senders := *e.confirmed.Load(); !slices.Equal(senders, e.stored) {
		if text, err := json.Marshal(senders); err == nil && textfile.Store(e.getPath(), text) == nil {
			e.stored = senders
		}
	}
}

// compareHeads is that of the part. It returns nothing for an epoch that has all chains of its closing.
func (e *epochConflicts) compareHeads() (undecided []evidence.Head, forkedMembers []int) {
	if !e.part.NeedsLinks() {
		return nil, nil
	}
	return e.part.CompareHeads()
}

// buildQuery returns the claims for peer. For this node's own index, those suit any peer.
func (e *epochConflicts) buildQuery(peer int) []conflict.Claim {
	heads, _ := e.compareHeads()
	olderHeads := e.part.Store.ListOlderHeads()
	if olderHeads != nil && !e.hasListedOlderHeads {
		// The fetch that would meet another branch may not continue in this process.
		e.hasListedOlderHeads = true
		for sender, skippedHeight := range e.part.Store.ListSkippedHeights() {
			if height := olderHeads[sender].Height; height > 0 && height < skippedHeight {
				e.tracker.RequireAgreement(sender)
			}
		}
	}
	// Each older head costs every peer a read. A confirmed conflict may concern one, and would end without it.
	if !e.part.Store.HasSeenOtherBranch() && len(*e.confirmed.Load()) == 0 {
		olderHeads = e.tracker.SelectOlderHeads(peer, olderHeads)
	}
	return conflict.AddOlderHeads(e.tracker.BuildQuery(heads), olderHeads)
}

// updateConflicts sets confirmed, and returns all conflicts. The closing overrules the peers about each chain that it has decided.
func (e *epochConflicts) updateConflicts() []conflict.Conflict {
	heads, forkedMembers := e.compareHeads()
	for sender, older := range e.part.Store.ListOlderHeads() {
		if heads == nil {
			heads = make([]evidence.Head, e.part.File.Roster.GetMemberCount())
		}
		heads[sender] = cmp.Or(heads[sender], older) // A closing does not decide the skipped links.
	}
	e.tracker.RemoveSettled(heads)
	conflicts := e.tracker.ListConflicts()
	var contradicted []int
	for _, each := range conflicts {
		if e.tracker.IsOlderHeadContradicted(each.Sender) {
			contradicted = append(contradicted, each.Sender)
		}
	}
	e.older.contradicted.Store(&contradicted)
	for _, member := range *e.older.disproven.Load() {
		if index := slices.IndexFunc(conflicts, func(each conflict.Conflict) bool { return each.Sender == member }); index >= 0 {
			conflicts[index].IsConfirmed = true
		} else {
			conflicts = append(conflicts, conflict.Conflict{Sender: member, IsConfirmed: true})
		}
	}
	for _, member := range forkedMembers {
		conflicts = append(conflicts, conflict.Conflict{Sender: member, IsConfirmed: true})
	}
	var confirmed []int
	for _, each := range conflicts {
		if each.IsConfirmed {
			confirmed = append(confirmed, each.Sender)
		}
	}
	e.confirmed.Store(&confirmed)
	return conflicts
}

// getChains reads in time slices of the task of ctx. Once ctx has ended, any link can seem unreadable.
func getChains(ctx context.Context, part *history.Part) conflict.Chains {
	reader, chains := part.Store.NewLinkReader(), conflict.Chains{Heads: part.Store.GetHeads()}
	chains.SkippedHeights = part.Store.ListSkippedHeights()
	chains.ReadDigest = func(sender int, height uint64) (evidence.Digest, bool) {
		digest, err := reader.ReadDigest(ctx, sender, height)
		return digest, err == nil
	}
	olderHeads := part.Store.ListOlderHeads()
	chains.ReadUnprovenHeight = func(sender int) uint64 {
		if olderHeads == nil {
			return 0
		}
		older := olderHeads[sender]
		if older.Height > 0 && older.Height == chains.SkippedHeights[sender] {
			if successor, err := reader.ReadLink(ctx, sender, older.Height+1); err == nil && successor.Extends(older) {
				return 0
			}
		}
		return older.Height
	}
	chains.ReadHeadTimes = func(sender int) (evidence.Interval, bool) {
		link, err := reader.ReadLink(ctx, sender, chains.Heads[sender].Height)
		if err != nil {
			return evidence.Interval{}, false
		}
		stamp, isCertified := computeCertificateStamp(part.File.Roster, link)
		if !isCertified {
			stamp.Latest = math.MaxInt64
		}
		return evidence.Interval{Earliest: link.Stamp.Earliest, Latest: stamp.Latest}, true
	}
	return chains
}
