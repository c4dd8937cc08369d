package history

import (
	"slices"
	"time"
)

// GroupRestore is a restore of the whole group. It starts the next generation, and the run starts with generation 0.
type GroupRestore struct {
	// At is an instant at which no node runs and no request is pending.
	At time.Duration
	// Backups are the restored backups of the members that had no further fault of their disk or behavior during the recovery.
	Backups []Backup
}

// Backup is a copy of a member's disks.
type Backup struct {
	Member int
	At     time.Duration
	// Heads holds, for each sender, a sequence up to which the copy has every record. It is nil if none is known.
	Heads []uint64
	// Records are those that the member's data directory and archive_dir proved directly after the restore.
	Records Deliveries
}

// GetGeneration returns the number of restores of the group before instant.
func (h *History) GetGeneration(instant time.Duration) (generation int) {
	for generation < len(h.GroupRestores) && h.GroupRestores[generation].At < instant {
		generation++
	}
	return generation
}

// SelectGeneration returns h with only the observations of bulletins that were made in generation.
// The Cutoff of any but the last generation is its start, since a restore interrupts the deliveries.
func (h *History) SelectGeneration(generation int) *History {
	if len(h.GroupRestores) == 0 {
		return h
	}
	selected := *h
	if generation < len(h.GroupRestores) {
		if selected.Cutoff = h.Setup.LoadStart; generation > 0 {
			selected.Cutoff = h.GroupRestores[generation-1].At
		}
	}
	selected.Publishes, selected.Reads = selectObservations(h, h.Publishes, generation), selectObservations(h, h.Reads, generation)
	selected.Streams, selected.Listings = selectObservations(h, h.Streams, generation), selectObservations(h, h.Listings, generation)
	selected.Outcomes, selected.Statuses = selectObservations(h, h.Outcomes, generation), selectObservations(h, h.Statuses, generation)
	selected.CursorRefusals = selectObservations(h, h.CursorRefusals, generation)
	return &selected
}

func (e Exchange) getStart() time.Duration { return e.Span.Start }

func (s Stream) getStart() time.Duration { return s.Subscription }

func selectObservations[T interface{ getStart() time.Duration }](h *History, observations []T, generation int) []T {
	return slices.DeleteFunc(slices.Clone(observations), func(item T) bool { return h.GetGeneration(item.getStart()) != generation })
}
