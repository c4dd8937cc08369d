package store

import "github.com/hillcrest-clearing/quorate/evidence"

// SetLosses takes the result of RosterFile.ListLosses for the store's epoch. No fetch, scan or lookup waits for a skipped link in losses.
func (s *Store) SetLosses(losses []evidence.Loss) { s.losses.Store(&losses) }

// skipLostLinks returns length, extended over the lost links of sender that directly follow it.
func (e *environment) skipLostLinks(sender int, length evidence.ChainLength) evidence.ChainLength {
	if losses := e.losses.Load(); losses != nil {
		for _, loss := range *losses {
			if loss.Sender == e.roster.Members[sender].Name && loss.After.Height <= length.Height && length.Height < loss.LastHeight {
				length = evidence.ChainLength{Height: loss.LastHeight, LastSequence: loss.LastSequence}
			}
		}
	}
	return length
}

// ListUnfetchedLinks returns each sender's skipped links that the older store lacks, unless all of them are declared lost.
func (s *Store) ListUnfetchedLinks() []evidence.Loss {
	missing, _ := readArchive(s, func(a *archive) (missing []evidence.Loss, _ error) { // A closed store has none.
		if a.older.Load() == nil {
			return nil, nil // An older store that could not be opened may have every link.
		}
		for sender, head := range a.getFetchedProgress().heads {
			if holder := a.findOlderHolder(sender); holder != nil {
				head = holder.GetHeads()[sender]
			}
			if skipped := a.progress.base.getLength(sender); a.skipLostLinks(sender, head.GetLength()).Height < skipped.Height {
				missing = append(missing, evidence.Loss{
					Epoch: a.roster.Epoch, Sender: a.roster.Members[sender].Name,
					After: head.Position, LastHeight: skipped.Height, LastSequence: skipped.LastSequence,
				})
			}
		}
		return missing, nil
	})
	return missing
}
