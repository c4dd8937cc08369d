package conflict

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// fileName is that of a file in an epoch's directory: a JSON array of the member indexes that have a confirmed conflict.
const fileName = "conflicts"

// Epoch is the conflicts of one part. Its senders are members of that part's epoch, and its peers of the current one.
// Only ListConfirmed and JudgeOlderHeads are safe for concurrent use.
type Epoch struct {
	Part    *history.Part
	tracker *tracker
	// confirmed is never nil, and stored has the senders of the file.
	confirmed atomic.Pointer[[]int]
	stored    []int
	// olderHeights is that of Chains at the last BuildQuery.
	olderHeights map[int]uint64
	// contradicted is the result of the last UpdateConflicts, and refused that of JudgeOlderHeads. Neither is nil.
	contradicted atomic.Pointer[[]Conflict]
	refused      atomic.Pointer[[]int]
}

// OpenEpoch continues the confirmed conflicts of previous, or of the file if previous is nil. Each peer
// of the member self of current claims them until its next reply.
func OpenEpoch(part *history.Part, previous *Epoch, current *evidence.Roster, self int) *Epoch {
	e := &Epoch{Part: part, tracker: newTracker(current)}
	e.stored = e.readConfirmed()
	senders := e.stored
	if previous != nil {
		senders = previous.ListConfirmed()
	}
	for _, sender := range senders {
		for peer := range current.Members {
			if peer != self {
				e.tracker.addContradiction(sender, peer)
			}
		}
	}
	e.confirmed.Store(&senders)
	e.contradicted.Store(new([]Conflict))
	e.refused.Store(new([]int))
	return e
}

func (e *Epoch) getPath() string { return filepath.Join(e.Part.Directory, fileName) }

// readConfirmed returns all members if the file is unreadable or invalid. The peers' replies then end the false conflicts.
func (e *Epoch) readConfirmed() (senders []int) {
	text, err := textfile.Read(e.getPath())
	memberCount := e.Part.File.Roster.GetMemberCount()
	isUnknown := func(sender int) bool { return sender < 0 || sender >= memberCount }
	if errors.Is(err, fs.ErrNotExist) || err == nil && json.Unmarshal(text, &senders) == nil && !slices.ContainsFunc(senders, isUnknown) {
		return senders
	}
	senders = nil
	for member := range memberCount {
		senders = append(senders, member)
	}
	return senders
}

// ListConfirmed returns the senders with a confirmed conflict at the last UpdateConflicts. The result is immutable.
func (e *Epoch) ListConfirmed() []int { return *e.confirmed.Load() }

// StoreConfirmed writes the file if it is outdated. After a failed write, its next call tries again.
func (e *Epoch) StoreConfirmed() {
	if senders := e.ListConfirmed(); !slices.Equal(senders, e.stored) {
		if text, err := json.Marshal(senders); err == nil && textfile.Store(e.getPath(), text) == nil {
			e.stored = senders
		}
	}
}

// BuildQuery returns the claims for peer, among the heads that no closing decides and the ends of partly fetched history.
func (e *Epoch) BuildQuery(peer int) []Claim {
	heads, _ := e.Part.CompareHeads()
	var tips []Claim
	for sender, head := range heads {
		if head.Height > 0 {
			tips = append(tips, Claim{Sender: sender, Height: head.Height, Digest: head.Digest})
		}
	}
	e.olderHeights = map[int]uint64{}
	for sender, head := range e.Part.Store.ListOlderHeads() {
		if head.Height > 0 && !e.Part.Store.HasProvenOlderChain(sender) {
			e.olderHeights[sender] = head.Height
			tips = append(tips, Claim{Sender: sender, Height: head.Height, Digest: head.Digest})
		}
	}
	slices.SortFunc(tips, compareClaims)
	return e.tracker.buildQuery(peer, tips)
}

// RecordReply returns the claims of peer that contradict the part for the first time. It reads as ReadChains does.
func (e *Epoch) RecordReply(ctx context.Context, peer int, reply []Claim) []Claim {
	chains := ReadChains(ctx, e.Part)
	chains.olderHeights = e.olderHeights
	return e.tracker.recordReply(peer, reply, chains)
}

// ListClaimedConflicts returns those of the peers' last replies.
func (e *Epoch) ListClaimedConflicts() []Conflict { return e.tracker.listConflicts() }

// ListUncomparedPeers returns those with whose last reply an unreadable link has prevented the comparison of a head.
func (e *Epoch) ListUncomparedPeers() []int { return slices.Collect(maps.Keys(e.tracker.uncompared)) }

// CountUnverifiedPeers returns the number of peers that have a head at a link which this member cannot read.
func (e *Epoch) CountUnverifiedPeers() (peerCount int) {
	for _, hasLowerHead := range e.tracker.uncompared {
		if hasLowerHead {
			peerCount++
		}
	}
	return peerCount
}

// JudgeOlderHeads passes judge the contradicted ends of partly fetched history, by sender. Its result is true for a sender that the
// node must refuse, and false for one whose end is proven. A sender that it omits keeps its state.
func (e *Epoch) JudgeOlderHeads(judge func(heads map[int]evidence.Head) map[int]bool) {
	heads, contradicted := e.Part.Store.ListOlderHeads(), map[int]evidence.Head{}
	for _, each := range *e.contradicted.Load() {
		if heads != nil && heads[each.Sender].Height > 0 && !e.Part.Store.HasProvenOlderChain(each.Sender) {
			contradicted[each.Sender] = heads[each.Sender]
		}
	}
	var refused []int
	verdicts := judge(contradicted)
	for _, sender := range slices.Sorted(maps.Keys(contradicted)) {
		if isRefused, isJudged := verdicts[sender]; isRefused || !isJudged && slices.Contains(*e.refused.Load(), sender) {
			refused = append(refused, sender)
		}
	}
	e.refused.Store(&refused)
}

// UpdateConflicts returns those that the peers claim, and those that the closing or JudgeOlderHeads proves.
func (e *Epoch) UpdateConflicts() []Conflict {
	conflicts := e.tracker.listConflicts()
	for _, sender := range *e.refused.Load() {
		if index := slices.IndexFunc(conflicts, func(each Conflict) bool { return each.Sender == sender }); index >= 0 {
			conflicts[index].IsConfirmed = true
		} else {
			conflicts = append(conflicts, Conflict{Sender: sender, IsConfirmed: true})
		}
	}
	_, forkedMembers := e.Part.CompareHeads()
	for _, member := range forkedMembers {
		conflicts = append(conflicts, Conflict{Sender: member, IsConfirmed: true})
	}
	var confirmed []int
	for _, each := range conflicts {
		if each.IsConfirmed {
			confirmed = append(confirmed, each.Sender)
		}
	}
	e.confirmed.Store(&confirmed)
	e.contradicted.Store(&conflicts)
	return conflicts
}

// ReadChains reads in time slices of the task of ctx. Once ctx has ended, any link can seem unreadable.
func ReadChains(ctx context.Context, part *history.Part) Chains {
	roster, reader, chains := part.File.Roster, part.Store.NewLinkReader(), Chains{Heads: part.Store.GetHeads()}
	chains.ReadDigest = func(sender int, height uint64) (evidence.Digest, bool) {
		digest, err := reader.ReadDigest(ctx, sender, height)
		return digest, err == nil
	}
	chains.ReadHeadTimes = func(sender int) (evidence.Interval, bool) {
		link, err := reader.ReadLink(ctx, sender, chains.Heads[sender].Height)
		if err != nil {
			return evidence.Interval{}, false
		}
		times := evidence.Interval{Earliest: link.Stamp.Earliest, Latest: math.MaxInt64}
		if stamp, isCertified := chain.ComputeCertificateStamp(roster, link); isCertified {
			times.Latest = stamp.Latest
		}
		return times, true
	}
	return chains
}
