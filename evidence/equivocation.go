package evidence

// Equivocation is two signed entries that no honest sender signs both of.
type Equivocation struct {
	First, Second Entry
}

// EntriesConflict reports whether first and second, if validly signed, prove that
// their sender equivocated: under one opening entry, they are different batches that share a sequence. Two opening
// entries prove nothing, because a node that lost its disk can reuse a number, and anyone can build a ready entry.
func EntriesConflict(first, second Entry) bool {
	batch, isBatch := first.(*Batch)
	other, isOtherBatch := second.(*Batch)
	return isBatch && isOtherBatch && batch.Overlaps(other) && batch.Opening == other.Opening &&
		batch.Sender == other.Sender && batch.Digest != other.Digest
}
