package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/addressbook"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/publish"
	"github.com/hillcrest-clearing/quorate/internal/staging"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// Service runs one Node for each epoch in turn. Its methods are safe for concurrent use.
type Service struct {
	environment Environment
	history     *history.History
	superblock  *superblock.Superblock
	addressBook *addressbook.Book
	staged      *staging.Monitor
	// startedAt is after the data directory was locked, and before any vote of this process.
	startedAt broadcast.Now
	node      atomic.Pointer[Node]
	// previous is the node before the last change of epoch, or nil.
	previous      atomic.Pointer[Node]
	closed        *closedEpochs
	adoptedFile   adoptedFile
	publishing    *publish.Process
	writeFailures disk.WriteFailures
	// isStandby is true from when this process is fenced until it has opened an incarnation.
	isStandby atomic.Bool

	// rival is nil, or proves that the group has rolled back the last epochs of history.
	rival          atomic.Pointer[evidence.RosterFile]
	rollbackSignal chan struct{}

	mutex sync.Mutex
	// adopted is the last epoch that the group is known to have adopted. It may be ahead of history.
	adopted       *evidence.RosterFile
	adoptedSignal chan struct{}
}

// Open locks the data directory and binds the peer address. Call Run to start and to release them.
func Open(settings *config.Node, environment Environment) (*Service, error) {
	s, err := openStores(settings, environment)
	if err != nil {
		return nil, err
	}
	s.startedAt = broadcast.Now{SuspendCount: environment.Counter.CountSuspends(), Counter: environment.Counter.Read()}
	s.closed, s.rollbackSignal = newClosedEpochs(environment.Logger), make(chan struct{}, 1)
	s.publishing, s.staged = publish.NewProcess(), &staging.Monitor{Directory: settings.UpgradeDirectory, Logger: environment.Logger}
	s.addressBook = addressbook.Open(settings.DataDirectory, settings.Settings.RosterFile)
	node, err := openNode(s, settings)
	if err != nil {
		return nil, errors.Join(err, s.history.Close())
	}
	node.publisher.EndPause()
	s.node.Store(node)
	s.publishing.SetCurrent(node.publisher)
	s.adoptRosterCopy(settings)
	if environment.HandleOpen != nil {
		environment.HandleOpen(s)
	}
	return s, nil
}

// openStores returns a Service that has its history and no node.
func openStores(settings *config.Node, environment Environment) (_ *Service, err error) {
	s := &Service{environment: environment, adopted: settings.RosterFile.GetAdopted(), adoptedSignal: make(chan struct{}, 1)}
	isCopy, err := AdmitDataDirectory(settings, environment.FS)
	if err != nil {
		return nil, err
	}
	s.adoptedFile.path = settings.GetAdoptedRosterPath()
	options := store.Options{
		PrepareWrites:   s.adoptedFile.storePendingText,
		Directory:       settings.DataDirectory,
		FS:              environment.FS,
		Logger:          environment.Logger,
		OmitsOlderLinks: !settings.FetchesHistory,
		IsCopy:          isCopy || environment.FS == nil && superblock.IsMarked(settings.DataDirectory),
		Retention: store.Retention{
			Directory:      settings.ArchiveDirectory,
			OpenFS:         settings.OpenArchiveFS,
			Period:         settings.ArchivePeriod,
			LocalDuration:  settings.LocalRetention,
			WaitsForReview: true,
		},
	}
	if s.history, err = history.Open(options, settings.Roster.Members[settings.Self].Name, s.adopted); err != nil {
		return nil, err
	}
	s.superblock = openSuperblock(environment.FS, s.history, isCopy)
	return s, nil
}

// GetNode returns the node of the current epoch.
func (s *Service) GetNode() *Node { return s.node.Load() }

// Run serves until ctx ends, and then closes the stores and returns nil.
func (s *Service) Run(ctx context.Context) (err error) {
	renewalContext, stopRenewals := context.WithCancel(context.WithoutCancel(ctx))
	var renewals sync.WaitGroup
	renewals.Go(func() { runSuperblockRenewals(renewalContext, s.superblock, s.environment.Logger) })
	renewals.Go(func() { s.runAddressSyncs(renewalContext) })
	for node := s.GetNode(); node != nil && err == nil; {
		var next *config.Node
		if next, err = s.runEpoch(ctx, node); next == nil || err != nil {
			break
		}
		node = s.replaceNode(ctx, node, next)
	}
	stopRenewals()
	renewals.Wait()
	if rival := s.rival.Load(); rival != nil && err == nil {
		err = s.adoptRival(s.GetNode().settings, rival)
	}
	return errors.Join(err, s.history.Close())
}

// runEpoch runs node until the history has a later epoch, whose settings it returns, or until ctx ends.
func (s *Service) runEpoch(ctx context.Context, node *Node) (next *config.Node, err error) {
	ctx, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() {
		defer stop()
		err = node.run(ctx)
	})
	closed := s.history.ListParts()
	tasks.Go(func() { s.closed.deliverStoredLinks(closed[:len(closed)-1]) })
	tasks.Go(func() { s.exportUnretainedLinks(node.settings) })
	tasks.Go(func() { s.updateRosterCopy(ctx, node) })
	tasks.Go(func() { node.publisher.EndPauseWhenReady(ctx) })
	node.logEpoch()
	for next == nil && ctx.Err() == nil {
		if _, ok := wait.ForValue(ctx, s.adoptedSignal); ok && s.getAdopted().Roster.Epoch > node.getAdoptedEpoch() {
			node.driver.sealEngines()
			node.isClosed.Store(true)
			s.retryUntilDone(ctx, "store the next epoch", func() (err error) {
				next, err = s.storeEpochs(node.settings)
				return err
			})
		}
	}
	stop()
	tasks.Wait()
	return next, err
}

// storeEpochs opens the stores of the adopted rosters, which stores those if the disk is writable.
func (s *Service) storeEpochs(settings *config.Node) (*config.Node, error) {
	next, err := settings.AdoptRosters(s.getAdopted())
	if err != nil {
		return nil, err
	}
	adopted := next.RosterFile.GetAdopted()
	text, err := adopted.Encode()
	if err == nil {
		s.adoptedFile.setText(text)
		err = s.history.AddEpochs(adopted)
	}
	if err != nil {
		return nil, err
	}
	return next, nil
}

// replaceNode returns the node that follows the stopped one, or nil if ctx ends first.
func (s *Service) replaceNode(ctx context.Context, stopped *Node, settings *config.Node) (next *Node) {
	s.closed.addPublisher(stopped.getAdoptedEpoch(), stopped.publisher)
	s.retryUntilDone(ctx, "start the next epoch", func() (err error) {
		next, err = openNode(s, settings)
		return err
	})
	if next != nil {
		next.timekeeper.InheritState(stopped.timekeeper)
		s.previous.Store(stopped)
		s.node.Store(next)
		s.publishing.SetCurrent(next.publisher)
	}
	return next
}

func (s *Service) retryUntilDone(ctx context.Context, action string, attempt func() error) {
	for lastMessage := ""; ; {
		err := attempt()
		if err != nil && err.Error() != lastMessage {
			lastMessage = err.Error()
			s.environment.Logger.Error(fmt.Sprintf("cannot %s: the node tries again each second", action), "error", err)
		}
		if err == nil || !wait.ForDuration(ctx, storageRetryInterval) {
			return
		}
	}
}

func (s *Service) getAdopted() *evidence.RosterFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.adopted
}

// adoptEpoch takes a verified file that has every closing.
func (s *Service) adoptEpoch(adopted *evidence.RosterFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.adopted.Roster
	if adopted.Roster.Epoch > known.Epoch && adopted.FindEpoch(known.Epoch).Roster.GetDigest() == known.GetDigest() {
		s.adopted = adopted
		s.environment.Logger.Info("the group has adopted a roster", "epoch", adopted.Roster.Epoch, "roster", adopted.Roster.GetDigest())
		wait.SendSignal(s.adoptedSignal)
	}
}

// serveSuccessor tells a key of any adopted roster of the epochs up to the one that removed it.
func (s *Service) serveSuccessor(key evidence.PublicKey, epoch uint64) []byte {
	adopted := s.getAdopted()
	if epoch >= laterRecoveryFlag {
		return serveLaterRecovery(adopted, key, epoch-laterRecoveryFlag)
	}
	last, _ := config.FindNodeKey(adopted, key)
	if last == nil || epoch == 0 || epoch > last.Roster.Epoch || epoch == adopted.Roster.Epoch {
		return nil
	}
	return adopted.FindEpoch(epoch + 1).EncodeLastEpoch()
}

// getAdoptedEpoch returns the group's epoch at the start of n. It is that of n's roster unless n is idle.
func (n *Node) getAdoptedEpoch() uint64 { return n.settings.RosterFile.GetAdopted().Roster.Epoch }

func (n *Node) logEpoch() {
	if warning := n.settings.RosterWarning; warning != nil {
		n.logger.Warn("the rosters on disk are not the adopted ones", "error", warning)
	}
	switch epoch := n.getAdoptedEpoch(); {
	case n.settings.HasOtherProtocol():
		n.logger.Warn("this binary does not speak the group's peer protocol: it only serves its records until one that does replaces it",
			"epoch", epoch, "protocol", n.settings.GetGroupProtocol())
	case n.settings.IsIdle && n.roster.Epoch > epoch:
		n.logger.Warn("waiting for the group to adopt the roster that has this node's key", "epoch", n.roster.Epoch)
	case n.settings.IsIdle:
		n.logger.Error("this node's key is not in the adopted roster: it only serves its records", "epoch", epoch)
	case epoch > 1:
		n.logger.Info("epoch started", "epoch", epoch, "roster", n.roster.GetDigest())
		if n.roster.IsRecovery() {
			n.logRestoredMembers()
		}
	}
}

// FindRound returns a recent time round, also one of an earlier epoch, with its roster.
func (n *Node) FindRound(id evidence.Digest) (round *evidence.Round, roster *evidence.Roster, isFound bool) {
	return n.timekeeper.FindRound(id)
}
