// Package follower keeps a verified copy of a group's history without a key, a vote or a clock.
//
// It trusts no upstream. Certificates prove each link, closings each epoch, and attestations for its own nonces that it lacks
// nothing. It reads from one upstream at a time, and takes the next one unless that keeps it live.
package follower

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/attestation"
	"github.com/hillcrest-clearing/quorate/internal/chainproof"
	"github.com/hillcrest-clearing/quorate/internal/checkpointstore"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/linkorder"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/reconfig"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
	"github.com/hillcrest-clearing/quorate/internal/upstream"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// Follower is safe for concurrent use.
type Follower struct {
	settings *config.Node
	logger   *slog.Logger
	history  *history.History
	// checkpoints is replaced with each epoch.
	checkpoints atomic.Pointer[checkpointstore.Store]

	upstreams []*upstreamState
	timeouts  *upstream.Timeouts
	// session is the latest one. It may have ended.
	session      atomic.Pointer[session]
	attestations attestation.Batcher
	// endorsementSlot has the size 1.
	endorsementSlot *semaphore.Weighted
	freshness       freshness
	tracer          chainproof.Tracer
	// attestedTime is the result of getAttestedTime.
	attestedTime atomic.Int64
	// hasStorageFailed is true from a failed write until all stores are recovered.
	hasStorageFailed atomic.Bool

	// recovered has the parts whose stores accept commits, and held the links of the last part that wait for earlier ones.
	// Both belong to the current session.
	recovered map[*history.Part]bool
	held      *linkorder.Queue
	// isStorageFailureLogged belongs to the current session too.
	isStorageFailureLogged bool
	// rival is nil, or has the epochs that replace the last ones of history.
	rival *evidence.RosterFile
}

// Open locks the data directory. Call Run to follow, and Close to release it.
func Open(settings *config.Node, source counter.Counter, logger *slog.Logger) (*Follower, error) {
	opened, err := history.Open(store.Options{
		Directory: settings.DataDirectory, Logger: logger,
		Retention: store.Retention{
			Directory: settings.ArchiveDirectory, OpenFS: settings.OpenArchiveFS,
			Period: settings.ArchivePeriod, LocalDuration: settings.LocalRetention,
		},
	}, settings.GetName(), settings.RosterFile.GetAdopted())
	if err != nil {
		return nil, err
	}
	f := &Follower{settings: settings, logger: logger, history: opened, recovered: map[*history.Part]bool{}}
	f.freshness.counter, f.freshness.history, f.attestations.Collect = source, opened, f.collectAttestation
	f.tracer.GetRosterFile = f.GetRosterFile
	f.tracer.ListStored = func(ctx context.Context, epoch uint64, sender int, height uint64) []evidence.Position {
		return opened.ListParts()[epoch-1].ListTrustedLinks(ctx, sender, height)
	}
	for index, item := range settings.ListUpstreams() {
		f.upstreams = append(f.upstreams, &upstreamState{Upstream: item, index: index})
	}
	f.timeouts, f.endorsementSlot = upstream.NewTimeouts(len(f.upstreams)), semaphore.NewWeighted(1)
	if f.enterEpoch(); settings.StandbyFor != "" {
		// A later start with the member's key then rejoins like a node that has lost its disk.
		if err := superblock.MarkLostVotes(disk.OS, settings.DataDirectory, f.GetRoster().Epoch); err != nil {
			return nil, errors.Join(err, opened.Close())
		}
	}
	return f, nil
}

// Run follows until ctx ends, or until it has found its epoch rolled back.
func (f *Follower) Run(ctx context.Context) {
	ctx, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { f.runMaintenance(ctx) })
	f.runSessions(ctx)
	stop()
	tasks.Wait()
}

// Close follows the end of Run and of all reads. After a rollback it returns nodeerror.ErrRolledBack, and the caller opens a new Follower.
func (f *Follower) Close() (err error) {
	if f.rival != nil {
		err = cmp.Or(reconfig.ReplaceEpochs(f.settings, f.history.ListParts(), f.rival, f.logger), nodeerror.ErrRolledBack)
	}
	return errors.Join(err, f.history.Close())
}

// confirmRollback returns nodeerror.ErrRolledBack if the group has given up the follower's epoch for that of rival. A faulty
// upstream can keep a recovery that a later restore has rolled back, so a quorum must show that it runs that of rival now.
func (f *Follower) confirmRollback(current *session, rival *evidence.RosterFile) error {
	err := f.confirmEpoch(current, rival)
	if err == nil && f.GetRosterFile().IsRolledBackBy(rival) { // Otherwise the attestation has shown that the epoch has no quorum.
		err = reconfig.CheckLastDeliveries(current.ctx, f.history.GetLastPart(), rival)
	}
	if err != nil {
		return fmt.Errorf("the upstream has a recovery without epoch %d: %w", f.GetRoster().Epoch, err)
	}
	f.rival = rival
	return nodeerror.ErrRolledBack
}

// GetHistory returns the stores of all epochs, for reads.
func (f *Follower) GetHistory() *history.History { return f.history }

// GetRosterFile returns the last epoch of the history.
func (f *Follower) GetRosterFile() *evidence.RosterFile { return f.history.GetLastPart().File }

// GetRoster returns that of GetRosterFile.
func (f *Follower) GetRoster() *evidence.Roster { return f.GetRosterFile().Roster }

// adoptEpochs adds the later epochs of offered, which is verified and has every closing.
// It stores them first, so that a restart finds every store.
//
// It waits until a quorum runs the last one. An epoch that a restore has rolled back verifies too, and can declare retained links lost.
func (f *Follower) adoptEpochs(current *session, offered *evidence.RosterFile) error {
	known := f.GetRosterFile()
	merged, err := config.ExtendRoster(known, offered)
	if err != nil || merged.Roster.Epoch == known.Roster.Epoch {
		return err
	}
	for err := f.confirmEpoch(current, merged); err != nil; err = f.confirmEpoch(current, merged) {
		if !wait.ForDuration(current.ctx, retryInterval) {
			return err
		}
	}
	text, err := merged.Encode()
	if err == nil {
		err = textfile.Store(f.settings.GetAdoptedRosterPath(), text)
	}
	if err != nil {
		return wrapStorageError(fmt.Errorf("store the adopted rosters: %w", err))
	}
	defer f.enterEpoch()
	f.logger.Info("the group has adopted a roster", "epoch", merged.Roster.Epoch, "roster", merged.Roster.GetDigest())
	return wrapStorageError(f.history.AddEpochs(merged))
}

func (f *Follower) enterEpoch() {
	reconfig.Unretained{DataDirectory: f.settings.DataDirectory}.ExportTails(f.history.ListParts(), f.logger)
	clear(f.recovered)
	f.held = linkorder.NewQueue(f.GetRoster().GetMemberCount())
	f.checkpoints.Store(&checkpointstore.Store{
		DataDirectory: f.settings.DataDirectory, History: f.history, GetTimeLimit: f.freshness.getTimeLimit,
		PinLogs: checkpointstore.OpenPinLogs(f.settings.DataDirectory, f.GetRosterFile()),
	})
}
