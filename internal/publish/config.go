// Package publish takes a member's bulletins from a request to its outcome: the queue, the ids and the deadlines.
package publish

import (
	"context"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/history"
)

// Config is what a Publisher needs of its epoch.
type Config struct {
	Roster *evidence.Roster
	Self   int
	// IsIdle is true if the node's key is not in the adopted roster.
	IsIdle      bool
	MaxDriftPPM float64
	Counter     counter.Counter
	Member      Member
	History     History
	Store       Store
}

// EngineInput is called with the engine's mutex held.
type EngineInput = func(engine *broadcast.Engine, now broadcast.Now)

// Member is the node that broadcasts the batches.
type Member interface {
	// GetState takes no lock.
	GetState() State
	CanPublish() bool
	// GetInterval returns the trusted time, if there is one.
	GetInterval() (evidence.Interval, bool)
	// ConfirmVoteTime is that of timekeeper.Keeper.
	ConfirmVoteTime(ctx context.Context) error
	// ConfirmTime returns a trusted time that is not before the call, even after a freeze of the machine.
	ConfirmTime(ctx context.Context) (evidence.Time, error)
	// GetWindow returns the zero value, and ApplyInput does nothing, while there is no engine.
	GetWindow() broadcast.Window
	ApplyInput(input EngineInput)
	// FindOwnIDs visits the member's records with ids, of all epochs, and returns the first error of visit. It may change ids.
	FindOwnIDs(ctx context.Context, ids []string, visit func(*evidence.Record) error) error
}

// State is a snapshot of the member's engine.
type State struct {
	// Generation numbers the engines of the epoch. It is 0 while there is none.
	Generation uint64
	// Incarnation is that of the engine's window, and OwnedIncarnation the last one of the epoch that was not 0.
	Incarnation, OwnedIncarnation uint64
	// CompleteThrough is the engine's GetCompleteThrough.
	CompleteThrough evidence.Time
	// HasOpened is true once an opening entry of the engine is delivered on disk, until a fence or a takeover.
	HasOpened                                       bool
	IsFenced, HasQuorum, IsSealed, HasStorageFailed bool
}

// History is the part of history.History that describes the member's own chains.
type History interface {
	HasOwnClosedChains() bool
	IsLost(record *evidence.Record) bool
	GetOwnIncarnation() history.Incarnation
	MatchOwnOpenings(after history.Incarnation, isMatch func(*evidence.Opening) bool) bool
}

// Store is that of the epoch.
type Store interface {
	GetHeads() []evidence.Head
	FindOwnIDs(ctx context.Context, ids []string, visit func(*evidence.Record)) error
}

func (p *Publisher) getState() State { return p.config.Member.GetState() }
