package store

import "maps"

// A store holds one epoch. Its heights start at 1, and its sequences continue those of earlier epochs.

// NoMember as Options.Self opens the store of an epoch whose roster does not list the owner.
const NoMember = -1

// startSequences is Options.StartSequences.
type startSequences []uint64

func (s startSequences) getSequence(sender int) uint64 {
	if s == nil {
		return 0
	}
	return s[sender]
}

// applyToManifest returns empty, a result of newManifest, with heads that continue from s.
func (s startSequences) applyToManifest(empty manifest) manifest {
	for sender, sequence := range s {
		empty.heads[sender].LastSequence = sequence
	}
	return empty
}

func (e *environment) getOwnerName() string {
	if e.self == NoMember {
		return ""
	}
	return e.roster.Members[e.self].Name
}

// GetAfter returns the items of StreamOptions.After, and of its cursor, that ShortenCursors has not removed.
func (s *Stream) GetAfter() map[int]uint64 { return maps.Clone(s.scan.after) }

// SetFinished records whether the store has the last link of its epoch, which ends its streams.
func (s *Store) SetFinished(isFinished bool) {
	if isFinished {
		_, _ = readArchive(s, func(a *archive) (bool, error) { // A closed store has no order to correct.
			a.checkOwnPrefixOnce()
			return true, nil
		})
	}
	if s.isFinished.Store(isFinished); isFinished {
		s.ReportArchiveResult(TaskAdoption, nil)
		s.retention.offer.Store(nil)
	}
	s.deliveries.notifyWaiters()
}

// IsFinished returns the last argument of SetFinished.
func (s *Store) IsFinished() bool { return s.isFinished.Load() }
