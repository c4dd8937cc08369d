package repair

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

func asksForLinks(heights []uint64) bool { return slices.Min(heights) != store.SkipSender }

func (e *epoch) newEmptyFetch() []uint64 {
	return slices.Repeat([]uint64{store.SkipSender}, e.File.Roster.GetMemberCount())
}

// repairDamage fetches one hole of each sender. After a failure, it searches archive_dir,
// and fetches only from the lowest links that a peer offers.
func (l *Loop) repairDamage(ctx context.Context, e *epoch) (hasAdvanced bool, err error) {
	var fileError error
	if e.needsSurvey || len(e.Store.ListDamage()) == 0 { // Without damage, the call only clears its last error.
		_, fileError = e.Store.RepairFromFiles(ctx)
	}
	holes, bySender := e.Store.ListDamage(), map[int][]store.Hole{}
	if len(holes) == 0 {
		return false, nil
	}
	for _, hole := range holes {
		bySender[hole.Sender] = append(bySender[hole.Sender], hole)
	}
	heights, lastHeights := e.newEmptyFetch(), map[int]uint64{}
	for sender, candidates := range bySender {
		selected := candidates[e.failureCount%len(candidates)]
		heights[sender], lastHeights[sender] = selected.FirstHeight-1, selected.LastHeight
	}
	if e.needsSurvey {
		offers := l.surveyPeers(ctx, e, heights, l.listReachablePeers())
		for sender, lastHeight := range lastHeights {
			if lowest := offers.lowestHeights[sender]; lowest <= lastHeight {
				heights[sender] = max(heights[sender], lowest-1)
			} else if !offers.isUnknown[sender] {
				heights[sender] = store.SkipSender
			}
		}
	}
	var links []evidence.Delivery
	if err = new(store.UnsuppliedError); asksForLinks(heights) {
		links, err = e.fetch(ctx, heights)
	}
	if err == nil {
		err = e.Store.Repair(links)
	}
	if e.needsSurvey = slices.Equal(holes, e.Store.ListDamage()); e.needsSurvey {
		e.failureCount++
	}
	hasAdvanced = !e.needsSurvey
	return hasAdvanced, errors.Join(err, fileError)
}

func (l *Loop) listReachablePeers() (peers []int) {
	for peer := range l.epochs[len(l.epochs)-1].File.Roster.Members {
		if l.IsReachable(peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

func (l *Loop) newAdoption(e *epoch) store.Adoption {
	adoption := l.NewAdoption(e.Part)
	adoption.PrecedesRecovery = l.isAdoptionRequested.Load()
	adoption.WaitsForAccess = adoption.WaitsForAccess || adoption.PrecedesRecovery
	if adoption.Fetch = e.fetch; e.IsClosed() {
		adoption.Ends = e.GetRetainedHeads()
	}
	return adoption
}

// adoptRemainingFiles serves RequestAdoption. It waits neither for a live node, nor for the links at which a closed epoch would start.
func (l *Loop) adoptRemainingFiles(ctx context.Context, e *epoch) (hasAdvanced bool, err error) {
	if !l.isAdoptionRequested.Load() || !l.HasEngine() {
		return false, nil
	}
	hasAdvanced, err = e.Store.AdoptOlderFiles(ctx, l.newAdoption(e))
	if !hasAdvanced && err == nil && e != l.epochs[len(l.epochs)-1] && e.NeedsLinks() {
		hasAdvanced, err = l.adoptLastLinks(ctx, e)
	}
	var unsupplied *[]store.Hole
	if !hasAdvanced && err == nil && !l.repeatOutdatedImport(e) {
		unsupplied = l.findUnsuppliedDamage(ctx, e)
	}
	e.unsuppliedDamage.Store(unsupplied)
	return hasAdvanced, err
}

// pollImportedFiles repeats an import before the last member starts, since the peers take the heads from the member's next answer.
func (l *Loop) pollImportedFiles(_ context.Context, e *epoch) (hasAdvanced bool, err error) {
	if e.Store.HasImportedFiles() && l.HasLostVotes() && !l.NewAdoption(e.Part).IsGroupIntact() {
		l.repeatOutdatedImport(e)
	}
	return false, nil
}

// repeatOutdatedImport restarts the engine if archive_dir has changed since the import of the open epoch, which precedes each engine.
func (l *Loop) repeatOutdatedImport(e *epoch) (isRepeated bool) {
	switch {
	case e != l.epochs[len(l.epochs)-1] || e.IsClosed() || !e.Store.HasImportedFiles() || !l.HasLostVotes():
		return false
	case !l.HasEngine():
		return true
	case !e.Store.IsImportOutdated():
		return false
	}
	l.Logger.Info("archive_dir has changed since its import: the node reads it again")
	e.unsuppliedDamage.Store(nil)
	l.RestartEngine(Restart{})
	return true
}

// adoptLastLinks is Store.AdoptFiles for a closed epoch.
func (l *Loop) adoptLastLinks(ctx context.Context, e *epoch) (hasAdvanced bool, err error) {
	hasAdvanced, err = e.Store.AdoptFiles(ctx, l.newAdoption(e))
	if e.start != nil && !e.Store.IsEmpty() {
		e.start, e.search = nil, nil
	}
	if hasAdvanced {
		e.isExhausted.Store(false)
		l.Closed.DeliverLinks(e.Part, nil)
	}
	return hasAdvanced, err
}

// fetchSkippedLinks adopts or fetches what a start from a checkpoint has skipped, while the node is live. It fetches half of the time.
func (l *Loop) fetchSkippedLinks(ctx context.Context, e *epoch) (hasAdvanced bool, err error) {
	if !l.GetHealth().Live {
		return false, nil
	} else if !e.IsClosed() {
		if err := e.Store.EndCatchUp(); err != nil {
			return false, err
		}
	}
	if hasAdvanced, err := e.Store.AdoptOlderFiles(ctx, l.newAdoption(e)); hasAdvanced || err != nil {
		return hasAdvanced, err
	}
	startedAt := time.Now()
	if isComplete, err := e.Store.FetchOlderLinks(ctx, e.fetch); isComplete || err != nil {
		return false, err
	}
	return wait.ForDuration(ctx, min(time.Since(startedAt), longInterval)), nil
}

// fetchLastLinks extends the chains of a closed epoch towards its retained heads.
func (l *Loop) fetchLastLinks(ctx context.Context, e *epoch) (hasAdvanced bool, err error) {
	if e == l.epochs[len(l.epochs)-1] || !e.NeedsLinks() || !l.HasEngine() {
		return false, nil
	} else if e.start == nil && !e.lacksAnchor {
		if e.start = l.Closed.FindStart(e.Part); e.start != nil {
			e.search = history.NewAnchorSearch(e.start)
		}
	}
	if e.start != nil {
		return l.fetchStart(ctx, e)
	} else if hasAdvanced, err := l.adoptLastLinks(ctx, e); hasAdvanced {
		return true, nil
	} else if _, isUnsupplied := errors.AsType[*store.UnsuppliedError](err); isUnsupplied || err != nil && l.newAdoption(e).WaitsForAccess {
		return false, err // The next attempts show whether the links before a file are lost. A fetched link would end the adoption.
	}
	heights := e.ListMissingHeights(store.SkipSender)
	var links []evidence.Delivery
	if asksForLinks(heights) {
		links, err = e.fetch(ctx, heights)
	}
	e.StopWaiting(store.ListDeniedSenders(err))
	if hasAdvanced = l.Closed.DeliverLinks(e.Part, links) || !slices.Equal(heights, e.ListMissingHeights(store.SkipSender)); hasAdvanced {
		e.isExhausted.Store(false)
		return true, nil
	}
	offers := l.surveyPeers(ctx, e, heights, l.Peers)
	for _, hole := range l.listUnsuppliedHoles(heights, offers) {
		if hole.LastHeight < e.GetRetainedHeads()[hole.Sender].Height {
			l.recordHole(e, hole)
			e.Store.AllowHole(hole)
			hasAdvanced = true
		}
	}
	for _, sender := range l.listLostTails(heights, offers) {
		isCommitted, commitError := l.Closed.CommitLostTail(e.Part, sender, heights[sender])
		if err = errors.Join(err, commitError); isCommitted {
			l.recordHole(e, store.Hole{Sender: sender, FirstHeight: heights[sender] + 1, LastHeight: e.GetRetainedHeads()[sender].Height})
			hasAdvanced = true
		}
	}
	e.isExhausted.Store(!hasAdvanced && !offers.isSearching)
	return hasAdvanced, err
}

// listLostTails returns the senders of which every peer has denied all links above heights. It returns none while the member
// has lost votes, since a recovery may then declare those links lost, or may be on another branch than its peers.
func (l *Loop) listLostTails(heights []uint64, offers survey) (senders []int) {
	if state := l.GetHealth(); l.HasLostVotes() || state.IsComparing || state.HasConflict {
		return nil
	}
	for sender, height := range heights {
		if height != store.SkipSender && !offers.isUnknown[sender] && offers.lowestHeights[sender] == noHeight {
			senders = append(senders, sender)
		}
	}
	return senders
}

// fetchStart is fetchLastLinks for an empty store that starts at the end of its epoch.
func (l *Loop) fetchStart(ctx context.Context, e *epoch) (hasAdvanced bool, err error) {
	heights := e.search.ListHeights()
	if !asksForLinks(heights) {
		err = l.Closed.StartStore(e.start, e.search.Anchors)
		e.start, e.search = nil, nil
		return err == nil, nil
	}
	links, err := e.fetch(ctx, heights)
	e.search.AddReply(links)
	if !slices.Equal(heights, e.search.ListHeights()) {
		e.isExhausted.Store(false)
		return true, err
	}
	offers := l.surveyPeers(ctx, e, heights, l.Peers)
	if e.lacksAnchor = l.listLostTails(heights, offers) != nil; e.lacksAnchor {
		e.start, e.search = nil, nil
	}
	e.isExhausted.Store(!e.lacksAnchor && !offers.isSearching)
	return e.lacksAnchor, err
}

// pollOpenEpoch moves a node that is not live across the holes above its heads. The engine fetches all other links of the epoch.
// It asks one peer, and all only once a hole is known, so it costs little where many nodes start together.
func (l *Loop) pollOpenEpoch(ctx context.Context, e *epoch) (hasAdvanced bool, err error) {
	if e != l.epochs[len(l.epochs)-1] {
		return false, nil
	} else if state := l.GetHealth(); state.Live || !state.HasQuorum || !l.HasEngine() || e.IsClosed() || len(l.Peers) == 0 {
		l.polledHeights, l.hasFoundHole = nil, l.hasFoundHole && !state.Live
		return false, nil
	}
	if heads := l.findUnsuppliedHeads(ctx, e); len(heads) > 0 {
		l.RestartEngine(Restart{IntactHeads: heads})
		return false, nil
	}
	heights := l.listStalledHeights(e)
	if !asksForLinks(heights) {
		return false, nil
	} else if !l.hasFoundHole {
		offers := l.surveyPeers(ctx, e, heights, []int{l.Peers[rand.IntN(len(l.Peers))]})
		if !offers.isSearching && len(offers.listHoles(heights)) == 0 {
			return false, nil
		}
	}
	return false, l.crossHoles(ctx, e, heights)
}

// crossHoles continues the chains above the holes that follow heights. A survey alone proves no hole: the honest peers may hold
// its links as locks, or get them after their answers. So the engine gets the link above it first, which confirms the locks below,
// and the node discards its engine only if more than f peers admit that they have lost links.
func (l *Loop) crossHoles(ctx context.Context, e *epoch, heights []uint64) error {
	offers, above := l.surveyPeers(ctx, e, heights, l.Peers), e.newEmptyFetch()
	holes := l.listUnsuppliedHoles(heights, offers)
	for _, hole := range holes {
		above[hole.Sender] = hole.LastHeight
	}
	if !asksForLinks(above) {
		return nil
	}
	reply, err := e.fetch(ctx, above)
	links := selectFirstRuns(e.File.Roster, above, reply)
	confirmedHeights, peersWithLostState := l.AbsorbLinks(links), l.ListPeersWithLostState()
	for _, hole := range holes {
		isAboveHole := func(link evidence.Delivery) bool { return link.Ready.Sender == hole.Sender }
		if confirmedHeights == nil || confirmedHeights[hole.Sender] >= hole.FirstHeight ||
			offers.countWitnesses(hole.Sender, peersWithLostState) <= e.File.Roster.GetFaultBound() {
			links = slices.DeleteFunc(links, isAboveHole)
		} else if slices.ContainsFunc(links, isAboveHole) {
			l.recordHole(e, hole)
		}
	}
	if len(links) > 0 {
		l.RestartEngine(Restart{LinksAboveHoles: links})
		l.polledHeights, l.hasFoundHole = nil, true
	}
	return err
}

// findUnsuppliedHeads returns a Restart.IntactHeads if the engine must lower one of them. A damaged head has no later link
// at which a chain could continue, so the other members of a restored group would wait for it forever.
func (l *Loop) findUnsuppliedHeads(ctx context.Context, e *epoch) map[int]evidence.Head {
	heads, heights := e.Store.FindIntactHeads(ctx), e.newEmptyFetch()
	needsRestart := func() bool {
		mayLower := func(sender int) bool { return l.MayLowerHead(sender, heads[sender].Height) }
		return slices.ContainsFunc(slices.Collect(maps.Keys(heads)), mayLower)
	}
	if !needsRestart() || e.mayHaveFileCopies(ctx) {
		return nil
	}
	for sender, head := range heads {
		heights[sender] = head.Height
	}
	offers := l.surveyPeers(ctx, e, heights, l.Peers)
	maps.DeleteFunc(heads, func(sender int, _ evidence.Head) bool {
		return offers.isUnknown[sender] || offers.lowestHeights[sender] != noHeight
	})
	if !needsRestart() {
		return nil
	}
	for sender, head := range heads {
		l.Logger.Warn("no member has the last links of a sender: the node continues without them",
			"sender", e.File.Roster.Members[sender].Name, "last_sequence", head.LastSequence)
	}
	return heads
}

// listStalledHeights returns the height of each head that has not moved since the previous call.
func (l *Loop) listStalledHeights(e *epoch) []uint64 {
	stalled, previous := e.newEmptyFetch(), l.polledHeights
	l.polledHeights = nil
	for sender, head := range e.Store.GetHeads() {
		if l.polledHeights = append(l.polledHeights, head.Height); previous != nil && previous[sender] == head.Height {
			stalled[sender] = head.Height
		}
	}
	return stalled
}

// selectFirstRuns returns each sender's links of reply from the one above heights up to the first that a quorum has confirmed.
func selectFirstRuns(roster *evidence.Roster, heights []uint64, reply []evidence.Delivery) (selected []evidence.Delivery) {
	runs, isComplete := make([][]evidence.Delivery, len(heights)), make([]bool, len(heights))
	for _, link := range reply {
		sender := link.Ready.Sender
		if isComplete[sender] || heights[sender] == store.SkipSender || link.Ready.Height != heights[sender]+uint64(len(runs[sender]))+1 {
			continue
		}
		if runs[sender], isComplete[sender] = append(runs[sender], link), roster.IsConfirmed(link); isComplete[sender] {
			selected = append(selected, runs[sender]...)
		}
	}
	return selected
}

// listUnsuppliedHoles returns the holes of offers, unless the node's own links may be on another branch than the peers'.
func (l *Loop) listUnsuppliedHoles(heights []uint64, offers survey) []store.Hole {
	if state := l.GetHealth(); state.IsComparing || state.HasConflict {
		return nil
	}
	return offers.listHoles(heights)
}

// recordHole precedes the continuation of a chain above hole.
func (l *Loop) recordHole(e *epoch, hole store.Hole) {
	e.needsSurvey = true
	l.Logger.Warn("no member has some links of a sender: the node continues above them", "epoch", e.File.Roster.Epoch,
		"sender", e.File.Roster.Members[hole.Sender].Name, "first_height", hole.FirstHeight, "last_height", hole.LastHeight)
}
